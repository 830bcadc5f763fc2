"""Many connections to one server: their memory, and all of them reconnecting at once."""

import argparse
import contextlib
import time

from kobalt_bench.cluster import add_cluster_arguments, start_cluster
from kobalt_bench.control import run_program
from kobalt_bench.faults import create_network_namespace
from kobalt_bench.process_usage import count_descriptors, read_cpu_seconds, read_resident_bytes
from kobalt_bench.scale.driver import run_on_all, start_driver
from kobalt_bench.scale.report import Report
from kobalt_bench.units import GIB, KIB

CLUSTER_ARGUMENTS = ("--servers", 3, "--disks", 1, "--sparse", "--gateways", 0)
PROCESS_COUNT = 8
SERVER_ID = 1
IDLE_SECONDS = 5
# Unlike real clients, these share one source address. With the default of 28,232 ports, of which
# closed connections keep 19,000, the kernel's search for a free one would be all that is measured.
PORT_SETTINGS = ("net.ipv4.ip_local_port_range=1024 65535", "net.ipv4.tcp_max_tw_buckets=0")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("--connections", type=int, default=19_000, help="(default: %(default)s)")


def run_benchmark(options: argparse.Namespace, report: Report) -> None:
    with contextlib.ExitStack() as stack:
        launcher = stack.enter_context(create_network_namespace())
        run_program(*launcher, "sysctl", "--write", *PORT_SETTINGS)
        cluster = stack.enter_context(start_cluster(options, CLUSTER_ARGUMENTS, launcher))
        drivers = [stack.enter_context(start_driver(cluster)) for _ in range(PROCESS_COUNT)]
        drivers[0].run_command("create_volumes", volume_count=1, size_bytes=GIB)
        drivers[0].run_command("attach_volume", volume_index=0)
        drivers[0].run_command("write_chunks", first_chunk_index=0, chunk_count=1)
        volume = cluster.query_json("volume", "info", "volume-0")
        target = {
            "address": cluster.list_servers()[SERVER_ID]["address"],
            "server_id": SERVER_ID,
            "volume_id": volume["id"],
            "generation": volume["generation"],
        }

        def create_channels(count: int) -> None:
            run_on_all(drivers, "create_channels", connection_count=count, **target)

        def measure_storm(name: str) -> None:
            replies = run_on_all(drivers, "use_channels")
            report.add_figure(name, max(reply["seconds"] for reply in replies), "s")
            report.add_figure("  retries", sum(reply["retry_count"] for reply in replies))
            descriptor_count = count_descriptors(cluster.get_server_pids()[SERVER_ID])
            report.add_figure("  descriptors", descriptor_count, minimum=options.connections)

        # A client has the map before it connects to a server.
        create_channels(1)
        run_on_all(drivers, "use_channels")
        pid = cluster.get_server_pids()[SERVER_ID]
        initial_bytes = read_resident_bytes(pid)

        def measure_memory(name: str) -> None:
            size_bytes = read_resident_bytes(pid) - initial_bytes
            report.add_figure(name, size_bytes / options.connections / KIB, "KiB", maximum=8)

        create_channels(options.connections // PROCESS_COUNT)
        measure_storm("Connecting and reading on all")
        initial_cpu_seconds = read_cpu_seconds(pid)
        time.sleep(IDLE_SECONDS)
        cores = (read_cpu_seconds(pid) - initial_cpu_seconds) / IDLE_SECONDS
        report.add_figure("Idle CPU", 100 * cores, "%")
        measure_memory("Memory per connection")
        create_channels(options.connections // PROCESS_COUNT)
        measure_storm("Closing and reconnecting all at once")
        measure_memory("Memory per connection afterwards")
        cluster.kill_server_and_wait(SERVER_ID)
        restart = cluster.start_command("dev", "start", "--dir", cluster.directory)
        measure_storm("Restarting the server under the storm")
        restart.communicate()
        cluster.wait_until_healthy()
