"""Runs the same jobs alternately on Kobalt, Ceph and Vitastor, and prints the ratios.

Each system has six server processes on loopback, three replicas and durable writes. All clusters
of one medium run at once, and each needs 12 times --disk-mib there.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import signal
import tempfile
from pathlib import Path

from kobalt_bench.cluster import JsonObject, add_bin_directory_argument
from kobalt_bench.compare import report
from kobalt_bench.compare.ceph import start_ceph
from kobalt_bench.compare.fio import FioSystem
from kobalt_bench.compare.jobs import JOBS, MEDIA, THREAD_COUNT, Job, Layout
from kobalt_bench.compare.kobalt import start_kobalt
from kobalt_bench.compare.vitastor import VitastorInstallation, start_vitastor
from kobalt_bench.control import exit_on_error, report_progress
from kobalt_bench.process_usage import read_cpu_seconds, read_private_bytes
from kobalt_bench.production_profile import DISK_BYTES, FILL_PERCENT, compute_data_bytes
from kobalt_bench.units import GIB, MIB
from kobalt_bench.vhost_user_fio import add_vhost_user_arguments


def build_layout(options: argparse.Namespace) -> Layout:
    disk_bytes = options.disk_mib * MIB
    data_bytes = compute_data_bytes(disk_bytes, options.fill_percent)
    if options.one_volume:
        return Layout(disk_bytes, 1, min(4 * GIB, data_bytes // MIB * MIB))
    return Layout(disk_bytes, THREAD_COUNT, data_bytes // THREAD_COUNT // MIB * MIB)


def start_system(
    exit_stack: contextlib.ExitStack, options: argparse.Namespace, medium: str, name: str
) -> FioSystem:
    parent = options.tmpfs_directory if medium == "tmpfs" else options.disk_directory
    report_progress(f"Starting {name} in {parent}")
    layout = build_layout(options)
    if name in report.KOBALT_SYSTEMS:
        cluster_options = argparse.Namespace(
            directory=parent,
            bin_directory=options.bin_directory if name == "kobalt" else options.baseline,
            no_read_index=options.no_read_index,
        )
        return start_kobalt(exit_stack, cluster_options, layout, options.vhost_user_fio)
    directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(f"-{name}", dir=parent)))
    if name == "ceph":
        return start_ceph(exit_stack, directory, layout)
    installation = VitastorInstallation(options.vitastor[0], options.vitastor[1], options.tmpfs_osd)
    return start_vitastor(exit_stack, directory, installation, medium, layout)


def count_device_operations(directory: Path) -> int:
    """Returns the reads and writes that the directory's device has done for all processes."""
    device = directory.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return int(fields[0]) + int(fields[4])


def measure_job(system: FioSystem, job: Job, duration_seconds: float) -> JsonObject:
    initial_cpu_seconds = read_cpu_seconds(*system.server_pids)
    measurement = system.run_job(job, duration_seconds)
    cpu_seconds = read_cpu_seconds(*system.server_pids) - initial_cpu_seconds
    server_cpu_us_per_io = 1e6 * cpu_seconds / measurement.io_count
    return {
        **dataclasses.asdict(measurement),
        "server_cpu_us_per_io": server_cpu_us_per_io,
        "cpu_us_per_io": server_cpu_us_per_io + measurement.client_cpu_us_per_io,
        "server_memory_mib": max(map(read_private_bytes, system.server_pids)) / MIB,
    }


def limit_job_rate(job: Job, runs: list[JsonObject]) -> Job:
    """Gives a job with `rate_job_name` half of that job's lowest rate in `runs`."""
    if not job.rate_job_name:
        return job
    peak_iops = min(run["iops"] for run in runs if run["job"] == job.rate_job_name)
    return dataclasses.replace(job, rate_iops=peak_iops / 2)


