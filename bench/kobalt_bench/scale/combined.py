"""Servers, catalog and gateways at once, through a rotation, a rack's loss and an expansion."""

import argparse
import dataclasses
import math
import threading
import time
from collections.abc import Callable, Sequence

from kobalt_bench.cluster import Cluster, JsonObject, start_cluster
from kobalt_bench.control import report_progress
from kobalt_bench.faults import create_network_namespace
from kobalt_bench.figure import P99_LIMIT_MILLISECONDS
from kobalt_bench.guest_fleet import add_driver_argument, start_fleet
from kobalt_bench.guest_mix import WORKLOADS, build_jobs
from kobalt_bench.process_usage import read_cpu_seconds, read_private_bytes, read_thread_cpu_seconds
from kobalt_bench.scale import catalog, servers
from kobalt_bench.scale.driver import Driver, start_driver
from kobalt_bench.scale.report import Report
from kobalt_bench.units import MIB

# A witness needs up to 600 MiB for its archive of the catalog, and 400 MiB more to be free.
CLUSTER_ARGUMENTS = (
    *("--disks", 1, "--disk-size", "2G", "--sparse", "--tls"),
    *("--gateways", 8, "--rebuild-delay", "5s"),
)
GUEST_COUNT = 200
GUEST_VOLUME_BYTES = 16 * MIB
WARMUP_SECONDS = 5
CONTROL_SECONDS = 10
# The threads' CPU time is averaged over this interval.
SAMPLE_SECONDS = 5
MAX_THREAD_PERCENT = 50


def add_arguments(parser: argparse.ArgumentParser) -> None:
    catalog.add_arguments(parser, server_count=400)
    add_driver_argument(parser)
    parser.add_argument("--rate", type=int, default=20_000, help="IOPS (default: %(default)s)")
    parser.add_argument(
        "--rotation-seconds",
        type=int,
        default=300,
        help="the time over which the rotation's commands are spread (default: %(default)s)",
    )


@dataclasses.dataclass
class Phase:
    name: str
    start_time: float
    end_time: float
    # For each sample, the CPU time of the busiest monitor thread.
    thread_percents: list[float]
    statistics: JsonObject
    # Of the servers that ran throughout the phase.
    server_cpu_seconds: float


def sample_threads(pids: Sequence[int], stop_event: threading.Event, percents: list[float]) -> None:
    previous_seconds, previous_time = read_thread_cpu_seconds(*pids), time.monotonic()
    while not stop_event.is_set():
        time.sleep(SAMPLE_SECONDS)
        seconds, now = read_thread_cpu_seconds(*pids), time.monotonic()
        busiest = max(value - previous_seconds.get(key, 0) for key, value in seconds.items())
        percents.append(100 * busiest / (now - previous_time))
        previous_seconds, previous_time = seconds, now


def run_phase(cluster: Cluster, driver: Driver, name: str, action: Callable[[], object]) -> Phase:
    report_progress(name)
    pids = [process["pid"] for process in cluster.list_processes("monitor")]
    percents: list[float] = []
    stop_event = threading.Event()
    sampler = threading.Thread(target=sample_threads, args=(pids, stop_event, percents))
    initial_seconds = {pid: read_cpu_seconds(pid) for pid in cluster.get_server_pids().values()}
    driver.run_command("take_catalog_statistics")
    start_time = time.time()
    sampler.start()
    try:
        action()
    finally:
        stop_event.set()
        sampler.join()
    statistics = driver.run_command("take_catalog_statistics")
    end_time = time.time()
    server_pids = initial_seconds.keys() & cluster.get_server_pids().values()
    cpu_seconds = sum(read_cpu_seconds(pid) - initial_seconds[pid] for pid in server_pids)
    return Phase(name, start_time, end_time, percents, statistics, cpu_seconds)


def report_phase(phase: Phase, guest_seconds: Sequence[JsonObject], report: Report) -> None:
    percents = phase.thread_percents
    seconds = phase.end_time - phase.start_time
    report.add_figure(phase.name, seconds, "s")
    report.add_figure("  servers' CPU", phase.server_cpu_seconds / seconds, "cores")
    report.add_figure("  busiest monitor thread", max(percents), "%", maximum=MAX_THREAD_PERCENT)
    report.add_figure("    mean", sum(percents) / len(percents), "%")
    for kind in ("command", "renewal"):
        milliseconds = 1000 * phase.statistics[f"max_{kind}_seconds"]
        report.add_figure(
            f"  longest {kind}", milliseconds, "ms", maximum=catalog.MAX_WAIT_MILLISECONDS
        )
    p99_ms = max(second["p99_us"] for second in guest_seconds) / 1000
    report.add_figure("  worst second's p99", p99_ms, "ms", maximum=P99_LIMIT_MILLISECONDS)
    report.add_figure("  longest I/O", max(each["max_us"] for each in guest_seconds) / 1000, "ms")


def run_phases(cluster: Cluster, driver: Driver, options: argparse.Namespace) -> list[Phase]:
    rack_ids = servers.list_lost_rack(cluster)
    actions: dict[str, Callable[[], object]] = {
        "No change": lambda: time.sleep(CONTROL_SECONDS),
        "Rotation": lambda: driver.run_command(
            "rotate_snapshots",
            volume_count=options.volumes,
            created=[catalog.get_snapshot_name(options.snapshots)],
            deleted=catalog.get_snapshot_name(0),
            seconds=options.rotation_seconds,
        ),
        "Rack lost": lambda: servers.lose_servers(cluster, rack_ids),
        "Servers added": lambda: servers.add_servers(cluster),
    }
    return [run_phase(cluster, driver, name, action) for name, action in actions.items()]


def run_benchmark(options: argparse.Namespace, report: Report) -> None:
    arguments = (*servers.build_shape_arguments(options.servers), *CLUSTER_ARGUMENTS)
    with (
        create_network_namespace() as launcher,
        start_cluster(options, arguments, launcher) as cluster,
        start_fleet(options, cluster, GUEST_COUNT, GUEST_VOLUME_BYTES) as fleet,
        start_driver(cluster) as driver,
    ):
        report.add_figure("Servers", options.servers)
        report_progress("Filling the catalog")
        catalog.fill_catalog(driver, options)
        driver.run_command(
            "start_gateways", gateway_count=options.gateways, attachment_count=options.attachments
        )
        cluster.create_volume("probe", "1G")
        driver.run_command("start_command_probe")
        job = WORKLOADS["4k"]
        fleet.start_jobs(build_jobs(job, options.rate, [()] * GUEST_COUNT))
        fleet.sleep_until(WARMUP_SECONDS)
        phases = run_phases(cluster, driver, options)
        timeline = fleet.stop_jobs()[job.group]["all"]["timeline"]
        report.series["p99_ms"] = [second["p99_us"] / 1000 for second in timeline]
        for phase in phases:
            start, end = phase.start_time - fleet.start_time, phase.end_time - fleet.start_time
            report_phase(phase, timeline[int(start) : math.floor(end)], report)
        private_bytes = max(map(read_private_bytes, cluster.get_server_pids().values()))
        report.add_figure("Largest server, without the shared program", private_bytes / MIB, "MiB")
        catalog.measure_memory(cluster, cluster.find_leader()["pid"], report)
        catalog.verify_snapshots(cluster, options)
