"""Restarts of a gateway beside QEMU and libvirtd."""

import contextlib
import os
import signal
import socket
import string
import time
from functools import partial
from pathlib import Path

import pytest
from dev_cluster import MIB, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from hypervisor import Hypervisor
from kobalt_bench import guest
from test_resumption import SMALL_CLUSTER

VIRSH_TIMEOUT_SECONDS = 60
WRITING_INIT_SCRIPT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t devtmpfs devtmpfs /dev
for module in /modules/*; do insmod "$module"; done
for disk in /dev/vd?; do
  while dd if=/dev/zero of=$disk bs=4k count=50 oflag=direct status=none; do
    echo $disk $(blockdev --getsz $disk)
  done &
done
wait
"""


def attach_disks(cluster, host, protocols):
    """Returns the <disk> elements of new volumes, which have the names of the disks."""
    elements = ""
    for name, protocol in protocols.items():
        cluster.create_volume(name, MIB)
        script = f"kobalt volume attach {name} --protocol {protocol} >&2"
        script += f"; kobalt volume info {name} --libvirt"
        elements += host.run_script(script).replace('dev="vda"', f'dev="{name}"')
    return elements


def create_domain(host, devices, boot_elements="", option=""):
    (host.directory / "domain.xml").write_text(f"""
        <domain type="qemu">
          <name>vm-1</name>
          <memory unit="MiB">256</memory>
          <memoryBacking><source type="memfd"/><access mode="shared"/></memoryBacking>
          <os><type arch="x86_64" machine="q35">hvm</type>{boot_elements}</os>
          <features><acpi/></features>
          <devices>{devices}</devices>
        </domain>""")
    host.run_script(f"virsh create {option} {host.directory}/domain.xml")


class WritingGuest:
    """A Linux guest under libvirt that writes to each of its disks."""

    def __init__(self, cluster, host, directory, protocols):
        self.cluster, self.host, self.protocols = cluster, host, protocols
        self.console_path = directory / "console.log"
        create_domain(
            host,
            attach_disks(cluster, host, protocols)
            + f'<serial type="file"><source path="{self.console_path}"/></serial>',
            f"""<kernel>{guest.KERNEL_PATH}</kernel>
                <initrd>{guest.build_initramfs(directory)}</initrd>
                <cmdline>{guest.KERNEL_COMMAND_LINE}</cmdline>""",
        )
        self.wait_for_writes()

    def wait_for_writes(self):
        first_index = len(self.console_path.read_text(errors="replace"))

        def have_all_disks_written():
            text = self.console_path.read_text(errors="replace")[first_index:]
            return all(text.count(f"/dev/{name}") >= 3 for name in self.protocols)

        wait_until(have_all_disks_written, "the guest writes to all disks")

    def run_monitor_command(self, command):
        return self.host.run_script(f"virsh qemu-monitor-command vm-1 --hmp '{command}'")

    def kill_gateway(self):
        self.host.stop_gateway(signal.SIGKILL)
        wait_until(
            lambda: "disconnected" in self.run_monitor_command("info chardev"), "the disconnect"
        )

    def wait_for_log(self, text):
        path = self.cluster.directory / "host-1.log"
        wait_until(lambda: text in path.read_text(), f"the gateway logs '{text}'")


@pytest.fixture
def start_guest(start_cluster, short_tmp_path, tmp_path, monkeypatch):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=0)
    monkeypatch.setattr(guest, "INIT_PATH", tmp_path / "init")
    guest.INIT_PATH.write_text(WRITING_INIT_SCRIPT)
    guest.INIT_PATH.chmod(0o755)
    with contextlib.ExitStack() as stack:
        host = Hypervisor(cluster, short_tmp_path, "host-1", stack)
        yield partial(WritingGuest, cluster, host, tmp_path)


def test_vhost_user_disks_beside_nbd_disks_survive_a_crash(start_guest):
    vm = start_guest(
        {f"vd{letter}": "nbd" if letter in "bd" else "vhost-user" for letter in "abcde"}
    )
    # SIGTERM does not pause the guest, but QEMU no longer notices it after such a crash.
    for signal_number in [signal.SIGKILL] * 5 + [signal.SIGTERM]:
        if signal_number == signal.SIGKILL:
            # Each disk then has a request in flight.
            vm.host.gateway.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
        vm.host.stop_gateway(signal_number)
        time.sleep(0.25)
        vm.host.start_gateway()
        vm.wait_for_writes()
    for name in "vda", "vdc", "vde":
        vm.cluster.run_kobalt("volume", "resize", name, "--size", 2 * MIB)
        text = f"/dev/{name} 4096"
        wait_until(lambda text=text: text in vm.console_path.read_text(errors="replace"), text)


def test_vhost_user_guest_continues_after_a_long_outage_in_its_pause(start_guest):
    vm = start_guest({"vda": "vhost-user"})
    vm.host.run_script("virsh suspend vm-1")
    # Ends at once the 30 s for which the idle connections are kept.
    wait_until(lambda: next(vm.host.directory.rglob("keeper.sock"), None), "the keeper").unlink()
    vm.kill_gateway()
    vm.host.run_script("virsh resume vm-1")
    for _ in range(2):
        vm.host.start_gateway()
        vm.wait_for_writes()
        vm.host.stop_gateway(signal.SIGTERM)


def test_guest_whose_device_failed_to_initialize_is_not_suspended(start_guest):
    vm = start_guest({"vda": "vhost-user"})
    vm.kill_gateway()
    address = vm.cluster.query_json("volume", "info", "vda")["address"]
    path = vm.host.directory / "run" / Path(address).name
    path.unlink()
    # This stands for a gateway that crashes before it answers QEMU's first request.
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(path))
        listener.listen()
        listener.settimeout(TIMEOUT_SECONDS)
        with listener.accept()[0] as connection:
            assert connection.recv(1)
    vm.host.start_gateway()
    vm.wait_for_log("QEMU has initialized only 0 of its 1 vhost-user devices")
    assert "running" in vm.host.run_script("virsh domstate vm-1")


def test_vhost_user_guest_survives_a_save_that_starts_without_its_gateway(start_guest):
    vm = start_guest({"vda": "vhost-user"})
    vm.kill_gateway()
    vm.run_monitor_command("migrate_set_parameter max-bandwidth 100K")
    # libvirt does not let QEMU start a program.
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(path := vm.host.directory / "save.sock"))
        listener.listen()
        vm.run_monitor_command(f"migrate -d unix:{path}")
        wait_until(lambda: "active" in vm.run_monitor_command("info migrate"), "the save")
        vm.host.start_gateway()
        time.sleep(STALL_SECONDS)
        assert "active" in vm.run_monitor_command("info migrate")
    vm.wait_for_writes()


def test_restarted_gateway_serves_while_libvirtd_hangs(start_cluster, short_tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=0, tls=True)
    with contextlib.ExitStack() as stack:
        host = Hypervisor(cluster, short_tmp_path, "host-1", stack)
        protocols = {f"vd{letter}": "nbd" for letter in string.ascii_lowercase}
        create_domain(host, attach_disks(cluster, host, protocols), option="--paused")
        cluster.create_volume("without-guest", MIB)
        uri = host.run_script("kobalt volume attach without-guest").strip()
        os.kill(int((host.directory / "libvirt/libvirtd.pid").read_text()), signal.SIGSTOP)
        host.stop_gateway(signal.SIGTERM)
        host.start_process("kobalt-gateway", "--http-address=off", "--threads=1")
        write = f"until qemu-io -f raw -c 'write 0 4k' '{uri}'; do sleep 0.1; done"
        output = host.run_script(f'timeout {VIRSH_TIMEOUT_SECONDS // 2} sh -c "{write}" || true')
    assert "wrote 4096" in output
