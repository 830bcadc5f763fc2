"""Two gateways that share a volume, and snapshots that gateways export."""

import errno
import os
import select
import socket
import time

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, MIB, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from disk_faults import wipe_disks
from gateway_support import choose_tcp_address
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    get_errno,
    is_completed,
    read_range,
    start_write,
    wait_for_export,
    write_range,
)

VOLUME_BYTES = 32 * MIB
# Longer than the restart of a server and the lease together.
TAKEOVER_SECONDS = 8
GATEWAY_NAMES = ("gateway-1", "gateway-2")


def share_volume(cluster, gateway_name="gateway-2"):
    return cluster.attach_volume("disk", "--migrate", "--gateway", gateway_name)


def get_members(cluster):
    info = cluster.query_json("volume", "info", "disk")
    return info["holder"], info["sharer"]


@pytest.fixture
def migration(start_cluster):
    """Returns the cluster and the URIs of the source and the destination."""
    cluster = start_cluster(servers=4, gateways=3)
    return cluster, cluster.create_and_attach_volume(VOLUME_BYTES), share_volume(cluster)


def test_each_side_reads_what_the_other_wrote_while_a_server_is_down(migration):
    cluster, *uris = migration
    handles = [connect_nbd(uri) for uri in uris]
    cluster.pause_processes(cluster.locate_replicas(0)[0])
    for index in range(20):
        block = bytes([index]) * BLOCK_BYTES
        write_range(handles[index % 2], 0, block)
        assert read_range(handles[1 - index % 2], 0, BLOCK_BYTES) == block


def test_busy_sides_do_not_starve_each_other(migration, start_load):
    cluster, source_uri, destination_uri = migration
    load = start_load(source_uri)
    load.stop_workers()
    load.start_workers([source_uri, destination_uri])
    load.wait_for_progress(300)
    load.finish_and_verify()
    cluster.check_replicas_identical()


@pytest.mark.parametrize("holder_index", [0, 1])
@pytest.mark.parametrize("detaching_index", [0, 1])
def test_either_side_can_detach(migration, holder_index, detaching_index):
    cluster, *uris = migration
    handles = [connect_nbd(uri) for uri in uris]
    write_range(handles[holder_index], 0, OLD_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", GATEWAY_NAMES[detaching_index])
    remaining = handles[1 - detaching_index]
    assert get_members(cluster) == (GATEWAY_NAMES[1 - detaching_index], None)
    assert read_range(remaining, 0, BLOCK_BYTES) == OLD_BLOCK
    write_range(remaining, 0, NEW_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", GATEWAY_NAMES[1 - detaching_index])
    assert cluster.query_json("volume", "info", "disk")["is_clean"]


def test_source_continues_when_the_destination_dies_holding_the_volume(migration, start_load):
    cluster, source_uri, destination_uri = migration
    load = start_load(source_uri)
    load.stop_workers()
    read_range(connect_nbd(destination_uri), 0, 512)
    assert get_members(cluster) == ("gateway-2", "gateway-1")
    cluster.kill_processes("gateway-2")
    load.start_workers()
    load.finish_and_verify()

    third_gateway = ("--gateway", "gateway-3")
    refusal = cluster.run_refused("volume", "attach", "disk", "--migrate", *third_gateway)
    assert "already migrating between gateway-1 and gateway-2" in refusal
    refusal = cluster.run_refused("volume", "detach", "disk", "--force")
    assert "attached to gateway-1" in refusal
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-2", "--force")
    load.uri = share_volume(cluster, "gateway-3")
    load.verify_volume()


def test_destination_takes_over_from_a_holder_that_died_before_the_migration(start_cluster):
    cluster = start_cluster(servers=3, gateways=2)
    write_range(connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES)), 0, OLD_BLOCK)
    cluster.kill_processes("gateway-1")
    assert read_range(connect_nbd(share_volume(cluster)), 0, BLOCK_BYTES) == OLD_BLOCK


