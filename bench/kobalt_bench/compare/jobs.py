"""The layout and the jobs, which are the same for every system."""

import dataclasses
from typing import Literal

from kobalt_bench import production_profile
from kobalt_bench.units import KIB, MIB

SERVER_COUNT = production_profile.SERVER_COUNT
THREAD_COUNT = 4
ZIPF_EXPONENT = 0.99
MEDIA = ("tmpfs", "disk")

# Percentages by size in bytes. This equals `kobalt bench --sizes mixed`.
CLOUD_SIZES = {
    512: 5,
    2 * KIB: 5,
    4 * KIB: 45,
    8 * KIB: 15,
    16 * KIB: 12,
    64 * KIB: 12,
    256 * KIB: 5,
    MIB: 1,
}


@dataclasses.dataclass(frozen=True)
class Layout:
    disk_bytes: int
    volume_count: int
    volume_bytes: int

    def get_peer_disk_bytes(self) -> int:
        """A peer's server process has one disk, of the size of all disks of a Kobalt server."""
        return production_profile.DISK_COUNT * self.disk_bytes

    def list_volume_names(self) -> list[str]:
        return [f"volume-{index}" for index in range(self.volume_count)]


@dataclasses.dataclass(frozen=True)
class Job:
    """A closed loop with `depth` pending requests per thread. Threads take the volumes in turn."""

    name: str
    read_percent: int
    pattern: Literal["zipf", "uniform", "sequential"] = "uniform"
    sizes: dict[int, int] = dataclasses.field(default_factory=lambda: {4 * KIB: 100})
    depth: int = 64
    thread_count: int = THREAD_COUNT
    # The writes between two flushes, or 0.
    flush_interval: int = 0
    # An earlier job, from whose results rate_iops is computed.
    rate_job_name: str | None = None
    # The mean rate of all threads' Poisson arrivals, or 0 for no limit.
    rate_iops: float = 0


PREFILL = Job("sequential-write", 0, "sequential", {MIB: 100}, depth=8)
RANDOM_WRITE = Job("write", 0)

# The order matters: large writes undo the aging.
JOBS = (
    dataclasses.replace(PREFILL, name="sequential-read", read_percent=100),
    Job("read", 100),
    Job("read-depth-1", 100, depth=1, thread_count=1),
    Job("write-depth-1", 0, depth=1, thread_count=1),
    Job("mixed", 70),
    Job("mixed-half-rate", 70, rate_job_name="mixed"),
    Job("mixed-zipf", 70, "zipf"),
    RANDOM_WRITE,
    Job("cloud", 25, sizes=CLOUD_SIZES, flush_interval=32),
    PREFILL,
)
