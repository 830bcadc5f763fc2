"""Measures what guests see while servers and disks fail, and beside other guests' bulk work.

Many guests offer half of each cluster's measured peak, open loop, through gateways with TLS. An I/O
error or a wrong read ends the benchmark, and a missed limit makes its exit status 1. Needs root,
for network namespaces, and 64 GiB of memory.
"""

import argparse
import dataclasses
import fnmatch
import json
import sys
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

from kobalt_bench import failure_scenarios as scenarios
from kobalt_bench import guest_scenarios, large_partitions
from kobalt_bench.cluster import add_cluster_arguments
from kobalt_bench.control import exit_on_error, report_progress
from kobalt_bench.failure_results import (
    Result,
    format_figure,
    format_header,
    format_result,
    plot_results,
)
from kobalt_bench.figure import Figure
from kobalt_bench.guest_fleet import add_driver_argument
from kobalt_bench.guest_mix import WORKLOADS
from kobalt_bench.stall_scenarios import STALL_SCENARIOS
from kobalt_bench.testbed import ClusterShape, Testbed, start_testbed
from kobalt_bench.units import GIB, MIB

Scenario = Callable[[Testbed, str, str], Result]

SMALL_REQUEST_SCENARIOS = {
    *("packet-loss", "attach", "trim", "export", "snapshot-deletion", "start-together"),
    *("dead-disk", "hung-disk", "expansion"),
    *(
        f"{size}-{label}"
        for size in large_partitions.SHAPES
        for label in large_partitions.SCENARIOS
    ),
}
# What --short leaves out.
LONG_RUN_PATTERNS = (
    *(f"*/{label}/mixed" for label in ("pause", "drain", "absence", "second-failure", "unpaced")),
    *(f"40/{label}/*" for label in ("kill", "cut-off", "slow", "drain", "disk-bound")),
)


@dataclasses.dataclass(frozen=True)
class Group:
    """Scenarios that run in turn on one cluster."""

    shape: ClusterShape
    scenarios: Mapping[str, Scenario]

    def list_cases(self) -> Iterator[tuple[str, Scenario, str]]:
        """Yields each case's name, scenario and workload."""
        for label, scenario in self.scenarios.items():
            for workload in ["4k"] if label in SMALL_REQUEST_SCENARIOS else WORKLOADS:
                yield f"{self.shape.server_count}/{label}/{workload}", scenario, workload


# Each shape has so much data that the survivors of its largest loss end at most 75% full.
SIX_SERVERS = ClusterShape(6, 2, 2 * GIB, 3690 * MIB)
FORTY_SERVERS = ClusterShape(40, 2, 320 * MIB, 3690 * MIB, 500_000_000, arguments=("--racks", 4))
SLOW_DISKS = ClusterShape(6, 1, 4 * GIB, 3690 * MIB, 250_000_000)
UNPACED_DISKS = dataclasses.replace(SLOW_DISKS, arguments=("--server-argument=--no-pacing",))
MANY_SERVERS = ClusterShape(
    400, 1, 256 * MIB, 4320 * MIB, 500_000_000, rebuild_delay="5m", arguments=("--sparse",)
)
FAULTS = {
    "kill": scenarios.measure_kill,
    "pause": scenarios.measure_pause,
    "cut-off": scenarios.measure_isolation,
    "slow": scenarios.measure_slow_disk,
    "drain": scenarios.measure_drain,
}
GROUPS = (
    Group(
        SIX_SERVERS,
        {
            **FAULTS,
            "absence": scenarios.measure_absence,
            "second-failure": scenarios.measure_second_failure,
            "packet-loss": guest_scenarios.measure_packet_loss,
            "attach": guest_scenarios.measure_attach,
            "trim": guest_scenarios.measure_trim,
            "export": guest_scenarios.measure_export,
            "snapshot-deletion": guest_scenarios.measure_snapshot_deletion,
            "start-together": guest_scenarios.measure_simultaneous_start,
            # These leave the cluster with fewer disks.
            "dead-disk": scenarios.measure_dead_disk,
            "hung-disk": scenarios.measure_hung_disk,
        },
    ),
    Group(
        dataclasses.replace(SIX_SERVERS, arguments=("--sites", 3)),
        {"kill-site": scenarios.measure_site_loss},
    ),
    Group(FORTY_SERVERS, {**FAULTS, "kill-rack": scenarios.measure_rack_loss}),
    Group(SLOW_DISKS, {"disk-bound": scenarios.measure_kill}),
    Group(
        dataclasses.replace(FORTY_SERVERS, disk_bytes_per_second=30_000_000),
        {"disk-bound": scenarios.measure_rack_loss},
    ),
    Group(UNPACED_DISKS, {"unpaced": scenarios.measure_unpaced_rebuild}),
    *(
        Group(
            shape, {f"{size}-{label}": each for label, each in large_partitions.SCENARIOS.items()}
        )
        for size, shape in large_partitions.SHAPES.items()
    ),
    Group(MANY_SERVERS, {"expansion": scenarios.measure_expansion}),
    Group(
        dataclasses.replace(MANY_SERVERS, server_count=1000, data_bytes=240 * MIB, guest_count=60),
        {"attach": guest_scenarios.measure_attach},
    ),
)


