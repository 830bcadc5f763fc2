"""Measures whether overload ends by itself, and whether a quiet guest notices its neighbours.

Each case has its own cluster with TLS and emulated disks. Every read is verified. A control offers
the same load from a few guests with short queues. docs/internals/overload.md explains the figures.
"""

import argparse
from concurrent.futures import Future, ProcessPoolExecutor, wait

from kobalt_bench import neighbour_cases, overload_cases
from kobalt_bench.cluster import add_cluster_arguments
from kobalt_bench.control import BenchmarkError, exit_on_error
from kobalt_bench.guest_fleet import add_driver_argument
from kobalt_bench.slow_replica_case import measure_slow_replica

CASES = overload_cases.CASES | neighbour_cases.CASES | {"slow-replica": measure_slow_replica}
# These run alone, because other clusters would compete for the processors.
LATENCY_CASES = ("neighbours", "same-thread")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    add_driver_argument(parser)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--jobs", type=int, default=1, help="clusters at a time; 4 GiB each")
    options = parser.parse_args()
    with exit_on_error(), ProcessPoolExecutor(options.jobs) as executor:
        results: dict[str, Future[str]] = {}
        for name in sorted(options.cases, key=lambda name: name in LATENCY_CASES):
            if name in LATENCY_CASES:
                wait(results.values())
            results[name] = executor.submit(CASES[name], options)
        for name, result in results.items():
            print(f"{name}: {result.exception() or result.result()}", flush=True)
        if failed_names := [name for name, result in results.items() if result.exception()]:
            raise BenchmarkError(f"failed cases: {' '.join(failed_names)}")
