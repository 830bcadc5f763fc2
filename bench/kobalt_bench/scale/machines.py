"""Combines the results of `bench/scale machine-client` for several cluster sizes."""

import argparse
import collections
import itertools
import json
import math
from collections.abc import Iterable, Sequence
from pathlib import Path

from kobalt_bench.cluster import JsonObject
from kobalt_bench.control import BenchmarkError
from kobalt_bench.figure import P99_LIMIT_MILLISECONDS
from kobalt_bench.scale.report import Report

# Sample counts by the upper bound of their bucket, in microseconds.
Histogram = collections.Counter[float]

# The seconds in which the clients connect belong to no figure.
WARMUP_SECONDS = 2
MIN_PEAK_PERCENT = 85


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "directories",
        type=Path,
        nargs="+",
        help="one per cluster size, smallest first, with one JSON file per client machine",
    )


def merge_timelines(losses: Sequence[JsonObject], key: str) -> dict[int, Histogram]:
    """Returns the latencies of all clients by the nearest Unix second."""
    seconds: dict[int, Histogram] = collections.defaultdict(Histogram)
    first_second = round(max(loss["start_unix_time"] for loss in losses)) + WARMUP_SECONDS
    # Only seconds in which every client runs have the full load.
    end_second = int(min(loss["start_unix_time"] + loss["elapsed_seconds"] for loss in losses))
    for loss in losses:
        for unix_second, entry in enumerate(loss[key]["timeline"], round(loss["start_unix_time"])):
            if first_second <= unix_second < end_second and entry["count"]:
                seconds[unix_second].update(dict(entry["histogram"]))
    return dict(sorted(seconds.items()))


def compute_p99_ms(histograms: Iterable[Histogram]) -> float:
    merged = sum(histograms, Histogram())
    bounds = sorted(merged)
    rank = math.ceil(0.99 * merged.total())
    counts = itertools.accumulate(merged[bound] for bound in bounds)
    return next(bound for bound, count in zip(bounds, counts, strict=True) if count >= rank) / 1000


def summarize_loss(losses: Sequence[JsonObject], report: Report) -> JsonObject:
    observer = next((loss for loss in losses if "cut_unix_time" in loss), None)
    if observer is None:
        raise BenchmarkError("no client machine ran with --observe")
    cut_second = int(observer["cut_unix_time"]) - 1
    timeline = merge_timelines(losses, "all")
    p99_ms = {second - cut_second: compute_p99_ms([item]) for second, item in timeline.items()}
    before = max(value for second, value in p99_ms.items() if second < 0)
    after = max(value for second, value in p99_ms.items() if second >= 0)
    affected = [item for at, item in merge_timelines(losses, "watched").items() if at >= cut_second]
    longest_us = max(max(item) for second, item in timeline.items() if second >= cut_second)
    rebuild_seconds = observer["healthy_unix_time"] - observer["cut_unix_time"]
    report.add_figure("  load", sum(loss["iops"] for loss in losses), "IOPS")
    report.add_figure("  worst second's p99 before the cut", before, "ms")
    report.add_figure(
        "  worst second's p99 from the cut on", after, "ms", maximum=P99_LIMIT_MILLISECONDS
    )
    report.add_figure("  p99 of the affected partitions", compute_p99_ms(affected), "ms")
    report.add_figure("  longest I/O", longest_us / 1000, "ms")
    report.add_figure("  cut until full redundancy", rebuild_seconds, "s")
    failure_count = sum(loss["errors"] + loss["mismatches"] for loss in losses)
    report.add_figure("  errors and wrong reads", failure_count, maximum=0)
    return {"seconds": list(p99_ms), "p99_ms": list(p99_ms.values())}


def run_benchmark(options: argparse.Namespace, report: Report) -> None:
    peaks = []
    for directory in options.directories:
        clients = [json.loads(path.read_text())["series"] for path in directory.rglob("*.json")]
        if not clients:
            raise BenchmarkError(f"{directory} has no JSON files")
        peak_iops = {
            depth: sum(client["peak_iops"][depth] for client in clients) / len(clients)
            for depth in clients[0]["peak_iops"]
        }
        peaks.append(max(peak_iops.values()))
        report.add_figure(f"{len(clients)} servers: peak per server", peaks[-1], "IOPS")
        timeline = summarize_loss([client["loss"] for client in clients], report)
        report.series[str(len(clients))] = {"peak_iops": peak_iops, **timeline}
    percent = 100 * peaks[-1] / peaks[0]
    report.add_figure("Peak per server, largest to smallest", percent, "%", None, MIN_PEAK_PERCENT)
