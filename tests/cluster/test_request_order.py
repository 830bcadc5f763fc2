"""No repeated or late request overtakes a later one, with any protocol.

Each round interrupts overlapping writes with a fault, and accesses their blocks before they have
completed. The fault harness's checker then decides whether the history is linearizable.
"""

import contextlib
import itertools
import os
import random
import signal
import time

import pytest
from dev_cluster import BLOCK_BYTES, MIB, wait_until
from device_host import GATEWAY_NAME, start_device_host
from fault_harness.checker import Report, check_blocks
from fault_harness.record import Command
from gateway_support import SECOND_GATEWAY
from recorded_disks import KernelDisk, NbdDisk, VhostUserDisk
from verified_load import wait_for_export

SEED = int(os.environ.get("KOBALT_ORDER_SEED", "1"))
REGION_BLOCK_COUNT = 4
REGION_BYTES = REGION_BLOCK_COUNT * BLOCK_BYTES
STALLED_SERVERS = ("server-1", "server-2")
# Lets a request start. On a slow machine a round only tests less.
START_SECONDS = 0.2
SIGNALS = (signal.SIGKILL, signal.SIGTERM)


class OrderingRun:
    """`disk` is the client of the gateway that restarts, and `peer` that of a migration."""

    def __init__(self, cluster, protocol, stack, directory):
        self.cluster = cluster
        self.random = random.Random(f"{SEED} {protocol}")
        self.history = []
        self.values = itertools.cycle(range(1, 256))
        self.region_offset = 0
        self.host = self.peer = None
        cluster.create_volume("disk", 16 * MIB)
        if protocol == "device":
            self.host = stack.enter_context(start_device_host(cluster, directory))
            self.host.run_command("start_gateway")
            wait_until(
                lambda: GATEWAY_NAME in cluster.run_kobalt("gateway", "list").stdout,
                "the guest's gateway connects",
            )
            path = cluster.attach_volume("disk", "--gateway", GATEWAY_NAME, "--protocol", protocol)
            self.disk = KernelDisk(self.history, self.host, path)
        else:
            disk_type = NbdDisk if protocol == "nbd" else VhostUserDisk
            self.disk = disk_type(
                self.history, cluster.attach_volume("disk", "--protocol", protocol)
            )

    def start_migration(self):
        uri = self.cluster.attach_volume("disk", "--migrate", *SECOND_GATEWAY)
        self.peer = NbdDisk(self.history, uri)

    def stop_gateway(self, signal_number):
        if self.host:
            self.host.run_command(f"stop_gateway {signal_number}")
        else:
            self.cluster.kill_processes("gateway-1", signal_number=signal_number)

    def start_gateway(self):
        if self.host:
            self.host.run_command("start_gateway")
        else:
            self.cluster.start_processes("gateway-1")
        self.disk.reconnect_disk()

    def choose_extent(self):
        """Returns the offset and size of blocks that include the region's second, but not last."""
        first_index = self.random.randint(0, 1)
        block_count = self.random.randint(2, REGION_BLOCK_COUNT - 1) - first_index
        return self.region_offset + first_index * BLOCK_BYTES, block_count * BLOCK_BYTES

    def write_blocks(self, disk):
        return disk.run_request(Command.WRITE, *self.choose_extent(), next(self.values))

    def read_region(self, disk):
        assert not disk.run_request(Command.READ, self.region_offset, REGION_BYTES).error

    def overwrite_and_read(self, disk):
        self.read_region(disk)
        write = disk.run_request(Command.WRITE, self.region_offset, REGION_BYTES, next(self.values))
        self.read_region(disk)
        return write

    def begin_round(self):
        self.region_offset += REGION_BYTES
        write = (Command.WRITE, self.region_offset, REGION_BYTES, next(self.values))
        assert not self.disk.run_request(*write).error

    def start_stalled_writes(self):
        self.cluster.pause_processes(*STALLED_SERVERS)
        region = (self.region_offset, REGION_BYTES)
        requests = [self.disk.start_request(Command.WRITE, *region, next(self.values))]
        if self.random.random() < 0.5:
            command = self.random.choice([Command.WRITE, Command.TRIM, Command.WRITE_ZEROES])
            value = next(self.values) if command == Command.WRITE else 0
            requests.append(self.disk.start_request(command, *self.choose_extent(), value))
        time.sleep(START_SECONDS)
        return requests

    def finish_requests(self, requests, may_fail):
        for request in requests:
            assert not self.disk.finish_request(request).error or may_fail

    def run_restart_round(self, signal_number, has_other_writer=False):
        self.begin_round()
        requests = self.start_stalled_writes()
        self.stop_gateway(signal_number)
        self.cluster.resume_processes(*STALLED_SERVERS)
        if has_other_writer:
            assert not self.overwrite_and_read(self.peer).error
        elif self.peer:
            self.read_region(self.peer)
        self.start_gateway()
        if not has_other_writer:
            assert not self.overwrite_and_read(self.disk).error
        # A crash closes NBD connections, and so does a stop with overlapping writes.
        self.finish_requests(requests, has_other_writer or isinstance(self.disk, NbdDisk))
        self.read_region(self.peer or self.disk)
        if has_other_writer:
            wait_until(lambda: not self.write_blocks(self.disk).error, "the disk takes writes")

    def run_zeros_round(self, signal_number):
        """The gateway writes long zeros in pieces, and their repetition starts from the first."""
        self.begin_round()
        region_offset, self.region_offset = self.region_offset, 10 * MIB
        assert not self.write_blocks(self.disk).error
        self.cluster.run_kobalt("volume", "limit", "disk", "--bandwidth", "2M")
        request = self.disk.start_request(Command.WRITE_ZEROES, 8 * MIB, 8 * MIB)
        read = (Command.READ, self.region_offset + BLOCK_BYTES, BLOCK_BYTES)
        wait_until(lambda: self.disk.run_request(*read).content[0][0] == 0, "the zeros are visible")
        self.stop_gateway(signal_number)
        self.start_gateway()
        write = self.disk.start_request(Command.WRITE, *self.choose_extent(), next(self.values))
        time.sleep(START_SECONDS)
        self.cluster.run_kobalt("volume", "limit", "disk", "--bandwidth", 0)
        assert not self.disk.finish_request(write).error
        self.read_region(self.disk)
        self.finish_requests([request], isinstance(self.disk, NbdDisk))
        self.read_region(self.disk)
        self.region_offset = region_offset

    def run_late_write_round(self):
        """The peer's gateway reads a closed connection's write after the disk's later one."""
        self.begin_round()
        handle = wait_for_export(self.peer.uri)
        self.cluster.pause_processes("gateway-2")
        extent = (self.region_offset, REGION_BYTES)
        self.peer.close_after_write(handle, *extent, next(self.values))
        assert not self.overwrite_and_read(self.disk).error
        self.cluster.resume_processes("gateway-2")
        self.read_region(self.peer)

    def check_history(self):
        report = Report()
        check_blocks("disk", self.history, [], report)
        violations = list(itertools.chain(*report.violations.values()))
        assert not violations, "\n".join(violations)


@pytest.fixture
def run(request, start_cluster, tmp_path):
    cluster = start_cluster(servers=3, disks=1, monitors=1, partitions=16, gateways=2)
    with contextlib.ExitStack() as stack:
        yield OrderingRun(cluster, request.param, stack, tmp_path)


@pytest.mark.parametrize("run", ["nbd", "vhost-user", "device"], indirect=True)
def test_history_is_linearizable_through_restarts(run):
    for signal_number in run.random.sample([*SIGNALS, signal.SIGKILL], 3):
        run.run_restart_round(signal_number)
    # A kernel splits long requests, and has no command for zeros before Linux 6.12.
    if not run.host:
        run.run_zeros_round(signal.SIGTERM)
    run.check_history()


@pytest.mark.parametrize("run", ["nbd", "device"], indirect=True)
def test_history_is_linearizable_through_a_migration(run, signal_number):
    run.stop_gateway(signal_number)
    run.start_gateway()
    run.begin_round()
    run.start_migration()
    run.run_late_write_round()
    for has_other_writer in run.random.sample([False, True], 2):
        run.run_restart_round(signal_number, has_other_writer)
    run.check_history()
