"""Runs jobs with fio."""

import collections
import dataclasses
import itertools
import json
from collections.abc import Mapping, Sequence

from kobalt_bench.cluster import JsonObject
from kobalt_bench.compare.jobs import PREFILL, RANDOM_WRITE, ZIPF_EXPONENT, Job, Layout
from kobalt_bench.control import BenchmarkError, run_program
from kobalt_bench.process_usage import read_child_cpu_seconds, read_cpu_seconds
from kobalt_bench.units import MIB


@dataclasses.dataclass(frozen=True)
class Measurement:
    io_count: int
    iops: float
    mib_per_second: float
    mean_us: float
    # Each is 0 if the job has no such requests.
    read_p99_us: float
    write_p99_us: float
    client_cpu_us_per_io: float


def get_p99_us(direction: JsonObject) -> float:
    return float(direction["clat_ns"].get("percentile", {}).get("99.000000", 0) / 1000)


class FioSystem:
    """A running cluster with aged volumes."""

    def __init__(
        self,
        layout: Layout,
        *,
        server_pids: list[int],
        engine_arguments: Sequence[str],
        volume_arguments: Sequence[str],
        environment: Mapping[str, str] | None = None,
        gateway_pids: Sequence[int] = (),
        min_request_bytes: int = 512,
        program: object = "fio",
    ) -> None:
        """Fills and ages the volumes. `volume_arguments` has the option that selects each one.

        The CPU time of `gateway_pids` counts as the client's. Requests smaller than
        `min_request_bytes` are enlarged to it.
        """
        self.layout = layout
        self.program = program
        self.server_pids = server_pids
        self.engine_arguments = engine_arguments
        self.volume_arguments = volume_arguments
        self.environment = environment
        self.gateway_pids = gateway_pids
        self.min_request_bytes = min_request_bytes
        self.run_count = 0
        # As many random overwrites as the volumes have blocks.
        for job in (PREFILL, RANDOM_WRITE):
            self.run_fio(dataclasses.replace(job, thread_count=layout.volume_count), ())

    def verify_writes(self) -> None:
        """Fails unless every volume returns the data of new random writes."""
        job = dataclasses.replace(RANDOM_WRITE, thread_count=self.layout.volume_count)
        arguments = ("--rw=randwrite", "--random_generator=lfsr", "--io_size=32M")
        self.run_fio(job, (*arguments, "--verify=xxhash", "--verify_state_save=0"))

    def run_job(self, job: Job, duration_seconds: float) -> Measurement:
        initial_cpu_seconds = self.read_client_cpu_seconds()
        report = self.run_fio(job, ("--time_based", f"--runtime={duration_seconds * 1000:.0f}ms"))
        cpu_seconds = self.read_client_cpu_seconds() - initial_cpu_seconds
        directions = [report[name] for name in ("read", "write") if report[name]["total_ios"]]
        if report["job_runtime"] < 900 * duration_seconds * job.thread_count:
            raise BenchmarkError(f"fio ended the job {job.name} before {duration_seconds} s")
        io_count = sum(direction["total_ios"] for direction in directions)
        total_latency_ns = sum(
            direction["lat_ns"]["mean"] * direction["total_ios"] for direction in directions
        )
        return Measurement(
            io_count=io_count,
            iops=sum(direction["iops"] for direction in directions),
            mib_per_second=sum(direction["bw_bytes"] for direction in directions) / MIB,
            mean_us=total_latency_ns / io_count / 1000,
            read_p99_us=get_p99_us(report["read"]),
            write_p99_us=get_p99_us(report["write"]),
            client_cpu_us_per_io=1e6 * cpu_seconds / io_count,
        )

    def read_client_cpu_seconds(self) -> float:
        return read_child_cpu_seconds() + read_cpu_seconds(*self.gateway_pids)

    def format_sizes(self, job: Job) -> str:
        percentages: collections.Counter[int] = collections.Counter()
        for size_bytes, percentage in job.sizes.items():
            percentages[max(size_bytes, self.min_request_bytes)] += percentage
        return ":".join(f"{size}/{percentage}" for size, percentage in percentages.items())

    def run_fio(self, job: Job, extra_arguments: Sequence[str]) -> JsonObject:
        self.run_count += 1
        arguments = [
            *(self.program, "--output-format=json", "--group_reporting", "--direct=1"),
            *("--norandommap", "--refill_buffers", f"--randseed={self.run_count}"),
            f"--size={self.layout.volume_bytes}",
            f"--rw={'rw' if job.pattern == 'sequential' else 'randrw'}",
            f"--rwmixread={job.read_percent}",
            f"--bssplit={self.format_sizes(job)}",
            "--blockalign=4096",
            f"--iodepth={job.depth}",
            f"--fsync={job.flush_interval}",
            *extra_arguments,
            *self.engine_arguments,
        ]
        if job.pattern == "zipf":
            arguments.append(f"--random_distribution=zipf:{ZIPF_EXPONENT}")
        if job.rate_iops:
            percentages = (job.read_percent, 100 - job.read_percent)
            rates = [round(job.rate_iops / job.thread_count * each / 100) for each in percentages]
            arguments += ["--rate_process=poisson", f"--rate_iops={rates[0]},{rates[1]}"]
        for volume_argument in itertools.islice(
            itertools.cycle(self.volume_arguments), job.thread_count
        ):
            arguments += [f"--name={job.name}", volume_argument]
        output = run_program(*arguments, environment=self.environment)
        # Engines print their own lines around the report.
        report, _ = json.JSONDecoder().raw_decode(output, output.index("{\n"))
        return dict(report["jobs"][0])
