"""The phases of a run, and the options that its coordinator and its loads share."""

import argparse
import dataclasses
from pathlib import Path

from kobalt_bench.cluster import add_bin_directory_argument
from kobalt_bench.guest_mix import WORKLOADS

SYSTEMS = ("kobalt", "control")
# A phase's action, such as a fault, starts this long after its load.
ACTION_SECOND = 3


@dataclasses.dataclass(frozen=True)
class Phase:
    name: str
    system: str
    workload: str
    iops_per_machine: int
    min_seconds: int
    max_seconds: int


def parse_phase(text: str) -> Phase:
    name, system, workload, iops, *seconds = text.split(":")
    if system not in SYSTEMS or workload not in WORKLOADS or len(seconds) not in (1, 2):
        raise ValueError(text)
    return Phase(name, system, workload, int(iops), int(seconds[0]), int(seconds[-1]))


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    add_bin_directory_argument(parser)
    parser.add_argument(
        "--config-directory",
        type=Path,
        required=True,
        help="with kobalt.toml, and the credentials of an admin and, for guests, a client",
    )
    parser.add_argument("--coordinator", required=True, metavar="HOST:PORT")
    parser.add_argument("--output", type=Path, required=True, help="the file to append to")
    parser.add_argument(
        "--phases",
        type=parse_phase,
        nargs="+",
        required=True,
        metavar="NAME:SYSTEM:WORKLOAD:IOPS:SECONDS[:MAX_SECONDS]",
        help=f"the same on all machines. SYSTEM is {' or '.join(SYSTEMS)}, WORKLOAD is "
        f"{' or '.join(WORKLOADS)}, and IOPS is per machine. With MAX_SECONDS, the phase "
        "continues while partitions are degraded or move",
    )
