"""Kobalt through libkobalt and through NBD.

Each has its own cluster, because `kobalt bench` verifies its reads and would reject fio's data.
"""

import argparse
import contextlib
from pathlib import Path

from kobalt_bench.cluster import Cluster, start_cluster
from kobalt_bench.compare.fio import FioSystem
from kobalt_bench.compare.jobs import (
    DISK_BYTES,
    SERVER_COUNT,
    VOLUME_BYTES,
    VOLUME_COUNT,
    ZIPF_EXPONENT,
    Job,
)
from kobalt_bench.compare.system import Measurement, System
from kobalt_bench.load import Load
from kobalt_bench.units import MIB


def start_kobalt(
    exit_stack: contextlib.ExitStack, directory: Path, bin_directory: Path
) -> tuple[Cluster, list[str]]:
    """Returns the cluster and the names of its volumes."""
    options = argparse.Namespace(directory=directory, bin_directory=bin_directory)
    arguments = ("--servers", SERVER_COUNT, "--disks", 1, "--disk-size", DISK_BYTES)
    cluster = exit_stack.enter_context(start_cluster(options, arguments))
    return cluster, cluster.create_volumes(VOLUME_COUNT, str(VOLUME_BYTES))


class LibrarySystem(System):
    def __init__(self, cluster: Cluster, volume_names: list[str]) -> None:
        self.server_pids = list(cluster.get_server_pids().values())
        self.volume_names = volume_names
        self.load = Load(cluster, volume_names)
        self.load.prefill_volumes()

    def run_job(self, job: Job, duration_seconds: float) -> Measurement:
        self.load.volume_names = self.volume_names[: job.volume_count]
        report = self.load.run_bench(
            *("--duration", f"{duration_seconds * 1000:.0f}ms", "--depth", job.depth),
            *("--pattern", job.pattern, "--zipf-exponent", ZIPF_EXPONENT),
            *("--sizes", ",".join(f"{size}:{weight}" for size, weight in job.sizes.items())),
            *("--read-percent", job.read_percent, "--discard-percent", job.discard_percent),
        )
        bytes_per_second = report["read_bytes_per_second"] + report["write_bytes_per_second"]
        return Measurement(
            io_count=report["all"]["count"],
            iops=report["iops"],
            mib_per_second=bytes_per_second / MIB,
            mean_us=report["all"]["mean_us"],
            p99_us=max(report["reads"]["p99_us"], report["writes"]["p99_us"]),
            client_cpu_us_per_io=report["client_cpu_us_per_io"],
        )


def export_volumes(cluster: Cluster, volume_names: list[str]) -> FioSystem:
    uris = [cluster.attach_volume(name) for name in volume_names]
    return FioSystem(
        server_pids=list(cluster.get_server_pids().values()),
        engine_arguments=("--ioengine=nbd",),
        volume_arguments=[f"--uri={uri}" for uri in uris],
        gateway_pids=[process["pid"] for process in cluster.list_processes("gateway")],
    )
