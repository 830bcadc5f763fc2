"""Many volumes and clients: the catalog, a monitor failover, and clients with an outdated map.

Needs root, and 2.3 MiB per client at the default number of partitions.
"""

import argparse
import contextlib
import os
import re
import signal
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from kobalt_bench.cluster import Cluster, add_cluster_arguments, start_cluster
from kobalt_bench.control import BenchmarkError, report_progress, run_program, wait_until
from kobalt_bench.faults import (
    FIRST_GROUP_ID,
    create_network_namespace,
    filter_packets,
    start_server,
)
from kobalt_bench.process_usage import read_cpu_seconds, read_resident_bytes
from kobalt_bench.scale.driver import Driver, run_on_all, start_driver
from kobalt_bench.scale.history import count_wrong_reads, read_history
from kobalt_bench.scale.report import Report
from kobalt_bench.units import GIB, KIB, MIB

PROCESS_COUNT = 40
STALE_PROCESS_COUNT = PROCESS_COUNT // 10
STALE_GROUP_ID = FIRST_GROUP_ID
STALE_SECONDS = 10
DEPOSED_SERVER_ID = 3
TRAFFIC_SECONDS = 4
MAP_BYTES_PER_PARTITION = 32
# Includes a share of the cluster's own memory.
OTHER_BYTES_PER_CLIENT = 700 * KIB


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    for name, default, text in (
        ("--servers", 400, "server processes"),
        ("--volumes", 60_000, "at least as many as clients"),
        ("--clients", 25_000, f"a multiple of {PROCESS_COUNT}"),
        ("--partitions", 65_536, "determines the size of each client's map"),
        ("--rate", 25_000, "operations per second, half of them writes"),
    ):
        parser.add_argument(name, type=int, default=default, help=f"{text} (default: {default})")


class Fleet:
    """The clients. Those of the first tenth of the processes are the stale ones."""

    def __init__(self, cluster: Cluster, drivers: Sequence[Driver], client_count: int) -> None:
        self.cluster = cluster
        self.drivers = drivers
        self.stale_drivers = drivers[:STALE_PROCESS_COUNT]
        self.client_count = client_count

    def get_history_path(self, process_index: int) -> Path:
        return self.cluster.directory / f"history-{process_index}"

    def start_attaching(self, process_indexes: range = range(PROCESS_COUNT)) -> None:
        """Sends all requests at once, as when a data center regains power."""
        share = self.client_count // PROCESS_COUNT
        for index in process_indexes:
            self.drivers[index].send_command(
                "attach_clients",
                first_volume_index=index * share,
                client_count=share,
                history_path=str(self.get_history_path(index)),
            )

    def finish_attaching(self) -> list[int]:
        """Returns the generations by volume index."""
        return [item for driver in self.drivers for item in driver.receive_reply()["generations"]]

    def count_stale_replies(self, addresses: Sequence[str], counter: str) -> int:
        replies = run_on_all(self.stale_drivers, "get_reply_counts", addresses=addresses)
        return sum(server[counter] for reply in replies for server in reply["servers"])

    @contextlib.contextmanager
    def run_load(self, rate: float) -> Iterator[None]:
        run_on_all(self.drivers, "start_load", rate=rate / PROCESS_COUNT)
        yield
        run_on_all(self.drivers, "stop_load")


def measure_catalog(fleet: Fleet, volume_count: int, report: Report) -> None:
    driver = fleet.drivers[0]
    reply = driver.run_command("create_volumes", volume_count=volume_count, size_bytes=20 * GIB)
    report.add_figure(f"Creating {volume_count:,} volumes", reply["seconds"], "s", maximum=60)
    start_time = time.monotonic()
    fleet.cluster.run_command("volume", "list", "--json")
    report.add_figure("Listing them", time.monotonic() - start_time, "s", maximum=2)


