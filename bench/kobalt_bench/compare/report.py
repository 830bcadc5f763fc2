"""The comparison's table and plots."""

import dataclasses
import statistics
from collections.abc import Sequence
from pathlib import Path

from kobalt_bench.cluster import JsonObject

KOBALT_SYSTEMS = ("kobalt", "baseline")
PEER_SYSTEMS = ("ceph", "vitastor")
LABELS = {"kobalt": "Kobalt", "baseline": "Baseline", "ceph": "Ceph", "vitastor": "Vitastor"}
COLORS = {"kobalt": "#0047ab", "baseline": "#6f9fe0", "ceph": "#8c8c8c", "vitastor": "#c4c4c4"}
PLOT_COLUMN_COUNT = 2


@dataclasses.dataclass(frozen=True)
class Line:
    title: str
    job_name: str
    key: str
    is_lower_better: bool = False


LINES = (
    Line("4 KiB, 70% reads, IOPS", "mixed", "iops"),
    Line("4 KiB, 70% reads, CPU µs per I/O", "mixed", "cpu_us_per_io", is_lower_better=True),
    Line("4 KiB, 70% reads, p99 of reads, µs", "mixed", "read_p99_us", is_lower_better=True),
    Line("4 KiB, 70% reads, p99 of writes, µs", "mixed", "write_p99_us", is_lower_better=True),
    Line("The same at an equal rate, IOPS", "mixed-half-rate", "iops"),
    Line("At that rate, p99 of reads, µs", "mixed-half-rate", "read_p99_us", is_lower_better=True),
    Line("4 KiB, 70% reads, Zipf, IOPS", "mixed-zipf", "iops"),
    Line("4 KiB writes, IOPS", "write", "iops"),
    Line("4 KiB writes, CPU µs per I/O", "write", "cpu_us_per_io", is_lower_better=True),
    Line("4 KiB writes, device operations", "write", "device_operations", is_lower_better=True),
    Line("4 KiB reads, IOPS", "read", "iops"),
    Line("4 KiB reads, device operations", "read", "device_operations", is_lower_better=True),
    Line("Depth 1 read, µs", "read-depth-1", "mean_us", is_lower_better=True),
    Line("Depth 1 write, µs", "write-depth-1", "mean_us", is_lower_better=True),
    Line("1 MiB writes, MiB/s", "sequential-write", "mib_per_second"),
    Line("1 MiB reads, MiB/s", "sequential-read", "mib_per_second"),
    Line("75% writes, mixed sizes, IOPS", "cloud", "iops"),
    Line("A server's memory, MiB", "mixed", "server_memory_mib", is_lower_better=True),
)

# The figure of each repetition, by system.
Samples = dict[str, list[float]]


def collect_samples(runs: Sequence[JsonObject]) -> dict[Line, Samples]:
    samples: dict[Line, Samples] = {}
    for line in LINES:
        for run in runs:
            if run["job"] == line.job_name and line.key in run:
                samples.setdefault(line, {}).setdefault(run["system"], []).append(run[line.key])
    return samples


def compute_advantages(line: Line, samples: Samples, system: str) -> list[float]:
    """Returns, for each repetition, how many times better `system` is than the better peer."""
    peer_samples = [samples[peer] for peer in PEER_SYSTEMS if peer in samples]
    return [
        min(peers) / own if line.is_lower_better else own / max(peers)
        for own, *peers in zip(samples[system], *peer_samples, strict=True)
    ]


def format_number(value: float) -> str:
    rounded = float(f"{value:.3g}")
    return f"{rounded / 1000:g}k" if rounded >= 10_000 else f"{rounded:g}"


def format_range(values: Sequence[float]) -> str:
    median, low, high = map(format_number, (statistics.median(values), min(values), max(values)))
    return f"{median} ({low}-{high})" if len(values) > 1 else median


def print_table(medium: str, samples_by_line: dict[Line, Samples]) -> None:
    """Prints Markdown, with the median and the range in each cell."""
    systems = list(next(iter(samples_by_line.values())))
    has_peer = any(system in PEER_SYSTEMS for system in systems)
    rated_systems = [system for system in systems if has_peer and system in KOBALT_SYSTEMS]
    rows = [
        [
            f"On {medium}",
            *(LABELS[system] for system in systems),
            *(f"{LABELS[system]}, times better" for system in rated_systems),
        ]
    ]
    rows.append(["---"] * len(rows[0]))
    for line, samples in samples_by_line.items():
        advantages = [compute_advantages(line, samples, system) for system in rated_systems]
        rows.append([line.title, *map(format_range, [*samples.values(), *advantages])])
    print()
    for row in rows:
        print(f"| {' | '.join(row)} |")


def write_plot(path: Path, medium: str, samples_by_line: dict[Line, Samples]) -> None:
    # Only plots need this package.
    from matplotlib.figure import Figure

    row_count = -(-len(samples_by_line) // PLOT_COLUMN_COUNT)
    figure = Figure(figsize=(10, 0.4 + 1.55 * row_count), layout="constrained")
    figure.suptitle(f"Six servers, three replicas, on {medium}: median and range")
    for index, (line, samples) in enumerate(samples_by_line.items()):
        axes = figure.add_subplot(row_count, PLOT_COLUMN_COUNT, index + 1)
        for system, values in samples.items():
            median = statistics.median(values)
            error = [[median - min(values)], [max(values) - median]]
            bars = axes.barh(LABELS[system], median, xerr=error, color=COLORS[system])
            axes.bar_label(bars, [format_number(median)], padding=4)
        direction = "lower" if line.is_lower_better else "higher"
        axes.set_title(f"{line.title} ({direction} is better)", loc="left", fontsize="medium")
        axes.invert_yaxis()
        axes.margins(x=0.15)
        axes.set_xticks([])
        axes.spines[["top", "right", "bottom"]].set_visible(False)
    figure.savefig(path, dpi=100)
