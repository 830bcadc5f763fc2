"""The result of one scale benchmark, and its table."""

import dataclasses
from collections.abc import Sequence

from kobalt_bench.cluster import JsonObject
from kobalt_bench.figure import Figure


@dataclasses.dataclass
class Report:
    figures: list[Figure] = dataclasses.field(default_factory=list)
    # The series behind the figures, for plots.
    series: JsonObject = dataclasses.field(default_factory=dict)

    def add_figure(
        self,
        name: str,
        value: float,
        unit: str = "",
        maximum: float | None = None,
        minimum: float | None = None,
    ) -> None:
        self.figures.append(Figure(name, value, unit, maximum, minimum))


def format_limit(figure: Figure) -> str:
    if figure.maximum is not None:
        return f"<= {figure.maximum:,g}"
    return "" if figure.minimum is None else f">= {figure.minimum:,.0f}"


def print_figures(figures: Sequence[Figure]) -> None:
    width = max(len(figure.name) for figure in figures)
    for figure in figures:
        is_whole = isinstance(figure.value, int) or figure.value >= 100
        value = f"{figure.value:,.{0 if is_whole else 2}f}"
        verdict = "MISSED" if figure.is_missed() else ""
        row = f"{figure.name:<{width}}  {value:>11} {figure.unit:<7}{format_limit(figure):<14}"
        print(f"{row}{verdict}".rstrip())
