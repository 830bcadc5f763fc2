"""A Linux guest under QEMU whose root file system is on a volume."""

import contextlib
import os
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from dev_cluster import MIB, TIMEOUT_SECONDS, run_command, wait_until
from faulty_disk import FaultyDisk
from kobalt_bench.guest import KERNEL_PATH, fetch_kernel
from wire_client import read_replica

VOLUME_BYTES = 64 * MIB


def build_root_image(root_directory, image_path, init_name, *options):
    for name in ("bin", "data", "dev", "proc"):
        (root_directory / name).mkdir(parents=True)
    shutil.copy(shutil.which("busybox"), root_directory / "bin/busybox")
    shutil.copy(Path(__file__).with_name(init_name), root_directory / "init")
    (root_directory / "init").chmod(0o755)
    run_command(
        *("/sbin/mke2fs", "-t", "ext4", "-O", "metadata_csum", *options),
        *("-d", root_directory, image_path, f"{VOLUME_BYTES >> 10}k"),
    )


def build_qemu_command(uri):
    """The disk options are those of docs/integrate/qemu.md."""
    disk_options = f"file={uri},file.reconnect-delay=120,format=raw,cache=none,discard=unmap"
    return [
        *("qemu-system-x86_64", "-accel", "tcg", "-M", "q35", "-m", "256", "-nic", "none"),
        *("-display", "none", "-serial", "stdio", "-kernel", KERNEL_PATH),
        *("-append", "console=ttyS0 quiet no_timer_check root=/dev/nvme0n1 rootwait rw init=/init"),
        *("-drive", f"if=none,id=disk,{disk_options}", "-device", "nvme,drive=disk,serial=1"),
    ]


def create_root_volume(cluster, directory, *image_arguments):
    """Returns the NBD URI."""
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    build_root_image(directory / "root", directory / "root.raw", *image_arguments)
    run_command("nbdcopy", directory / "root.raw", uri)
    return uri


class Guest:
    def __init__(self, process, console_path):
        self.process = process
        self.console_path = console_path

    def read_console(self):
        return self.console_path.read_text(errors="replace")

    def wait_for_console(self, text, count=1):
        def has_text():
            has_exited = self.process.poll() is not None
            output = self.read_console()
            assert "Kernel panic" not in output, output
            assert output.count(text) >= count or not has_exited, output
            return output.count(text) >= count

        wait_until(has_text, f"the guest prints '{text}'", 2 * TIMEOUT_SECONDS)


@contextlib.contextmanager
def run_guest(uri, directory):
    """After the block, requires that the guest verifies its files and powers off."""
    fetch_kernel()
    console_path = directory / "console.log"
    with (
        console_path.open("w") as console,
        subprocess.Popen(
            build_qemu_command(uri),
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=console,
            stderr=console,
        ) as process,
    ):
        try:
            guest = Guest(process, console_path)
            yield guest
            guest.wait_for_console("guest: files verified")
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            process.kill()
    assert "I/O error" not in guest.read_console()


def check_file_system(uri, directory):
    """Returns the volume's contents."""
    image_path = directory / "result.raw"
    run_command("nbdcopy", uri, image_path)
    run_command("/sbin/e2fsck", "-f", "-n", image_path)
    return image_path.read_bytes()


def test_guest_boots_writes_and_reboots_while_processes_are_killed(start_cluster, tmp_path):
    cluster = start_cluster()
    uri = create_root_volume(cluster, tmp_path, "guest_init.sh")
    with run_guest(uri, tmp_path) as guest:
        guest.wait_for_console("guest: writing files")
        cluster.kill_processes("server-1", "gateway-1")
        cluster.start_processes("gateway-1")
    check_file_system(uri, tmp_path)


@pytest.mark.skipif(os.geteuid() != 0, reason="FUSE disks need root")
@pytest.mark.parametrize("cut_count", [8, pytest.param(60, marks=pytest.mark.full)])
def test_every_replica_has_an_intact_file_system_after_power_cuts(
    start_cluster, tmp_path, cut_count
):
    cluster = start_cluster(servers=3, disks=1)
    uri = create_root_volume(cluster, tmp_path, "guest_metadata_init.sh", "-b", 4096)
    names = cluster.get_names("server")
    cluster.stop_processes(*names)
    generator = random.Random(1)
    dropped_block_count = 0
    with contextlib.ExitStack() as stack:
        disks = {
            name: stack.enter_context(FaultyDisk(*cluster.get_disk_paths(name), seed))
            for seed, name in enumerate(names)
        }
        cluster.start_processes(*names)
        with run_guest(uri, tmp_path) as guest:
            for _ in range(cut_count):
                guest.wait_for_console(
                    "guest: round", guest.read_console().count("guest: round") + 2
                )
                cut_names = generator.sample(names, generator.choice([1, 2, 3]))
                with ThreadPoolExecutor() as executor:
                    dropped_block_count += sum(
                        executor.map(lambda name: disks[name].cut_power(), cut_names)
                    )
                cluster.kill_processes(*cut_names)
                for name in cut_names:
                    disks[name].restore_power()
                cluster.start_processes(*cut_names)
            guest.process.stdin.write(b"stop\n")
        assert dropped_block_count > 0

        # The guest and e2fsck have verified these bytes, so they hold for each equal replica.
        expected = check_file_system(uri, tmp_path)
        cluster.check_replicas_identical()
        for name, server in cluster.list_servers().items():
            is_equal = read_replica(cluster, server) == expected
            assert is_equal, f"the replica on {name} differs"
        cluster.stop_processes(*names)


@pytest.mark.skipif(os.geteuid() != 0, reason="FUSE disks need root")
def test_file_system_is_intact_after_a_server_loses_power_and_is_rebuilt(start_cluster, tmp_path):
    cluster = start_cluster(servers=4, disks=1, partitions=64, rebuild_delay="5s")
    cluster.run_kobalt("server", "maintenance", "on", 1)
    cluster.stop_processes("server-1")
    with FaultyDisk(*cluster.get_disk_paths("server-1")) as disk:
        cluster.start_processes("server-1")
        cluster.run_kobalt("server", "maintenance", "off", 1)
        cluster.wait_until_healthy()
        uri = create_root_volume(cluster, tmp_path, "guest_metadata_init.sh", "-b", 4096)
        with run_guest(uri, tmp_path) as guest:
            guest.wait_for_console("guest: round", 3)
            disk.cut_power()
            cluster.kill_processes("server-1")
            cluster.wait_until_replaced("server-1")
            guest.wait_for_console("guest: round", guest.read_console().count("guest: round") + 2)
            guest.process.stdin.write(b"stop\n")

    expected = check_file_system(uri, tmp_path)
    cluster.check_replicas_identical()
    for name in ("server-2", "server-3", "server-4"):
        is_equal = read_replica(cluster, cluster.list_servers()[name]) == expected
        assert is_equal, f"the replica on {name} differs"
