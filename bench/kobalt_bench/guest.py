"""A Linux guest under QEMU that verifies its virtio disk, for benchmarks and tests."""

import contextlib
import json
import re
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from kobalt_bench.cluster import REPOSITORY_DIRECTORY
from kobalt_bench.control import TIMEOUT_SECONDS, BenchmarkError, run_program, wait_until

IMAGE_DIRECTORY = REPOSITORY_DIRECTORY / "build/guest-kernel"
KERNEL_PATH = IMAGE_DIRECTORY / "vmlinuz"
INIT_PATH = Path(__file__).with_name("guest_init.sh")
# Without no_timer_check, the kernel panics if a busy host delays its first timer interrupts.
KERNEL_COMMAND_LINE = "console=ttyS0 quiet no_timer_check"
# Under emulation, QEMU 7.2 sometimes corrupts the memory of a migrating guest if its size is round.
MEMORY_KIB = 128 * 1024 + 8
# In the order of their dependencies.
MODULE_NAMES = (
    "virtio_ring",
    "virtio",
    "virtio_pci_legacy_dev",
    "virtio_pci_modern_dev",
    "virtio_pci",
    "virtio_blk",
)
# What a guest also needs to run a gateway with kernel devices.
GATEWAY_MODULE_NAMES = ("failover", "net_failover", "virtio_net", "nbd")
POLL_SECONDS = 0.02


def fetch_kernel() -> None:
    """Unpacks Debian's cloud kernel, once and without installing it. NVMe and ext4 are built in."""
    if IMAGE_DIRECTORY.exists():
        return
    IMAGE_DIRECTORY.parent.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=IMAGE_DIRECTORY.parent) as directory_name:
        directory = Path(directory_name)
        words = run_program(
            "apt-cache", "depends", "linux-image-cloud-amd64", directory=directory
        ).split()
        run_program("apt-get", "download", words[words.index("Depends:") + 1], directory=directory)
        run_program(
            "dpkg-deb", "--extract", next(directory.glob("*.deb")), ".", directory=directory
        )
        (directory / "image").mkdir()
        next(directory.glob("boot/vmlinuz-*")).rename(directory / "image/vmlinuz")
        for group, names in (("modules", MODULE_NAMES), ("gateway-modules", GATEWAY_MODULE_NAMES)):
            (directory / "image" / group).mkdir()
            for index, name in enumerate(names):
                module_path = next(directory.glob(f"lib/**/{name}.ko"))
                module_path.rename(directory / f"image/{group}/{index}-{name}.ko")
        with contextlib.suppress(OSError):  # A concurrent test has finished first.
            (directory / "image").rename(IMAGE_DIRECTORY)


def build_initramfs(directory: Path) -> Path:
    fetch_kernel()
    root = directory / "initramfs"
    shutil.copytree(IMAGE_DIRECTORY / "modules", root / "modules")
    for name in ("bin", "dev", "sys"):
        (root / name).mkdir()
    shutil.copy("/bin/busybox", root / "bin")
    shutil.copy(INIT_PATH, root / "init")
    run_program(
        "sh", "-c", "find . | cpio --create --format=newc > ../initramfs.cpio", directory=root
    )
    return directory / "initramfs.cpio"


class Console:
    """The file that receives the guest's serial port."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def list_rounds(self) -> list[int]:
        """Returns the disk's size in sectors after each verified round."""
        text = self.path.read_text(errors="replace") if self.path.exists() else ""
        if re.search("Kernel panic|I/O error|differ", text):
            raise BenchmarkError(f"the guest has failed:\n{text[-6000:]}")
        return [int(count) for count in re.findall(r"sector_count=(\d+)\s", text)]

    def wait_for_rounds(self, round_count: int = 3) -> None:
        target = len(self.list_rounds()) + round_count
        wait_until(
            f"{self.path} shows more rounds",
            lambda: len(self.list_rounds()) >= target,
            POLL_SECONDS,
        )


class Qemu:
    """One QEMU process."""

    def __init__(self, process: subprocess.Popen[bytes], directory: Path) -> None:
        self.process = process
        self.console = Console(directory / "console.log")
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(TIMEOUT_SECONDS)
        wait_until(
            "QEMU listens for QMP", lambda: self.try_connect(directory / "qmp.sock"), POLL_SECONDS
        )
        self.replies = self.socket.makefile()
        self.run_command("qmp_capabilities")

    def try_connect(self, path: Path) -> bool:
        if self.process.poll() is not None:
            raise BenchmarkError(f"QEMU exited with {self.process.returncode}")
        return self.socket.connect_ex(str(path)) == 0

    def run_command(self, name: str, arguments: dict[str, Any] | None = None) -> Any:
        self.socket.sendall(json.dumps({"execute": name, "arguments": arguments or {}}).encode())
        for reply in map(json.loads, self.replies):
            if "error" in reply:
                raise BenchmarkError(f"QMP command {name}: {reply['error']['desc']}")
            if "return" in reply:
                return reply["return"]
        raise BenchmarkError(f"QEMU exited during the QMP command {name}")

    def wait_for_migration(self, expected_status: str) -> None:
        wait_until(
            f"the migration has status={expected_status}",
            lambda: self.run_command("query-migrate").get("status") == expected_status,
            POLL_SECONDS,
        )

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()


@contextlib.contextmanager
def start_qemu(command: Sequence[object], directory: Path, initramfs_path: Path) -> Iterator[Qemu]:
    """Runs `command`, which sets up the disk, with further arguments that boot the guest."""
    directory.mkdir()
    arguments = [
        *command,
        *(
            "-m",
            f"{MEMORY_KIB}K",
            "-nic",
            "none",
            "-display",
            "none",
            "-append",
            KERNEL_COMMAND_LINE,
        ),
        *("-kernel", KERNEL_PATH, "-initrd", initramfs_path),
        *("-serial", f"file:{directory}/console.log"),
        *("-qmp", f"unix:{directory}/qmp.sock,server=on,wait=off"),
    ]
    with subprocess.Popen([str(item) for item in arguments], stdin=subprocess.DEVNULL) as process:
        try:
            yield Qemu(process, directory)
        finally:
            process.kill()
