"""The devices that a detach has kept for another attachment on the same host."""

from pathlib import Path
from urllib.parse import quote, unquote


class KeptDevices:
    """One file per device, with its remaining attachment count. It outlasts a restart."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def add_device(self, volume_name: str, gateway_name: str, attachment_count: int) -> None:
        """Records the detach of one of the `attachment_count` attachments that Cinder lists."""
        self._directory.mkdir(parents=True, exist_ok=True)
        path = self._get_path(volume_name, gateway_name)
        if path.exists():
            attachment_count = min(attachment_count, self._read_attachment_count(path))
        path.write_text(str(max(attachment_count - 1, 0)))

    def remove_device(self, volume_name: str, gateway_name: str) -> None:
        self._get_path(volume_name, gateway_name).unlink(missing_ok=True)

    def list_gateway_names(self, volume_name: str) -> list[str]:
        """Returns the gateways on which every attachment of `volume_name` has been detached."""
        return [
            unquote(path.name.partition("@")[2])
            for path in self._directory.glob(f"{quote(volume_name, safe='')}@*")
            if self._read_attachment_count(path) == 0
        ]

    @staticmethod
    def _read_attachment_count(path: Path) -> int:
        """An empty file, from release 0.3.0 or a crash, does not prove that the count is 0."""
        return int(path.read_text() or 1)

    def _get_path(self, volume_name: str, gateway_name: str) -> Path:
        return self._directory / f"{quote(volume_name, safe='')}@{quote(gateway_name, safe='')}"
