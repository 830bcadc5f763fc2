"""The devices that a detach has kept for another attachment on the same host."""

from pathlib import Path
from urllib.parse import quote, unquote


class KeptDevices:
    """One empty file per device, so that the record outlasts a restart of cinder-volume."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def add_device(self, volume_name: str, gateway_name: str) -> None:
        self._directory.mkdir(parents=True, exist_ok=True)
        self._get_path(volume_name, gateway_name).touch()

    def remove_device(self, volume_name: str, gateway_name: str) -> None:
        self._get_path(volume_name, gateway_name).unlink(missing_ok=True)

    def list_gateway_names(self, volume_name: str) -> list[str]:
        paths = self._directory.glob(f"{quote(volume_name, safe='')}@*")
        return [unquote(path.name.partition("@")[2]) for path in paths]

    def _get_path(self, volume_name: str, gateway_name: str) -> Path:
        return self._directory / f"{quote(volume_name, safe='')}@{quote(gateway_name, safe='')}"