def measure_attaches(fleet: Fleet, volume_count: int, report: Report) -> None:
    cluster = fleet.cluster
    leader = cluster.find_leader()
    start_time = time.monotonic()
    # The leader dies with the first half committed but not yet answered, and the rest arriving.
    fleet.start_attaching(range(PROCESS_COUNT // 2))
    while (count := cluster.get_status()["attached_volume_count"]) < fleet.client_count // 3:
        time.sleep(0.01)
    fleet.start_attaching(range(PROCESS_COUNT // 2, PROCESS_COUNT))
    os.kill(leader["pid"], signal.SIGKILL)
    generations = fleet.finish_attaching()
    seconds = time.monotonic() - start_time
    report.add_figure(f"Attaching {fleet.client_count:,} clients", seconds, "s", maximum=60)
    report.add_figure("  attached when the leader was killed", count, maximum=len(generations) - 1)
    expected = {(f"volume-{index}", "", 0) for index in range(len(generations), volume_count)} | {
        (f"volume-{index}", f"client-{index}", value) for index, value in enumerate(generations)
    }
    volumes = cluster.query_json("volume", "list")
    actual = {(volume["name"], volume["holder"] or "", volume["generation"]) for volume in volumes}
    report.add_figure("  lost or wrong catalog entries", len(expected ^ actual), maximum=0)
    cluster.run_dev_command("start", leader["name"])


def count_socket_bytes(cluster: Cluster, address: str) -> int:
    """Returns the traffic so far of the open connections to `address`, in both directions."""
    output = run_program(*cluster.launcher, "ss", "--tcp", "--info", "--numeric", "src", address)
    return sum(map(int, re.findall(r"bytes_(?:sent|received):(\d+)", output)))


def measure_monitor_traffic(fleet: Fleet, full_rate: int, report: Report) -> None:
    leader = fleet.cluster.find_leader()
    for rate in (full_rate // 100, full_rate // 10, full_rate):
        with fleet.run_load(rate):
            start_time = time.monotonic()
            initial_bytes = count_socket_bytes(fleet.cluster, leader["address"])
            initial_cpu_seconds = read_cpu_seconds(leader["pid"])
            time.sleep(TRAFFIC_SECONDS)
            seconds = time.monotonic() - start_time
            size_bytes = count_socket_bytes(fleet.cluster, leader["address"]) - initial_bytes
            cores = (read_cpu_seconds(leader["pid"]) - initial_cpu_seconds) / seconds
        report.add_figure(f"Monitor traffic at {rate:,} IOPS", size_bytes / seconds / KIB, "KiB/s")
        report.add_figure("  the leader's CPU", cores, "cores")
    report.add_figure("The leader's memory", read_resident_bytes(leader["pid"]) / MIB, "MiB")


@contextlib.contextmanager
def cut_off_server(cluster: Cluster, address: str) -> Iterator[None]:
    """Only the stale clients reach the server, and it reaches nothing."""
    port = address.rpartition(":")[2]
    rules = (
        f"meta skgid {FIRST_GROUP_ID + DEPOSED_SERVER_ID} tcp sport != {port} drop;"
        f"meta skgid {STALE_GROUP_ID} accept; tcp dport {port} drop;"
    )
    with filter_packets(cluster, rules):
        yield


def depose_server(fleet: Fleet, report: Report) -> tuple[float, float]:
    """Returns the interval in which the stale clients had an outdated map."""
    cluster = fleet.cluster
    addresses = {id_: server["address"] for id_, server in cluster.list_servers().items()}
    address = addresses.pop(DEPOSED_SERVER_ID)
    old_epoch = cluster.get_status()["epoch"]
    run_on_all(fleet.stale_drivers, "set_map_withheld", is_withheld=True)
    with cut_off_server(cluster, address):
        wait_until("the replacement", lambda: cluster.get_status()["epoch"] > old_epoch)
        initial_count = fleet.count_stale_replies([address], "accepted_write_count")
        # By then every other server has the new epoch.
        time.sleep(1)
        start_time = time.monotonic()
        time.sleep(STALE_SECONDS)
        write_count = fleet.count_stale_replies([address], "accepted_write_count") - initial_count
        refusal_count = fleet.count_stale_replies(list(addresses.values()), "stale_epoch_count")
        end_time = time.monotonic()
        run_on_all(fleet.stale_drivers, "set_map_withheld", is_withheld=False)
        wait_until("the rebuild", cluster.is_healthy)
    report.add_figure("Stale writes that the deposed server accepted", write_count, minimum=1)
    report.add_figure("Stale requests that the others refused", refusal_count, minimum=1)
    wait_until("its return", lambda: cluster.list_servers()[DEPOSED_SERVER_ID]["partition_count"])
    wait_until("the rebalance", cluster.is_healthy)
    return start_time, end_time


def check_histories(fleet: Fleet, stale_interval: tuple[float, float], report: Report) -> None:
    operation_count = wrong_count = forked_count = 0
    for index in range(PROCESS_COUNT):
        operations = list(read_history(fleet.get_history_path(index)))
        operation_count += len(operations)
        wrong_count += count_wrong_reads(operations)
        forked_count += index < STALE_PROCESS_COUNT and sum(
            item.is_write
            and stale_interval[0] < item.start_time < item.end_time < stale_interval[1]
            for item in operations
        )
    report.add_figure("Recorded operations", operation_count)
    report.add_figure("  stale or wrong reads", wrong_count, maximum=0)
    report.add_figure("  writes acknowledged with the outdated map", forked_count, maximum=0)


def measure_stale_clients(fleet: Fleet, rate: int, report: Report) -> None:
    with fleet.run_load(rate):
        stale_interval = depose_server(fleet, report)
    report_progress("Reading every block through new clients")
    run_on_all(fleet.drivers, "detach_clients")
    fleet.start_attaching()
    fleet.finish_attaching()
    run_on_all(fleet.drivers, "access_all_blocks", is_write=False)
    run_on_all(fleet.drivers, "detach_clients")
    check_histories(fleet, stale_interval, report)
    scrub = fleet.cluster.query_json("scrub", "--wait")
    report.add_figure("Blocks that differ between replicas", scrub["mismatched_blocks"], maximum=0)


def check_available_memory(options: argparse.Namespace) -> None:
    client_bytes = MAP_BYTES_PER_PARTITION * options.partitions + OTHER_BYTES_PER_CLIENT
    needed_bytes = options.clients * client_bytes
    meminfo = Path("/proc/meminfo").read_text()
    available_bytes = int(meminfo.partition("MemAvailable:")[2].split()[0]) * KIB
    if needed_bytes > available_bytes:
        raise BenchmarkError(
            f"the clients need {needed_bytes // GIB} GiB and {available_bytes // GIB} GiB are "
            "available; lower --clients or --partitions"
        )


def run_benchmark(options: argparse.Namespace, report: Report) -> None:
    check_available_memory(options)
    arguments = (
        *("--servers", options.servers, "--partitions", options.partitions, "--gateways", 0),
        *("--disks", 1, "--disk-size", "1G", "--sparse", "--rebuild-delay", "5s"),
    )
    with contextlib.ExitStack() as stack:
        launcher = stack.enter_context(create_network_namespace())
        cluster = stack.enter_context(start_cluster(options, arguments, launcher))
        cluster.kill_server_and_wait(DEPOSED_SERVER_ID)
        start_server(cluster, DEPOSED_SERVER_ID)
        drivers = [
            stack.enter_context(
                start_driver(cluster, STALE_GROUP_ID if index < STALE_PROCESS_COUNT else None)
            )
            for index in range(PROCESS_COUNT)
        ]
        fleet = Fleet(cluster, drivers, options.clients)
        report_progress("Creating and attaching the volumes")
        measure_catalog(fleet, options.volumes, report)
        measure_attaches(fleet, options.volumes, report)
        run_on_all(drivers, "access_all_blocks", is_write=True)
        size_bytes = sum(read_resident_bytes(driver.pid) for driver in drivers)
        report.add_figure("Memory per client", size_bytes / options.clients / MIB, "MiB")
        measure_monitor_traffic(fleet, options.rate, report)
        report_progress("Deposing a server")
        measure_stale_clients(fleet, options.rate, report)
        sizes = [read_resident_bytes(pid) for pid in cluster.get_server_pids().values()]
        report.add_figure("Memory of the largest server", max(sizes) / MIB, "MiB")
