"""Keeps a volume under load, and meanwhile attaches, migrates, snapshots, clones and limits it."""

import dataclasses
import itertools
import random
import time
from collections.abc import Callable, Sequence
from multiprocessing.synchronize import Event

from .command_line import CommandLine
from .guest_process import GuestProcess
from .load import Load, Target
from .record import (
    SECTOR_BYTES,
    SECTORS_PER_BLOCK,
    SECTORS_PER_CHUNK,
    Deletion,
    Fence,
    Limit,
    Observation,
    Origin,
    Promise,
    RecordWriter,
    Snapshot,
)
from .snapshot_reader import SnapshotInfo, SnapshotReader
from .stale_clients import StaleClients
from .volume_commands import VolumeCommands, get_volume_name
from .workload import FixedWorkload, RandomWorkload, ReadOnlyWorkload, Workload, generate_scan

INITIAL_SECTOR_COUNT = 16 * SECTORS_PER_CHUNK
MAX_GROWTH_BLOCK_COUNT = 600
MAX_SNAPSHOT_COUNT = 3
MAX_CLONE_DEPTH = 2


class VolumeDriver:
    """Needs three or more `gateways` on this machine."""

    def __init__(
        self,
        name: str,
        gateways: Sequence[str],
        command_line: CommandLine,
        record: RecordWriter,
        seed: int,
        rate: float,
        protocol: str,
    ) -> None:
        self._name = self._volume = self._history = name
        self._gateways = gateways
        self._command_line = command_line
        self._commands = VolumeCommands(command_line, gateways[0])
        self._snapshot_reader = SnapshotReader(command_line, self._commands, record)
        self._stale_clients = StaleClients(record)
        self._record = record
        self._rate = rate
        self._protocol = protocol
        self._random = random.Random(seed)
        self._numbers = itertools.count(1)
        self._snapshots: list[SnapshotInfo] = []
        self._ancestors = frozenset[str]()
        # The snapshots from which the present volume was cloned, oldest first.
        self._origins: list[str] = []
        self._set_size(INITIAL_SECTOR_COUNT)
        if self._commands.find_volume(name):
            raise ValueError(f"volume {name} exists; use another seed")
        self._commands.create_volume(name, INITIAL_SECTOR_COUNT * SECTOR_BYTES)
        self._attach_volume(self._choose_gateway())

    def run_until(self, stop_event: Event) -> None:
        """Runs random actions until `stop_event` is set, and then reads everything."""
        weights: dict[Callable[[], None], int] = {
            self._fail_over: 4,
            self._reconnect_load: 3,
            self._reattach_volume: 2,
            self._migrate_volume: 3,
            self._write_from_two_gateways: 2,
            self._create_snapshot: 3,
            self._read_random_snapshot: 1,
            self._restore_backup: 1,
            self._roll_back_volume: 1,
            self._switch_to_clone: 1,
            self._flatten_volume: 1,
            self._resize_volume: 1,
            self._apply_limit: 1,
            self._check_refusals: 1,
        }
        # Even a short run then has a snapshot to read, clone and roll back to.
        self._create_snapshot()
        while not stop_event.wait(self._random.uniform(0.5, 5)):
            # A cluster manager would fail over from a hypervisor that has stalled.
            if self._load.is_stalled() and self._random.random() < 0.5:
                self._fail_over()
            else:
                self._random.choices(list(weights), list(weights.values()))[0]()
                self._check_catalog()
        for snapshot in self._snapshots:
            self._read_snapshot(snapshot)
        self._read_and_detach()

    def _set_size(self, sector_count: int) -> None:
        self._sector_count = sector_count
        self._workload = RandomWorkload(self._random.getrandbits(32), sector_count)

    def _choose_gateway(self, *excluded: Load) -> str:
        used = {load.target.gateway for load in excluded}
        return self._random.choice([each for each in self._gateways if each not in used])

    def _start_load(self, target: Target, workload: Workload) -> Load:
        return Load(target, workload, self._record, self._rate)

    def _start_attachment(self, uri: str, gateway: str, guest: GuestProcess) -> None:
        target = Target(uri, gateway, self._sector_count, self._history, next(self._numbers), guest)
        self._attach_time_ns = time.monotonic_ns()
        self._load = self._start_load(target, self._workload)

    def _attach_volume(self, gateway: str, options: str = "", protocol_name: str = "") -> None:
        protocol = f"--protocol {protocol_name or self._protocol}"
        result = self._command_line.try_command(
            f"volume attach {self._volume} --gateway {gateway} {protocol} {options}"
        )
        uri = result.stdout.strip()
        if result.returncode != 0:
            # The failed attempt may have made the gateway the holder, which refuses a plain attach.
            uri = self._commands.attach_volume(self._volume, gateway, f"--force {protocol}")
        self._start_attachment(uri, gateway, GuestProcess())

    def _detach_target(self, target: Target) -> None:
        self._commands.detach_volume(self._volume, target.gateway)
        self._stale_clients.add_client(target)

    def _read_and_detach(self) -> None:
        self._load.stop_requests()
        scan = FixedWorkload(generate_scan(self._sector_count))
        self._start_load(self._load.target, scan).wait_until_finished()
        self._detach_target(self._load.target)

    def _keep_load_running(self) -> None:
        time.sleep(self._random.uniform(0.5, 4))

    def _fail_over(self, *standby_loads: Load) -> None:
        """Forces an attach elsewhere, while the old gateways keep receiving requests."""
        old_loads = [self._load, *standby_loads]
        attachment = self._load.target.attachment
        start_ns = time.monotonic_ns()
        self._attach_volume(self._choose_gateway(*old_loads), "--force")
        self._record.write_event(Fence(self._history, attachment, start_ns, self._attach_time_ns))
        if self._random.random() < 0.4:
            self._random.choice([self._create_snapshot, self._roll_back_volume])()
        self._keep_load_running()
        for load in old_loads:
            load.stop_requests()
            self._command_line.try_command(
                f"volume detach {self._volume} --gateway {load.target.gateway}"
            )

    def _reconnect_load(self) -> None:
        self._load.request_reconnect()

    def _reattach_volume(self, protocol_name: str = "") -> None:
        """Detaches with requests in flight, and attaches on any gateway."""
        self._detach_target(self._load.target)
        self._load.stop_requests()
        self._attach_volume(self._choose_gateway(), protocol_name=protocol_name)

    def _share_volume(self) -> Target:
        """A vhost-user volume changes to NBD first, because only that can be shared."""
        if self._protocol != "nbd":
            self._reattach_volume("nbd")
        gateway = self._choose_gateway(self._load)
        uri = self._commands.attach_volume(self._volume, gateway, "--migrate")
        return dataclasses.replace(
            self._load.target, uri=uri, gateway=gateway, guest=GuestProcess()
        )

    def _read_from_standby(self, standby: Target) -> None:
        load = self._start_load(standby, ReadOnlyWorkload(self._workload))
        self._keep_load_running()
        load.stop_requests()

    def _migrate_volume(self) -> None:
        """Completes or cancels a migration in which one side writes at a time, as QEMU does."""
        standby = self._share_volume()
        self._read_from_standby(standby)
        if self._random.random() < 0.7:
            source = self._load.target
            self._load.stop_requests()
            self._start_attachment(standby.uri, standby.gateway, standby.guest)
            standby = dataclasses.replace(source, attachment=self._load.target.attachment)
            self._read_from_standby(standby)
        self._detach_target(standby)
        if self._protocol != "nbd":
            self._reattach_volume()

    def _write_from_two_gateways(self) -> None:
        """A fault may then fence either gateway, so a forced attach ends the migration."""
        standby_load = self._start_load(self._share_volume(), self._workload)
        self._keep_load_running()
        self._random.choice(
            [self._reconnect_load, self._create_snapshot, self._keep_load_running]
        )()
        self._fail_over(standby_load)

    def _apply_limit(self) -> None:
        """Limits the volume to a fraction of its load, before and after a change of attachment."""
        iops, bandwidth_bytes = self._random.choice(
            [(int(self._rate / 3), 0), (0, int(self._rate * 4096))]
        )
        command = f"volume limit {self._volume} --iops {{}} --bandwidth {{}}"
        self._command_line.run_until_confirmed(command.format(iops, bandwidth_bytes))
        self._record_limit(iops, bandwidth_bytes)
        self._random.choice([self._fail_over, self._reattach_volume, self._migrate_volume])()
        self._record_limit(iops, bandwidth_bytes)
        self._command_line.run_command(command.format(0, 0))

    def _record_limit(self, iops: int, bandwidth_bytes: int) -> None:
        start_ns = time.monotonic_ns()
        self._keep_load_running()
        end_ns = time.monotonic_ns()
        self._record.write_event(Limit(self._history, iops, bandwidth_bytes, start_ns, end_ns))

    def _resize_volume(self) -> None:
        """Grows the volume under load, and then extends the load to the new size."""
        growth = self._random.randint(1, MAX_GROWTH_BLOCK_COUNT) * SECTORS_PER_BLOCK
        self._set_size(self._sector_count + growth)
        self._commands.resize_volume(self._volume, self._sector_count * SECTOR_BYTES)
        self._load.stop_requests()
        target = dataclasses.replace(self._load.target, sector_count=self._sector_count)
        self._load = self._start_load(target, self._workload)

    def _check_catalog(self) -> None:
        """Checks that the monitors have kept every change that a command has confirmed."""
        entry = self._commands.get_volume(self._volume)
        found = (
            entry["size_bytes"],
            entry["holder"],
            entry["origin"],
            sorted(self._commands.list_snapshots(self._volume)),
        )
        expected = (
            self._sector_count * SECTOR_BYTES,
            self._load.target.gateway,
            self._origins[-1] if self._origins else None,
            sorted(each.name for each in self._snapshots),
        )
        description = f"{self._volume} has {expected}; found {found}"
        self._record.write_event(Observation(Promise.CATALOG, found == expected, description))

    def _check_refusals(self) -> None:
        """Runs the commands that would take data away from the attached volume."""
        for command in [
            f"volume attach {self._volume} --gateway {self._choose_gateway(self._load)}",
            f"volume delete {self._volume}",
            f"volume resize {self._volume} --size {SECTORS_PER_CHUNK * SECTOR_BYTES}",
            *(f"snapshot rollback {each.name}" for each in self._snapshots[:1]),
            *(f"snapshot delete {each}" for each in self._origins),
        ]:
            is_refused = self._command_line.try_command(command).returncode != 0
            self._record.write_event(Observation(Promise.CATALOG, is_refused, f"`{command}` fails"))

    def _create_snapshot(self) -> None:
        if len(self._snapshots) == MAX_SNAPSHOT_COUNT:
            self._delete_snapshot(self._random.choice(self._snapshots))
        name = f"{self._volume}@s{next(self._numbers)}"
        snapshot = SnapshotInfo(name, self._sector_count, self._ancestors)
        self._ancestors |= {name}
        start_ns = time.monotonic_ns()
        self._commands.create_snapshot(snapshot.name)
        end_ns = time.monotonic_ns()
        attachment = self._load.target.attachment
        self._record.write_event(Snapshot(name, self._history, attachment, start_ns, end_ns))
        self._snapshots.append(snapshot)
        self._read_snapshot(snapshot)

    def _delete_snapshot(self, snapshot: SnapshotInfo) -> None:
        """Deletes `snapshot` while it is read, which may fail but never return other content."""
        self._read_snapshot(snapshot)
        with self._snapshot_reader.read_in_background(snapshot, self._choose_gateway()):
            self._record.write_event(Deletion(snapshot.name, time.monotonic_ns()))
            self._commands.delete_snapshot(snapshot.name)
            self._keep_load_running()
        self._snapshots.remove(snapshot)

    def _read_snapshot(self, snapshot: SnapshotInfo) -> None:
        self._snapshot_reader.read_snapshot(snapshot, self._choose_gateway())

    def _read_random_snapshot(self) -> None:
        if self._snapshots:
            self._read_snapshot(self._random.choice(self._snapshots))

    def _list_related_snapshots(self) -> list[tuple[SnapshotInfo, SnapshotInfo]]:
        pairs = itertools.combinations(self._snapshots, 2)
        return [(base, snapshot) for base, snapshot in pairs if base.name in snapshot.ancestors]

    def _restore_backup(self) -> None:
        while not (pairs := self._list_related_snapshots()):
            self._create_snapshot()
        base, snapshot = self._random.choice(pairs)
        self._snapshot_reader.restore_backup(base, snapshot, self._make_volume_name())

    def _make_volume_name(self) -> str:
        return f"{self._name}-{next(self._numbers)}"

    def _start_history(self, snapshot: SnapshotInfo) -> None:
        self._history = f"{self._volume}#{next(self._numbers)}"
        self._ancestors = snapshot.ancestors | {snapshot.name}
        self._record.write_event(Origin(self._history, snapshot.name))
        self._attach_volume(self._load.target.gateway)

    def _roll_back_volume(self) -> None:
        if self._snapshots:
            snapshot = self._random.choice(self._snapshots)
            self._read_and_detach()
            self._command_line.run_command(f"snapshot rollback {snapshot.name}")
            self._start_history(snapshot)

    def _switch_to_clone(self) -> None:
        if self._snapshots and len(self._origins) < MAX_CLONE_DEPTH:
            snapshot = self._random.choice(self._snapshots)
            clone = self._make_volume_name()
            self._commands.clone_snapshot(snapshot.name, clone)
            self._read_and_detach()
            self._origins.append(snapshot.name)
            self._volume, self._snapshots = clone, []
            self._set_size(snapshot.sector_count)
            self._start_history(snapshot)

    def _flatten_volume(self) -> None:
        """Flattens the clone under load, and deletes everything that it depended on."""
        if not self._origins:
            return
        self._commands.flatten_volume(self._volume)
        while self._snapshots:
            self._delete_snapshot(self._snapshots[-1])
        while self._origins:
            self._commands.delete_volume(get_volume_name(self._origins.pop()))
