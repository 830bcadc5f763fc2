"""One client machine's share of the load on a cluster of separate machines.

Run it on as many client machines as there are servers, each with its own --index and all with the
same --start-time. It prefills its volumes, measures the peak at several depths, and then offers a
fixed rate, from 55 s after --start-time. Cut the power of --watch-server early enough for its
rebuild to end in that phase, and finally pass the --output files to `bench/scale machines`.
"""

import argparse
import json
import time
from pathlib import Path

from kobalt_bench.cluster import Cluster, JsonObject, add_bin_directory_argument
from kobalt_bench.control import BenchmarkError, check_process, wait_until
from kobalt_bench.load import Load
from kobalt_bench.scale.report import Report

VOLUME_COUNT = 2
PEAK_DEPTHS = (32, 128, 512, 2048, 8192)
PEAK_SECONDS = 8
PAUSE_SECONDS = 3
POLL_SECONDS = 2


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--directory", type=Path, required=True, help="a writable directory with kobalt.toml"
    )
    add_bin_directory_argument(parser)
    parser.add_argument("--index", type=int, required=True, help="of this machine")
    parser.add_argument(
        "--start-time", type=float, required=True, help="a Unix time after the end of the prefill"
    )
    parser.add_argument("--volume-size", default="256M", help="(default: %(default)s)")
    parser.add_argument("--rate", type=int, default=5000, help="IOPS (default: %(default)s)")
    parser.add_argument("--seconds", type=int, default=70, help="at that rate (default: 70)")
    parser.add_argument(
        "--observe",
        action="store_true",
        help="record when the cut and the rebuild happen; for one machine, since it adds latency",
    )
    parser.add_argument(
        "--watch-server", type=int, default=3, help="a server id (default: %(default)s)"
    )


def sleep_until(unix_time: float) -> None:
    delay = unix_time - time.time()
    if delay < -1:
        raise BenchmarkError(f"a phase is {-delay:.0f} s late; increase --start-time or --seconds")
    time.sleep(max(delay, 0))


def run_load(load: Load, *arguments: object) -> JsonObject:
    """Load.run_bench also reads the servers' CPU time, so it needs them on this machine."""
    return dict(json.loads(check_process(load.start_bench(*arguments))))


def observe_rebuild(cluster: Cluster, server_id: int) -> JsonObject:
    wait_until(
        "the power cut", lambda: not cluster.list_servers()[server_id]["is_up"], POLL_SECONDS
    )
    cut_time = time.time() - cluster.list_servers()[server_id]["silent_milliseconds"] / 1000
    wait_until("the rebuild", cluster.is_healthy, POLL_SECONDS)
    return {"cut_unix_time": cut_time, "healthy_unix_time": time.time()}


def measure_server_loss(load: Load, options: argparse.Namespace) -> JsonObject:
    end_time = time.time() + options.seconds
    arguments = ("--histograms", f"--watch-server={options.watch_server}")
    with load.run_open_loop(options.rate, *arguments) as result:
        times = observe_rebuild(load.cluster, options.watch_server) if options.observe else {}
        sleep_until(end_time)
    return {**result, **times}


def run_benchmark(options: argparse.Namespace, report: Report) -> None:
    cluster = Cluster(options.bin_directory, options.directory)
    names = [f"machine-{options.index}-{index}" for index in range(VOLUME_COUNT)]
    for name in names:
        cluster.create_volume(name, options.volume_size)
    load = Load(cluster, names)
    run_load(load, "--prefill", "--duration", "0s")
    report.series["peak_iops"] = {}
    for index, depth in enumerate(PEAK_DEPTHS):
        sleep_until(options.start_time + index * (PEAK_SECONDS + PAUSE_SECONDS))
        result = run_load(load, "--depth", depth, "--duration", f"{PEAK_SECONDS}s")
        report.series["peak_iops"][depth] = result["iops"]
        report.add_figure(f"Peak at depth {depth}", result["iops"], "IOPS")
    time.sleep(PAUSE_SECONDS)
    loss = report.series["loss"] = measure_server_loss(load, options)
    report.add_figure("Worst second's p99", loss["all"]["worst_second_p99_us"] / 1000, "ms")
    time.sleep(PAUSE_SECONDS)
    run_load(load, "--verify-all", "--duration", "0s")
