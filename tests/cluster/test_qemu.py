"""The examples of docs/integrate/qemu.md, with a Linux guest that verifies its disk."""

import concurrent.futures
import contextlib
import functools
import json
import shlex
import signal
import subprocess
import time

import gateway_support
import pytest
from dev_cluster import BLOCK_BYTES, GIB, MIB, SECTOR_BYTES, STALL_SECONDS, run_command, wait_until
from kobalt_bench import guest
from kobalt_bench.control import BenchmarkError
from verified_load import connect_nbd, write_range

VOLUME_BYTES = 20 * GIB


get_examples = functools.partial(gateway_support.get_examples, "qemu.md")


def parse_commands(example):
    commands = map(json.loads, example.splitlines())
    return [(command["execute"], command["arguments"]) for command in commands]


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
        return self.start_example(gateway_name, get_examples(heading, "sh")[0])

    def start_example(self, gateway_name, example):
        self.qemu_count += 1
        command = self.build_command(gateway_name, example)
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
    socket_path = str(
        gateway_support.get_socket_path(hosts.cluster.attach_volume("vm-1", "--may-exist"))
    )
    for command in parse_commands(get_examples(heading, "json")[0].replace("SOCKET", socket_path)):
        qemu.run_command(*command)
    qemu.console.wait_for_rounds()
    assert qemu.console.list_rounds()[-1] == 40 * GIB // SECTOR_BYTES


def get_vhost_user_example():
    return get_examples("vhost-user", "sh")[0].replace("4G", f"{guest.MEMORY_KIB}K")


