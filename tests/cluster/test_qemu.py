"""The examples of docs/qemu.md, with a Linux guest that verifies its disk."""

import contextlib
import itertools
import json
import os
import re
import shlex
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from dev_cluster import GIB, MIB, REPOSITORY_DIRECTORY, SECTOR_BYTES, wait_until
from kobalt_bench import guest

VOLUME_BYTES = 20 * GIB


def get_examples(heading, language):
    page = (REPOSITORY_DIRECTORY / "docs/qemu.md").read_text()
    section = page.split(f"## {heading}\n")[1].split("\n## ")[0]
    return re.findall(f"```{language}\n(.*?)```", section, re.DOTALL)


def parse_commands(example):
    commands = map(json.loads, example.splitlines())
    return [(command["execute"], command["arguments"]) for command in commands]


def get_socket_path(uri):
    return uri.partition("socket=")[2]


class Hosts:
    """Runs shell examples as if each gateway of the cluster had its own machine."""

    def __init__(self, cluster, directory, stack):
        self.cluster = cluster
        self.directory = directory
        self.stack = stack
        self.initramfs_path = guest.build_initramfs(directory)
        self.qemu_count = 0

    def build_command(self, gateway_name, example):
        """Further arguments go to QEMU."""
        kobalt = shlex.join(map(str, [*self.cluster.program, "--config", self.cluster.config_path]))
        script = f"""set -e
            kobalt() {{
              case $2 in attach | detach) set -- "$@" --gateway {gateway_name};; esac
              {kobalt} "$@"
            }}
            guest_arguments=("$@")
            qemu-system-x86_64() {{
              exec qemu-system-x86_64 "${{@/#kvm/tcg}}" "${{guest_arguments[@]}}"
            }}
            {example}"""
        return ["bash", "-c", script, "bash"]

    def run_example(self, gateway_name, example):
        subprocess.run(self.build_command(gateway_name, example), check=True)

    def start_qemu(self, gateway_name, heading):
        self.qemu_count += 1
        command = self.build_command(gateway_name, get_examples(heading, "sh")[0])
        directory = self.directory / f"qemu-{self.qemu_count}"
        return self.stack.enter_context(guest.start_qemu(command, directory, self.initramfs_path))

    def start_guest(self):
        qemu = self.start_qemu("gateway-1", "Starting a guest")
        qemu.console.wait_for_rounds()
        return qemu

    def end_qemu(self, gateway_name, qemu):
        qemu.kill_process()
        self.run_example(gateway_name, get_examples("Live migration", "sh")[1])


@pytest.fixture
def hosts(start_cluster, tmp_path):
    cluster = start_cluster(servers=4, gateways=2)
    cluster.create_volume("vm-1", VOLUME_BYTES)
    with contextlib.ExitStack() as stack:
        yield Hosts(cluster, tmp_path, stack)


def start_migration(source, destination):
    example = get_examples("Live migration", "json")[0]
    destination.run_command(*parse_commands(example.replace("DESTINATION:PORT", "127.0.0.1:0"))[0])
    address = destination.run_command("query-migrate")["socket-address"][0]
    example = example.replace("DESTINATION:PORT", f"{address['host']}:{address['port']}")
    source.run_command(*parse_commands(example)[1])


def test_guest_migrates_there_and_back_while_a_server_is_down(hosts):
    source = hosts.start_guest()
    hosts.cluster.kill_processes(hosts.cluster.locate_replicas(0, "vm-1")[0])
    for source_name, destination_name in (("gateway-1", "gateway-2"), ("gateway-2", "gateway-1")):
        destination = hosts.start_qemu(destination_name, "Live migration")
        source.console.wait_for_rounds()
        start_migration(source, destination)
        source.wait_for_migration("completed")
        destination.console.wait_for_rounds()
        hosts.end_qemu(source_name, source)
        destination.console.wait_for_rounds()
        source = destination


