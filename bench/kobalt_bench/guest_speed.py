"""Measures one volume through vhost-user, NBD and QEMU's NBD client, and the gateway around it."""

import argparse
import contextlib
import json
import multiprocessing
import time
from collections.abc import Iterator, Sequence

import nbd

from kobalt_bench.cluster import Cluster, JsonObject, add_cluster_arguments, start_cluster
from kobalt_bench.control import (
    BenchmarkError,
    exit_on_error,
    run_program,
    start_program,
    wait_until,
)
from kobalt_bench.process_usage import read_cpu_seconds
from kobalt_bench.production_profile import CLUSTER_ARGUMENTS
from kobalt_bench.vhost_user_fio import VhostUserFio, add_vhost_user_arguments

VOLUME_SIZE = "4G"
INTERFACES = ("vhost-user", "nbd", "qemu-nbd")
PEAK_ARGUMENTS = ("--numjobs=4", "--iodepth=64")
JOBS = {
    "70% reads": ("--rw=randrw", "--rwmixread=70", *PEAK_ARGUMENTS),
    "reads": ("--rw=randread", *PEAK_ARGUMENTS),
    "read depth 1": ("--rw=randread",),
    "write depth 1": ("--rw=randwrite",),
}
IDLE_VOLUME_COUNT = 300
FLOOD_BYTES = 2**30
ROW_FORMAT = "{:<12}{:<15}{:>9}{:>9}{:>16}{:>16}"


@contextlib.contextmanager
def attach_interface(
    cluster: Cluster, interface: str, vhost_user_fio: VhostUserFio
) -> Iterator[Sequence[str]]:
    """Yields fio's engine arguments. QEMU's NBD client gets its requests by vhost-user."""
    with contextlib.ExitStack() as stack:
        options = ["--protocol=vhost-user"] if interface == "vhost-user" else []
        address = cluster.attach_volume("guest", *options)
        stack.callback(cluster.run_command, "volume", "detach", "guest")
        if interface == "nbd":
            yield ("--ioengine=nbd", f"--uri={address}")
            return
        if interface == "qemu-nbd":
            path = cluster.directory / "qemu.sock"
            server = f"server.type=unix,server.path={address.partition('socket=')[2]}"
            export = f"vhost-user-blk,id=disk,node-name=disk,addr.type=unix,addr.path={path}"
            qemu = start_program(
                *("qemu-storage-daemon", "--blockdev", f"nbd,node-name=disk,{server}"),
                *("--export", f"{export},writable=on,num-queues=4"),
            )
            stack.enter_context(qemu)
            stack.callback(qemu.kill)
            wait_until("QEMU's socket", path.exists)
            address = str(path)
        yield (*vhost_user_fio.engine_arguments, vhost_user_fio.format_socket_argument(address))


def run_fio(options: argparse.Namespace, engine: Sequence[str], *arguments: str) -> JsonObject:
    output = run_program(
        "fio" if "--ioengine=nbd" in engine else options.vhost_user_fio.program,
        *("--output-format=json", "--thread", "--group_reporting", "--name=guest"),
        *(f"--size={VOLUME_SIZE}", f"--randseed={time.time_ns() % 2**31}", *engine, *arguments),
    )
    report, _ = json.JSONDecoder().raw_decode(output, output.index("{\n"))
    return dict(report["jobs"][0])


def read_gateway_cpu_seconds(cluster: Cluster) -> float:
    return read_cpu_seconds(cluster.list_processes("gateway")[0]["pid"])


def measure_job(
    options: argparse.Namespace, cluster: Cluster, engine: Sequence[str], *arguments: str
) -> tuple[str, ...]:
    """Returns the figures of one row."""
    gateway_seconds = -read_gateway_cpu_seconds(cluster)
    server_seconds = -cluster.get_server_cpu_seconds()
    report = run_fio(options, engine, *get_timed_arguments(options), *arguments)
    gateway_seconds += read_gateway_cpu_seconds(cluster)
    server_seconds += cluster.get_server_cpu_seconds()
    directions = (report["read"], report["write"])
    io_count = sum(each["total_ios"] for each in directions)
    latency_ns = sum(each["lat_ns"]["mean"] * each["total_ios"] for each in directions)
    return (
        f"{sum(each['iops'] for each in directions):.0f}",
        f"{latency_ns / io_count / 1000:.0f}",
        *(f"{1e6 * seconds / io_count:.1f}" for seconds in (gateway_seconds, server_seconds)),
    )


