"""The gateway's NBD server as libnbd sees it."""

import errno
import itertools
import os
import random
import re
import signal
import stat
import subprocess
import time

import nbd
import pytest
from dev_cluster import (
    BLOCK_BYTES,
    CHUNK_BYTES,
    GIB,
    KIB,
    MIB,
    STALL_SECONDS,
    TIMEOUT_SECONDS,
    wait_until,
)
from gateway_support import choose_tcp_address, get_socket_path, start_gateway
from test_migration import close_connection
from verified_load import (
    connect_nbd,
    get_errno,
    is_completed,
    read_range,
    start_write,
    wait_for_export,
    write_range,
)

VOLUME_BYTES = 4 * GIB
HOLE = nbd.STATE_HOLE | nbd.STATE_ZERO


@pytest.fixture
def uri(start_cluster):
    return start_cluster(servers=3).create_and_attach_volume(VOLUME_BYTES)


def get_data_ranges(handle, size_bytes):
    """Returns the (offset, size) of each maximal range that block status reports as data."""
    entries = []
    while (offset := sum(entries[::2])) < size_bytes:
        handle.block_status(size_bytes - offset, offset, lambda _c, _o, e, _r: entries.extend(e))
    ranges, offset = [], 0
    for size, state in zip(entries[::2], entries[1::2], strict=True):
        assert state in (0, HOLE)
        if state == 0:
            first = ranges.pop()[0] if ranges and sum(ranges[-1]) == offset else offset
            ranges.append((first, offset + size - first))
        offset += size
    return ranges


def test_handshake_describes_the_export(uri):
    assert stat.S_IMODE(get_socket_path(uri).stat().st_mode) & 0o077 == 0
    handle = nbd.NBD()
    handle.set_opt_mode(True)
    handle.set_full_info(True)
    handle.connect_uri(uri)
    names, contexts = [], []
    handle.opt_list(lambda name, _description: names.append(name))
    handle.opt_list_meta_context(contexts.append)
    assert (names, contexts) == (["disk"], [nbd.CONTEXT_BASE_ALLOCATION, "kobalt:thin"])

    handle.set_export_name("other")
    handle.opt_go()
    assert handle.get_protocol() == "newstyle-fixed"
    assert handle.get_canonical_export_name() == "disk"
    assert handle.get_size() == VOLUME_BYTES
    size_kinds = (nbd.SIZE_MINIMUM, nbd.SIZE_PREFERRED, nbd.SIZE_MAXIMUM)
    assert [handle.get_block_size(kind) for kind in size_kinds] == [1, 4 * KIB, 32 * MIB]
    assert handle.get_structured_replies_negotiated()
    for feature in ("flush", "fua", "trim", "zero", "fast_zero", "df", "multi_conn"):
        assert getattr(handle, f"can_{feature}")(), feature


def test_data_round_trips_in_every_kind_of_session(uri):
    for handshake_flags, is_structured in [(3, True), (3, False), (1, True), (0, False)]:
        handle = nbd.NBD()
        handle.set_handshake_flags(handshake_flags)
        handle.set_request_structured_replies(is_structured)
        handle.connect_uri(uri)
        for offset, size in [(512, 512), (CHUNK_BYTES - 1024, 5120), (VOLUME_BYTES - 512, 512)]:
            data = random.randbytes(size)
            handle.pwrite(data, offset, nbd.CMD_FLAG_FUA)
            assert handle.pread(size, offset) == data
        handle.flush()
        handle.shutdown()


def test_pipelined_requests_of_the_maximum_size(uri):
    handle = connect_nbd(uri)
    writes = {512 + index * 32 * MIB: random.randbytes(32 * MIB) for index in range(4)}
    cookies = [start_write(handle, offset, data) for offset, data in writes.items()]
    assert all(is_completed(handle, cookie, TIMEOUT_SECONDS) for cookie in cookies)

    buffers = {offset: nbd.Buffer(32 * MIB) for offset in writes}
    other = connect_nbd(uri)
    cookies = [other.aio_pread(buffer, offset) for offset, buffer in buffers.items()]
    assert all(is_completed(other, cookie, TIMEOUT_SECONDS) for cookie in cookies)
    assert all(buffers[offset].to_bytearray() == data for offset, data in writes.items())


