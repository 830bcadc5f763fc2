"""Servers with 40 TB each: memory per TB, recovery from a crash, and attaching a 2 TiB volume.

Each chunk gets one block, because its memory does not depend on how many it has. The default size
needs 36 GiB in --directory.
"""

import argparse
import contextlib
import signal
import statistics
import time

from kobalt_bench.cluster import Cluster, add_cluster_arguments, start_cluster
from kobalt_bench.control import report_progress, wait_until
from kobalt_bench.process_usage import read_resident_bytes
from kobalt_bench.scale.driver import run_on_all, start_driver
from kobalt_bench.scale.report import Report
from kobalt_bench.units import CHUNK_BYTES, MIB, TIB

CLUSTER_ARGUMENTS = (
    *("--servers", 3, "--disks", 10, "--disk-size", "4TB", "--sparse", "--index-cache", "64M"),
    *("--gateways", 0, "--rebuild-delay", "10m"),
)
SERVER_ID = 1
VOLUME_COUNT = 4
VOLUME_BYTES = 2 * TIB
BYTES_PER_TB = 10**12
# One bit per 4 KiB block. It is allocated as the disk fills, which this benchmark does not do.
BITMAP_BYTES_PER_TB = BYTES_PER_TB / 4096 / 8
LEASE_WAIT_SECONDS = 3.75
STEP_COUNT = 4


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument(
        "--chunks",
        type=int,
        default=VOLUME_COUNT * VOLUME_BYTES // CHUNK_BYTES,
        help="per server; at most the default, %(default)s",
    )


def measure_memory(cluster: Cluster, chunk_count: int, report: Report) -> None:
    pid = cluster.get_server_pids()[SERVER_ID]
    step_size = chunk_count // VOLUME_COUNT // STEP_COUNT
    counts, sizes = [], []
    with contextlib.ExitStack() as stack:
        drivers = [stack.enter_context(start_driver(cluster)) for _ in range(VOLUME_COUNT)]
        drivers[0].run_command("create_volumes", volume_count=VOLUME_COUNT, size_bytes=VOLUME_BYTES)
        for index, driver in enumerate(drivers):
            driver.run_command("attach_volume", volume_index=index)
        for step in range(STEP_COUNT):
            run_on_all(
                drivers, "write_chunks", first_chunk_index=step * step_size, chunk_count=step_size
            )
            counts.append((step + 1) * step_size * VOLUME_COUNT)
            sizes.append(read_resident_bytes(pid) / MIB)
            report.add_figure(f"Memory with {counts[-1]:,} chunks", sizes[-1], "MiB")
        run_on_all(drivers, "detach_volume")
    slope, intercept = statistics.linear_regression(counts, sizes)
    mib_per_tb = slope * BYTES_PER_TB / CHUNK_BYTES + BITMAP_BYTES_PER_TB / MIB
    report.add_figure("Memory per chunk", slope * MIB, "B")
    report.add_figure("Memory per full TB, extrapolated", mib_per_tb, "MiB", maximum=100)
    report.add_figure("Fixed memory", intercept, "MiB")
    report.series.update(chunk_counts=counts, memory_mib=sizes)


def measure_recovery(cluster: Cluster, report: Report) -> None:
    incarnation = cluster.list_servers()[SERVER_ID]["incarnation"]
    start_time = time.monotonic()
    cluster.kill_server_and_wait(SERVER_ID)
    cluster.run_dev_command("start")
    assert cluster.list_servers()[SERVER_ID]["incarnation"] > incarnation
    report.add_figure("Crash until serving", time.monotonic() - start_time, "s", maximum=30)
    wait_until("the recovery", cluster.is_healthy)
    report.add_figure("  until it counts in every quorum", time.monotonic() - start_time, "s")
    size_bytes = read_resident_bytes(cluster.get_server_pids()[SERVER_ID])
    report.add_figure("  memory afterwards", size_bytes / MIB, "MiB")


def measure_first_read(cluster: Cluster, chunk_index: int) -> tuple[float, float]:
    """Returns the seconds for the attach and for the read. The client then crashes."""
    with start_driver(cluster) as driver:
        attach = driver.run_command("attach_volume", volume_index=0)
        read = driver.run_command("verify_chunks", first_chunk_index=chunk_index, chunk_count=1)
        time.sleep(1)
    return attach["seconds"], read["seconds"]


def run_benchmark(options: argparse.Namespace, report: Report) -> None:
    volume_chunk_count = options.chunks // VOLUME_COUNT // STEP_COUNT * STEP_COUNT
    with start_cluster(options, CLUSTER_ARGUMENTS) as cluster:
        report_progress(f"Writing to {options.chunks:,} chunks")
        measure_memory(cluster, options.chunks, report)
        measure_recovery(cluster, report)
        seconds = sum(measure_first_read(cluster, volume_chunk_count - 1))
        report.add_figure("Attach and first read, after a detach", 1000 * seconds, "ms", 1000)
        attach_seconds, read_seconds = measure_first_read(cluster, volume_chunk_count - 1)
        report.add_figure(
            "Attach and first read, after a client crash",
            attach_seconds + read_seconds,
            "s",
            maximum=1 + LEASE_WAIT_SECONDS,
        )
        report.add_figure("  the read alone", 1000 * read_seconds, "ms", maximum=1000)
        report_progress("Verifying a volume without the second server")
        cluster.signal_server(SERVER_ID + 1, signal.SIGKILL)
        with start_driver(cluster) as driver:
            driver.run_command("attach_volume", volume_index=1)
            driver.run_command("verify_chunks", first_chunk_index=0, chunk_count=volume_chunk_count)