def is_selected(options: argparse.Namespace, name: str) -> bool:
    if options.short and any(fnmatch.fnmatch(name, pattern) for pattern in LONG_RUN_PATTERNS):
        return False
    return any(fnmatch.fnmatch(name, pattern) for pattern in options.patterns)


def run_stall_scenarios(options: argparse.Namespace) -> Iterator[Figure]:
    for name, scenario in STALL_SCENARIOS.items():
        for figure in scenario(options) if is_selected(options, name) else ():
            print(f"{name:<29}{format_figure(figure)}", flush=True)
            yield figure


def run_groups(options: argparse.Namespace) -> Iterator[Result]:
    for group in GROUPS:
        cases = [case for case in group.list_cases() if is_selected(options, case[0])]
        if cases:
            report_progress(f"Starting and filling {group.shape.server_count} servers")
            shape = dataclasses.replace(
                group.shape,
                disk_bytes=group.shape.disk_bytes // options.size_divisor,
                data_bytes=group.shape.data_bytes // options.size_divisor,
            )
            with start_testbed(options, shape) as testbed:
                if options.rate:
                    testbed.offered_iops = dict.fromkeys(WORKLOADS, options.rate)
                for _, _, workload in cases:
                    testbed.measure_rate(workload)
                for name, scenario, workload in cases:
                    result = scenario(testbed, workload, name)
                    report_progress(format_result(result))
                    yield result


def parse_options() -> argparse.Namespace:
    names = [case[0] for group in GROUPS for case in group.list_cases()] + list(STALL_SCENARIOS)
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Cases: {' '.join(names)}")
    parser.add_argument(
        "patterns", nargs="*", default=["*"], metavar="PATTERN", help="such as '6/kill/*'"
    )
    add_cluster_arguments(parser)
    add_driver_argument(parser)
    parser.add_argument("--load-fraction", type=float, default=0.5, help="of the peak")
    parser.add_argument("--rate", type=int, help="IOPS to offer instead of a part of the peak")
    parser.add_argument(
        "--size-divisor", type=int, choices=(1, 2), default=1, help="shrinks the disks and the data"
    )
    parser.add_argument("--short", action="store_true", help="fewer cases, and shorter outages")
    parser.add_argument("--output", type=Path, help="write the results, with timelines, as JSON")
    parser.add_argument("--plot", type=Path, help="write latency over time as a PNG")
    options = parser.parse_args()
    for pattern in options.patterns:
        if not fnmatch.filter(names, pattern):
            parser.error(f"pattern {pattern!r} matches no case; --help lists them")
    return options


def main() -> None:
    options = parse_options()
    results = []
    with exit_on_error():
        figures = list(run_stall_scenarios(options))
        for result in run_groups(options):
            results.append(result)
            if options.output:
                options.output.write_text(json.dumps(list(map(dataclasses.asdict, results))))
    if options.plot:
        plot_results(results, options.plot)
    if results:
        print(format_header(), *map(format_result, results), sep="\n")
    sys.exit(any(map(Figure.is_missed, figures)) or any(map(Result.is_missed, results)))
