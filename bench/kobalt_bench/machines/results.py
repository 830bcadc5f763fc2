"""One machine's records, and what follows from them for an interval."""

import bisect
import collections
import itertools
import math
from collections.abc import Iterable, Mapping
from pathlib import Path

from kobalt_bench.cluster import JsonObject
from kobalt_bench.machines.records import read_records

# Sample counts by value.
Histogram = collections.Counter[float]

REPAIR_COUNTER = "server_repair_transferred_bytes_total"


def compute_percentile(histogram: Mapping[float, int], percent: float) -> float:
    bounds = sorted(histogram)
    counts = list(itertools.accumulate(histogram[bound] for bound in bounds))
    if not counts:
        return math.nan
    return bounds[bisect.bisect_left(counts, math.ceil(percent * counts[-1] / 100))]


def merge_histograms(histograms: Iterable[Iterable[tuple[float, int]]]) -> Histogram:
    total = Histogram()
    for value, count in itertools.chain.from_iterable(histograms):
        total[value] += count
    return total


class MachineResults:
    def __init__(self, directory: Path) -> None:
        self.name = directory.name
        self.samples = read_records(directory / "samples.jsonl")
        self.loads = read_records(directory / "load.jsonl")
        self.phases = read_records(directory / "phases.jsonl")

    def find_load(self, phase: JsonObject) -> JsonObject | None:
        later_loads = (load for load in self.loads if load["end_time"] > phase["start_time"])
        return next((load for load in later_loads if load["name"] == phase["name"]), None)

    def select_samples(self, start_time: float, end_time: float) -> list[JsonObject]:
        return [sample for sample in self.samples if start_time <= sample["time"] <= end_time]

    def compute_rates(self, start_time: float, end_time: float) -> dict[str, float]:
        """Returns each counter's increase per second. A restarted counter has no rate."""
        samples = self.select_samples(start_time, end_time)
        rates = {}
        for key in sorted({key for sample in samples for key in sample} - {"round_trips_us"}):
            present = [sample for sample in samples if key in sample]
            if len(present) > 1 and (increase := present[-1][key] - present[0][key]) >= 0:
                rates[key] = increase / (samples[-1]["time"] - samples[0]["time"])
        return rates

    def list_change_times(self, key: str, start_time: float, end_time: float) -> list[float]:
        """Returns the times of the samples in which `key` has a new value other than 0."""
        samples = self.select_samples(start_time - 1, end_time + 1)
        present = [samples[0], *(each for each in samples if key in each)] if samples else []
        return [
            sample["time"]
            for previous, sample in itertools.pairwise(present)
            if sample[key] not in (0, previous.get(key))
        ]
