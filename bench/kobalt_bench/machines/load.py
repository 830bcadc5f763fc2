"""Runs one machine's guests on its gateway, through the coordinator's phases.

It attaches and fills their volumes, verifies every read, and finally reads all data.
"""

import argparse
import contextlib
import dataclasses
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from kobalt_bench.cluster import Cluster, JsonObject
from kobalt_bench.guest_fleet import COMBINED_GROUP, GuestFleet, add_driver_argument, start_driver
from kobalt_bench.guest_mix import WORKLOADS, build_jobs, count_busy_guests
from kobalt_bench.machines.barrier import BarrierClient
from kobalt_bench.machines.phase import ACTION_SECOND, Phase, add_run_arguments
from kobalt_bench.machines.records import append_record
from kobalt_bench.null_store import NullStore
from kobalt_bench.units import MIB

# 400 machines have 25,200.
GUEST_COUNT = 63
# Enough chunks that the busy guests load all servers about equally.
BUSY_VOLUME_BYTES = 64 * MIB
QUIET_VOLUME_BYTES = 4 * MIB
# A virtio queue. With NBD's 16 requests, a network's round trip alone would cap a busy guest.
OPEN_LOOP_DEPTH = 256
CONCURRENT_ATTACH_COUNT = 2


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_run_arguments(parser)
    add_driver_argument(parser)
    parser.add_argument("--gateway", help="this machine's gateway; without it, only actions run")
    parser.add_argument(
        "--control-servers",
        nargs="+",
        metavar="HOST:PORT",
        help="a `null-store server` beside each server, for the phases of the control",
    )
    parser.add_argument(
        "--action",
        nargs=2,
        action="append",
        default=[],
        metavar=("PHASE", "COMMAND"),
        help=f"starts a shell command {ACTION_SECOND} s into a phase, such as a server's kill",
    )


def attach_volumes(cluster: Cluster, gateway: str, volume_bytes: list[int]) -> list[str]:
    def attach_volume(index: int) -> str:
        name = f"{gateway}-{index}"
        cluster.run_command("volume", "create", name, "--size", volume_bytes[index], "--may-exist")
        return cluster.attach_volume(name, "--gateway", gateway, "--may-exist")

    with ThreadPoolExecutor(CONCURRENT_ATTACH_COUNT) as executor:
        return list(executor.map(attach_volume, range(len(volume_bytes))))


class MachineLoad(contextlib.ExitStack):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__()
        self.options = options
        self.barrier = BarrierClient(options.coordinator)
        # By system.
        self.fleets: dict[str, GuestFleet] = {}
        busy_count = count_busy_guests(GUEST_COUNT)
        self.volume_bytes = [
            BUSY_VOLUME_BYTES if index < busy_count else QUIET_VOLUME_BYTES
            for index in range(GUEST_COUNT)
        ]

    def connect_guests(self) -> None:
        options = self.options
        cluster = Cluster(options.bin_directory, options.config_directory)
        # A further run on the same cluster need not attach again.
        attachments_path = options.config_directory / "benchmark-attachments.txt"
        if not attachments_path.exists():
            uris = attach_volumes(cluster, options.gateway, self.volume_bytes)
            attachments_path.write_text("\n".join(uris))
        uris = attachments_path.read_text().splitlines()
        process = self.enter_context(start_driver(options, uris))
        self.fleets["kobalt"] = GuestFleet(process, uris, BUSY_VOLUME_BYTES)
        if options.control_servers:
            store = self.enter_context(NullStore(options, cluster))
            self.fleets["control"] = store.start_guests(
                options.control_servers, GUEST_COUNT, BUSY_VOLUME_BYTES
            )

    def sweep_volumes(self, read_percent: int) -> None:
        self.fleets["kobalt"].sweep_volumes(read_percent, self.volume_bytes)

    def run_step(self, name: str, function: Callable[[], None]) -> None:
        self.barrier.wait_for_release()
        if self.options.gateway:
            function()
            append_record(self.options.output, {"name": name, "end_time": time.time()})

    def run_phase(self, phase: Phase) -> None:
        self.barrier.wait_for_release()
        for name, command in self.options.action:
            if name == phase.name:
                threading.Timer(ACTION_SECOND, subprocess.Popen, [["sh", "-c", command]]).start()
        if fleet := self.fleets.get(phase.system):
            job = dataclasses.replace(WORKLOADS[phase.workload], depth=OPEN_LOOP_DEPTH)
            fleet.start_jobs(build_jobs(job, phase.iops_per_machine, [()] * GUEST_COUNT))
        self.barrier.wait_for_release()
        if fleet:
            report = fleet.send_command(should_stop=True, has_histograms=True)[COMBINED_GROUP]
            append_record(self.options.output, build_phase_record(phase, report))


def build_phase_record(phase: Phase, report: JsonObject) -> JsonObject:
    return {
        **dataclasses.asdict(phase),
        "end_time": time.time(),
        "histograms": [
            [(round(bound), count) for bound, count in second["histogram"]]
            for second in report["all"]["timeline"]
        ],
        **{key: report[key] for key in ("reads", "writes", "completed_counts")},
    }


def run_command(options: argparse.Namespace) -> None:
    with MachineLoad(options) as load:
        load.run_step("attach", load.connect_guests)
        load.run_step("fill", lambda: load.sweep_volumes(read_percent=0))
        load.barrier.wait_for_release()
        for phase in options.phases:
            load.run_phase(phase)
        load.run_step("verify", lambda: load.sweep_volumes(read_percent=100))
        load.barrier.wait_for_release()
