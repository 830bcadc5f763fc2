"""A prefilled cluster, and runs of open-loop load on it during which a fault is observed."""

import argparse
import contextlib
import dataclasses
import time
from collections.abc import Callable, Iterable, Iterator, Sequence

from kobalt_bench.cluster import Cluster, JsonObject, start_cluster
from kobalt_bench.control import BenchmarkError, wait_until
from kobalt_bench.faults import create_network_namespace, throttle_disk
from kobalt_bench.load import Load

WORKLOADS = {
    "4k": ("--sizes", "4K", "--read-percent", 70),
    "mixed": ("--sizes", "mixed", "--read-percent", 25),
}
VOLUME_COUNT = 8
PEAK_DEPTH = 128
PEAK_SECONDS = 3
# The first seconds, in which the clients connect, belong to no figure.
WARMUP_SECONDS = 2
CONTROL_SECONDS = 3
POLL_SECONDS = 0.1
DISK_LATENCY_MICROSECONDS = 50


@dataclasses.dataclass(frozen=True)
class ClusterShape:
    server_count: int
    disk_size: str
    volume_size: str
    rebuild_delay: str = "3s"
    # 0 leaves the disks as fast as tmpfs.
    disk_bytes_per_second: int = 0
    arguments: Sequence[object] = ()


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
    """The samples from just before a fault until redundancy is restored, and the load's report."""

    def __init__(self, cluster: Cluster, report: JsonObject) -> None:
        self.cluster = cluster
        self.report = report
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
    def __init__(self, cluster: Cluster, shape: ClusterShape, load_fraction: float) -> None:
        self.cluster = cluster
        self.shape = shape
        self.load_fraction = load_fraction
        self.load = Load(cluster, cluster.create_volumes(VOLUME_COUNT, shape.volume_size))
        self.peak_iops: dict[str, int] = {}
        self.last_faulty_id = 0

    def throttle_disks(self, bytes_per_second: int) -> None:
        latency_microseconds = DISK_LATENCY_MICROSECONDS if bytes_per_second else 0
        for server_id in range(1, self.shape.server_count + 1):
            throttle_disk(self.cluster, server_id, bytes_per_second, latency_microseconds)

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
        if workload not in self.peak_iops:
            arguments = ("--depth", PEAK_DEPTH, "--duration", f"{PEAK_SECONDS}s")
            self.peak_iops[workload] = self.load.run_bench(*WORKLOADS[workload], *arguments)["iops"]
            self.cluster.wait_until_healthy()
        return int(self.peak_iops[workload] * self.load_fraction)

    @contextlib.contextmanager
    def run_load(self, workload: str, watched_ids: Iterable[int]) -> Iterator[Run]:
        """Enters the block after a healthy control period. The report is set after the block."""
        rate = self.measure_rate(workload)
        watch_arguments = [f"--watch-server={server_id}" for server_id in watched_ids]
        with self.load.run_open_loop(rate, *WORKLOADS[workload], *watch_arguments) as report:
            run = Run(self.cluster, report)
            run.wait_until(lambda sample: sample.status["attached_volume_count"] == VOLUME_COUNT)
            time.sleep(WARMUP_SECONDS + CONTROL_SECONDS + 0.5)
            run.samples.clear()
            run.take_sample()
            yield run
        report["offered_iops"] = rate

    def wait_until_balanced(self) -> None:
        """Waits until every server that a fault removed holds its share again."""
        Run(self.cluster, {}).wait_until(Sample.is_balanced)


@contextlib.contextmanager
def start_testbed(options: argparse.Namespace, shape: ClusterShape) -> Iterator[Testbed]:
    """Yields a prefilled cluster in its own network namespace, and finally verifies all data."""
    arguments = (
        *("--servers", shape.server_count, "--disks", 1, "--disk-size", shape.disk_size),
        *("--rebuild-delay", shape.rebuild_delay, "--gateways", 0),
        "--server-argument=--throttle-disks",
        *shape.arguments,
    )
    with (
        create_network_namespace() as launcher,
        start_cluster(options, arguments, launcher) as cluster,
    ):
        testbed = Testbed(cluster, shape, options.load_fraction)
        with testbed.suspend_throttle():
            testbed.load.prefill_volumes()
        yield testbed
        with testbed.suspend_throttle():
            testbed.load.verify_volumes()
