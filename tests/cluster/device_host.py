"""A guest that runs a gateway, because the test machine's kernel may have no NBD driver."""

import contextlib
import re
import shutil
import socket
import subprocess
from pathlib import Path

from dev_cluster import BIN_DIRECTORY, TIMEOUT_SECONDS, run_command
from gateway_support import write_machine_config
from kobalt_bench import guest

GATEWAY_NAME = "guest"


def install_program(path, root):
    shutil.copy(path, root / "bin")
    for library in re.findall(r"/\S+", run_command("ldd", path).stdout):
        destination = root / library.lstrip("/")
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(library, destination)


def build_initramfs(cluster, directory):
    guest.fetch_kernel()
    root = directory / "initramfs"
    for name in ("modules", "gateway-modules"):
        shutil.copytree(guest.IMAGE_DIRECTORY / name, root / name)
    for name in ("bin", "checksums", "dev", "mnt", "proc", "run", "sys"):
        (root / name).mkdir()
    shutil.copy("/bin/busybox", root / "bin")
    shutil.copy(Path(__file__).with_name("device_host_init.sh"), root / "init")
    install_program(BIN_DIRECTORY / "kobalt-gateway", root)
    install_program("/usr/bin/setpriv", root)
    run_command("strip", "--strip-debug", root / "bin/kobalt-gateway")
    shutil.copytree(cluster.directory / "credentials", root / "cluster/credentials")
    config_path = write_machine_config(cluster, GATEWAY_NAME, "/run/kobalt")
    shutil.move(config_path, root / "cluster/kobalt.toml")
    script = 'cd "$0" && find . | cpio --create --format=newc --owner 0:0 > ../initramfs.cpio'
    run_command("sh", "-c", script, root)
    shutil.rmtree(root)
    return directory / "initramfs.cpio"


class DeviceHost:
    def __init__(self, connection, console_path):
        self.stream = connection.makefile("rw")
        self.console_path = console_path

    def read_outcome(self):
        """Returns the exit status and the output of the running command."""
        output = ""
        while not (match := re.search(r"status=(\d+)\n$", output)):
            line = self.stream.readline()
            assert line, "the guest has exited"
            output += line
        return int(match[1]), output[: match.start()]

    def try_command(self, command):
        print(command, file=self.stream, flush=True)
        return self.read_outcome()

    def run_command(self, command):
        status, output = self.try_command(command)
        assert status == 0, f"{command}: {output}"
        return output.strip()


@contextlib.contextmanager
def start_device_host(cluster, directory):
    """Yields a DeviceHost whose gateway has not started. device_host_init.sh has its commands."""
    console_path = directory / "console.log"
    connection, guest_end = socket.socketpair()
    connection.settimeout(2 * TIMEOUT_SECONDS)
    command = [
        *("qemu-system-x86_64", "-accel", "tcg", "-M", "q35", "-cpu", "Westmere", "-m", "768"),
        *("-nodefaults", "-display", "none", "-no-reboot", "-kernel", guest.KERNEL_PATH),
        *(
            "-initrd",
            build_initramfs(cluster, directory),
            "-append",
            "console=ttyS0 quiet no_timer_check panic=-1",
        ),
        *("-nic", "user,model=virtio-net-pci,ipv6=off", "-serial", f"file:{console_path}"),
        *("-chardev", f"socket,id=commands,fd={guest_end.fileno()}", "-serial", "chardev:commands"),
    ]
    with connection, subprocess.Popen(command, pass_fds=[guest_end.fileno()]) as process:
        guest_end.close()
        try:
            host = DeviceHost(connection, console_path)
            host.read_outcome()
            yield host
        finally:
            process.kill()
            print(console_path.read_text(errors="replace"))
