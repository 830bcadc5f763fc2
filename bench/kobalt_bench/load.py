"""Verified load from `kobalt bench`. Each run also checks the writes of the earlier ones."""

import contextlib
import json
import signal
import subprocess
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from kobalt_bench.cluster import Cluster, JsonObject
from kobalt_bench.control import check_process

# Deep enough that a stall delays requests in the cluster, not in the load generator.
OPEN_LOOP_DEPTH = 4096


class Load:
    def __init__(self, cluster: Cluster, volume_names: Sequence[str]) -> None:
        self.cluster = cluster
        self.volume_names = volume_names
        self.run_count = 0

    def start_bench(self, *arguments: object) -> subprocess.Popen[str]:
        self.run_count += 1
        common_arguments = ("--state-directory", self.cluster.directory, "--seed", self.run_count)
        return self.cluster.start_command(
            "bench", "--json", *self.volume_names, *common_arguments, *arguments
        )

    def run_bench(self, *arguments: object) -> JsonObject:
        """Returns the JSON report, with the additional key server_cpu_us_per_io."""
        initial_cpu_seconds = self.cluster.get_server_cpu_seconds()
        report: JsonObject = json.loads(check_process(self.start_bench(*arguments)))
        cpu_seconds = self.cluster.get_server_cpu_seconds() - initial_cpu_seconds
        report["server_cpu_us_per_io"] = 1e6 * cpu_seconds / max(report["all"]["count"], 1)
        return report

    def prefill_volumes(self) -> None:
        self.run_bench("--prefill", "--duration", "0s")

    def verify_volumes(self) -> None:
        self.run_bench("--verify-all", "--duration", "0s")

    @contextlib.contextmanager
    def run_open_loop(self, rate: float, *arguments: object) -> Iterator[JsonObject]:
        """Runs load until the block ends, and then stores the report in the yielded object."""
        process = self.start_bench(
            "--rate", rate, "--depth", OPEN_LOOP_DEPTH, "--duration", "24h", *arguments
        )
        report: JsonObject = {}
        # Warnings about dead servers would otherwise fill the pipe, and block the load.
        with ThreadPoolExecutor(max_workers=1) as executor:
            pending_output = executor.submit(check_process, process)
            try:
                yield report
            finally:
                process.send_signal(signal.SIGINT)
                output = pending_output.result()
        report.update(json.loads(output))
