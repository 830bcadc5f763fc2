"""Prints, for each phase, when the machines finished, what they did, and which were last."""

import argparse
import math
import statistics
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from kobalt_bench.cluster import JsonObject
from kobalt_bench.control import BenchmarkError
from kobalt_bench.machines.phase import ACTION_SECOND
from kobalt_bench.machines.results import (
    REPAIR_COUNTER,
    Histogram,
    MachineResults,
    compute_percentile,
    merge_histograms,
)

# The rates of one interval, by machine and then by counter.
Rates = Mapping[str, Mapping[str, float]]

LAST_MACHINE_COUNT = 5
# The counters that tell a slower machine from one with more work.
CAUSE_PREFIXES = ("cpu/steal", "cpu/idle", "run/", "disk/busy_ms", "server_latency_seconds_count")
# The rates cover a phase until 90% of the machines have finished, but at least this long.
MIN_INTERVAL_SECONDS = 5
# Smaller rates are not printed.
MIN_RATE = 1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "directories",
        type=Path,
        nargs="+",
        help="one per machine, with the outputs that it has of `sample` (samples.jsonl), `load` "
        "(load.jsonl) and `coordinate` (phases.jsonl); each may be compressed with xz",
    )


def format_percentiles(values: Iterable[float]) -> str:
    histogram = Histogram(values)
    return " / ".join(f"{compute_percentile(histogram, each):,.1f}" for each in (50, 90, 100))


def format_latencies(microseconds: Histogram) -> str:
    p50, p99, longest = (compute_percentile(microseconds, each) / 1000 for each in (50, 99, 100))
    return f"p50 {p50:.2f}, p99 {p99:.1f}, longest {longest:.0f} ms"


def list_finish_times(
    machines: Sequence[MachineResults], phase: JsonObject
) -> dict[str, dict[str, float]]:
    """Returns Unix times by event and machine. The phase's work ends with the last event."""
    events: dict[str, dict[str, float]] = {
        event: {} for event in ("first new epoch", "serving", "last repair", "finished")
    }
    interval = phase["start_time"], phase["end_time"]
    for machine in machines:
        for event, key, index in (
            ("first new epoch", "server_epoch", 0),
            ("serving", "server_serving", 0),
            ("last repair", REPAIR_COUNTER, -1),
        ):
            if times := machine.list_change_times(key, *interval):
                events[event][machine.name] = times[index]
        if (load := machine.find_load(phase)) and "histograms" not in load:
            events["finished"][machine.name] = load["end_time"]
    return {event: times for event, times in events.items() if times}


def print_requests(loads: Mapping[str, JsonObject], phase: JsonObject) -> dict[str, float]:
    """Returns each machine's p99 in milliseconds."""
    seconds = range(int(phase["end_time"] - phase["start_time"]))
    timeline = [
        merge_histograms(
            load["histograms"][second] for load in loads.values() if load["histograms"][second:]
        )
        for second in seconds
    ]
    completed_count = sum(
        sum(load["completed_counts"][1 : len(seconds)]) for load in loads.values()
    )
    offered_iops = sum(load["iops_per_machine"] for load in loads.values())
    print(f"  IOPS: {offered_iops:,} offered, {completed_count / len(seconds[1:]):,.0f} served")
    requests = merge_histograms(each.items() for each in timeline[ACTION_SECOND:])
    print(f"  Requests from {ACTION_SECOND} s on: {format_latencies(requests)}")
    p99s = (f"{compute_percentile(each, 99) / 1000:.1f}" for each in timeline)
    print(f"  Each second's p99: {' '.join(p99s)}")
    for kind in ("reads", "writes"):
        total = sum(load[kind]["mean_us"] * load[kind]["count"] for load in loads.values())
        mean_us = total / sum(load[kind]["count"] for load in loads.values())
        print(f"  Mean of the {kind}: {mean_us / 1000:.2f} ms")
    return {
        name: compute_percentile(merge_histograms(load["histograms"]), 99) / 1000
        for name, load in loads.items()
    }


def print_rates(rates: Rates) -> None:
    print("  Per second and machine, in ms for cpu, run, queue and main: mean; 50% / 90% / most")
    for key in sorted({key for each in rates.values() for key in each} - {"time"}):
        values = [each[key] for each in rates.values() if key in each]
        if "_sum{" in key:
            count = sum(each.get(key.replace("_sum", "_count"), 0) for each in rates.values())
            print(f"    {key}: {1000 * sum(values) / (count or math.nan):.2f} ms per request")
        elif max(values) >= MIN_RATE:
            print(f"    {key}: {statistics.mean(values):,.1f}; {format_percentiles(values)}")


def print_last_machines(label: str, values: Mapping[str, float], rates: Rates) -> None:
    print(f"  Last by {label}:")
    for name in sorted(values, key=values.__getitem__, reverse=True)[:LAST_MACHINE_COUNT]:
        causes = (
            f"{key} {rate:.0f}"
            for key, rate in rates[name].items()
            if key.startswith(CAUSE_PREFIXES) and rate >= MIN_RATE
        )
        print(f"    {name}, {values[name]:.1f}: {', '.join(causes)}")


def print_phase(machines: Sequence[MachineResults], phase: JsonObject) -> None:
    start_time, end_time = phase["start_time"], phase["end_time"]
    print(f"\n{phase['name']}: {end_time - start_time:.1f} s")
    rankings = {}
    if times := [each["time"] - start_time for each in phase["statuses"] if each["is_repairing"]]:
        print(f"  Partitions were degraded or moving from {times[0]:.1f} to {times[-1]:.1f} s")
    for event, unix_times in list_finish_times(machines, phase).items():
        rankings = {event: {name: time - start_time for name, time in unix_times.items()}}
        seconds = format_percentiles(rankings[event].values())
        print(f"  {event.capitalize()}, 50% / 90% / last of {len(unix_times)}: {seconds} s")
        if event in ("last repair", "finished"):
            end_time = compute_percentile(Histogram(unix_times.values()), 90)
    end_time = min(max(end_time, start_time + MIN_INTERVAL_SECONDS), phase["end_time"])
    loads = {
        machine.name: load
        for machine in machines
        if (load := machine.find_load(phase)) and "histograms" in load
    }
    if loads:
        rankings["p99"] = print_requests(loads, phase)
        print(f"  Machines' p99, 50% / 90% / worst: {format_percentiles(rankings['p99'].values())}")
    round_trips = Histogram(
        microseconds
        for machine in machines
        for sample in machine.select_samples(start_time + 1, end_time)
        for microseconds in sample["round_trips_us"]
    )
    print(f"  ICMP round trips: {format_latencies(round_trips)}")
    rates = {machine.name: machine.compute_rates(start_time, end_time) for machine in machines}
    print_rates({name: each for name, each in rates.items() if "run/kobalt-monitor" not in each})
    for name, each in rates.items():
        if "main/kobalt-monitor" in each:
            print(f"  The monitor's thread on {name}: {each['main/kobalt-monitor']:.0f} ms/s")
    for label, values in rankings.items():
        print_last_machines(label, values, rates)


def run_command(options: argparse.Namespace) -> None:
    machines = [MachineResults(directory) for directory in options.directories]
    if not (phases := [phase for machine in machines for phase in machine.phases]):
        raise BenchmarkError("no directory has a phases.jsonl")
    for phase in phases:
        print_phase(machines, phase)