@pytest.mark.parametrize("has_destination_left", [False, True])
def test_holder_that_missed_the_start_of_a_migration_continues(start_cluster, has_destination_left):
    cluster = start_cluster(servers=3, gateways=2)
    source = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    write_range(source, 0, OLD_BLOCK)
    cluster.pause_processes("gateway-1")
    assert read_range(connect_nbd(share_volume(cluster)), 0, BLOCK_BYTES) == OLD_BLOCK
    if has_destination_left:
        cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-2")
    # The source learns from the servers that it is fenced, but not permanently.
    cluster.kill_processes("monitor-1")
    cluster.resume_processes("gateway-1")
    cookie = start_write(source, 0, NEW_BLOCK)
    assert not is_completed(source, cookie, 2)
    cluster.start_processes("monitor-1")
    assert is_completed(source, cookie, TIMEOUT_SECONDS)
    assert read_range(source, 0, BLOCK_BYTES) == NEW_BLOCK


@pytest.mark.parametrize("is_shared", [False, True], ids=["exclusive", "shared"])
def test_fenced_gateway_fails_requests_without_monitors(start_cluster, is_shared):
    cluster = start_cluster(servers=3, gateways=3)
    handles = [connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))]
    if is_shared:
        handles.append(connect_nbd(share_volume(cluster)))
    for handle in handles:
        write_range(handle, 0, OLD_BLOCK)
    cluster.pause_processes(*GATEWAY_NAMES)
    cluster.attach_volume("disk", "--gateway", "gateway-3", "--force")
    cluster.kill_processes("monitor-1")
    cluster.resume_processes(*GATEWAY_NAMES)
    for handle in handles:
        cookie = start_write(handle, 0, NEW_BLOCK)
        assert get_errno(is_completed, handle, cookie, TIMEOUT_SECONDS) == errno.EIO


def test_gateways_and_the_monitor_restart_during_a_migration(migration, signal_number):
    cluster, *uris = migration
    for index, name in enumerate([*GATEWAY_NAMES * 2, "monitor-1"]):
        block = bytes([index + 1]) * BLOCK_BYTES
        writer_index = index // 2 % 2
        write_range(wait_for_export(uris[writer_index]), 0, block)
        cluster.kill_processes(name, signal_number=signal_number)
        cluster.start_processes(name)
        assert read_range(wait_for_export(uris[1 - writer_index]), 0, BLOCK_BYTES) == block
    assert set(get_members(cluster)) == set(GATEWAY_NAMES)


def test_forced_attach_ends_a_migration(migration):
    cluster, *uris = migration
    handles = [connect_nbd(uri) for uri in uris]
    forced = connect_nbd(cluster.attach_volume("disk", "--force", "--gateway", "gateway-3"))
    write_range(forced, 0, NEW_BLOCK)
    for handle in handles:
        assert get_errno(write_range, handle, 0, OLD_BLOCK) == errno.EIO
    assert read_range(forced, 0, BLOCK_BYTES) == NEW_BLOCK
    assert get_members(cluster) == ("gateway-3", None)


def close_connection(handle):
    """Ends the connection without NBD_CMD_DISC, as the death of a client does."""
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        connection.shutdown(socket.SHUT_RDWR)


def test_write_of_a_closed_connection_does_not_wait_for_a_handover(migration):
    cluster, *uris = migration
    source, destination = (connect_nbd(uri) for uri in uris)
    write_range(destination, 0, OLD_BLOCK)
    cluster.pause_processes("gateway-1")
    start_write(source, 0, OLD_BLOCK)
    close_connection(source)
    write_range(destination, 0, NEW_BLOCK)
    cluster.resume_processes("gateway-1")
    assert read_range(connect_nbd(uris[0]), 0, BLOCK_BYTES) == NEW_BLOCK


@pytest.fixture
def tcp_migration(start_cluster):
    """Like `migration`, but the source's URI is for TCP."""
    cluster = start_cluster(servers=3, gateways=2)
    cluster.create_volume("disk", 32 * CHUNK_BYTES)
    uri = cluster.attach_volume("disk", "--tcp", choose_tcp_address(cluster))
    return cluster, uri, share_volume(cluster)


