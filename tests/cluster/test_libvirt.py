"""The examples of docs/libvirt.md, on hypervisors that are namespaces of this machine."""

import contextlib
import shlex
import signal

import pytest
from dev_cluster import (
    GIB,
    SECTOR_BYTES,
    run_command,
    wait_until,
)
from gateway_support import get_examples
from hypervisor import Hypervisor
from kobalt_bench import guest


def get_script(heading, index=0):
    return get_examples("libvirt.md", heading, "sh")[index]


@pytest.fixture(params=["nbd", "vhost-user"])
def protocol(request):
    return request.param


@pytest.fixture
def site(start_cluster, protocol, short_tmp_path, tmp_path):
    """Returns a guest's console, the hypervisor that runs it, and a function that adds another."""
    cluster = start_cluster(servers=3, gateways=0)
    cluster.create_volume("vm-1", 20 * GIB)
    console = guest.Console(tmp_path / "console.log")
    with contextlib.ExitStack() as stack:
        host = Hypervisor(cluster, short_tmp_path, "host-1", stack)
        output = host.run_script(get_script("Defining a guest").replace("vhost-user", protocol))
        (tmp_path / "domain.xml").write_text(f"""
            <domain type="qemu">
              <name>vm-1</name>
              <memory unit="KiB">{guest.MEMORY_KIB}</memory>
              {get_examples("libvirt.md", "Defining a guest", "xml")[0]}
              <os>
                <type arch="x86_64" machine="q35">hvm</type>
                <kernel>{guest.KERNEL_PATH}</kernel>
                <initrd>{guest.build_initramfs(tmp_path)}</initrd>
                <cmdline>{guest.KERNEL_COMMAND_LINE}</cmdline>
              </os>
              <features><acpi/></features>
              <devices>
                {output[output.index("<disk") :]}
                <serial type="file"><source path="{console.path}" append="on"/></serial>
              </devices>
            </domain>""")
        host.run_script(f"virsh define --validate {tmp_path}/domain.xml; virsh start vm-1")
        console.wait_for_rounds()
        yield console, host, lambda: Hypervisor(cluster, short_tmp_path, "host-2", stack)


def test_guest_runs_through_gateway_restarts_and_starts_after_a_reboot(site, protocol):
    console, host, _ = site
    assert "serial=kbt-0000000000000001 physical_block_size=4096" in console.path.read_text()
    is_vhost_user = protocol == "vhost-user"
    for signal_number in (signal.SIGTERM, signal.SIGKILL if is_vhost_user else signal.SIGTERM):
        host.stop_gateway(signal_number)
        host.start_gateway()
        # Nothing would resume a guest that had paused.
        console.wait_for_rounds()
    if is_vhost_user:
        host.run_script(get_script("Growing a disk"))
        wait_until(lambda: console.list_rounds()[-1] == 40 * GIB // SECTOR_BYTES, "the disk grows")

    host.run_script("virsh destroy vm-1")
    host.stop_gateway(signal.SIGKILL)
    run_command("find", host.directory / "run", "-mindepth", "1", "-delete")
    host.start_gateway()
    host.run_script("virsh start vm-1")
    console.wait_for_rounds()


@pytest.mark.parametrize("protocol", ["nbd"])
def test_guest_migrates_with_unchanged_xml(site):
    console, source, add_hypervisor = site
    destination = add_hypervisor()
    destination.run_script(get_script("Live migration", 0))
    uris = shlex.join([destination.uri, "tcp://127.0.0.1", "--listen-address", "127.0.0.1"])
    source.run_script(get_script("Live migration", 1).replace("qemu+ssh://host-2/system", uris))
    source.stop_gateway(signal.SIGKILL)
    console.wait_for_rounds()
