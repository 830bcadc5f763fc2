"""A cluster in the production profile with many guests, and runs during which a fault occurs."""

import argparse
import contextlib
import dataclasses
import math
import time
from collections.abc import Callable, Iterable, Iterator, Sequence

from kobalt_bench import faults
from kobalt_bench.cluster import Cluster, JsonObject, start_cluster
from kobalt_bench.control import BenchmarkError, wait_until
from kobalt_bench.guest_fleet import SWEEP_REQUEST_BYTES, GuestFleet, GuestJob, start_fleet
from kobalt_bench.guest_mix import WORKLOADS, ChunkLocator, build_jobs, measure_peak_iops
from kobalt_bench.null_store import NullStore
from kobalt_bench.production_profile import INDEX_CACHE_BYTES, STORED_BYTES_PER_SERVER
from kobalt_bench.units import KIB

REPLICA_COUNT = 3
GATEWAY_COUNT = 3
MIN_INDEX_CACHE_BYTES_PER_DISK = 32 * KIB
PEAK_SECONDS = range(1, 3)
HEALTHY_SECONDS = range(2)
# In the first second the control opens its connections.
CONTROL_SECONDS = range(1, 4)
POLL_SECONDS = 0.2
DISK_LATENCY_MICROSECONDS = 50


@dataclasses.dataclass(frozen=True)
class ClusterShape:
    server_count: int
    disk_count: int
    disk_bytes: int
    # The total size of the guests' volumes.
    data_bytes: int
    # 0 leaves the disks as fast as tmpfs.
    disk_bytes_per_second: int = 0
    guest_count: int = 360
    rebuild_delay: str = "3s"
    arguments: Sequence[object] = ()
    # Runs before the guests' volumes are created.
    prepare_cluster: Callable[[Cluster], None] | None = None

    def build_arguments(self) -> list[object]:
        stored_bytes = REPLICA_COUNT * self.data_bytes // self.server_count
        cache_bytes = max(
            INDEX_CACHE_BYTES * stored_bytes // STORED_BYTES_PER_SERVER,
            MIN_INDEX_CACHE_BYTES_PER_DISK * self.disk_count,
        )
        return [
            *("--servers", self.server_count, "--disks", self.disk_count),
            *("--disk-size", self.disk_bytes, "--index-cache", cache_bytes, "--tls"),
            *("--rebuild-delay", self.rebuild_delay, "--gateways", GATEWAY_COUNT),
            *("--server-argument=--throttle-disks", *self.arguments),
        ]


@dataclasses.dataclass
class Sample:
    """The monitors' view at one instant. Servers report to them every 500 ms."""

    time: float
    status: JsonObject
    servers: dict[int, JsonObject]

    def sum_counter(self, name: str) -> int:
        return sum(server["counters"][name] for server in self.servers.values())

    def sum_used_bytes(self, server_ids: Iterable[int] | None = None) -> int:
        return sum(
            disk["used_bytes"]
            for server_id in (self.servers if server_ids is None else server_ids)
            for disk in self.servers[server_id]["disks"]
        )

    def is_healthy(self) -> bool:
        return bool(self.status["health"] == "ok")

    def is_balanced(self) -> bool:
        return self.is_healthy() and all(
            server["partition_count"] and not server["retained_copy_count"]
            for server in self.servers.values()
        )

    def is_healthy_without(self, server_ids: Iterable[int]) -> bool:
        return self.is_healthy() and not any(
            self.servers[server_id]["partition_count"] for server_id in server_ids
        )


class Run:
    """The samples from just before a fault until redundancy is restored, and the guests' report."""

    def __init__(self, cluster: Cluster, offered_iops: int = 0) -> None:
        self.cluster = cluster
        self.offered_iops = offered_iops
        self.start_time = 0.0
        # Each second's latencies: those of "all" requests, the "watched" ones and the "control".
        self.timelines: dict[str, list[JsonObject]] = {}
        self.samples: list[Sample] = []

    def take_sample(self) -> Sample:
        sample = Sample(time.time(), self.cluster.get_status(), self.cluster.list_servers())
        self.samples.append(sample)
        return sample

    def wait_until(self, condition: Callable[[Sample], object]) -> Sample:
        try:
            wait_until("the expected sample", lambda: condition(self.take_sample()), POLL_SECONDS)
        except BenchmarkError as error:
            raise BenchmarkError(f"{error}; status={self.cluster.get_status()}") from error
        return self.samples[-1]