def test_concurrent_sector_writes_to_one_block_all_take_effect(uri):
    handles = [connect_nbd(uri) for _ in range(8)]
    for _ in range(20):
        sectors = [random.randbytes(512) for _ in handles]
        cookies = [start_write(h, index * 512, sectors[index]) for index, h in enumerate(handles)]
        assert all(map(is_completed, handles, cookies, [TIMEOUT_SECONDS] * len(handles)))
        assert read_range(handles[0], 0, BLOCK_BYTES) == b"".join(sectors)


def test_requests_of_any_alignment_are_served(uri):
    handle = connect_nbd(uri)
    base = CHUNK_BYTES - 2 * BLOCK_BYTES
    expected = bytearray(4 * BLOCK_BYTES)
    for _ in range(20):
        bounds = sorted(random.sample(range(len(expected)), 30))
        cookies = []
        for start, end in itertools.pairwise(bounds):
            if random.random() < 0.7:
                expected[start:end] = random.randbytes(end - start)
                cookies.append(start_write(handle, base + start, expected[start:end]))
            else:
                expected[start:end] = bytes(end - start)
                flags = random.choice([0, nbd.CMD_FLAG_NO_HOLE])
                cookies.append(handle.aio_zero(end - start, base + start, flags=flags))
        assert all(is_completed(handle, cookie, TIMEOUT_SECONDS) for cookie in cookies)
        assert read_range(handle, base + 1, len(expected) - 2) == expected[1:-1]


def test_block_status_follows_writes_trims_and_zeros(uri):
    handle = connect_nbd(uri)
    assert get_data_ranges(handle, 32 * MIB) == []
    write_range(handle, 3 * MIB, b"x" * 3 * MIB)
    handle.trim(MIB, 4 * MIB)
    handle.zero(BLOCK_BYTES + 512, 3 * MIB)
    handle.zero(MIB, 20 * MIB, nbd.CMD_FLAG_NO_HOLE)
    assert get_data_ranges(handle, 32 * MIB) == [
        (3 * MIB + BLOCK_BYTES, MIB - BLOCK_BYTES),
        (5 * MIB, MIB),
        (20 * MIB, MIB),
    ]
    assert read_range(handle, 3 * MIB + BLOCK_BYTES, 1024) == bytes(512) + b"x" * 512

    handle.trim(2 * GIB - 512, 0)
    assert get_data_ranges(handle, 32 * MIB) == []
    assert read_range(handle, 0, 32 * MIB) == bytes(32 * MIB)


def test_invalid_requests_fail_and_the_session_continues(uri):
    handle = connect_nbd(uri)
    handle.set_strict_mode(0)
    assert get_errno(handle.pread, 0, 1) == errno.EINVAL
    assert get_errno(handle.pread, 512, VOLUME_BYTES) == errno.EINVAL
    assert get_errno(handle.pread, 32 * MIB + 512, 0) == errno.EOVERFLOW
    assert get_errno(handle.pwrite, b"x" * 1024, VOLUME_BYTES - 512) == errno.ENOSPC
    assert get_errno(handle.pwrite, b"x" * 512, 0, 1 << 9) == errno.EINVAL
    assert get_errno(handle.trim, 512, VOLUME_BYTES) == errno.EINVAL
    assert get_errno(handle.cache, 512, 0) == errno.EINVAL
    assert handle.pread(512, 0) == handle.pread(512, VOLUME_BYTES - 512) == bytes(512)


def test_disconnecting_client_gets_its_replies_while_another_connects(start_cluster):
    cluster = start_cluster(servers=3)
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    handle = connect_nbd(uri)
    servers = cluster.get_names("server")
    cluster.pause_processes(*servers)
    data = random.randbytes(BLOCK_BYTES)
    cookie = start_write(handle, 0, data)
    # libnbd shuts down its sending side after the request to disconnect.
    handle.aio_disconnect()
    other = connect_nbd(uri)
    cluster.resume_processes(*servers)
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    assert read_range(other, 0, BLOCK_BYTES) == data


