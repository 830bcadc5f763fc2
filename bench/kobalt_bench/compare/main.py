"""Runs the same jobs alternately on Kobalt, Ceph and Vitastor, and prints the ratios.

Each system has six server processes on loopback, three replicas and durable writes. All clusters
of one medium run at once, and each needs 12 GiB there.
"""

import argparse
import contextlib
import dataclasses
import json
import signal
import tempfile
from pathlib import Path

from kobalt_bench.cluster import JsonObject, add_bin_directory_argument
from kobalt_bench.compare import report
from kobalt_bench.compare.ceph import start_ceph
from kobalt_bench.compare.jobs import JOBS, MEDIA, Job
from kobalt_bench.compare.kobalt import LibrarySystem, export_volumes, start_kobalt
from kobalt_bench.compare.system import System
from kobalt_bench.compare.vitastor import VitastorInstallation, start_vitastor
from kobalt_bench.control import exit_on_error, report_progress
from kobalt_bench.process_usage import read_cpu_seconds


def start_system(
    exit_stack: contextlib.ExitStack, options: argparse.Namespace, medium: str, name: str
) -> System:
    parent = options.tmpfs_directory if medium == "tmpfs" else options.disk_directory
    report_progress(f"Starting {name} in {parent}")
    if name in report.KOBALT_SYSTEMS:
        cluster, volume_names = start_kobalt(exit_stack, parent, options.bin_directory)
        create_system = LibrarySystem if name == "libkobalt" else export_volumes
        return create_system(cluster, volume_names)
    directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(f"-{name}", dir=parent)))
    if name == "ceph":
        return start_ceph(exit_stack, directory)
    return start_vitastor(exit_stack, directory, VitastorInstallation(*options.vitastor), medium)


def measure_job(system: System, job: Job, duration_seconds: float) -> JsonObject:
    initial_cpu_seconds = read_cpu_seconds(*system.server_pids)
    measurement = system.run_job(job, duration_seconds)
    cpu_seconds = read_cpu_seconds(*system.server_pids) - initial_cpu_seconds
    server_cpu_us_per_io = 1e6 * cpu_seconds / measurement.io_count
    return {
        **dataclasses.asdict(measurement),
        "server_cpu_us_per_io": server_cpu_us_per_io,
        "cpu_us_per_io": server_cpu_us_per_io + measurement.client_cpu_us_per_io,
    }


def measure_medium(options: argparse.Namespace, medium: str) -> list[JsonObject]:
    jobs = [job for job in JOBS if job.name in options.jobs and medium in job.media]
    runs = []
    with contextlib.ExitStack() as exit_stack:
        systems = {
            name: start_system(exit_stack, options, medium, name)
            for name in (options.systems if jobs else ())
        }
        for job in jobs:
            for name, system in [*systems.items()] * options.repetitions:
                run = measure_job(system, job, options.seconds)
                report_progress(
                    f"{medium} {job.name} {name}: {run['iops']:.0f} IOPS, "
                    f"p99 {run['p99_us']:.0f} us, CPU {run['server_cpu_us_per_io']:.1f} us "
                    f"servers + {run['client_cpu_us_per_io']:.1f} us client"
                )
                runs.append({"medium": medium, "job": job.name, "system": name, **run})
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
    options = parser.parse_args()
    if options.systems is None:
        options.systems = [name for name in system_names if name != "vitastor" or options.vitastor]
    if "vitastor" in options.systems and not options.vitastor:
        parser.error("the system vitastor needs --vitastor")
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
        if runs:
            report_medium(medium, runs, options.output_directory)
