"""Runs jobs with fio."""

import collections
import json
from collections.abc import Mapping, Sequence

from kobalt_bench.cluster import JsonObject
from kobalt_bench.compare.jobs import PREFILL, VOLUME_BYTES, ZIPF_EXPONENT, Job
from kobalt_bench.compare.system import Measurement, System
from kobalt_bench.control import BenchmarkError, run_program
from kobalt_bench.process_usage import read_child_cpu_seconds, read_cpu_seconds
from kobalt_bench.units import MIB


class FioSystem(System):
    def __init__(
        self,
        *,
        server_pids: list[int],
        engine_arguments: Sequence[str],
        volume_arguments: Sequence[str],
        environment: Mapping[str, str] | None = None,
        gateway_pids: Sequence[int] = (),
        min_request_bytes: int = 512,
    ) -> None:
        """Prefills the volumes. `volume_arguments` has one option per volume, which selects it.

        The CPU time of `gateway_pids` counts as the client's. Requests smaller than
        `min_request_bytes` are enlarged to it.
        """
        self.server_pids = server_pids
        self.engine_arguments = engine_arguments
        self.volume_arguments = volume_arguments
        self.environment = environment
        self.gateway_pids = gateway_pids
        self.min_request_bytes = min_request_bytes
        self.run_count = 0
        self.run_fio(PREFILL, ())

    def run_job(self, job: Job, duration_seconds: float) -> Measurement:
        initial_cpu_seconds = self.read_client_cpu_seconds()
        report = self.run_fio(job, ("--time_based", f"--runtime={duration_seconds * 1000:.0f}ms"))
        cpu_seconds = self.read_client_cpu_seconds() - initial_cpu_seconds
        directions = [report[name] for name in ("read", "write") if report[name]["total_ios"]]
        if report["job_runtime"] < 900 * duration_seconds * job.volume_count:
            raise BenchmarkError(f"fio ended the job {job.name} before {duration_seconds} s")
        io_count = sum(direction["total_ios"] for direction in directions)
        total_latency_ns = sum(
            direction["lat_ns"]["mean"] * direction["total_ios"] for direction in directions
        )
        p99_ns = max(direction["clat_ns"]["percentile"]["99.000000"] for direction in directions)
        return Measurement(
            io_count=io_count,
            iops=sum(direction["iops"] for direction in directions),
            mib_per_second=sum(direction["bw_bytes"] for direction in directions) / MIB,
            mean_us=total_latency_ns / io_count / 1000,
            p99_us=p99_ns / 1000,
            client_cpu_us_per_io=1e6 * cpu_seconds / io_count,
        )

    def read_client_cpu_seconds(self) -> float:
        return read_child_cpu_seconds() + read_cpu_seconds(*self.gateway_pids)

    def format_sizes(self, job: Job) -> str:
        percentages: collections.Counter[int] = collections.Counter()
        for size_bytes, percentage in job.sizes.items():
            percentages[max(size_bytes, self.min_request_bytes)] += percentage
        return ":".join(f"{size}/{percentage}" for size, percentage in percentages.items())

    def run_fio(self, job: Job, duration_arguments: Sequence[str]) -> JsonObject:
        self.run_count += 1
        arguments = [
            *("fio", "--output-format=json", "--thread", "--group_reporting", "--direct=1"),
            *("--norandommap", f"--randseed={self.run_count}", f"--size={VOLUME_BYTES}"),
            f"--rw={'rw' if job.pattern == 'sequential' else 'randrw'}",
            f"--rwmixread={job.read_percent}",
            f"--bssplit={self.format_sizes(job)}",
            "--blockalign=4096",
            f"--iodepth={job.depth}",
            f"--fsync={job.flush_interval}",
            *duration_arguments,
            *self.engine_arguments,
        ]
        if job.pattern == "zipf":
            arguments.append(f"--random_distribution=zipf:{ZIPF_EXPONENT}")
        for volume_argument in self.volume_arguments[: job.volume_count]:
            arguments += [f"--name={job.name}", volume_argument]
        output = run_program(*arguments, environment=self.environment)
        # Engines print their own lines around the report.
        report, _ = json.JSONDecoder().raw_decode(output, output.index("{\n"))
        return dict(report["jobs"][0])