def test_write_of_a_disconnected_tcp_client_does_not_wait_for_a_handover(tcp_migration):
    cluster, *uris = tcp_migration
    source, destination = (connect_nbd(uri) for uri in uris)
    write_range(destination, 0, OLD_BLOCK)
    cluster.pause_processes("gateway-1")
    start_write(source, 0, OLD_BLOCK)
    source.aio_disconnect()
    close_connection(source)
    write_range(destination, 0, NEW_BLOCK)
    cluster.resume_processes("gateway-1")
    # A new connection to the source would remove the closed one.
    time.sleep(STALL_SECONDS)
    assert read_range(destination, 0, BLOCK_BYTES) == NEW_BLOCK


def test_write_of_a_tcp_client_that_died_with_unsent_data_is_dropped(tcp_migration):
    cluster, *uris = tcp_migration
    source, destination = (connect_nbd(uri) for uri in uris)
    write_range(destination, 0, OLD_BLOCK)
    cluster.pause_processes("gateway-2")
    # More than the sockets' buffers and the gateway's limit of pending requests hold.
    data = OLD_BLOCK * (CHUNK_BYTES // BLOCK_BYTES)
    cookies = [start_write(source, index * CHUNK_BYTES, data) for index in range(32)]
    is_completed(source, cookies[0], 1)
    cluster.pause_processes("gateway-1")
    close_connection(source)
    cluster.resume_processes("gateway-2")
    write_range(destination, 0, NEW_BLOCK)
    cluster.resume_processes("gateway-1")
    time.sleep(STALL_SECONDS)
    assert read_range(destination, 0, BLOCK_BYTES) == NEW_BLOCK


@pytest.mark.parametrize("is_structured", [False, True], ids=["simple", "structured"])
def test_tcp_client_writes_after_each_handover(tcp_migration, is_structured):
    cluster, source_uri, destination_uri = tcp_migration
    source, destination = nbd.NBD(), connect_nbd(destination_uri)
    source.set_request_structured_replies(is_structured)
    source.connect_uri(source_uri)
    for index in range(10):
        block = bytes([index + 1]) * BLOCK_BYTES
        write_range(source, 0, block)
        assert read_range(destination, 0, BLOCK_BYTES) == block
        assert read_range(source, 0, BLOCK_BYTES) == block

    # NBD_CMD_DISC is followed by a shutdown of the sending side, which is not a close.
    write_range(destination, 0, OLD_BLOCK)
    cluster.pause_processes("gateway-1")
    cookie = start_write(source, 0, NEW_BLOCK)
    source.aio_disconnect()
    cluster.resume_processes("gateway-1")
    assert is_completed(source, cookie, TIMEOUT_SECONDS)
    assert read_range(destination, 0, BLOCK_BYTES) == NEW_BLOCK


def test_tcp_client_with_unread_replies_keeps_its_connection_across_handovers(tcp_migration):
    _, *uris = tcp_migration
    source, destination = (connect_nbd(uri) for uri in uris)
    source_socket = source.aio_get_fd()
    write_range(source, 0, OLD_BLOCK * (VOLUME_BYTES // BLOCK_BYTES))
    buffer = bytearray(VOLUME_BYTES)
    read_cookie = source.aio_pread(buffer, 0)
    # The reply exceeds the sockets' buffers, and nothing reads it until the last line.
    assert select.select([source_socket], [], [], TIMEOUT_SECONDS)[0]
    read_range(destination, 0, BLOCK_BYTES)
    write_cookie = start_write(source, 0, NEW_BLOCK)
    deadline = time.monotonic() + 2 * STALL_SECONDS
    while time.monotonic() < deadline:
        read_range(destination, 0, BLOCK_BYTES)
    assert all(is_completed(source, each, TIMEOUT_SECONDS) for each in (read_cookie, write_cookie))


def test_fence_of_an_interrupted_write_survives_a_restart(migration):
    cluster, *uris = migration
    source, destination = (connect_nbd(uri) for uri in uris)
    write_range(source, 0, OLD_BLOCK)
    servers = cluster.locate_replicas(0)[:2]
    cluster.kill_processes(*servers)
    cookie = start_write(source, 0, OLD_BLOCK)
    # The reply shows that the gateway has started the write.
    source.flush()
    cluster.pause_processes("gateway-1")
    cluster.start_processes(*servers)
    write_range(destination, 0, NEW_BLOCK)
    cluster.resume_processes("gateway-1")
    assert get_errno(is_completed, source, cookie, TIMEOUT_SECONDS) == errno.EIO
    assert get_members(cluster) == ("gateway-2", None)

    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    with pytest.raises(nbd.Error):
        write_range(connect_nbd(uris[0]), 0, OLD_BLOCK)
    assert read_range(destination, 0, BLOCK_BYTES) == NEW_BLOCK


@pytest.mark.parametrize("is_write", [False, True], ids=["read", "write"])
def test_request_without_a_quorum_does_not_stall_a_shared_volume(start_cluster, is_write):
    # Three of five servers keep the commit quorum.
    cluster = start_cluster(servers=5, gateways=2)
    source = connect_nbd(cluster.create_and_attach_volume(32 * CHUNK_BYTES))
    destination = connect_nbd(share_volume(cluster))
    servers = set(cluster.locate_replicas(0)[:2])
    offset_bytes = next(
        offset_bytes
        for offset_bytes in range(0, 32 * CHUNK_BYTES, CHUNK_BYTES)
        if not servers <= set(cluster.locate_replicas(offset_bytes))
    )
    write_range(source, offset_bytes, OLD_BLOCK)
    cluster.kill_processes(*servers)
    cookie = start_write(source, 0, NEW_BLOCK) if is_write else source.aio_pread(bytearray(512), 0)
    source.flush()

    destination_cookie = destination.aio_pread(bytearray(512), offset_bytes)
    assert (
        is_completed(destination, destination_cookie, 2 if is_write else TIMEOUT_SECONDS)
        or is_write
    )
    assert read_range(source, offset_bytes, BLOCK_BYTES) == OLD_BLOCK
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-2")
    write_range(source, offset_bytes, NEW_BLOCK)
    cluster.start_processes(*servers)
    assert is_completed(source, cookie, TIMEOUT_SECONDS)


def test_slow_read_completes_while_the_other_side_writes(start_cluster):
    cluster = start_cluster(servers=3, gateways=2, disks=1, server_argument="--throttle-disks")
    source = connect_nbd(cluster.create_and_attach_volume(2 * VOLUME_BYTES))
    data = OLD_BLOCK * (VOLUME_BYTES // BLOCK_BYTES)
    write_range(source, 0, data)
    destination = connect_nbd(share_volume(cluster))
    # The read takes over a second, and a handover waits 300 ms for one that does not advance.
    for name in ("server-1", "server-2", "server-3"):
        cluster.get_disk_paths(name)[0].with_suffix(".throttle").write_text(str(8 * MIB))
    time.sleep(STALL_SECONDS)
    buffer = bytearray(VOLUME_BYTES)
    cookie = destination.aio_pread(buffer, 0)

    def write_and_poll_read():
        write_range(source, VOLUME_BYTES, NEW_BLOCK)
        return is_completed(destination, cookie, 0.02)

    wait_until(write_and_poll_read, "the read completes")
    assert buffer == data


def test_read_that_waits_for_an_erased_replica_does_not_stall_the_other_side(start_cluster):
    cluster = start_cluster(gateways=2, disks=1, partitions=256)
    source = connect_nbd(cluster.create_and_attach_volume(256 * CHUNK_BYTES))
    dead_name, erased_name, _ = cluster.locate_replicas(0)
    offset = next(
        offset
        for offset in range(0, 256 * CHUNK_BYTES, CHUNK_BYTES)
        if not {dead_name, erased_name} & set(cluster.locate_replicas(offset))
    )
    write_range(source, 0, OLD_BLOCK)
    destination = connect_nbd(share_volume(cluster))
    cluster.kill_processes(dead_name, erased_name)
    wipe_disks(cluster.get_disk_paths(erased_name))
    cluster.try_start_processes(erased_name)
    buffer = bytearray(BLOCK_BYTES)
    cookie = source.aio_pread(buffer, 0)
    # Six handovers would double the timeout for a slow read to 19 s.
    for _ in range(8):
        for handle in (destination, source):
            start_time = time.monotonic()
            read_range(handle, offset, BLOCK_BYTES)
            assert time.monotonic() - start_time < TAKEOVER_SECONDS
    assert not source.aio_command_completed(cookie)


def test_destination_that_has_only_read_writes_without_monitors(migration):
    cluster, _, destination_uri = migration
    destination = connect_nbd(destination_uri)
    read_range(destination, 0, BLOCK_BYTES)
    cluster.kill_processes("monitor-1")
    write_range(destination, 0, NEW_BLOCK)
    assert read_range(destination, 0, BLOCK_BYTES) == NEW_BLOCK


def test_repeated_migrate_keeps_connections_and_both_sides_see_a_resize(migration):
    cluster, *uris = migration
    handle = connect_nbd(uris[1])
    assert share_volume(cluster) == uris[1]
    write_range(handle, 0, OLD_BLOCK)
    cluster.run_kobalt("volume", "resize", "disk", "--size", 2 * VOLUME_BYTES)
    wait_until(
        lambda: all(connect_nbd(uri).get_size() == 2 * VOLUME_BYTES for uri in uris),
        "both gateways state the new size",
    )
    write_range(connect_nbd(uris[0]), VOLUME_BYTES, NEW_BLOCK)
    assert read_range(connect_nbd(uris[1]), VOLUME_BYTES, BLOCK_BYTES) == NEW_BLOCK


def test_snapshot_export_is_read_only_and_survives_a_restart(start_cluster, signal_number):
    cluster = start_cluster(servers=3)
    writer = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    write_range(writer, 0, OLD_BLOCK)
    uris = {}
    for name in ("kept", "detached", "deleted"):
        cluster.run_kobalt("snapshot", "create", f"disk@{name}")
        uris[name] = cluster.attach_volume(f"disk@{name}")
    write_range(writer, 0, NEW_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk@detached")
    assert cluster.run_refused("volume", "detach", "disk@detached")
    cluster.kill_processes("gateway-1", signal_number=signal_number)
    cluster.run_kobalt("snapshot", "delete", "disk@deleted")
    cluster.start_processes("gateway-1")

    handle = wait_for_export(uris["kept"])
    assert handle.is_read_only()
    handle.set_strict_mode(0)
    for request, argument in ((handle.pwrite, NEW_BLOCK), (handle.trim, 512), (handle.zero, 512)):
        assert get_errno(request, argument, 0) == errno.EPERM
    assert read_range(handle, 0, BLOCK_BYTES) == OLD_BLOCK
    for name in ("detached", "deleted"):
        with pytest.raises(nbd.Error):
            connect_nbd(uris[name])


@pytest.mark.parametrize("is_shared_first", [True, False], ids=["shared first", "written first"])
def test_repeated_write_does_not_revert_a_later_one(start_cluster, is_shared_first):
    # Three of five servers keep the commit quorum that `attach --migrate` needs.
    cluster = start_cluster(servers=5, gateways=2)
    source = connect_nbd(cluster.create_and_attach_volume(32 * CHUNK_BYTES))
    replicas = [set(cluster.locate_replicas(index * CHUNK_BYTES)) for index in range(32)]
    index = next(index for index in range(1, 32) if len(replicas[index] - replicas[index - 1]) == 1)
    # Without these servers, only the first of the two blocks at `offset_bytes` has a quorum.
    servers = [*(replicas[index] - replicas[index - 1]), min(replicas[index] & replicas[index - 1])]
    offset_bytes = index * CHUNK_BYTES - BLOCK_BYTES
    if is_shared_first:
        share_volume(cluster)
    cluster.kill_processes(*servers)
    cookies = [start_write(source, offset_bytes, OLD_BLOCK * 2)]
    wait_until(
        lambda: read_range(source, offset_bytes, BLOCK_BYTES) == OLD_BLOCK, "the write is visible"
    )
    cookies.append(start_write(source, offset_bytes, NEW_BLOCK))
    destination = connect_nbd(share_volume(cluster))

    cluster.pause_processes("gateway-1")
    cluster.start_processes(*servers)
    # The read makes the destination take over, if that is allowed.
    is_completed(destination, destination.aio_pread(nbd.Buffer(512), 0), TAKEOVER_SECONDS)
    cluster.resume_processes("gateway-1")
    assert all(is_completed(source, cookie, TIMEOUT_SECONDS) for cookie in cookies)
    assert read_range(source, offset_bytes, BLOCK_BYTES) == NEW_BLOCK
