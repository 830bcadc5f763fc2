"""A Linux guest under QEMU."""

import contextlib
import signal
import time
from pathlib import Path

from dev_cluster import MIB, STALL_SECONDS, wait_until
from known_bug import HANG_SECONDS, check_symptom_absent, mark_known_bug, poll_until
from test_qemu import VOLUME_BYTES, Hosts, get_examples, get_vhost_user_example


def is_disconnected(qemu):
    devices = {entry["label"]: entry for entry in qemu.run_command("query-chardev")}
    return devices["disk"]["filename"].startswith("disconnected")


@mark_known_bug("HANG-41", is_strict=False)
def test_vhost_user_guest_survives_the_restart_after_a_long_outage_in_its_pause(
    start_cluster, tmp_path
):
    cluster = start_cluster(servers=3)
    cluster.create_volume("vm-1", VOLUME_BYTES)
    example = get_vhost_user_example()
    with contextlib.ExitStack() as stack:
        qemu = Hosts(cluster, tmp_path, stack).start_example("gateway-1", example)
        qemu.console.wait_for_rounds(1)
        qemu.run_command("stop")
        # Ends at once the 30 s for which the idle connections are kept.
        next(Path(cluster.read_config()["runtime_directory"]).rglob("keeper.sock")).unlink()
        cluster.kill_processes("gateway-1")
        time.sleep(STALL_SECONDS)
        cluster.start_processes("gateway-1")
        time.sleep(STALL_SECONDS)
        qemu.run_command("cont")
        cluster.stop_processes("gateway-1")
        cluster.start_processes("gateway-1")
        expected_count = len(qemu.console.list_rounds()) + 2
        has_continued = poll_until(
            lambda: len(qemu.console.list_rounds()) >= expected_count, 2 * HANG_SECONDS
        )
    check_symptom_absent(has_continued, "the guest's disk hangs")


@mark_known_bug("HANG-70")
def test_vhost_user_guest_survives_a_crash_while_qemu_connects(start_cluster, tmp_path):
    cluster = start_cluster(servers=3)
    cluster.create_volume("vm-1", VOLUME_BYTES)
    with contextlib.ExitStack() as stack:
        qemu = Hosts(cluster, tmp_path, stack).start_example("gateway-1", get_vhost_user_example())
        qemu.console.wait_for_rounds(1)
        cluster.kill_processes("gateway-1")
        wait_until(lambda: is_disconnected(qemu), "QEMU has lost its connection")
        qemu.process.send_signal(signal.SIGSTOP)
        cluster.start_processes("gateway-1")
        cluster.pause_processes("gateway-1")
        qemu.process.send_signal(signal.SIGCONT)
        # QEMU connects within a second, and then waits for the first reply.
        time.sleep(STALL_SECONDS)
        cluster.kill_processes("gateway-1")
        cluster.start_processes("gateway-1")
        expected_count = len(qemu.console.list_rounds()) + 2
        has_continued = poll_until(lambda: len(qemu.console.list_rounds()) >= expected_count)
    check_symptom_absent(has_continued, "the guest's disk hangs")


@mark_known_bug("HANG-116")
def test_vhost_user_guest_survives_eight_new_dimms_during_an_outage(start_cluster, tmp_path):
    cluster = start_cluster(servers=3)
    cluster.create_volume("vm-1", VOLUME_BYTES)
    # With memory slots, the guest's kernel reserves 64 MiB for bounce buffers.
    example = "guest_arguments+=(-m 256M,slots=16,maxmem=8G)\n"
    example += get_examples("vhost-user", "sh")[0].replace("4G", "256M")
    with contextlib.ExitStack() as stack:
        qemu = Hosts(cluster, tmp_path, stack).start_example("gateway-1", example)
        qemu.console.wait_for_rounds(1)
        cluster.stop_processes("gateway-1")
        wait_until(lambda: is_disconnected(qemu), "QEMU has lost its connection")
        for index in range(8):
            memory = {"id": f"memory-{index}", "size": 128 * MIB, "share": True}
            qemu.run_command("object-add", {"qom-type": "memory-backend-memfd"} | memory)
            qemu.run_command("device_add", {"driver": "pc-dimm", "memdev": memory["id"]})
        cluster.start_processes("gateway-1")
        expected_count = len(qemu.console.list_rounds()) + 2
        has_continued = poll_until(
            lambda: len(qemu.console.list_rounds()) >= expected_count, 2 * HANG_SECONDS
        )
    check_symptom_absent(has_continued, "the guest's disk hangs")
