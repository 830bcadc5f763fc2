"""The longest request of a QEMU guest during live migrations and gateway restarts."""

import argparse
import contextlib
import itertools
import json
import os
import select
import signal
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import nbd

from kobalt_bench import guest
from kobalt_bench.cluster import Cluster, add_cluster_arguments, start_cluster
from kobalt_bench.control import exit_on_error, report_progress, wait_until

VOLUME_NAME = "vm"
DEVICE_PATH = "/machine/peripheral/virtio/virtio-backend"
HISTOGRAM_BOUNDARIES_MS = [*range(1, 500), *range(500, 20000, 10)]


def reset_histograms(qemu: guest.Qemu) -> None:
    boundaries = [milliseconds * 10**6 for milliseconds in HISTOGRAM_BOUNDARIES_MS]
    qemu.run_command("block-latency-histogram-set", {"id": DEVICE_PATH, "boundaries": boundaries})


def get_longest_request_ms(qemu: guest.Qemu) -> int:
    """Returns the upper bound of the highest bin in use."""
    counters = qemu.run_command("query-blockstats")[0]["stats"]
    longest_ms: int = max(
        boundary
        for kind in ("rd", "wr")
        for boundary, count in zip(
            [*HISTOGRAM_BOUNDARIES_MS, sys.maxsize],
            counters[f"{kind}_latency_histogram"]["bins"],
            strict=True,
        )
        if count > 0
    )
    return longest_ms


class Benchmark:
    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        self.cluster = cluster
        self.stack = stack
        self.initramfs_path = guest.build_initramfs(cluster.directory)
        self.qemu_numbers = itertools.count()
        self.gateway_name, self.other_gateway_name = "gateway-1", "gateway-2"
        self.results_ms: dict[str, list[float]] = defaultdict(list)
        cluster.create_volume(VOLUME_NAME, "2T")
        self.uri = self.share_volume(self.gateway_name)
        self.qemu = self.start_qemu(self.uri)
        self.qemu.console.wait_for_rounds()

    def share_volume(self, gateway_name: str) -> str:
        return self.cluster.attach_volume(VOLUME_NAME, "--migrate", "--gateway", gateway_name)

    def start_qemu(self, uri: str, *arguments: str) -> guest.Qemu:
        # The guest verifies its discards, which QEMU ignores by default.
        drive_options = "file.reconnect-delay=120,format=raw,discard=unmap"
        command = [
            *("qemu-system-x86_64", "-machine", "q35", "-accel", "tcg", *arguments),
            *("-drive", f"if=none,id=disk,file={uri},{drive_options}"),
            *("-device", "virtio-blk-pci,drive=disk,id=virtio"),
        ]
        directory = self.cluster.directory / f"qemu-{next(self.qemu_numbers)}"
        qemu = self.stack.enter_context(guest.start_qemu(command, directory, self.initramfs_path))
        reset_histograms(qemu)
        return qemu

    def stop_gateway(self, name: str, signal_number: signal.Signals) -> float:
        """Returns the time of the signal, once the process has exited."""
        processes = self.cluster.list_processes("gateway")
        descriptor = os.pidfd_open(next(item["pid"] for item in processes if item["name"] == name))
        stop_time = time.monotonic()
        signal.pidfd_send_signal(descriptor, signal_number)
        select.select([descriptor], [], [])
        os.close(descriptor)
        return stop_time

    @contextlib.contextmanager
    def record_longest_request(self, label: str) -> Iterator[None]:
        reset_histograms(self.qemu)
        yield
        self.qemu.console.wait_for_rounds()
        self.results_ms[label].append(get_longest_request_ms(self.qemu))

    def measure_migration(self) -> None:
        with self.record_longest_request("no event"):
            time.sleep(1)
        with self.record_longest_request("source, while the destination starts"):
            uri = self.share_volume(self.other_gateway_name)
            destination = self.start_qemu(uri, "-incoming", "defer")
        source, self.qemu, self.uri = self.qemu, destination, uri
        with self.record_longest_request("destination, from the switch until the source detaches"):
            address = {"uri": f"unix:{destination.console.path.with_name('migration.sock')}"}
            destination.run_command("migrate-incoming", address)
            source.run_command("migrate", address)
            source.wait_for_migration("completed")
            destination.console.wait_for_rounds()
            source.kill_process()
            self.cluster.run_command(
                "volume", "detach", VOLUME_NAME, "--gateway", self.gateway_name
            )
        self.gateway_name, self.other_gateway_name = self.other_gateway_name, self.gateway_name

    def measure_restart(self, signal_number: signal.Signals) -> None:
        with self.record_longest_request(f"restart after {signal_number.name}, guest"):
            stop_time = self.stop_gateway(self.gateway_name, signal_number)
            self.cluster.run_dev_command("start", self.gateway_name)
            read_first_sector(self.uri)
            self.results_ms[f"restart after {signal_number.name}, until a read is served"].append(
                1e3 * (time.monotonic() - stop_time)
            )

    def measure_dead_destination(self) -> None:
        uri = self.share_volume(self.other_gateway_name)
        with self.record_longest_request("source, after the destination dies holding the volume"):
            self.qemu.run_command("stop")
            read_first_sector(uri)
            self.stop_gateway(self.other_gateway_name, signal.SIGKILL)
            self.qemu.run_command("cont")
        self.cluster.run_command(
            "volume", "detach", VOLUME_NAME, "--gateway", self.other_gateway_name, "--force"
        )
        self.cluster.run_dev_command("start", self.other_gateway_name)


def read_first_sector(uri: str) -> None:
    def try_read() -> bool:
        handle = nbd.NBD()
        with contextlib.suppress(nbd.Error):
            handle.connect_uri(uri)
            return bool(handle.pread(512, 0))
        return False

    wait_until(f"{uri} serves a read", try_read, guest.POLL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--repetitions", type=int, default=5, help="default: %(default)s")
    parser.add_argument("--json", type=Path, help="where to write every measurement")
    options = parser.parse_args()
    up_arguments = ["--gateways", 2, "--disks", 1, "--disk-size", "256M"]
    with (
        exit_on_error(),
        start_cluster(options, up_arguments) as cluster,
        contextlib.ExitStack() as stack,
    ):
        benchmark = Benchmark(cluster, stack)
        for index in range(options.repetitions):
            report_progress(f"Repetition {index + 1} of {options.repetitions}")
            benchmark.measure_migration()
            benchmark.measure_restart(signal.SIGTERM)
            benchmark.measure_restart(signal.SIGKILL)
            benchmark.measure_dead_destination()
    if options.json:
        options.json.write_text(json.dumps(benchmark.results_ms))
    print(f"{'longest request, ms':60}{'median':>8}{'worst':>8}")
    for label, values in benchmark.results_ms.items():
        print(f"{label:60}{statistics.median(values):8.0f}{max(values):8.0f}")
