"""5,000 IOPS per server that arrive one at a time over 1,000 connections.

With three servers, every client has a connection to every server.
"""

import argparse
import concurrent.futures
import re
import statistics

from kobalt_bench.cluster import start_cluster
from kobalt_bench.control import run_program
from kobalt_bench.load import Load

SERVER_COUNT = 3
CLIENT_COUNT = 1000
IOPS_PER_SERVER = 5000
READ_FRACTION = 0.7
# A read is one request, and a write is three.
REQUESTS_PER_IO = READ_FRACTION + 3 * (1 - READ_FRACTION)


def measure_floor(options: argparse.Namespace) -> float:
    """Returns the servers' CPU µs per I/O when they only answer, over one connection each."""
    output = run_program(
        *(options.bin_directory.parent / "bench/rpc-echo", "--seconds", options.seconds),
        *("--rate", IOPS_PER_SERVER * REQUESTS_PER_IO),
    )
    figures = dict(re.findall(r"(\w+)=(\S+)", output))
    return float(figures["server_cpu_us"]) * REQUESTS_PER_IO


def measure_connections(options: argparse.Namespace) -> dict[str, float]:
    names = [f"guest-{index}" for index in range(CLIENT_COUNT)]
    arguments = ("--servers", SERVER_COUNT, "--disks", 1, "--disk-size", "2G")
    with start_cluster(options, arguments) as cluster:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(lambda name: cluster.create_volume(name, "1M"), names))
        load = Load(cluster, names)
        load.prefill_volumes()
        # Attaching and connecting cost CPU time too, which a run without load measures.
        initial_cpu_seconds = cluster.get_server_cpu_seconds()
        load.run_bench("--threads", CLIENT_COUNT, "--duration", "0s")
        setup_cpu_seconds = cluster.get_server_cpu_seconds() - initial_cpu_seconds
        report = load.run_bench(
            *("--threads", CLIENT_COUNT, "--duration", f"{options.seconds}s"),
            *("--rate", SERVER_COUNT * IOPS_PER_SERVER, "--read-percent", int(100 * READ_FRACTION)),
        )
    setup_cpu_us_per_io = 1e6 * setup_cpu_seconds / report["all"]["count"]
    # In the first second, all clients start at once and open their connections.
    first_p99, *later_p99s = (second["p99_us"] for second in report["all"]["timeline"])
    return {
        "IOPS per server": report["iops"] / SERVER_COUNT,
        "First second's p99, µs": first_p99,
        "Median later second's p99, µs": statistics.median(later_p99s),
        "Worst later second's p99, µs": max(later_p99s),
        "Longest I/O, µs": report["all"]["max_us"],
        "Clients' CPU per I/O, µs": report["client_cpu_us_per_io"],
        "Servers' CPU per I/O, µs": report["server_cpu_us_per_io"] - setup_cpu_us_per_io,
        "Floor of the servers' CPU per I/O, µs": measure_floor(options),
    }