def test_vhost_user_guest_survives_gateway_crashes(hosts):
    cluster = hosts.cluster
    source = hosts.start_example("gateway-1", get_vhost_user_example())
    for server in cluster.locate_replicas(0, "vm-1")[:2]:
        source.console.wait_for_rounds()
        cluster.pause_processes(server)
    # Without a quorum, the guest has requests in flight when the gateway dies.
    cluster.kill_processes("gateway-1")
    cluster.resume_processes(*list(cluster.paused_pids))
    with cluster.start_kobalt("volume", "resize", "vm-1", "--size", "40G"):
        wait_until(
            lambda: cluster.query_json("volume", "info", "vm-1")["size_bytes"] == 40 * GIB,
            "the volume has grown while its gateway is down",
        )
        cluster.start_processes("gateway-1")
    wait_until(lambda: source.console.list_rounds()[-1] == 40 * GIB // SECTOR_BYTES, "it grows")
    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    source.console.wait_for_rounds()


def test_vhost_user_guest_is_refused_every_migration(hosts):
    cluster = hosts.cluster
    source = hosts.start_example("gateway-1", get_vhost_user_example())
    source.console.wait_for_rounds(1)
    with pytest.raises(BenchmarkError, match="Migration disabled"):
        source.run_command("migrate", {"uri": f"unix:{hosts.directory}/absent"})

    def check_sharing_refused(*options):
        arguments = ("volume", "attach", "vm-1", "--migrate", "--gateway", "gateway-2", *options)
        assert "--protocol nbd" in cluster.run_kobalt(*arguments, check=False).stderr
        assert cluster.query_json("volume", "info", "vm-1")["sharer"] is None

    check_sharing_refused()
    check_sharing_refused("--protocol", "nbd")

    # QEMU permits a migration while its gateway is down, so none may find a destination.
    second_example = get_vhost_user_example().replace("--protocol", "--may-exist --protocol")
    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    command = hosts.build_command("gateway-1", second_example.rstrip() + " -incoming defer")
    process = run_command(*command, "-m", f"{guest.MEMORY_KIB}K", "-display", "none", check=False)
    assert "vhost_backend_init failed" in process.stderr
    source.console.wait_for_rounds()
    source.kill_process()
    successor = hosts.start_example("gateway-1", second_example)
    successor.console.wait_for_rounds(1)

    hosts.end_qemu("gateway-1", successor)
    cluster.attach_volume("vm-1", "--gateway", "gateway-1")
    check_sharing_refused("--protocol", "vhost-user")


def test_firmware_boots_from_a_vhost_user_disk_with_its_largest_queue(hosts):
    # mov al, 0x10; out 0xf4, al. QEMU then exits with status 33.
    boot_block = (b"\xb0\x10\xe6\xf4".ljust(510, b"\0") + b"\x55\xaa").ljust(BLOCK_BYTES, b"\0")
    handle = connect_nbd(hosts.cluster.attach_volume("vm-1", "--gateway", "gateway-1"))
    write_range(handle, 0, boot_block)
    handle.shutdown()
    hosts.cluster.run_kobalt("volume", "detach", "vm-1", "--gateway", "gateway-1")
    example = get_vhost_user_example().rstrip() + ",queue-size=256,bootindex=1"
    options = ("-display", "none", "-no-reboot", "-device", "isa-debug-exit,iobase=0xf4")
    process = run_command(*hosts.build_command("gateway-1", example), *options, check=False)
    assert process.returncode == 33, process.stderr


def test_paused_vhost_user_guest_continues_after_a_gateway_restart(hosts):
    qemu = hosts.start_example("gateway-1", get_vhost_user_example())
    qemu.console.wait_for_rounds(1)
    qemu.run_command("stop")
    hosts.cluster.kill_processes("gateway-1")

    def is_disconnected():
        devices = {entry["label"]: entry for entry in qemu.run_command("query-chardev")}
        return devices["disk"]["filename"].startswith("disconnected")

    wait_until(is_disconnected, "QEMU has lost its connection")
    hosts.cluster.start_processes("gateway-1")
    wait_until(lambda: not is_disconnected(), "QEMU has reconnected")
    qemu.run_command("cont")
    qemu.console.wait_for_rounds()


def test_pause_of_a_vhost_user_guest_does_not_wait_for_its_rate_limit(hosts):
    qemu = hosts.start_example("gateway-1", get_vhost_user_example())
    qemu.console.wait_for_rounds(1)
    hosts.cluster.run_kobalt("volume", "limit", "vm-1", "--bandwidth", "64K")
    # At that limit, the read of 1 MiB in each round delays the next request by this much.
    delay_seconds = 16

    def is_guest_blocked():
        round_count = len(qemu.console.list_rounds())
        time.sleep(STALL_SECONDS)
        return len(qemu.console.list_rounds()) == round_count

    wait_until(is_guest_blocked, "the limit delays the guest")
    round_count = len(qemu.console.list_rounds())
    start_time = time.monotonic()
    for _ in range(20):
        stop_time = time.monotonic()
        qemu.run_command("stop")
        assert time.monotonic() - stop_time < delay_seconds / 2
        qemu.run_command("cont")
        time.sleep(0.1)
    added_count = len(qemu.console.list_rounds()) - round_count
    assert added_count <= 2 + (time.monotonic() - start_time) / delay_seconds, "it evades the limit"
    hosts.cluster.run_kobalt("volume", "limit", "vm-1", "--bandwidth", 0)
    qemu.console.wait_for_rounds()


def test_vhost_user_guest_sees_a_resize_during_its_pause(hosts):
    qemu = hosts.start_example("gateway-1", get_vhost_user_example())
    qemu.console.wait_for_rounds(1)
    qemu.run_command("stop")
    hosts.cluster.run_kobalt("volume", "resize", "vm-1", "--size", "40G")
    # The gateway delays its report by 200 ms.
    time.sleep(1)
    qemu.run_command("cont")
    wait_until(lambda: qemu.console.list_rounds()[-1] == 40 * GIB // SECTOR_BYTES, "it grows")


def test_vhost_user_guest_that_is_not_running_keeps_its_connection_in_a_restart(
    hosts, signal_number
):
    cluster = hosts.cluster
    source = hosts.start_example("gateway-1", get_vhost_user_example())
    source.console.wait_for_rounds(1)
    source.run_command("stop")
    for command in ("cont", "query-status"):
        cluster.kill_processes("gateway-1", signal_number=signal_number)
        cluster.start_processes("gateway-1")
        source.run_command(command)
        source.console.wait_for_rounds()

    source.run_command("stop")
    cluster.kill_processes("gateway-1", signal_number=signal_number)
    # QEMU answers only when it has started the device.
    with concurrent.futures.ThreadPoolExecutor() as executor:
        resumed = executor.submit(source.run_command, "cont")
        cluster.start_processes("gateway-1")
        resumed.result()
    source.console.wait_for_rounds()


def test_vhost_user_guest_survives_a_restart_while_its_device_stops(hosts, signal_number):
    cluster = hosts.cluster
    qemu = hosts.start_example("gateway-1", get_vhost_user_example())
    qemu.console.wait_for_rounds(1)
    cluster.pause_processes(*cluster.locate_replicas(0, "vm-1")[:2])
    # The guest's next request stalls, and then the stop waits for it.
    time.sleep(1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        stopped = executor.submit(qemu.run_command, "stop")
        time.sleep(STALL_SECONDS)
        cluster.kill_processes("gateway-1", signal_number=signal_number)
        cluster.resume_processes(*list(cluster.paused_pids))
        cluster.start_processes("gateway-1")
        stopped.result()
    qemu.run_command("cont")
    qemu.console.wait_for_rounds()
    # QEMU would miss this restart if it had seen the first one.
    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    qemu.console.wait_for_rounds()
