"""Many server processes: start, memory, idle CPU, membership changes under load, and epochs."""

import argparse
import collections
import json
import math
import os
import re
import signal
import time
from collections.abc import Callable, Sequence
from datetime import datetime
from pathlib import Path

from kobalt_bench.cluster import Cluster, JsonObject, add_cluster_arguments, start_cluster
from kobalt_bench.control import report_progress, wait_until
from kobalt_bench.figure import P99_LIMIT_MILLISECONDS
from kobalt_bench.load import Load
from kobalt_bench.process_usage import read_cpu_seconds, read_private_bytes, read_resident_bytes
from kobalt_bench.scale.report import Report
from kobalt_bench.units import KIB, MIB

RACK_SERVER_COUNT = 20
VOLUME_COUNT = 8
# Every server holds a dozen chunks, whatever their number.
VOLUME_MIB_PER_SERVER = 2
LOST_SERVER_ID = 3
LOST_RACK = "rack-2"
WARMUP_SECONDS = 2
CONTROL_SECONDS = 5
PAUSE_SECONDS = 2


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("--servers", type=int, default=1000, help="at least 100 (default: 1000)")
    parser.add_argument("--rate", type=int, default=20_000, help="IOPS (default: %(default)s)")
    parser.add_argument("--idle-seconds", type=int, default=20, help="(default: %(default)s)")