def test_source_survives_an_aborted_migration_and_a_dead_destination(hosts):
    source = hosts.start_guest()
    source.run_command("migrate-set-parameters", {"max-bandwidth": MIB})
    destination = hosts.start_qemu("gateway-2", "Live migration")
    start_migration(source, destination)
    source.wait_for_migration("active")
    source.run_command("migrate_cancel")
    source.wait_for_migration("cancelled")
    hosts.end_qemu("gateway-2", destination)
    source.console.wait_for_rounds()

    # While the source is stopped, the destination keeps the volume after its read of sector 0.
    source.run_command("stop")
    destination = hosts.start_qemu("gateway-2", "Live migration")
    assert hosts.cluster.query_json("volume", "info", "vm-1")["holder"] == "gateway-2"
    hosts.cluster.kill_processes("gateway-2")
    destination.kill_process()
    source.run_command("cont")
    source.console.wait_for_rounds()


def test_guest_survives_gateway_restarts_and_sees_a_resize(hosts):
    qemu = hosts.start_guest()
    for signal_number in (signal.SIGTERM, signal.SIGKILL):
        hosts.cluster.kill_processes("gateway-1", signal_number=signal_number)
        hosts.cluster.start_processes("gateway-1")
        qemu.console.wait_for_rounds()

    heading = "Growing a guest's disk"
    hosts.run_example("gateway-1", get_examples(heading, "sh")[0])
    socket_path = get_socket_path(hosts.cluster.attach_volume("vm-1", "--migrate"))
    for command in parse_commands(get_examples(heading, "json")[0].replace("SOCKET", socket_path)):
        qemu.run_command(*command)
    qemu.console.wait_for_rounds()
    assert qemu.console.list_rounds()[-1] == 40 * GIB // SECTOR_BYTES


def test_libvirt_guest_pauses_for_a_gateway_restart_and_resumes(hosts, tmp_path):
    socket_path = get_socket_path(hosts.cluster.attach_volume("vm-1"))
    console = guest.Console(tmp_path / "console.log")
    (tmp_path / "domain.xml").write_text(f"""
        <domain type="qemu">
          <name>vm-1</name>
          <memory unit="MiB">128</memory>
          <os>
            <type arch="x86_64" machine="q35">hvm</type>
            <kernel>{guest.KERNEL_PATH}</kernel>
            <initrd>{hosts.initramfs_path}</initrd>
            <cmdline>{guest.KERNEL_COMMAND_LINE}</cmdline>
          </os>
          <features><acpi/></features>
          <devices>
            {get_examples("libvirt", "xml")[0].replace("SOCKET", socket_path)}
            <serial type="file"><source path="{console.path}"/></serial>
          </devices>
        </domain>""")
    # Below tmp_path, the paths of libvirt's sockets would exceed the limit of 107 bytes.
    root = Path(hosts.stack.enter_context(tempfile.TemporaryDirectory()))
    (root / "etc").mkdir()
    (root / "etc/qemu.conf").write_text('stdio_handler = "file"\n')

    # In its own user namespace, the embedded driver needs no daemon, cgroups or system users. It
    # lives in the virsh process, so one process runs every command.
    command = ["unshare", "--map-user=1000", "--map-group=1000", "stdbuf", "--output=L", "virsh"]
    command += ["--quiet", "--connect", f"qemu:///embed?root={root}"]
    virsh = hosts.stack.enter_context(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    )
    hosts.stack.callback(virsh.kill)

    def run_virsh(*arguments):
        # The output of `uri` marks the end.
        print(*arguments, "; uri", file=virsh.stdin, flush=True)
        lines = itertools.takewhile(lambda line: "qemu:///embed" not in line, virsh.stdout)
        return "".join(lines)

    def is_paused():
        return "paused" in run_virsh("domstate", "vm-1")

    def resume_guest(round_count):
        # QEMU reconnects in the background, and pauses the guest again until it has done so.
        if is_paused():
            run_virsh("resume", "vm-1")
        return len(console.list_rounds()) >= round_count

    run_virsh("create", tmp_path / "domain.xml")
    qemu_pid = int((root / "run/qemu/vm-1.pid").read_text())
    try:
        console.wait_for_rounds()
        hosts.cluster.stop_processes("gateway-1")
        wait_until(is_paused, "the guest is paused")
        hosts.cluster.start_processes("gateway-1")
        round_count = len(console.list_rounds()) + 3
        wait_until(lambda: resume_guest(round_count), "the guest continues")
    finally:
        os.kill(qemu_pid, signal.SIGKILL)
