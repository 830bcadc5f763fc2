"""Measures the CPU time per I/O of many quiet guests, whose requests form no batches.

Each server has ten disks and a replica of every volume. Every read is verified.
Needs 8 GiB in --directory.
"""

import argparse
import json
import re
from collections.abc import Sequence
from pathlib import Path

from kobalt_bench.cluster import Cluster, JsonObject, add_cluster_arguments, start_cluster
from kobalt_bench.control import exit_on_error, report_progress
from kobalt_bench.figure import format_percentiles
from kobalt_bench.guest_fleet import GuestFleet, GuestJob, add_driver_argument, start_fleet
from kobalt_bench.process_usage import read_cpu_seconds
from kobalt_bench.units import MIB

# Results of different versions are compared, so these values must not change.
CLUSTER_ARGUMENTS = (
    "--servers",
    3,
    "--disks",
    10,
    "--disk-size",
    "256M",
    "--gateways",
    25,
    "--tls",
)
GUEST_COUNT = 200
VOLUME_BYTES = 4 * MIB
JOB = GuestJob(rate=75)
WARMUP_SECONDS = 2
ROLES = ("server", "gateway")


def count_sleeps(pids: Sequence[int]) -> int:
    """Returns the voluntary context switches of the processes' present threads."""
    return sum(
        int(count)
        for pid in pids
        for path in Path(f"/proc/{pid}/task").glob("*/status")
        for count in re.findall(r"^voluntary_ctxt_switches:\s*(\d+)", path.read_text(), re.M)
    )


def measure_load(cluster: Cluster, fleet: GuestFleet, seconds: float) -> JsonObject:
    pids = {role: [process["pid"] for process in cluster.list_processes(role)] for role in ROLES}
    fleet.run_jobs([JOB] * GUEST_COUNT, WARMUP_SECONDS)
    initial = {role: (read_cpu_seconds(*pids[role]), count_sleeps(pids[role])) for role in ROLES}
    report = fleet.run_jobs([JOB] * GUEST_COUNT, seconds)
    latency = report[JOB.group]["all"]
    result = {"iops": int(latency["count"] / report["elapsed_seconds"]), "latency": latency}
    for role, (cpu_seconds, sleep_count) in initial.items():
        result[role] = {
            "cpu_us_per_io": 1e6 * (read_cpu_seconds(*pids[role]) - cpu_seconds) / latency["count"],
            "sleeps_per_io": (count_sleeps(pids[role]) - sleep_count) / latency["count"],
        }
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    add_driver_argument(parser)
    parser.add_argument("--seconds", type=float, default=10, help="(default: %(default)s)")
    parser.add_argument("--json", action="store_true", help="print the report, with a timeline")
    options = parser.parse_args()
    if options.seconds < 1:
        parser.error("--seconds must be at least 1")
    report_progress(f"Starting {GUEST_COUNT} guests in {options.directory}")
    with (
        exit_on_error(),
        start_cluster(options, CLUSTER_ARGUMENTS) as cluster,
        start_fleet(options, cluster, GUEST_COUNT, VOLUME_BYTES) as fleet,
    ):
        result = measure_load(cluster, fleet, options.seconds)
    if options.json:
        print(json.dumps(result))
        return
    print(f"{result['iops']} IOPS; {format_percentiles(result['latency'])}")
    for role in ROLES:
        cpu_us, sleep_count = result[role]["cpu_us_per_io"], result[role]["sleeps_per_io"]
        print(f"{role}s: {cpu_us:.1f} us and {sleep_count:.2f} sleeps per I/O")
