"""Volume and snapshot commands, each repeated until it has taken effect."""

import shlex
from pathlib import Path
from typing import Any

from .command_line import CommandLine


class VolumeCommands:
    """`gateway` releases the volumes that a failed import or export leaves attached."""

    def __init__(self, command_line: CommandLine, gateway: str) -> None:
        self._command_line = command_line
        self._gateway = gateway

    def find_volume(self, volume: str) -> Any:
        entries = self._command_line.query_json("volume list")
        return next((entry for entry in entries if entry["name"] == volume), None)

    def get_volume(self, volume: str) -> Any:
        return self._command_line.query_json(f"volume info {volume}")

    def list_snapshots(self, volume: str) -> dict[str, Any]:
        """Returns the entries of `snapshot list` by their full names."""
        entries = self._command_line.query_json(f"snapshot list {volume}")
        return {f"{volume}@{entry['name']}": entry for entry in entries}

    def create_volume(self, volume: str, size_bytes: int) -> None:
        self._command_line.run_command(
            f"volume create {volume} --size {size_bytes}", lambda: bool(self.find_volume(volume))
        )

    def resize_volume(self, volume: str, size_bytes: int) -> None:
        self._command_line.run_until_confirmed(f"volume resize {volume} --size {size_bytes}")

    def attach_volume(self, volume: str, gateway: str, options: str = "") -> str:
        """Returns the URI."""
        return self._command_line.run_command(
            f"volume attach {volume} --gateway {gateway} {options}"
        )

    def detach_volume(self, volume: str, gateway: str) -> None:
        def is_detached() -> bool:
            entry = self.get_volume(volume)
            return gateway not in (entry["holder"], entry["sharer"])

        self._command_line.run_command(f"volume detach {volume} --gateway {gateway}", is_detached)

    def create_snapshot(self, snapshot: str) -> None:
        self._command_line.run_command(
            f"snapshot create {snapshot}", lambda: self._is_snapshot_ready(snapshot)
        )

    def delete_snapshot(self, snapshot: str) -> None:
        self._command_line.run_command(
            f"snapshot delete {snapshot}", lambda: self._find_snapshot(snapshot) is None
        )

    def clone_snapshot(self, snapshot: str, clone: str) -> None:
        self._command_line.run_command(
            f"volume clone {snapshot} {clone}", lambda: bool(self.find_volume(clone))
        )

    def flatten_volume(self, volume: str) -> None:
        self._command_line.run_command(
            f"volume flatten {volume}", lambda: not self.get_volume(volume)["origin"]
        )

    def export_image(self, name: str, path: Path, options: str = "") -> None:
        """A file gets its name only when it is complete, so its existence proves the success."""
        self._command_line.run_command(f"volume export {name} {path} {options}", path.exists)

    def import_image(self, path: Path, volume: str) -> None:
        def delete_partial_volume() -> bool:
            self.delete_volume(volume)
            return False

        self._command_line.run_command(f"volume import {path} {volume}", delete_partial_volume)

    def import_changes(self, path: Path, snapshot: str) -> None:
        """`snapshot` is the one that the import creates."""
        volume = get_volume_name(snapshot)

        def is_imported() -> bool:
            self._release_volume(volume)
            return self._is_snapshot_ready(snapshot)

        self._command_line.run_command(f"volume import {path} {volume}", is_imported)

    def delete_volume(self, volume: str) -> None:
        """Deletes `volume`, if it exists, with its attachment and its snapshots."""
        if not self.find_volume(volume):
            return
        self._release_volume(volume)
        for snapshot in self.list_snapshots(volume):
            self.delete_snapshot(snapshot)
        self._command_line.run_command(
            f"volume delete {volume}", lambda: not self.find_volume(volume)
        )

    def _release_volume(self, volume: str) -> None:
        holder = self.get_volume(volume)["holder"]
        # Only a command's holder name has a space. An incomplete import cannot be attached.
        if holder and " " in holder:
            self._command_line.run_command(
                f"volume detach {volume} --force --gateway {shlex.quote(holder)}",
                lambda: self.get_volume(volume)["holder"] != holder,
            )
        elif holder:
            self.attach_volume(volume, self._gateway, "--force")
            self.detach_volume(volume, self._gateway)

    def _find_snapshot(self, snapshot: str) -> Any:
        return self.list_snapshots(get_volume_name(snapshot)).get(snapshot)

    def _is_snapshot_ready(self, snapshot: str) -> bool:
        return bool((self._find_snapshot(snapshot) or {}).get("is_ready"))


def get_volume_name(snapshot: str) -> str:
    return snapshot.split("@")[0]
