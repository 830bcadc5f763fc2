"""The figures of the failure benchmark, their limits, and their presentation."""

import dataclasses
from collections.abc import Sequence
from pathlib import Path

from kobalt_bench.cluster import JsonObject
from kobalt_bench.figure import P99_LIMIT_MILLISECONDS, Figure
from kobalt_bench.testbed import WARMUP_SECONDS, Run

P99_GOAL_MILLISECONDS = 5
LATENCY_LIMIT_MILLISECONDS = 100


def format_figure(figure: Figure) -> str:
    limit = ""
    if figure.minimum is not None:
        limit = f" (at least {figure.minimum:.4g})"
    if figure.maximum is not None:
        limit = f" (at most {figure.maximum:.4g})"
    verdict = " MISSED" if figure.is_missed() else ""
    return f"{figure.name}: {figure.value:.4g} {figure.unit}".rstrip() + limit + verdict


def find_worst_milliseconds(seconds: Sequence[JsonObject], key: str) -> float:
    return float(max(second[key] for second in seconds) / 1000)


@dataclasses.dataclass
class Result:
    """Latencies are in milliseconds, and each p99 is that of the worst second."""

    name: str
    report: JsonObject
    fault_second: float
    restored_second: float
    figures: list[Figure]
    # A control run is expected to miss the latency limits.
    is_control: bool = False

    def get_seconds(self, key: str = "all") -> list[JsonObject]:
        return list(self.report[key]["timeline"][int(self.fault_second) :])

    def get_control_seconds(self) -> list[JsonObject]:
        return list(self.report["all"]["timeline"][WARMUP_SECONDS : int(self.fault_second)])

    def get_healthy_p99(self) -> float:
        return find_worst_milliseconds(self.get_control_seconds(), "p99_us")

    def get_p99(self, key: str = "all") -> float:
        return find_worst_milliseconds(self.get_seconds(key), "p99_us")

    def get_longest_latency(self) -> float:
        return find_worst_milliseconds(self.get_seconds(), "max_us")

    def classify_latency(self) -> str:
        p99 = max(self.get_p99(), self.get_p99("watched"))
        if self.is_control:
            return "control"
        if p99 >= P99_LIMIT_MILLISECONDS or self.get_longest_latency() > LATENCY_LIMIT_MILLISECONDS:
            return "MISSED"
        return "goal" if p99 < max(P99_GOAL_MILLISECONDS, 2 * self.get_healthy_p99()) else "met"

    def is_missed(self) -> bool:
        return self.classify_latency() == "MISSED" or any(map(Figure.is_missed, self.figures))


def build_result(name: str, run: Run, figures: Sequence[Figure] = ()) -> Result:
    start_time = run.report["start_unix_time"]
    first, last = run.samples[0], run.samples[-1]
    return Result(name, run.report, first.time - start_time, last.time - start_time, list(figures))


def format_header() -> str:
    return (
        f"Limits: p99 of the worst second under {P99_LIMIT_MILLISECONDS} ms (goal: "
        f"{P99_GOAL_MILLISECONDS} ms or twice the healthy p99), longest I/O "
        f"{LATENCY_LIMIT_MILLISECONDS} ms.\n"
        f"{'':<35}{'healthy ms':>16}{'fault ms':>26}\n"
        f"{'SCENARIO':<27}{'IOPS':>8}{'P99':>8}{'LONGEST':>8}{'P99':>8}{'AFFECTED':>10}"
        f"{'LONGEST':>8}{'SECONDS':>9}  LATENCY"
    )


def format_result(result: Result) -> str:
    healthy_longest = find_worst_milliseconds(result.get_control_seconds(), "max_us")
    row = (
        f"{result.name:<27}{result.report['offered_iops']:>8}"
        f"{result.get_healthy_p99():>8.2f}{healthy_longest:>8.1f}"
        f"{result.get_p99():>8.2f}{result.get_p99('watched'):>10.2f}"
        f"{result.get_longest_latency():>8.1f}"
        f"{result.restored_second - result.fault_second:>9.1f}  {result.classify_latency()}"
    )
    return "\n".join([row, *(f"    {format_figure(figure)}" for figure in result.figures)])


def plot_results(results: Sequence[Result], path: Path) -> None:
    """Draws one panel of latency over time per result."""
    # Imported here because it takes a second, and most runs draw nothing.
    from matplotlib.figure import Figure as Canvas

    column_count = min(len(results), 4)
    row_count = -(-len(results) // column_count)
    canvas = Canvas(figsize=(3.2 * column_count + 0.6, 2.3 * row_count + 0.5), layout="constrained")
    grid = canvas.subplots(row_count, column_count, sharey=True, squeeze=False)
    for axes in grid.flat[len(results) :]:
        axes.set_visible(False)
    for axes, result in zip(grid.flat, results, strict=False):
        seconds = result.report["all"]["timeline"][WARMUP_SECONDS:-1]
        times = [
            index + WARMUP_SECONDS + 0.5 - result.fault_second for index in range(len(seconds))
        ]
        duration = result.restored_second - result.fault_second
        axes.axvspan(0, duration, color="0.92", label="from the fault to full redundancy")
        for key, label in (("max_us", "longest I/O"), ("p99_us", "p99"), ("p50_us", "median")):
            axes.plot(times, [second[key] / 1000 for second in seconds], label=label)
        axes.axhline(P99_LIMIT_MILLISECONDS, color="tab:red", linestyle=":", label="p99 limit")
        axes.set_title(f"{result.name}, {result.report['offered_iops']:,} IOPS", fontsize=9)
        axes.set_yscale("log")
        axes.yaxis.set_major_formatter("{x:g}")
    canvas.supylabel("latency in each second (ms)", fontsize=10)
    grid[-1][0].set_xlabel("seconds after the fault")
    grid[0][0].legend(fontsize=7, loc="upper left")
    canvas.savefig(path, dpi=100)
