"""Restarts of a gateway beside QEMU and libvirtd."""

import contextlib
import os
import signal
import string
import time
from functools import partial

from dev_cluster import KIB, MIB, wait_until
from hypervisor import Hypervisor
from known_bug import (
    HANG_SECONDS,
    SMALL_CLUSTER,
    check_symptom_absent,
    has_exited,
    mark_known_bug,
    poll_until,
)
from kobalt_bench import guest
from kobalt_bench.control import BenchmarkError
from test_qemu import VOLUME_BYTES, Hosts, get_vhost_user_example

WRITING_INIT_SCRIPT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t devtmpfs devtmpfs /dev
for module in /modules/*; do insmod "$module"; done
for disk in /dev/vd?; do
  while dd if=/dev/zero of=$disk bs=4k count=50 oflag=direct status=none; do echo $disk; done &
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


# The symptom depends on which closed socket QEMU notices first.
@mark_known_bug("HANG-240", is_strict=False)
def test_vhost_user_disks_beside_nbd_disks_survive_a_crash(
    start_cluster, short_tmp_path, tmp_path, monkeypatch
):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=0)
    monkeypatch.setattr(guest, "INIT_PATH", tmp_path / "init")
    guest.INIT_PATH.write_text(WRITING_INIT_SCRIPT)
    guest.INIT_PATH.chmod(0o755)
    console_path = tmp_path / "console.log"
    protocols = {f"vd{letter}": "nbd" if letter in "bd" else "vhost-user" for letter in "abcde"}

    def have_all_disks_written(first_index):
        text = console_path.read_text(errors="replace")[first_index:]
        return all(text.count(f"/dev/{name}") >= 3 for name in protocols)

    with contextlib.ExitStack() as stack:
        host = Hypervisor(cluster, short_tmp_path, "host-1", stack)
        create_domain(
            host,
            attach_disks(cluster, host, protocols)
            + f'<serial type="file"><source path="{console_path}"/></serial>',
            f"""<kernel>{guest.KERNEL_PATH}</kernel>
                <initrd>{guest.build_initramfs(tmp_path)}</initrd>
                <cmdline>{guest.KERNEL_COMMAND_LINE}</cmdline>""",
        )
        wait_until(lambda: have_all_disks_written(0), "the guest writes to all disks")
        for _ in range(5):
            # Each disk then has a request in flight.
            host.gateway.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            host.stop_gateway(signal.SIGKILL)
            time.sleep(0.25)
            host.start_gateway()
            first_index = len(console_path.read_text(errors="replace"))
            has_continued = poll_until(partial(have_all_disks_written, first_index), 20)
            check_symptom_absent(has_continued, "a disk of the guest hangs")


# The TLS handshakes can finish before the virsh calls occupy all background threads.
@mark_known_bug("HANG-242", is_strict=False)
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
        output = host.run_script(f'timeout {HANG_SECONDS} sh -c "{write}" || true')
    check_symptom_absent("wrote 4096" in output, "a volume without a guest does not serve")


@mark_known_bug("HANG-243")
def test_vhost_user_guest_survives_a_save_that_starts_without_its_gateway(start_cluster, tmp_path):
    cluster = start_cluster(servers=3)
    cluster.create_volume("vm-1", VOLUME_BYTES)
    with contextlib.ExitStack() as stack:
        qemu = Hosts(cluster, tmp_path, stack).start_example("gateway-1", get_vhost_user_example())
        qemu.console.wait_for_rounds(1)
        qemu.run_command("migrate-set-parameters", {"max-bandwidth": 100 * KIB})
        cluster.kill_processes("gateway-1")

        def try_start_save():
            """QEMU refuses until it has noticed the closed connection."""
            try:
                qemu.run_command("migrate", {"uri": "exec:cat >/dev/null"})
            except BenchmarkError:
                return False
            return True

        wait_until(try_start_save, "QEMU accepts the save")
        qemu.wait_for_migration("active")
        cluster.start_processes("gateway-1")
        has_crashed = has_exited(qemu.process, 4 * HANG_SECONDS)
    check_symptom_absent(not has_crashed, f"QEMU has exited with {qemu.process.returncode}")
