"""The examples of docs/integrate/libvirt.md, on hypervisors that are namespaces of this machine."""

import contextlib
import itertools
import random
import shlex
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import (
    GIB,
    MIB,
    SECTOR_BYTES,
    run_command,
    wait_until,
)
from gateway_support import get_examples
from hypervisor import Hypervisor
from kobalt_bench import guest

FILE_DISK_XML = """
    <disk type="file">
      <driver name="qemu" type="raw"/><source file="{}"/><target dev="vda" bus="virtio"/>
    </disk>"""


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


def test_guest_runs_through_gateway_restarts_and_starts_after_a_reboot(site):
    console, host, _ = site
    assert "serial=kbt-0000000000000001 physical_block_size=4096" in console.path.read_text()
    for signal_number in (signal.SIGTERM, signal.SIGKILL):
        host.stop_gateway(signal_number)
        host.start_gateway()
        console.wait_for_rounds()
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


@pytest.mark.full
@pytest.mark.parametrize("protocol", ["nbd"])
def test_guest_migrates_and_grows_while_gateways_crash(site):
    console, source, add_hypervisor = site
    destination = add_hypervisor()
    migrate_command = get_script("Live migration", 1).splitlines()[0]
    migration_count = 0
    for attempt_count in itertools.count():
        assert attempt_count < 200, "too many migrations fail"
        destination.run_script(get_script("Live migration", 0))
        uris = shlex.join([destination.uri, "tcp://127.0.0.1", "--listen-address", "127.0.0.1"])
        script = migrate_command.replace("qemu+ssh://host-2/system", uris)
        with ThreadPoolExecutor() as executor:
            outcome = executor.submit(source.run_script, f"{script} 2>&1 && echo done || true")
            time.sleep(random.uniform(0, 2))
            crashed_host = random.choice([source, destination])
            crashed_host.stop_gateway(signal.SIGKILL)
            crashed_host.start_gateway()
        print(crashed_host.name, outcome.result())
        if outcome.result().endswith("done\n"):
            source, destination = destination, source
            migration_count += 1
        destination.run_script("kobalt volume detach vm-1")
        size_bytes = (21 + migration_count) * GIB
        source.run_script(f"kobalt volume resize vm-1 --size {size_bytes}")
        console.wait_for_rounds()
        wait_until(
            lambda expected=size_bytes: console.list_rounds()[-1] * SECTOR_BYTES == expected,
            "the disk grows",
        )
        if migration_count == 20:
            break


def start_idle_domain(host, directory, disk_xml):
    """The domain has no kernel, so only its firmware reads the disk, and only at its start."""
    (directory / "domain.xml").write_text(f"""
        <domain type="qemu">
          <name>vm-1</name>
          <memory unit="MiB">32</memory>
          <os><type arch="x86_64" machine="q35">hvm</type></os>
          <devices>{disk_xml}</devices>
        </domain>""")
    host.run_script(f"virsh create {directory}/domain.xml")


def get_capacity_bytes(host):
    return int(host.run_script("virsh domblkinfo vm-1 vda").split()[1])


def test_gateway_grows_an_idle_disk_and_resumes_only_what_it_has_paused(
    start_cluster, short_tmp_path, tmp_path
):
    cluster = start_cluster(servers=3, disks=1, monitors=1, partitions=256, gateways=0)
    cluster.create_volume("vm-1", GIB)
    with contextlib.ExitStack() as stack:
        host = Hypervisor(cluster, short_tmp_path, "host-1", stack)
        disk_xml = host.run_script(
            "kobalt volume attach vm-1 >&2; kobalt volume info vm-1 --libvirt"
        )
        start_idle_domain(host, tmp_path, disk_xml)
        host.run_script("virsh suspend vm-1")
        host.stop_gateway(signal.SIGKILL)
        cluster.run_kobalt("volume", "resize", "vm-1", "--size", "2G")
        host.start_gateway()
        wait_until(lambda: cluster.query_json("log", "--action", "gateway.crash"), "the log entry")
        assert host.run_script("virsh domstate vm-1 --reason").strip() == "paused (user)"
        host.run_script("virsh resume vm-1")
        wait_until(lambda: get_capacity_bytes(host) == 2 * GIB, "the disk grows after the restart")
        cluster.run_kobalt("volume", "resize", "vm-1", "--size", "3G")
        wait_until(lambda: get_capacity_bytes(host) == 3 * GIB, "the disk grows again")
        assert host.run_script("virsh domstate vm-1").strip() == "running"

        # A disk that was moved in has no error policy, so its guest would see a closed connection.
        host.run_script("virsh destroy vm-1; kobalt volume detach vm-1; kobalt volume delete vm-1")
        cluster.create_volume("vm-1", MIB)
        contents = random.randbytes(MIB)
        (tmp_path / "old.raw").write_bytes(contents)
        start_idle_domain(host, tmp_path, FILE_DISK_XML.format(tmp_path / "old.raw"))
        host.run_script(f"cd {tmp_path}\n" + get_script("Moving a running guest in"))
        cluster.run_kobalt("volume", "resize", "vm-1", "--size", "2M")
        log_path = cluster.directory / "host-1.log"
        wait_until(lambda: "keeps the old size" in log_path.read_text(), "the warning")
        assert get_capacity_bytes(host) == MIB
        host.run_script("virsh destroy vm-1; kobalt volume detach vm-1")
        cluster.run_kobalt("volume", "export", "vm-1", tmp_path / "new.raw")
        with (tmp_path / "new.raw").open("rb") as exported:
            assert exported.read(MIB) == contents