def get_timed_arguments(options: argparse.Namespace) -> tuple[str, ...]:
    return ("--time_based", f"--runtime={options.seconds}", "--norandommap", "--bs=4k")


def measure_interface(options: argparse.Namespace, cluster: Cluster, interface: str) -> None:
    with attach_interface(cluster, interface, options.vhost_user_fio) as engine:
        for name, arguments in JOBS.items():
            figures = measure_job(options, cluster, engine, *arguments)
            print(ROW_FORMAT.format(interface, name, *figures), flush=True)
        # fio fails unless it reads back what it has written.
        verification = ("--verify=xxhash", "--verify_state_save=0", "--io_size=64M", "--iodepth=64")
        run_fio(options, engine, "--rw=randwrite", "--bs=4k", *verification)


def flood_volume(uri: str, request_name: str) -> None:
    """Keeps 256 large requests pending until the process is killed."""
    handle = nbd.NBD()
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(uri)
    while True:
        while handle.aio_in_flight() >= 256:
            handle.poll(-1)
        if request_name == "block status":
            handle.aio_block_status(FLOOD_BYTES, 0, lambda *_: 0, lambda _error: 1)
        else:
            handle.aio_zero(FLOOD_BYTES, 0, lambda _error: 1, nbd.CMD_FLAG_NO_HOLE)


def measure_neighbour(options: argparse.Namespace, cluster: Cluster) -> None:
    """Volumes go to at most three threads in turn, so the first and the last share one."""
    names = ["guest", *(f"quiet-{index}" for index in range(6))]
    for name in names[1:]:
        cluster.create_volume(name, VOLUME_SIZE)
    busy_uri, *_, quiet_uri = map(cluster.attach_volume, names)
    for request_name in ("block status", "write zeroes"):
        flood = multiprocessing.Process(target=flood_volume, args=(busy_uri, request_name))
        flood.start()
        try:
            arguments = (*get_timed_arguments(options), "--rw=randwrite", "--rate_iops=200")
            report = run_fio(options, ("--ioengine=nbd", f"--uri={quiet_uri}"), *arguments)
            if not flood.is_alive():
                raise BenchmarkError(f"the client that sends {request_name} has failed")
        finally:
            flood.kill()
        latency = report["write"]["clat_ns"]
        p99_ms, max_ms = latency["percentile"]["99.000000"] / 1e6, latency["max"] / 1e6
        print(f"Beside {request_name}: p99 {p99_ms:.1f} ms, longest {max_ms:.1f} ms.", flush=True)
    for name in names:
        cluster.run_command("volume", "detach", name)


def measure_idle_gateway(options: argparse.Namespace, cluster: Cluster) -> None:
    """Each volume has had I/O, so that every thread has connections to the servers."""
    for name in cluster.create_volumes(IDLE_VOLUME_COUNT, "1G"):
        run_program("qemu-io", "-f", "raw", "-c", "write 0 4k", cluster.attach_volume(name))
    initial_seconds = read_gateway_cpu_seconds(cluster)
    time.sleep(2 * options.seconds)
    fraction = (read_gateway_cpu_seconds(cluster) - initial_seconds) / (2 * options.seconds)
    print(f"An idle gateway with {IDLE_VOLUME_COUNT} volumes takes {fraction:.1%} of a core.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    add_vhost_user_arguments(parser, is_required=True)
    cases = (*INTERFACES, "neighbour", "idle")
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--seconds", type=int, default=5, help="per job (default: %(default)s)")
    options = parser.parse_args()
    with exit_on_error(), start_cluster(options, CLUSTER_ARGUMENTS) as cluster:
        cluster.create_volume("guest", VOLUME_SIZE)
        with attach_interface(cluster, "nbd", options.vhost_user_fio) as engine:
            run_fio(options, engine, "--rw=write", "--bs=1M", "--iodepth=8", "--refill_buffers")
        headings = ("IOPS", "Mean us", "Gateway CPU us", "Servers CPU us")
        print(ROW_FORMAT.format("Interface", "4 KiB job", *headings))
        for case in options.cases:
            if case == "idle":
                measure_idle_gateway(options, cluster)
            elif case == "neighbour":
                measure_neighbour(options, cluster)
            else:
                measure_interface(options, cluster, case)