def test_connection_continues_after_a_restart_in_the_middle_of_requests(start_cluster):
    cluster = start_cluster(servers=3)
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    reader, writer = connect_nbd(uri), connect_nbd(uri)
    data = random.randbytes(8 * MIB)
    write_range(writer, 0, data)
    # Neither handle is polled, so the reply and the payload stop when their sockets are full.
    buffer = nbd.Buffer(len(data))
    cookies = {reader: reader.aio_pread(buffer, 0), writer: start_write(writer, GIB, data)}
    for _ in range(2):
        cluster.stop_processes("gateway-1")
        cluster.start_processes("gateway-1")
    assert all(is_completed(handle, cookie, TIMEOUT_SECONDS) for handle, cookie in cookies.items())
    assert buffer.to_bytearray() == read_range(reader, GIB, len(data)) == data


def test_connection_survives_a_sigterm_while_the_next_gateway_starts(start_cluster):
    cluster = start_cluster(servers=3)
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    data = random.randbytes(BLOCK_BYTES)
    write_range(handle, 0, data)
    cluster.stop_processes("gateway-1")
    log = next(cluster.directory.rglob("gateway-1.log")).read_text()
    holder_pid = int(re.search(r"pid=(\d+) holds", log)[1])
    # The next gateway cannot finish starting while the process that holds the socket is paused.
    os.kill(holder_pid, signal.SIGSTOP)
    with start_gateway(cluster.config_path, "--name=gateway-1") as gateway:
        time.sleep(STALL_SECONDS)
        gateway.terminate()
        time.sleep(1)
        os.kill(holder_pid, signal.SIGCONT)
        gateway.wait(TIMEOUT_SECONDS)
    cluster.start_processes("gateway-1")
    assert read_range(handle, 0, BLOCK_BYTES) == data


@pytest.mark.parametrize("connection_count", [1, 2])
def test_restart_repeats_no_write_over_a_later_one(start_cluster, connection_count):
    cluster = start_cluster(servers=5, partitions=64)
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    handles = [connect_nbd(uri) for _ in range(connection_count)]
    replicas = (set(cluster.locate_replicas(index * CHUNK_BYTES)) for index in itertools.count())
    index, (first, second) = next(
        (index, pair)
        for index, pair in enumerate(itertools.pairwise(replicas), 1)
        if len(pair[0] & pair[1]) == 2
    )
    # Without these servers, only the first block of the earlier write has a quorum.
    servers = [*(second - first), min(first & second)]
    offset = index * CHUNK_BYTES - BLOCK_BYTES
    earlier, later = b"e" * BLOCK_BYTES, b"l" * BLOCK_BYTES
    cluster.kill_processes(*servers)
    cookie = start_write(handles[0], offset, 2 * earlier)
    wait_until(lambda: read_range(handles[0], offset, BLOCK_BYTES) == earlier, "it is visible")
    write_range(handles[-1], offset, later)

    cluster.stop_processes("gateway-1")
    cluster.start_processes("gateway-1", *servers)
    with pytest.raises(nbd.Error):
        is_completed(handles[0], cookie, TIMEOUT_SECONDS)
    reader = handles[1] if connection_count > 1 else connect_nbd(uri)
    assert read_range(reader, offset, BLOCK_BYTES) == later


def test_tcp_export_serves_one_connection_and_survives_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(servers=3)
    cluster.create_volume("disk", 8 * MIB)
    address = choose_tcp_address(cluster)
    uri = cluster.attach_volume("disk", "--tcp", address)
    assert re.fullmatch(f"nbd://{address}/[0-9a-f]{{32}}", uri)
    image = tmp_path / "image"
    image.write_bytes(random.randbytes(8 * MIB))
    for command in (["convert", "-n", "-O", "raw"], ["compare"]):
        subprocess.run(["qemu-img", *command, image, uri], check=True, timeout=TIMEOUT_SECONDS)

    handle = connect_nbd(uri)
    assert not handle.can_multi_conn()
    with pytest.raises(nbd.Error):
        connect_nbd(uri)
    write_range(handle, 0, b"x" * BLOCK_BYTES)

    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    handle = connect_nbd(uri)
    assert read_range(handle, 0, BLOCK_BYTES) == b"x" * BLOCK_BYTES
    handle.shutdown()
    fenced_uri, uri = uri, cluster.attach_volume("disk", "--force", "--tcp", address)
    assert get_errno(connect_nbd, fenced_uri) == errno.ENOENT
    connect_nbd(uri).shutdown()

    cluster.run_kobalt("volume", "detach", "disk")
    connect_nbd(cluster.attach_volume("disk"))
    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    assert get_errno(connect_nbd, uri) == errno.ECONNREFUSED


