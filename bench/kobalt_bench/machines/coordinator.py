"""Starts and ends the phases of all loads together, and records the cluster's status.

Run it on one machine, whose clock agrees with those of the others.
"""

import argparse
import time

from kobalt_bench.cluster import Cluster, JsonObject
from kobalt_bench.control import BenchmarkError, report_progress, wait_until
from kobalt_bench.machines.barrier import BarrierServer, sleep_until
from kobalt_bench.machines.phase import Phase, add_run_arguments
from kobalt_bench.machines.records import append_record

POLL_SECONDS = 0.5
# Longer than the gap between two epochs of one repair.
SETTLED_SECONDS = 3
MAX_FINDING_COUNT = 5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_run_arguments(parser)
    parser.add_argument("--loads", type=int, required=True, help="how many machines run `load`")
    parser.add_argument("--servers", type=int, required=True, help="how many servers to wait for")


def sample_status(cluster: Cluster) -> JsonObject:
    try:
        status = cluster.get_status()
    except BenchmarkError as error:
        return {"time": time.time(), "is_repairing": True, "error": str(error)}
    counts = status["partitions"]
    return {
        "time": time.time(),
        "is_repairing": any(counts[state] for state in ("degraded", "moving", "stalled")),
        **{key: status[key] for key in ("health", "epoch", "up_server_count", "partitions")},
        "findings": status["findings"][:MAX_FINDING_COUNT],
    }


def observe_phase(cluster: Cluster, phase: Phase, start_time: float) -> list[JsonObject]:
    statuses = []
    end_time = start_time + phase.min_seconds
    while time.time() < min(end_time, start_time + phase.max_seconds):
        statuses.append(sample_status(cluster))
        if statuses[-1]["is_repairing"]:
            end_time = max(end_time, time.time() + SETTLED_SECONDS)
        sleep_until(min(time.time() + POLL_SECONDS, end_time))
    return statuses


def run_command(options: argparse.Namespace) -> None:
    cluster = Cluster(options.bin_directory, options.config_directory)
    barrier = BarrierServer(options.coordinator, options.loads)

    def finish_step(name: str, start_time: float, statuses: list[JsonObject]) -> float:
        end_time = barrier.release_participants()
        record = {"name": name, "start_time": start_time, "end_time": end_time}
        append_record(options.output, {**record, "statuses": statuses})
        report_progress(f"{name}: {end_time - start_time:.1f} s")
        return end_time

    def has_started() -> bool:
        start_statuses.append(status := sample_status(cluster))
        return not status["is_repairing"] and status["up_server_count"] >= options.servers

    start_time = time.time()
    start_statuses: list[JsonObject] = []
    wait_until(f"{options.servers} servers and their partitions", has_started, POLL_SECONDS)
    start_time = finish_step("start", start_time, start_statuses)
    finish_step("fill", finish_step("attach", start_time, []), [])
    for phase in options.phases:
        start_time = barrier.release_participants()
        finish_step(phase.name, start_time, observe_phase(cluster, phase, start_time))
    finish_step("verify", barrier.release_participants(), [])
