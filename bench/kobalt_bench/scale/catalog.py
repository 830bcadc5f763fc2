"""The control plane under nightly snapshots: a rotation of all volumes, and then a failover."""

import argparse
import os
import signal
import time

from kobalt_bench.cluster import Cluster, add_cluster_arguments, start_cluster
from kobalt_bench.control import BenchmarkError
from kobalt_bench.process_usage import read_main_thread_cpu_seconds, read_resident_bytes
from kobalt_bench.scale.driver import Driver, start_driver
from kobalt_bench.scale.report import Report
from kobalt_bench.units import GIB, MIB

CLUSTER_ARGUMENTS = ("--disks", 1, "--disk-size", "4G", "--sparse", "--gateways", 0)
# Only fills the catalog quickly. The measured rotation has 128 commands pending.
SETUP_DEPTH = 1024
IDLE_SECONDS = 5
MAX_WAIT_MILLISECONDS = 250


def add_arguments(parser: argparse.ArgumentParser, server_count: int = 6) -> None:
    add_cluster_arguments(parser)
    defaults = {
        "volumes": 150_000,
        "snapshots": 14,
        "attachments": 62_500,
        "gateways": 2_500,
        "servers": server_count,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default, help="(default: %(default)s)")


def get_snapshot_name(night: int) -> str:
    return f"nightly-{night:08}"


def fill_catalog(driver: Driver, options: argparse.Namespace) -> None:
    driver.run_command("create_volumes", volume_count=options.volumes, size_bytes=20 * GIB)
    driver.run_command(
        "rotate_snapshots",
        volume_count=options.volumes,
        created=[get_snapshot_name(night) for night in range(options.snapshots)],
        depth=SETUP_DEPTH,
    )


def measure_idle_load(driver: Driver, leader_pid: int, report: Report) -> None:
    driver.run_command("take_catalog_statistics")
    initial_seconds = read_main_thread_cpu_seconds(leader_pid)
    time.sleep(IDLE_SECONDS)
    share = (read_main_thread_cpu_seconds(leader_pid) - initial_seconds) / IDLE_SECONDS
    renewal_count = driver.run_command("take_catalog_statistics")["renewal_count"]
    report.add_figure("Renewals", renewal_count / IDLE_SECONDS, "/s")
    report.add_figure("  share of the leader's thread", 100 * share, "%", maximum=50)


def measure_rotation(
    driver: Driver, options: argparse.Namespace, leader_pid: int, report: Report
) -> None:
    initial_seconds = read_main_thread_cpu_seconds(leader_pid)
    start_time = time.monotonic()
    driver.run_command(
        "rotate_snapshots",
        volume_count=options.volumes,
        created=[get_snapshot_name(options.snapshots)],
        deleted=get_snapshot_name(0),
    )
    # The rotation ends when the gateways have completed their snapshots.
    periods = [driver.run_command("take_catalog_statistics")]
    while periods[-1]["change_count"] > 0:
        time.sleep(1.5)
        periods.append(driver.run_command("take_catalog_statistics"))
    report.add_figure("Rotation", time.monotonic() - start_time, "s", maximum=600)
    report.add_figure(
        "  CPU time of the leader's thread",
        read_main_thread_cpu_seconds(leader_pid) - initial_seconds,
        "s",
    )
    for kind in ("command", "renewal"):
        seconds = max(period[f"max_{kind}_seconds"] for period in periods)
        report.add_figure(f"  longest {kind}", 1000 * seconds, "ms", maximum=MAX_WAIT_MILLISECONDS)


def measure_memory(cluster: Cluster, leader_pid: int, report: Report) -> None:
    report.add_figure("Leader's memory", read_resident_bytes(leader_pid) / MIB, "MiB")
    resident_bytes = max(
        read_resident_bytes(each["pid"]) for each in cluster.list_processes("etcd")
    )
    file_bytes = max(
        path.stat().st_size for path in cluster.directory.glob("etcd-*/member/snap/db")
    )
    report.add_figure("etcd's memory", resident_bytes / MIB, "MiB", maximum=2048)
    report.add_figure("etcd's database", file_bytes / MIB, "MiB", maximum=2048)


def measure_failover(
    cluster: Cluster, options: argparse.Namespace, leader_pid: int, report: Report
) -> None:
    os.kill(leader_pid, signal.SIGKILL)
    start_time = time.monotonic()
    cluster.create_volume("after-failover", "1G")
    report.add_figure(
        "First command after the leader's death", time.monotonic() - start_time, "s", maximum=5
    )
    verify_snapshots(cluster, options)


def verify_snapshots(cluster: Cluster, options: argparse.Namespace) -> None:
    expected = [(get_snapshot_name(night + 1), True) for night in range(options.snapshots)]
    for index in range(0, options.volumes, max(1, options.volumes // 20)):
        snapshots = cluster.query_json("snapshot", "list", f"volume-{index}")
        if [(each["name"], each["is_ready"]) for each in snapshots] != expected:
            raise BenchmarkError(f"volume-{index} has the wrong snapshots: {snapshots}")


def run_benchmark(options: argparse.Namespace, report: Report) -> None:
    arguments = ("--servers", options.servers, *CLUSTER_ARGUMENTS)
    with start_cluster(options, arguments) as cluster, start_driver(cluster) as driver:
        fill_catalog(driver, options)
        driver.run_command(
            "start_gateways", gateway_count=options.gateways, attachment_count=options.attachments
        )
        leader_pid = cluster.find_leader()["pid"]
        time.sleep(IDLE_SECONDS)
        measure_idle_load(driver, leader_pid, report)
        measure_rotation(driver, options, leader_pid, report)
        measure_memory(cluster, leader_pid, report)
        measure_failover(cluster, options, leader_pid, report)
