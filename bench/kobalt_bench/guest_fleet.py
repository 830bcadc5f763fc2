"""Many guests, each with its own volume and NBD connection. bench/guest_driver runs them."""

import argparse
import contextlib
import dataclasses
import json
import subprocess
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

from kobalt_bench.cluster import REPOSITORY_DIRECTORY, Cluster, JsonObject
from kobalt_bench.control import BenchmarkError
from kobalt_bench.units import KIB

# QEMU's NBD client keeps this many requests in flight.
QEMU_DEPTH = 16
SWEEP_REQUEST_BYTES = 256 * KIB
# Quiet guests have their own thread, so that verifying the others' data does not delay them.
QUIET_GROUP = "quiet"
# The entry of a report that covers the requests of all groups.
COMBINED_GROUP = "combined"
THREAD_COUNT = 7


@dataclasses.dataclass(frozen=True)
class GuestJob:
    """The load of one guest. A report has one entry per `group`."""

    group: str = "busy"
    sizes: str = "4K"
    read_percent: int = 70
    pattern: Literal["zipf", "uniform", "sequential"] = "uniform"
    range_command: Literal["trim", "write_zeroes", "block_status"] = "trim"
    range_command_percent: int = 0
    depth: int = QEMU_DEPTH
    # Arrivals per second. 0 selects a closed loop.
    rate: float = 0
    # The share of the arrivals that come in bursts of 16, at 100 times the rate.
    burst_fraction: float = 0
    # Whether the guest drops its arrivals while its queue is full.
    should_shed_load: bool = False
    request_count: int = 2**63
    watched_chunks: Sequence[int] = ()


IDLE_JOB = GuestJob(group="idle", request_count=0)


class GuestFleet:
    """In each list of jobs, the index is that of the guest."""

    def __init__(self, process: subprocess.Popen[str], names: list[str], size_bytes: int) -> None:
        self.process = process
        self.volume_names = names
        self.volume_bytes = size_bytes
        self.run_count = 0
        self.start_time = 0.0

    def send_command(self, **command: object) -> JsonObject:
        print(json.dumps(command), file=self.process.stdin, flush=True)
        if self.process.stdout is None or not (reply := self.process.stdout.readline()):
            raise BenchmarkError("a guest had an error or read wrong data")
        return dict(json.loads(reply))

    def start_jobs(self, jobs: Sequence[GuestJob]) -> None:
        self.run_count += 1
        entries = [
            {
                **dataclasses.asdict(job),
                "guest": index,
                "thread": 0 if job.group == QUIET_GROUP else 1 + index % (THREAD_COUNT - 1),
                "seed": self.run_count << 32 | index,
            }
            for index, job in enumerate(jobs)
        ]
        self.start_time = self.send_command(jobs=entries)["start_unix_time"]

    def get_elapsed_seconds(self) -> float:
        return time.time() - self.start_time

    def sleep_until(self, elapsed_seconds: float) -> None:
        time.sleep(max(0, elapsed_seconds - self.get_elapsed_seconds()))

    def scale_rates(self, factor: float) -> None:
        self.send_command(rate_factor=factor)

    def stop_jobs(self) -> JsonObject:
        return self.send_command(should_stop=True)

    def run_jobs(self, jobs: Sequence[GuestJob], seconds: float | None = None) -> JsonObject:
        """Without `seconds`, runs until each job has sent its `request_count`."""
        self.start_jobs(jobs)
        self.sleep_until(seconds or 0)
        return self.send_command(should_stop=seconds is not None)

    def sweep_volumes(self, read_percent: int, sizes_bytes: Sequence[int] = ()) -> None:
        """`sizes_bytes` is needed only if the volumes' sizes differ."""
        job = GuestJob(
            sizes=str(SWEEP_REQUEST_BYTES), read_percent=read_percent, pattern="sequential", depth=1
        )
        self.run_jobs(
            [
                dataclasses.replace(job, request_count=size_bytes // SWEEP_REQUEST_BYTES)
                for size_bytes in sizes_bytes or [self.volume_bytes] * len(self.volume_names)
            ]
        )

    def age_volumes(self) -> None:
        """Overwrites as many random blocks as the volumes have."""
        job = GuestJob(read_percent=0, depth=2, request_count=self.volume_bytes // (4 * KIB))
        self.run_jobs([job] * len(self.volume_names))


def get_mean_iops(group: JsonObject, seconds: range) -> float:
    return float(sum(group["completed_counts"][seconds.start : seconds.stop]) / len(seconds))


def list_p99_milliseconds(latency: JsonObject, seconds: range) -> list[float]:
    return [second["p99_us"] / 1000 for second in latency["timeline"][seconds.start : seconds.stop]]


def add_driver_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--guest-driver",
        type=Path,
        default=REPOSITORY_DIRECTORY / "build/release/bench/guest-driver",
        help="the program that runs the guests (default: %(default)s)",
    )


@contextlib.contextmanager
def start_driver(
    options: argparse.Namespace, uris: Sequence[str]
) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(
        [options.guest_driver, str(THREAD_COUNT), *uris],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def connect_fleet(
    options: argparse.Namespace, names: list[str], uris: Sequence[str], volume_bytes: int
) -> Iterator[GuestFleet]:
    """Yields guests that have filled their attached volumes, and finally verifies all data."""
    with start_driver(options, uris) as process:
        fleet = GuestFleet(process, names, volume_bytes)
        fleet.sweep_volumes(read_percent=0)
        yield fleet
        fleet.sweep_volumes(read_percent=100)


def start_fleet(
    options: argparse.Namespace, cluster: Cluster, guest_count: int, volume_bytes: int
) -> contextlib.AbstractContextManager[GuestFleet]:
    """Creates the volumes, attaches them on all gateways, and continues as connect_fleet."""
    gateways = [process["name"] for process in cluster.list_processes("gateway")]
    names = [f"guest-{index}" for index in range(guest_count)]

    def attach_guest(index: int) -> str:
        return cluster.attach_volume(names[index], "--gateway", gateways[index % len(gateways)])

    # Volume ids determine the placement, so their order is the same in every run.
    for name in names:
        cluster.create_volume(name, str(volume_bytes))
    with ThreadPoolExecutor(len(gateways)) as executor:
        uris = list(executor.map(attach_guest, range(guest_count)))
    return connect_fleet(options, names, uris, volume_bytes)