def measure_medium(options: argparse.Namespace, medium: str) -> list[JsonObject]:
    jobs = [job for job in JOBS if job.name in options.jobs]
    runs: list[JsonObject] = []
    with contextlib.ExitStack() as exit_stack:
        systems = {
            name: start_system(exit_stack, options, medium, name) for name in options.systems
        }
        for unlimited_job in jobs:
            job = limit_job_rate(unlimited_job, runs)
            for name, system in [*systems.items()] * options.repetitions:
                if medium == "disk":
                    initial_count = count_device_operations(options.disk_directory)
                run = measure_job(system, job, options.seconds)
                if medium == "disk":
                    final_count = count_device_operations(options.disk_directory)
                    run["device_operations"] = (final_count - initial_count) / run["io_count"]
                report_progress(
                    f"{medium} {job.name} {name}: {run['iops']:.0f} IOPS, "
                    f"CPU {run['server_cpu_us_per_io']:.1f} us "
                    f"servers + {run['client_cpu_us_per_io']:.1f} us client"
                )
                runs.append({"medium": medium, "job": job.name, "system": name, **run})
        for system in systems.values():
            system.verify_writes()
    return runs


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_option = parser.add_argument
    job_names = [job.name for job in JOBS]
    system_names = [*report.KOBALT_SYSTEMS, *report.PEER_SYSTEMS]
    add_option("--systems", nargs="+", choices=system_names, help="None: all that are available")
    add_option("--media", nargs="+", choices=MEDIA, default=MEDIA, help="where the disk files are")
    add_option("--jobs", nargs="+", choices=job_names, default=job_names, help="what to run")
    add_option("--seconds", type=float, default=15, help="the length of each run")
    add_option("--repetitions", type=int, default=3, help="the runs per job and system")
    add_option("--tmpfs-directory", type=Path, default=Path("/dev/shm"), help="on tmpfs")
    add_option("--disk-directory", type=Path, default=Path("/var/tmp"), help="on the disk")
    add_option("--output-directory", type=Path, help="receives the JSON and the plots")
    add_bin_directory_argument(parser)
    add_option(
        "--vitastor",
        nargs=2,
        type=Path,
        metavar=("PREFIX", "MONITOR_SCRIPT"),
        help="an installation with lib/libfio_vitastor.so, and its mon-main.js",
    )
    add_option("--tmpfs-osd", default="vitastor-osd", help="Vitastor's server program on tmpfs")
    add_option("--baseline", type=Path, help="the programs of another Kobalt")
    add_vhost_user_arguments(parser, is_required=False)
    add_option("--no-read-index", action="store_true", help="Kobalt caches only 2%% of its index")
    add_option("--disk-mib", type=int, default=DISK_BYTES // MIB, help="of each of the 12 disks")
    add_option("--fill-percent", type=int, default=FILL_PERCENT, help="of the disks' capacity")
    add_option(
        "--one-volume", action="store_true", help="all threads share one volume of up to 4 GiB"
    )
    options = parser.parse_args()
    missing_names = [name for name in ("baseline", "vitastor") if not vars(options)[name]]
    if options.systems is None:
        options.systems = [name for name in system_names if name not in missing_names]
    for name in set(options.systems).intersection(missing_names):
        parser.error(f"the system {name} needs --{name}")
    for job in JOBS:
        if job.name in options.jobs and job.rate_job_name not in (None, *options.jobs):
            parser.error(f"the job {job.name} needs the job {job.rate_job_name}")
    if options.seconds <= 0 or options.repetitions <= 0:
        parser.error("--seconds and --repetitions must be positive")
    return options


def report_medium(medium: str, runs: list[JsonObject], output_directory: Path | None) -> None:
    samples = report.collect_samples(runs)
    report.print_table(medium, samples)
    if output_directory:
        output_directory.mkdir(parents=True, exist_ok=True)
        (output_directory / f"compare-{medium}.json").write_text(json.dumps(runs, indent=1) + "\n")
        report.write_plot(output_directory / f"compare-{medium}.png", medium, samples)


def main() -> None:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for medium in options.media:
        with exit_on_error():
            runs = measure_medium(options, medium)
        report_medium(medium, runs, options.output_directory)