class Testbed:
    def __init__(
        self, options: argparse.Namespace, cluster: Cluster, shape: ClusterShape, fleet: GuestFleet
    ) -> None:
        self.options = options
        self.cluster = cluster
        self.shape = shape
        self.fleet = fleet
        self.locator = ChunkLocator(cluster, fleet)
        # Both by workload.
        self.offered_iops: dict[str, int] = {}
        self.control_timelines: dict[str, list[JsonObject]] = {}
        self.last_faulty_id = 0

    def throttle_disks(self, bytes_per_second: int) -> None:
        latency_microseconds = DISK_LATENCY_MICROSECONDS if bytes_per_second else 0
        for server_id in self.cluster.get_server_pids():
            faults.throttle_disk(self.cluster, server_id, bytes_per_second, latency_microseconds)

    @contextlib.contextmanager
    def suspend_throttle(self) -> Iterator[None]:
        """Runs the disks at full speed, for work that is not measured."""
        self.throttle_disks(0)
        yield
        self.throttle_disks(self.shape.disk_bytes_per_second)

    def select_faulty_server(self) -> int:
        """Rotates, because the monitors delay the return of a server that keeps failing."""
        self.last_faulty_id = self.last_faulty_id % self.shape.server_count + 1
        return self.last_faulty_id

    def measure_rate(self, workload: str) -> int:
        """Returns the IOPS to offer. The peak of each workload is measured once."""
        if workload not in self.offered_iops:
            peak_iops = measure_peak_iops(self.fleet, WORKLOADS[workload], PEAK_SECONDS)
            self.offered_iops[workload] = int(peak_iops * self.options.load_fraction)
            wait_until("the third copies", self.cluster.is_healthy)
        return self.offered_iops[workload]

    def run_control(self, jobs: Sequence[GuestJob], volume_bytes: int) -> list[JsonObject]:
        """Returns each second's latencies of `jobs` on as many servers that store nothing."""
        with NullStore(self.options, self.cluster) as store:
            addresses = store.start_servers(["127.0.0.1:0"] * self.shape.server_count)
            group_ids = [faults.FIRST_GROUP_ID, *[None] * (GATEWAY_COUNT - 1)]
            fleet = store.start_guests(addresses, len(jobs), volume_bytes, group_ids)
            report = fleet.run_jobs(jobs, CONTROL_SECONDS.stop)
        return list(report[jobs[0].group]["all"]["timeline"][: CONTROL_SECONDS.stop])

    def measure_control(self, workload: str) -> list[JsonObject]:
        rate = self.measure_rate(workload)
        jobs = build_jobs(WORKLOADS[workload], rate, [()] * self.shape.guest_count)
        return self.run_control(jobs, self.fleet.volume_bytes)[CONTROL_SECONDS.start :]

    @contextlib.contextmanager
    def run_load(self, workload: str, watched_ids: Sequence[int] = ()) -> Iterator[Run]:
        """Enters the block after the healthy seconds. The timelines are set after the block."""
        if workload not in self.control_timelines:
            self.control_timelines[workload] = self.measure_control(workload)
        job = WORKLOADS[workload]
        run = Run(self.cluster, self.measure_rate(workload))
        chunks = self.locator.list_chunks(watched_ids)
        self.fleet.start_jobs(build_jobs(job, run.offered_iops, chunks))
        run.start_time = self.fleet.start_time
        self.fleet.sleep_until(HEALTHY_SECONDS.stop)
        run.take_sample()
        yield run
        run.take_sample()
        # The p99 of a partial second would be that of too few requests.
        end_second = math.ceil(self.fleet.get_elapsed_seconds())
        self.fleet.sleep_until(end_second)
        report = self.fleet.stop_jobs()[job.group]
        run.timelines = {key: report[key]["timeline"][:end_second] for key in ("all", "watched")}
        run.timelines["control"] = self.control_timelines[workload]

    def wait_until_balanced(self) -> None:
        """Waits until every server that a fault removed holds its share again."""
        with self.suspend_throttle():
            Run(self.cluster).wait_until(Sample.is_balanced)


@contextlib.contextmanager
def start_testbed(options: argparse.Namespace, shape: ClusterShape) -> Iterator[Testbed]:
    """Yields aged volumes in a network namespace of their own, and finally verifies all data."""
    volume_bytes = shape.data_bytes // shape.guest_count
    volume_bytes -= volume_bytes % SWEEP_REQUEST_BYTES
    with (
        faults.create_network_namespace() as launcher,
        start_cluster(options, shape.build_arguments(), launcher) as cluster,
    ):
        faults.mark_first_gateway(cluster)
        if shape.prepare_cluster:
            shape.prepare_cluster(cluster)
        with start_fleet(options, cluster, shape.guest_count, volume_bytes) as fleet:
            testbed = Testbed(options, cluster, shape, fleet)
            fleet.age_volumes()
            testbed.wait_until_balanced()
            yield testbed
            testbed.throttle_disks(0)
