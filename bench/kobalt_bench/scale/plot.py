"""Draws curves from the --output files of the other benchmarks."""

import argparse
import json
from pathlib import Path
from typing import Any

from kobalt_bench.cluster import JsonObject
from kobalt_bench.figure import P99_LIMIT_MILLISECONDS
from kobalt_bench.scale.report import Report


def add_arguments(parser: argparse.ArgumentParser) -> None:
    for name in ("servers", "disks"):
        parser.add_argument(f"--{name}", type=Path, required=True, help=f"the result of `{name}`")
    parser.add_argument("image", type=Path, help="the file to write")


def read_series(path: Path) -> JsonObject:
    return dict(json.loads(path.read_text())["series"])


def format_latency_axes(axes: Any, title: str, x_label: str) -> None:
    axes.axhline(P99_LIMIT_MILLISECONDS, color="tab:red", linestyle=":")
    axes.set(title=title, xlabel=x_label, ylabel="p99 in each second (ms)", yscale="log")
    axes.yaxis.set_major_formatter("{x:g}")


def plot_membership_changes(axes: Any, series: JsonObject) -> None:
    first_second = int(series["phases"]["No change"][0])
    p99_ms = series["p99_ms"][first_second:]
    axes.plot([first_second + index + 0.5 for index in range(len(p99_ms))], p99_ms)
    for name, (start, end) in series["phases"].items():
        axes.axvspan(start, end, color="0.92")
        label = name.replace(" ", "\n")
        axes.text(start, 0.02, label, fontsize=8, transform=axes.get_xaxis_transform())
    axes.margins(y=0.15)
    format_latency_axes(axes, "All servers on one machine", "seconds")


def plot_memory(axes: Any, series: JsonObject) -> None:
    axes.plot([count / 1e6 for count in series["chunk_counts"]], series["memory_mib"], marker="o")
    axes.set(title="Memory of a 40 TB server", xlabel="million chunks", ylabel="MiB")
    axes.set(xlim=0, ylim=0)


def run_benchmark(options: argparse.Namespace, _report: Report) -> None:
    # Imported here because the machines that run the other benchmarks need not have it.
    from matplotlib.figure import Figure as Canvas

    canvas = Canvas(figsize=(10, 3.2), layout="constrained")
    latency_axes, memory_axes = canvas.subplots(1, 2)
    plot_membership_changes(latency_axes, read_series(options.servers))
    plot_memory(memory_axes, read_series(options.disks))
    canvas.savefig(options.image, dpi=90)