def test_unusable_tcp_address_leaves_the_volume_detached(start_cluster):
    cluster = start_cluster(servers=3)
    cluster.create_volume("disk", 8 * MIB)
    used_address = cluster.read_config()["monitor_addresses"][0]
    for address, expected_text in [
        (used_address, "already in use"),
        ("localhost:10809", "expected IP:PORT"),
        ("127.0.0.1:0", "expected IP:PORT"),
        ("127.0.0.1:00", "expected IP:PORT"),
    ]:
        assert expected_text in cluster.run_refused("volume", "attach", "disk", "--tcp", address)
    assert not cluster.query_json("volume", "info", "disk")["holder"]


def test_gateway_accepts_connections_after_a_restart_without_a_commit_quorum(
    start_cluster, signal_number
):
    cluster = start_cluster(servers=3)
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    data = random.randbytes(BLOCK_BYTES)
    write_range(connect_nbd(uri), 0, data)
    cluster.kill_processes("server-1", "server-2")
    cluster.kill_processes("gateway-1", signal_number=signal_number)
    cluster.start_processes("gateway-1")
    handle = wait_for_export(uri)
    cookie = start_write(handle, BLOCK_BYTES, data)
    assert not is_completed(handle, cookie, 1)
    cluster.start_processes("server-1")
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    assert read_range(handle, 0, 2 * BLOCK_BYTES) == 2 * data


@pytest.mark.parametrize("is_orphaned", [False, True], ids=["open", "orphaned"])
def test_discard_holds_only_the_chunks_without_a_quorum(start_cluster, is_orphaned):
    cluster = start_cluster(servers=5, partitions=64, rebuild_delay="10m")
    uri = cluster.create_and_attach_volume(32 * CHUNK_BYTES)
    offsets = range(0, 32 * CHUNK_BYTES, CHUNK_BYTES)
    servers = set(cluster.locate_replicas(0)[:2])
    serving = [offset for offset in offsets if not servers <= set(cluster.locate_replicas(offset))]
    discarder, handle = connect_nbd(uri), connect_nbd(uri)
    old, new = b"o" * BLOCK_BYTES, b"n" * BLOCK_BYTES
    for offset in offsets:
        write_range(discarder, offset, old)
    cluster.kill_processes(*servers)
    cookie = discarder.aio_trim(32 * CHUNK_BYTES, 0)
    assert not is_completed(discarder, cookie, 1)
    if is_orphaned:
        close_connection(discarder)
    for offset in serving:
        write_range(handle, offset, new)

    cluster.start_processes(*servers)
    if not is_orphaned:
        assert is_completed(discarder, cookie, TIMEOUT_SECONDS)
        assert all(read_range(handle, offset, BLOCK_BYTES) != old for offset in offsets)
        return
    write_range(handle, 0, new)
    # A detach waits for the discard.
    cluster.run_kobalt("volume", "detach", "disk")
    handle = connect_nbd(cluster.attach_volume("disk"))
    assert all(read_range(handle, offset, BLOCK_BYTES) == new for offset in [0, *serving])


@pytest.mark.full
def test_tcp_client_that_pauses_with_unread_replies_keeps_its_connection(start_cluster):
    cluster = start_cluster(servers=3)
    cluster.create_volume("disk", 32 * MIB)
    handle = connect_nbd(cluster.attach_volume("disk", "--tcp", choose_tcp_address(cluster)))
    cookie = handle.aio_pread(bytearray(32 * MIB), 0)
    # Longer than the 30 s after which a vanished client's connection is closed.
    time.sleep(40)
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)


def test_write_before_a_disconnect_survives_a_gateway_restart(start_cluster):
    cluster = start_cluster(servers=3)
    uri = cluster.create_and_attach_volume(MIB)
    handle = connect_nbd(uri)
    cluster.stop_processes("gateway-1")
    data = os.urandom(BLOCK_BYTES)
    cookie = start_write(handle, 0, data)
    handle.aio_disconnect(0)
    # The process that holds the connection polls it every 100 ms.
    time.sleep(0.5)
    cluster.start_processes("gateway-1")
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    assert read_range(connect_nbd(uri), 0, BLOCK_BYTES) == data
