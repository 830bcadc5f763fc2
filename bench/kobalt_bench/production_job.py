"""The main job as a hosting company runs it: 60 unequal guests per server, on aged volumes."""

import argparse
import dataclasses
import signal
import time

from kobalt_bench import production_profile
from kobalt_bench.cluster import Cluster, JsonObject, start_cluster
from kobalt_bench.control import report_progress
from kobalt_bench.figure import format_percentiles
from kobalt_bench.guest_fleet import (
    COMBINED_GROUP,
    QUIET_GROUP,
    SWEEP_REQUEST_BYTES,
    GuestFleet,
    GuestJob,
    get_mean_iops,
    list_p99_milliseconds,
    start_fleet,
)
from kobalt_bench.guest_mix import (
    GUESTS_PER_SERVER,
    WORKLOADS,
    ChunkLocator,
    build_jobs,
    count_busy_guests,
)
from kobalt_bench.process_usage import read_cpu_seconds

# Results of different versions are compared, so these values must not change.
GATEWAY_COUNT = 3
GUEST_COUNT = GUESTS_PER_SERVER * production_profile.SERVER_COUNT
BUSY_GUEST_COUNT = count_busy_guests(GUEST_COUNT)
LOAD_FRACTION = 0.8
WARMUP_SECONDS = 2
PEAK_SECONDS = 8
KILL_SECOND = 6
SECONDS_AFTER_REBUILD = 2
MAX_REBUILD_SECONDS = 60
KILLED_SERVER_ID = 3


def measure_peak(cluster: Cluster, fleet: GuestFleet, job: GuestJob) -> JsonObject:
    pids = {
        role: [process["pid"] for process in cluster.list_processes(role)]
        for role in ("server", "gateway")
    }
    fleet.run_jobs([job] * BUSY_GUEST_COUNT, WARMUP_SECONDS)
    initial_cpu_seconds = {role: read_cpu_seconds(*pids[role]) for role in pids}
    report = fleet.run_jobs([job] * BUSY_GUEST_COUNT, PEAK_SECONDS)
    request_count = report["busy"]["all"]["count"]
    for role, initial_seconds in initial_cpu_seconds.items():
        cpu_seconds = read_cpu_seconds(*pids[role]) - initial_seconds
        report[f"{role}_cpu_us_per_io"] = 1e6 * cpu_seconds / request_count
    report["iops"] = int(request_count / report["elapsed_seconds"])
    return report


def measure_server_loss(
    cluster: Cluster, fleet: GuestFleet, job: GuestJob, rate: int
) -> JsonObject:
    jobs = build_jobs(job, rate, ChunkLocator(cluster, fleet).list_chunks([KILLED_SERVER_ID]))
    quiet_jobs = [dataclasses.replace(each, group=QUIET_GROUP) for each in jobs[BUSY_GUEST_COUNT:]]
    fleet.start_jobs(jobs[:BUSY_GUEST_COUNT] + quiet_jobs)
    fleet.sleep_until(KILL_SECOND)
    cluster.signal_server(KILLED_SERVER_ID, signal.SIGKILL)
    waiter = cluster.start_command("wait", "--healthy", "--timeout", f"{MAX_REBUILD_SECONDS}s")
    waiter.communicate()
    rebuild_seconds = fleet.get_elapsed_seconds() - KILL_SECOND
    time.sleep(SECONDS_AFTER_REBUILD)
    return {
        "offered_iops": rate,
        "kill_second": KILL_SECOND,
        "rebuild_seconds": rebuild_seconds if waiter.returncode == 0 else None,
        "end_second": int(fleet.get_elapsed_seconds()),
        **fleet.stop_jobs(),
    }


def run_job(options: argparse.Namespace) -> JsonObject:
    job = WORKLOADS[options.workload]
    disk_bytes = production_profile.compute_disk_bytes(options.servers)
    arguments = (
        *production_profile.build_cluster_arguments(
            disk_bytes, production_profile.DATA_BYTES, options.servers
        ),
        *("--gateways", GATEWAY_COUNT, "--rebuild-delay", "5s"),
    )
    volume_bytes = production_profile.DATA_BYTES // GUEST_COUNT
    volume_bytes -= volume_bytes % SWEEP_REQUEST_BYTES
    report_progress(f"Starting {GUEST_COUNT} guests in {options.directory}")
    with (
        start_cluster(options, arguments) as cluster,
        start_fleet(options, cluster, GUEST_COUNT, volume_bytes) as fleet,
    ):
        report_progress("Aging the volumes")
        fleet.age_volumes()
        report_progress("Measuring the peak")
        peak = measure_peak(cluster, fleet, job)
        cluster.wait_until_healthy()
        rate = options.rate or int(LOAD_FRACTION * peak["iops"])
        report_progress(f"Killing and rebuilding a server at {rate} IOPS")
        return {"peak": peak, "server_loss": measure_server_loss(cluster, fleet, job, rate)}


def list_rows(result: JsonObject) -> dict[str, str]:
    peak, loss = result["peak"], result["server_loss"]
    seconds = range(KILL_SECOND, loss["end_second"])
    served_iops = get_mean_iops(loss[COMBINED_GROUP], seconds)
    rebuild_seconds = loss["rebuild_seconds"]
    rows = {
        "Peak": f"{peak['iops']} IOPS",
        "  CPU per I/O": f"{peak['server_cpu_us_per_io']:.1f} us servers + "
        f"{peak['gateway_cpu_us_per_io']:.1f} us gateways",
        "  Latency": format_percentiles(peak["busy"]["all"]),
        "Server loss": f"{loss['offered_iops']} IOPS offered, {served_iops:.0f} served",
        "  Kill to full redundancy": f"{rebuild_seconds:.1f} s"
        if rebuild_seconds
        else f"over {MAX_REBUILD_SECONDS} s",
    }
    for group, label in ((QUIET_GROUP, "Quiet"), ("busy", "Busy"), (COMBINED_GROUP, "All")):
        latency = loss[group]["all"]
        before = max(list_p99_milliseconds(latency, range(KILL_SECOND)))
        after = max(list_p99_milliseconds(latency, seconds))
        rows |= {
            f"  {label} guests": format_percentiles(latency),
            f"  {label}, affected partitions": format_percentiles(loss[group]["watched"]),
            f"  {label}, worst second's p99": f"{before:.1f} ms until the kill, "
            f"{after:.1f} ms from it",
        }
    for label, period in (("until the kill", range(KILL_SECOND)), ("from the kill", seconds)):
        p99s = list_p99_milliseconds(loss[COMBINED_GROUP]["all"], period)
        rows[f"  Each p99 {label}, ms"] = " ".join(f"{p99:.1f}" for p99 in p99s)
    return rows
