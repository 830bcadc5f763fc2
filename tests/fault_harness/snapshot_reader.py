"""Records the content of a snapshot as NBD, an export and a restored backup return it."""

import contextlib
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from .command_line import PROGRESS_TIMEOUT_SECONDS, CommandLine, ProgressError
from .load import Load, Target
from .payload import decode_payload
from .record import (
    SECTOR_BYTES,
    SNAPSHOT_ATTACHMENT,
    Command,
    Observation,
    Promise,
    RecordWriter,
    Request,
)
from .volume_commands import VolumeCommands
from .workload import FixedWorkload, generate_scan

SCAN_RATE = 600
# Lasts about 4 s, in which the servers free the blocks of a deleted snapshot.
BACKGROUND_PASS_COUNT = 10


class SnapshotInfo(NamedTuple):
    name: str
    sector_count: int
    # The earlier snapshots from which it descends; a rollback makes that differ from all of them.
    ancestors: frozenset[str] = frozenset()


def record_image(path: Path, snapshot: SnapshotInfo, record: RecordWriter) -> None:
    """Records the raw image at `path` as reads of `snapshot`."""
    has_size = path.stat().st_size == snapshot.sector_count * SECTOR_BYTES
    record.write_event(Observation(Promise.SNAPSHOTS, has_size, f"{path} is as long as {snapshot}"))
    if not has_size:
        return
    now_ns = time.monotonic_ns()
    with path.open("rb") as file:
        for _, extent in generate_scan(snapshot.sector_count):
            data = file.read(extent.sector_count * SECTOR_BYTES)
            content = decode_payload(data, extent.first_sector)
            record.write_event(
                Request(
                    snapshot.name,
                    SNAPSHOT_ATTACHMENT,
                    path.name,
                    0,
                    Command.READ,
                    *extent,
                    now_ns,
                    now_ns,
                    "",
                    content,
                )
            )


class SnapshotReader:
    def __init__(
        self, command_line: CommandLine, commands: VolumeCommands, record: RecordWriter
    ) -> None:
        self._command_line = command_line
        self._commands = commands
        self._record = record

    def read_snapshot(self, snapshot: SnapshotInfo, gateway: str) -> None:
        """Reads all of `snapshot`, attaching it again if `gateway` restarts."""
        scan = self._start_scan(snapshot, gateway, pass_count=1)
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while not scan.is_finished_within(timeout_seconds=3):
            if time.monotonic() > deadline:
                raise ProgressError(f"the scan of {snapshot.name} did not finish")
            self._command_line.try_command(f"volume attach {snapshot.name} --gateway {gateway}")
        self._stop_scan(scan)

    @contextlib.contextmanager
    def read_in_background(self, snapshot: SnapshotInfo, gateway: str) -> Iterator[None]:
        scan = self._start_scan(snapshot, gateway, BACKGROUND_PASS_COUNT)
        yield
        self._stop_scan(scan)

    def restore_backup(self, base: SnapshotInfo, snapshot: SnapshotInfo, volume: str) -> None:
        """Exports `base` and the changes until `snapshot`, and restores both to a new `volume`."""
        restored_snapshot = f"{volume}@{snapshot.name.split('@')[1]}"
        with tempfile.TemporaryDirectory() as directory:
            full, changes, restored = (
                Path(directory, name) for name in ("full", "changes", "restored")
            )
            self._commands.export_image(base.name, full)
            record_image(full, base, self._record)
            self._commands.export_image(snapshot.name, changes, f"--since {base.name}")
            self._commands.import_image(full, volume)
            if snapshot.sector_count > base.sector_count:
                self._commands.resize_volume(volume, snapshot.sector_count * SECTOR_BYTES)
            self._commands.import_changes(changes, restored_snapshot)
            self._commands.export_image(restored_snapshot, restored)
            record_image(restored, snapshot, self._record)
        self._commands.delete_volume(volume)

    def _start_scan(self, snapshot: SnapshotInfo, gateway: str, pass_count: int) -> Load:
        uri = self._commands.attach_volume(snapshot.name, gateway)
        target = Target(uri, gateway, snapshot.sector_count, snapshot.name, SNAPSHOT_ATTACHMENT)
        workload = FixedWorkload(list(generate_scan(snapshot.sector_count)) * pass_count)
        return Load(target, workload, self._record, SCAN_RATE)

    def _stop_scan(self, scan: Load) -> None:
        scan.stop_requests()
        target = scan.target
        self._command_line.try_command(f"volume detach {target.history} --gateway {target.gateway}")
