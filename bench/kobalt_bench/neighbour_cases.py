"""Cases in which guests share disks or a gateway's thread with others that send all they can."""

import argparse
import dataclasses
from collections.abc import Callable, Sequence

from kobalt_bench.cluster import JsonObject
from kobalt_bench.emulated_cluster import REPLICA_COUNT, EmulatedCluster
from kobalt_bench.guest_fleet import IDLE_JOB, QUIET_GROUP, GuestFleet, GuestJob
from kobalt_bench.units import MIB

SHAPE = EmulatedCluster(disk_bytes_per_second=250_000_000, disk_size="1G")
NEIGHBOUR_COUNT = 20
VOLUME_BYTES = 48 * MIB
RUN_SECONDS = 3
QUIET_JOB = GuestJob(group=QUIET_GROUP, rate=1000)
TRANSFER_JOBS = {
    "1M reads": GuestJob(sizes="1M", read_percent=100),
    "1M writes": GuestJob(sizes="1M", read_percent=0),
    "4K writes": GuestJob(read_percent=0, depth=256),
}
RANGE_JOBS = {
    "block status": GuestJob("busy", "32M", 0, "uniform", "block_status", 100),
    "write zeroes": GuestJob("busy", "32M", 0, "uniform", "write_zeroes", 100),
}
UNEQUAL_JOBS = (
    GuestJob("4K writes", read_percent=0, depth=256),
    GuestJob("4M writes", sizes="4M", read_percent=0, depth=4),
    GuestJob("64K reads", sizes="64K", read_percent=100, depth=32),
    GuestJob("1M reads", sizes="1M", read_percent=100),
)
# A gateway assigns its volumes in rotation to a number of threads that divides this one.
GATEWAY_THREAD_COUNT = 6


def get_disk_bytes(group: JsonObject) -> int:
    return int(group["read_bytes"] + REPLICA_COUNT * group["written_bytes"])


def measure_quiet_guest(fleet: GuestFleet, name: str, neighbours: Sequence[GuestJob]) -> str:
    """Returns its p99, and the neighbours' share of the disks' bandwidth or else their rate."""
    report = fleet.run_jobs([QUIET_JOB, *neighbours], RUN_SECONDS)
    text = f"{name} {report[QUIET_GROUP]['all']['p99_us'] / 1000:.1f} ms"
    if not neighbours:
        return text
    busy, seconds = report["busy"], report["elapsed_seconds"]
    share = get_disk_bytes(busy) / (SHAPE.server_count * SHAPE.disk_bytes_per_second * seconds)
    return f"{text} ({share:.0%})" if share else f"{text} ({busy['all']['count'] / seconds:.0f}/s)"


def measure_disk_neighbours(options: argparse.Namespace) -> str:
    with SHAPE.start_guests(options, 1 + NEIGHBOUR_COUNT, VOLUME_BYTES) as (cluster, fleet):
        results = [measure_quiet_guest(fleet, "alone", [])]
        for name, job in (TRANSFER_JOBS | RANGE_JOBS).items():
            results.append(measure_quiet_guest(fleet, name, [job] * NEIGHBOUR_COUNT))
            cluster.wait_until_healthy()
    return ", ".join(results)


def measure_thread_neighbour(options: argparse.Namespace) -> str:
    shape = dataclasses.replace(SHAPE, disk_size="512M", gateway_count=1)
    idle_jobs = [IDLE_JOB] * (GATEWAY_THREAD_COUNT - 1)
    with shape.start_guests(options, 1 + GATEWAY_THREAD_COUNT, VOLUME_BYTES) as (cluster, fleet):
        results = [measure_quiet_guest(fleet, "alone", [])]
        for prefix in ("", "limited "):
            # Block status costs more on a fragmented volume.
            fleet.run_jobs([IDLE_JOB, *idle_jobs, TRANSFER_JOBS["4K writes"]], 2)
            if prefix:
                limits = ("--iops", 1000, "--bandwidth", "10M")
                cluster.run_command("volume", "limit", fleet.volume_names[-1], *limits)
            for name, job in RANGE_JOBS.items():
                neighbours = [*idle_jobs, dataclasses.replace(job, depth=256)]
                results.append(measure_quiet_guest(fleet, prefix + name, neighbours))
    return ", ".join(results)


def measure_shares(options: argparse.Namespace) -> str:
    """Every volume has a replica of each chunk on each disk, so all compete everywhere."""
    shape = dataclasses.replace(SHAPE, server_count=REPLICA_COUNT)
    jobs = [job for job in UNEQUAL_JOBS for _ in range(2)]
    with shape.start_guests(options, len(jobs), VOLUME_BYTES) as (_, fleet):
        report = fleet.run_jobs(jobs, 2 * RUN_SECONDS)
    disk_bytes = {job.group: get_disk_bytes(report[job.group]) for job in UNEQUAL_JOBS}
    return ", ".join(
        f"{name} {size / sum(disk_bytes.values()):.0%}" for name, size in disk_bytes.items()
    )


CASES: dict[str, Callable[[argparse.Namespace], str]] = {
    "neighbours": measure_disk_neighbours,
    "same-thread": measure_thread_neighbour,
    "shares": measure_shares,
}
