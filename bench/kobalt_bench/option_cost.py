"""Runs the same verified loads alternately on development clusters without and with one option.

Both clusters stay up, so the two samples of a pair are seconds apart and see a similar machine.
"""

import argparse
import contextlib
import json
import statistics
from pathlib import Path

from kobalt_bench.cluster import JsonObject, add_cluster_arguments, start_cluster
from kobalt_bench.control import exit_on_error, report_progress
from kobalt_bench.load import Load
from kobalt_bench.run_summary import compute_median, summarize_rates

CLUSTER_ARGUMENTS = ("--servers", 3, "--disks", 1, "--disk-size", "1G", "--monitors", 1)
MODES = ("off", "on")
WORKLOADS = {
    "4K 70% reads, depth 128": ("--sizes", "4K", "--depth", 128),
    "4K 70% reads, depth 1": ("--sizes", "4K", "--depth", 1),
    "1M 70% reads, depth 8": ("--sizes", "1M", "--depth", 8),
}
ROW_FORMAT = "{:<25}{:<5}{:>26}{:>6}{:>8}{:>11}{:>12}"


def measure_pairs(options: argparse.Namespace, flag: str) -> list[JsonObject]:
    with contextlib.ExitStack() as stack:
        loads = {}
        for mode in MODES:
            arguments = (*CLUSTER_ARGUMENTS, *([flag] if mode == "on" else []))
            cluster = stack.enter_context(start_cluster(options, arguments))
            loads[mode] = Load(cluster, cluster.create_volumes(1, "256M"))
            loads[mode].prefill_volumes()
        reports = []
        for workload, load_arguments in WORKLOADS.items():
            report_progress(f"Measuring {workload}")
            for mode in list(MODES) * options.repeats:
                report = loads[mode].run_bench(*load_arguments, "--duration", options.duration)
                reports.append(report | {"workload": workload, "mode": mode})
    return reports


def print_workload(workload: str, reports: list[JsonObject]) -> None:
    """The cost is the median of the pairs' losses."""
    plain_rates = [report["iops"] for report in reports if report["mode"] == "off"]
    for mode in MODES:
        runs = [report for report in reports if report["mode"] == mode]
        rates = [run["iops"] for run in runs]
        ratios = [rate / plain_rate for rate, plain_rate in zip(rates, plain_rates, strict=True)]
        print(
            ROW_FORMAT.format(
                workload,
                mode,
                summarize_rates(runs),
                f"{1 - statistics.median(ratios):.0%}",
                f"{compute_median(runs, 'p50_us'):.0f}",
                f"{compute_median(runs, 'client_cpu_us_per_io'):.1f}",
                f"{compute_median(runs, 'server_cpu_us_per_io'):.1f}",
            )
        )


def main(flag: str) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--repeats", type=int, default=9, help="(default: %(default)s)")
    parser.add_argument("--duration", default="1s", help="of each load (default: %(default)s)")
    parser.add_argument("--output", type=Path, help="a file for the raw reports")
    options = parser.parse_args()
    with exit_on_error():
        reports = measure_pairs(options, flag)
    if options.output:
        options.output.write_text(json.dumps(reports))
    columns = ("IOPS: median (range)", "Cost", "p50 us", "Client us", "Servers us")
    print(ROW_FORMAT.format("Load", "Mode", *columns))
    for workload in WORKLOADS:
        print_workload(workload, [report for report in reports if report["workload"] == workload])
