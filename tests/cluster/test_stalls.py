"""Faults that leave a quorum, and so must not make a request or a command wait without end."""

import random
import signal
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, MIB, wait_until
from disk_faults import throttle_disk
from transfer_support import write_volume
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    wait_for_export,
    write_range,
)


def start_snapshot_without_quorum(cluster):
    """Leaves `disk@pending` waiting for a write to chunk 0, which has lost two replicas.

    Returns the URI, the killed servers, and the offset of an OLD_BLOCK that has a quorum.
    """
    size_bytes = 64 * CHUNK_BYTES
    uri = cluster.create_and_attach_volume(size_bytes)
    names = cluster.locate_replicas(0)[:2]
    offset_bytes = next(
        offset
        for offset in range(0, size_bytes, CHUNK_BYTES)
        if not set(names) <= set(cluster.locate_replicas(offset))
    )
    handle = connect_nbd(uri)
    write_range(handle, offset_bytes, OLD_BLOCK)
    cluster.wait_until_healthy()
    # A server that has stopped cleanly counts as fenced, so a forced detach does not wait.
    cluster.stop_processes(names[0])
    cluster.kill_processes(names[1])
    assert not is_completed(handle, start_write(handle, 0, NEW_BLOCK), 1)
    with cluster.start_kobalt("snapshot", "create", "disk@pending") as command:
        try:
            wait_until(lambda: cluster.query_json("snapshot", "list", "disk"), "it is pending")
        finally:
            command.kill()
    return uri, names, offset_bytes


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_restarted_gateway_serves_while_a_snapshot_waits_for_a_quorum(start_cluster, signal_number):
    cluster = start_cluster(servers=6, disks=1, disk_size="128M", partitions=64, rebuild_delay="1h")
    uri, names, offset_bytes = start_snapshot_without_quorum(cluster)
    cluster.kill_processes("gateway-1", signal_number=signal_number)
    cluster.start_processes("gateway-1")
    handle = wait_for_export(uri)
    assert read_range(handle, offset_bytes, BLOCK_BYTES) == OLD_BLOCK
    write_range(handle, offset_bytes, NEW_BLOCK)

    cluster.start_processes(*names)
    wait_until(lambda: cluster.query_json("snapshot", "list", "disk")[0]["is_ready"], "it is ready")
    snapshot = connect_nbd(cluster.attach_volume("disk@pending"))
    assert read_range(snapshot, offset_bytes, BLOCK_BYTES) == OLD_BLOCK


def test_command_in_status_ends_the_wait_of_an_attach_for_a_pending_snapshot(start_cluster):
    cluster = start_cluster(
        servers=6, disks=1, disk_size="128M", partitions=64, gateways=2, rebuild_delay="1h"
    )
    _, _, offset_bytes = start_snapshot_without_quorum(cluster)

    def list_texts():
        findings = cluster.query_json("status")["findings"]
        return [finding["text"] for finding in findings if finding["kind"] == "attach_waits"]

    cluster.wait_for_problem("have no quorum")
    assert not list_texts()
    cluster.kill_processes("gateway-1")
    cluster.run_kobalt("volume", "detach", "disk", "--force")
    with ThreadPoolExecutor() as executor:
        attach = executor.submit(cluster.attach_volume, "disk", "--gateway", "gateway-2")
        wait_until(
            lambda: cluster.query_json("volume", "info", "disk")["holder"] == "gateway-2",
            "the attach has begun",
        )
        (text,) = wait_until(list_texts, "status names the snapshot")
        cluster.run_kobalt(*text.split("`")[1].split()[1:])
        uri = attach.result()
    assert read_range(connect_nbd(uri), offset_bytes, BLOCK_BYTES) == OLD_BLOCK
    assert not list_texts()


def test_snapshot_with_a_silent_holder_fails_and_fences_nothing(start_cluster, start_load):
    cluster = start_cluster(servers=3)
    load = start_load(cluster.create_and_attach_volume(16 * MIB))
    cluster.pause_processes("gateway-1")
    assert "kobalt volume detach disk --force" in cluster.run_refused(
        "snapshot", "create", "disk@a"
    )
    cluster.resume_processes("gateway-1")
    load.finish_and_verify()


def test_writes_of_a_dead_gateway_get_their_third_copy_when_its_lease_ends(start_cluster):
    cluster = start_cluster(servers=3, rebuild_delay="1h")
    size_bytes = 128 * MIB
    handle = connect_nbd(cluster.create_and_attach_volume(size_bytes))
    write_range(handle, 0, bytes(BLOCK_BYTES))
    # This comparison postpones the next routine one by a minute.
    cluster.wait_until_healthy()
    cluster.pause_processes("server-3")
    for offset_bytes in range(0, size_bytes, MIB):
        write_range(handle, offset_bytes, random.randbytes(MIB))
    cluster.kill_processes("gateway-1")
    cluster.resume_processes("server-3")
    wait_until(
        lambda: cluster.get_status()["used_bytes"] >= 3 * size_bytes, "three copies exist", 25
    )


def test_read_after_a_crash_does_not_wait_until_all_snapshots_have_moved(start_cluster):
    cluster = start_cluster(
        servers=5, disks=1, disk_size="512M", partitions=1, server_argument="--throttle-disks"
    )
    cluster.create_volume("disk", CHUNK_BYTES)
    for index in range(24):
        contents = random.randbytes(CHUNK_BYTES)
        write_volume(cluster, "disk", 0, contents)
        cluster.run_kobalt("snapshot", "create", f"disk@{index}")
    uri = cluster.attach_volume("disk")
    for name in set(cluster.get_names("server")) - set(cluster.locate_replicas(0)):
        throttle_disk(cluster, name, bytes_per_second=2 * MIB)
    # Concurrent drains give the plan two new members.
    server_ids = cluster.query_json("map", "locate", "disk", 0)["replicas"][:2]
    with ThreadPoolExecutor() as executor:
        list(executor.map(partial(cluster.run_kobalt, "server", "drain"), server_ids))
    wait_until(lambda: cluster.query_json("map", "locate", "disk", 0)["target"], "the move begins")
    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    handle = wait_for_export(uri)
    block = bytearray(BLOCK_BYTES)
    # Copying the snapshots takes 48 s.
    assert is_completed(handle, handle.aio_pread(block, 0), 15)
    assert block == contents[:BLOCK_BYTES]