def build_shape_arguments(server_count: int) -> tuple[object, ...]:
    return ("--servers", server_count, "--racks", server_count // RACK_SERVER_COUNT)


def list_lost_rack(cluster: Cluster) -> list[int]:
    return [id_ for id_, item in cluster.list_servers().items() if item["rack"] == LOST_RACK]


def measure_idle_cores(cluster: Cluster, seconds: int, report: Report) -> None:
    roles = ("server", "monitor", "etcd")
    pids = {role: [process["pid"] for process in cluster.list_processes(role)] for role in roles}
    initial = {role: read_cpu_seconds(*pids[role]) for role in roles}
    time.sleep(seconds)
    cores = {role: (read_cpu_seconds(*pids[role]) - initial[role]) / seconds for role in roles}
    report.add_figure("Idle CPU", sum(cores.values()), "cores", maximum=2)
    for role in roles:
        report.add_figure(f"  {role}", cores[role], "cores")


def lose_servers(cluster: Cluster, server_ids: Sequence[int]) -> None:
    pids = cluster.get_server_pids()
    for server_id in server_ids:
        os.kill(pids[server_id], signal.SIGKILL)
    live_count = len(pids) - len(server_ids)
    wait_until("the loss", lambda: cluster.get_status()["up_server_count"] == live_count)
    wait_until("the rebuild", cluster.is_healthy)


def add_servers(cluster: Cluster) -> None:
    cluster.run_dev_command("add", "--servers", RACK_SERVER_COUNT)
    wait_until("the rebalance", cluster.is_healthy)


def measure_membership_changes(load: Load, rate: int, report: Report) -> None:
    cluster = load.cluster
    rack_ids = list_lost_rack(cluster)
    phases: dict[str, Callable[[], None]] = {
        "No change": lambda: time.sleep(CONTROL_SECONDS),
        "Server lost": lambda: lose_servers(cluster, [LOST_SERVER_ID]),
        "Rack lost": lambda: lose_servers(cluster, rack_ids),
        "Servers added": lambda: add_servers(cluster),
    }
    intervals = {}
    with load.run_open_loop(rate, f"--watch-server={LOST_SERVER_ID}") as result:
        wait_until("load", lambda: cluster.get_status()["attached_volume_count"] == VOLUME_COUNT)
        time.sleep(WARMUP_SECONDS)
        for name, run_phase in phases.items():
            report_progress(name)
            start_time = time.time()
            run_phase()
            intervals[name] = (start_time, time.time())
            time.sleep(PAUSE_SECONDS)
    report.series["p99_ms"] = [second["p99_us"] / 1000 for second in result["all"]["timeline"]]
    report.series["phases"] = {
        name: [instant - result["start_unix_time"] for instant in interval]
        for name, interval in intervals.items()
    }
    for name, (start, end) in report.series["phases"].items():
        seconds = result["all"]["timeline"][int(start) : math.ceil(end) + 1]
        p99_ms = max(second["p99_us"] for second in seconds) / 1000
        report.add_figure(
            f"{name}: worst second's p99", p99_ms, "ms", maximum=P99_LIMIT_MILLISECONDS
        )
        report.add_figure("  longest I/O", max(second["max_us"] for second in seconds) / 1000, "ms")
        report.add_figure("  duration", end - start, "s")
    affected_ms = result["watched"]["p99_us"] / 1000
    report.add_figure("p99 of the lost server's partitions", affected_ms, "ms")


def read_epoch_times(process: JsonObject, verb: str) -> dict[int, float]:
    matches = re.findall(rf"^(\S+) .*{verb} epoch=(\d+)", Path(process["log"]).read_text(), re.M)
    return {int(epoch): datetime.fromisoformat(instant).timestamp() for instant, epoch in matches}


def measure_epoch_delay(cluster: Cluster, first_epoch: int) -> float:
    """Returns the longest time from the commit of an epoch until a server installed it."""
    commit_times: collections.ChainMap[int, float] = collections.ChainMap(
        *(read_epoch_times(monitor, "committed") for monitor in cluster.list_processes("monitor"))
    )
    delays = []
    for server in cluster.list_processes("server"):
        install_times = read_epoch_times(server, "installed")
        for epoch in range(max(first_epoch, min(install_times) + 1), max(install_times) + 1):
            install_time = min(value for key, value in install_times.items() if key >= epoch)
            delays.append(install_time - commit_times[epoch])
    return max(delays)


def measure_map(cluster: Cluster, shape_arguments: Sequence[object], report: Report) -> None:
    start_time = time.monotonic()
    output = cluster.run_command("map", "simulate", *shape_arguments, "--remove", 1, "--json")
    seconds = time.monotonic() - start_time
    simulation = json.loads(output)
    report.add_figure("Full map", simulation["map_bytes"] / KIB, "KiB", maximum=512)
    report.add_figure("Delta for one server", simulation["delta_bytes"] / KIB, "KiB", maximum=16)
    report.add_figure("Planning a new map and then a loss", seconds, "s", maximum=1)


def run_benchmark(options: argparse.Namespace, report: Report) -> None:
    shape_arguments = build_shape_arguments(options.servers)
    arguments = (
        *shape_arguments,
        *("--disks", 1, "--disk-size", "1G", "--sparse", "--gateways", 0, "--rebuild-delay", "5s"),
        "--server-argument=--log-level=debug",
    )
    start_time = time.monotonic()
    with start_cluster(options, arguments) as cluster:
        report.add_figure("Servers", options.servers)
        report.add_figure("Start until healthy", time.monotonic() - start_time, "s", maximum=60)
        load = Load(
            cluster,
            cluster.create_volumes(VOLUME_COUNT, f"{VOLUME_MIB_PER_SERVER * options.servers}M"),
        )
        load.prefill_volumes()
        report_progress(f"Idling for {options.idle_seconds} s")
        measure_idle_cores(cluster, options.idle_seconds, report)
        first_epoch = cluster.get_status()["epoch"] + 1
        measure_membership_changes(load, options.rate, report)
        sizes = [read_resident_bytes(pid) / MIB for pid in cluster.get_server_pids().values()]
        report.add_figure("Memory of the largest server", max(sizes), "MiB", maximum=24)
        report.add_figure("  mean", sum(sizes) / len(sizes), "MiB")
        private_bytes = max(map(read_private_bytes, cluster.get_server_pids().values()))
        report.add_figure("  largest, without the shared program", private_bytes / MIB, "MiB")
        epoch_seconds = measure_epoch_delay(cluster, first_epoch)
        report.add_figure("Slowest epoch, to the last server", epoch_seconds, "s", maximum=1)
        load.verify_volumes()
        measure_map(cluster, shape_arguments, report)
