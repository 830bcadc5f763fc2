"""A power cut: every process is killed, loses its runtime directory, and starts again."""

import argparse
import os
import shutil
import signal
import time
import tomllib

from kobalt_bench.cluster import Cluster, add_cluster_arguments, start_cluster
from kobalt_bench.control import report_progress, run_program, wait_until
from kobalt_bench.faults import create_network_namespace
from kobalt_bench.load import Load
from kobalt_bench.process_usage import read_cpu_seconds
from kobalt_bench.scale.report import Report
from kobalt_bench.scale.servers import VOLUME_MIB_PER_SERVER, build_shape_arguments

ROLES = ("etcd", "monitor", "server")
CLUSTER_ARGUMENTS = ("--disks", 1, "--disk-size", "1G", "--sparse", "--gateways", 0, "--tls")
VOLUME_COUNT = 2
POLL_SECONDS = 1
MAX_RESTART_SECONDS = 60


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("--servers", type=int, default=1000, help="at least 100 (default: 1000)")
    parser.add_argument(
        "--core-divisors",
        type=int,
        nargs="+",
        default=[1, 4],
        metavar="N",
        help="one restart for each N, on 1/N of the cores (default: 1 4)",
    )


def list_pids(cluster: Cluster) -> list[int]:
    return [process["pid"] for role in ROLES for process in cluster.list_processes(role)]


def cut_power(cluster: Cluster) -> None:
    pids = list_pids(cluster)
    # Otherwise the last processes would observe the death of the first.
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, signal_number)
    wait_until("the exit of all processes", lambda: not list_pids(cluster))
    config = tomllib.loads((cluster.directory / "kobalt.toml").read_text())
    shutil.rmtree(cluster.directory / config["runtime_directory"])


def count_opened_connections(cluster: Cluster) -> int:
    lines = run_program(*cluster.launcher, "cat", "/proc/net/snmp").splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def measure_restart(cluster: Cluster, core_divisor: int, report: Report) -> None:
    all_cores = sorted(os.sched_getaffinity(0))
    cores = all_cores[: max(1, len(all_cores) // core_divisor)]
    report_progress(f"Restarting on {len(cores)} cores")
    initial_epoch = cluster.get_status()["epoch"]
    initial_rows = cluster.query_json("map", "show")["partitions"]
    cut_power(cluster)
    initial_connection_count = count_opened_connections(cluster)
    launcher = (*cluster.launcher, "taskset", "--cpu-list", ",".join(map(str, cores)))
    start_time = time.monotonic()
    restricted_cluster = Cluster(cluster.program.parent, cluster.directory, launcher)
    restricted_cluster.run_dev_command("start", "--timeout", "5m")
    registration_seconds = time.monotonic() - start_time
    slow_disk_problems: set[str] = set()

    def is_healthy() -> bool:
        status = cluster.get_status()
        slow_disk_problems.update(text for text in status["problems"] if "is slow" in text)
        return bool(status["health"] == "ok")

    wait_until("health", is_healthy, POLL_SECONDS)
    report.add_figure(
        f"Power cut until healthy, on {len(cores)} cores",
        time.monotonic() - start_time,
        "s",
        maximum=MAX_RESTART_SECONDS if core_divisor == 1 else None,
    )
    report.add_figure("  until every server is up", registration_seconds, "s")
    report.add_figure("  CPU time", read_cpu_seconds(*list_pids(cluster)), "s")
    report.add_figure("  connections", count_opened_connections(cluster) - initial_connection_count)
    report.add_figure("  epochs", cluster.get_status()["epoch"] - initial_epoch)
    report.add_figure("  reports of slow disks", len(slow_disk_problems), maximum=0)
    rows = zip(initial_rows, cluster.query_json("map", "show")["partitions"], strict=True)
    report.add_figure("  moved partitions", sum(old != new for old, new in rows), maximum=0)


def run_benchmark(options: argparse.Namespace, report: Report) -> None:
    arguments = (*build_shape_arguments(options.servers), *CLUSTER_ARGUMENTS)
    with (
        create_network_namespace() as launcher,
        start_cluster(options, arguments, launcher) as cluster,
    ):
        report.add_figure("Servers", options.servers)
        volume_size = f"{VOLUME_MIB_PER_SERVER * options.servers}M"
        load = Load(cluster, cluster.create_volumes(VOLUME_COUNT, volume_size))
        load.prefill_volumes()
        for core_divisor in options.core_divisors:
            measure_restart(cluster, core_divisor, report)
        load.verify_volumes()
