"""Clusters that run out of space."""

import errno
import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, GIB, MIB, TIMEOUT_SECONDS, wait_until
from verified_load import (
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    wait_for_export,
    write_range,
)

DISK_BYTES = 128 * MIB


def try_write(handle, offset_bytes, data):
    """Returns False if the cluster is full."""
    try:
        write_range(handle, offset_bytes, data)
    except nbd.Error as error:
        if error.errnum != errno.ENOSPC:
            raise
        return False
    return True


def fill_cluster(handle):
    """Writes consecutive mebibytes until one is refused, and returns the acknowledged ones."""
    pieces = []
    while try_write(handle, len(pieces) * MIB, data := random.randbytes(MIB)):
        pieces.append(data)
    return pieces


def verify_pieces(handle, pieces):
    for index, expected in enumerate(pieces):
        is_equal = read_range(handle, index * MIB, MIB) == expected
        assert is_equal, f"wrong data at offset={index * MIB}"


@pytest.fixture
def full_cluster(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size=DISK_BYTES)
    uri = cluster.create_and_attach_volume(GIB)
    pieces = fill_cluster(connect_nbd(uri))
    assert len(pieces) * MIB > DISK_BYTES / 2
    return cluster, uri, pieces


def test_full_cluster_restarts_and_serves_reads_overwrites_and_discards(full_cluster):
    cluster, uri, pieces = full_cluster
    cluster.wait_for_problem("full")
    cluster.kill_processes(*cluster.get_names("server", "gateway"))
    cluster.start_processes()
    handle = wait_for_export(uri)
    verify_pieces(handle, pieces)

    for index in range(len(pieces)):
        pieces[index] = random.randbytes(MIB)
        write_range(handle, index * MIB, pieces[index])
    verify_pieces(handle, pieces)

    handle.trim(32 * MIB, 0)
    pieces[:32] = [bytes(MIB)] * 32
    wait_until(lambda: try_write(handle, GIB - MIB, b"x" * MIB), "the discard frees space")
    verify_pieces(handle, pieces)
    cluster.check_replicas_identical()


def test_overwrites_and_discards_do_not_stall_on_a_full_cluster(full_cluster):
    _, uri, pieces = full_cluster
    handle = connect_nbd(uri)
    completion_times = [time.monotonic()]
    for index in 3 * list(range(len(pieces))):
        write_range(handle, index * MIB, pieces[index])
        completion_times.append(time.monotonic())
    for index in range(len(pieces)):
        handle.trim(MIB, index * MIB)
        completion_times.append(time.monotonic())
    assert max(end - start for start, end in itertools.pairwise(completion_times)) < 2


def test_deleting_a_volume_frees_its_space(full_cluster):
    cluster, _, pieces = full_cluster
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.run_kobalt("volume", "delete", "disk")
    wait_until(lambda: cluster.get_status()["used_bytes"] < 3 * 8 * MIB, "the space is freed")
    handle = connect_nbd(cluster.create_and_attach_volume(GIB))
    assert read_range(handle, 0, BLOCK_BYTES) == bytes(BLOCK_BYTES)
    assert len(fill_cluster(handle)) >= 0.9 * len(pieces)


def test_reads_overwrites_and_discards_succeed_with_one_replica_full_and_one_down(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="256M", partitions=256)
    cluster.run_dev("add", "--servers=1", "--disk-size=96M")
    cluster.run_kobalt("server", "remove", 3)
    cluster.expected_exits.add("server-3")
    cluster.wait_until_healthy()
    pieces = [random.randbytes(MIB) for _ in range(128)]
    uri = cluster.create_and_attach_volume(len(pieces) * MIB)
    handle = connect_nbd(uri)
    for index, piece in enumerate(pieces):
        write_range(handle, index * MIB, piece)
    cluster.kill_processes("server-1", "gateway-1")
    cluster.start_processes("gateway-1")
    handle = wait_for_export(uri)
    verify_pieces(handle, pieces)
    for index in range(0, len(pieces), CHUNK_BYTES // MIB):
        write_range(handle, index * MIB, block := random.randbytes(BLOCK_BYTES))
        pieces[index] = block + pieces[index][BLOCK_BYTES:]

    # With the freed space, the full replica fetches the data of which it had only the versions.
    for index in range(96):
        handle.trim(MIB, index * MIB)
        pieces[index] = bytes(MIB)
    cluster.start_processes("server-1")
    cluster.wait_until_healthy()
    verify_pieces(handle, pieces)
    (path,) = cluster.get_disk_paths("server-4")
    has_last_block = pieces[-1][-BLOCK_BYTES:] in path.read_bytes()
    assert has_last_block


def test_writes_that_a_full_replica_refuses_just_after_an_attach_stay_readable(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="256M", partitions=256)
    cluster.run_dev("add", "--servers=1", "--disk-size=96M")
    cluster.run_kobalt("server", "remove", 3)
    cluster.expected_exits.add("server-3")
    cluster.wait_until_healthy()
    filler = connect_nbd(cluster.create_and_attach_volume(96 * MIB, "filler"))
    for index in range(96):
        write_range(filler, index * MIB, random.randbytes(MIB))
    wait_until(lambda: cluster.list_servers()["server-4"]["disks"][0]["is_full"], "a disk is full")
    pieces = [random.randbytes(MIB) for _ in range(32)]
    uri = cluster.create_and_attach_volume(len(pieces) * MIB)
    # The servers do not hear of the attachment's generation meanwhile.
    cluster.pause_processes(*cluster.get_names("monitor"))
    handle = connect_nbd(uri)
    for index, piece in enumerate(pieces):
        write_range(handle, index * MIB, piece)
    cluster.resume_processes(*cluster.get_names("monitor"))
    cluster.run_kobalt("snapshot", "create", "filler@1")
    cluster.kill_processes("server-1", "gateway-1")
    cluster.start_processes("gateway-1")
    verify_pieces(wait_for_export(uri), pieces)


def test_read_of_refused_writes_succeeds_with_one_replica_full_and_one_down(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size=DISK_BYTES, partitions=16)
    os.truncate(cluster.get_disk_paths("server-1")[0], 4 * DISK_BYTES)
    wait_until(lambda: cluster.list_servers()["server-1"]["weight"] > 256, "the disk has grown")
    offsets = range(0, 8 * CHUNK_BYTES, MIB)
    handle = connect_nbd(cluster.create_and_attach_volume(offsets.stop))
    fill_cluster(connect_nbd(cluster.create_and_attach_volume(GIB, "filler")))
    cluster.kill_processes("server-3")
    block = random.randbytes(BLOCK_BYTES)
    for cookie in [start_write(handle, offset, block * (MIB // BLOCK_BYTES)) for offset in offsets]:
        with pytest.raises(nbd.Error, match="ENOSPC"):
            is_completed(handle, cookie, TIMEOUT_SECONDS)
    buffers = [bytearray(MIB) for _ in offsets]
    cookies = list(map(handle.aio_pread, buffers, offsets))
    # A read whose merge does not fit waits. An error raises an exception.
    deadline = time.monotonic() + 15
    pending_cookies = [
        cookie
        for cookie in cookies
        if not is_completed(handle, cookie, max(deadline - time.monotonic(), 0))
    ]
    cluster.start_processes("server-3")
    assert all(is_completed(handle, cookie, TIMEOUT_SECONDS) for cookie in pending_cookies)
    # A refused write is atomic only per block.
    data = b"".join(buffers)
    blocks = {data[offset : offset + BLOCK_BYTES] for offset in range(0, len(data), BLOCK_BYTES)}
    is_correct = blocks <= {block, bytes(BLOCK_BYTES)}
    assert is_correct
    is_stable = all(read_range(handle, offset, MIB) == data[offset:][:MIB] for offset in offsets)
    assert is_stable


def test_overwrites_succeed_on_a_full_cluster_while_a_snapshot_is_deleted(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size=DISK_BYTES, partitions=16)
    offsets = range(0, 1024 * CHUNK_BYTES, CHUNK_BYTES)
    block = random.randbytes(BLOCK_BYTES)
    handle = connect_nbd(cluster.create_and_attach_volume(offsets.stop))
    write_range(handle, MIB, block * 256)
    cluster.run_kobalt("snapshot", "create", "disk@old")
    for offset in offsets:
        write_range(handle, offset, block * 16)
    fill_cluster(connect_nbd(cluster.create_and_attach_volume(GIB, "filler")))
    with ThreadPoolExecutor() as executor:
        deletion = executor.submit(cluster.run_kobalt, "snapshot", "delete", "disk@old")
        for index in itertools.count():
            for offset in offsets:
                write_range(handle, offset + index % 16 * BLOCK_BYTES, block)
            if index >= 16 and deletion.done():
                break
        deletion.result()


@pytest.mark.parametrize("name", ["disk", "clone"])
def test_discards_of_parts_of_shared_blocks_succeed_on_a_full_cluster(start_cluster, name):
    cluster = start_cluster(servers=3, disks=1, disk_size=DISK_BYTES, partitions=16)
    original = random.randbytes(64 * BLOCK_BYTES)
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    write_range(handle, 0, original)
    cluster.run_kobalt("snapshot", "create", "disk@base")
    if name == "clone":
        cluster.run_kobalt("volume", "clone", "disk@base", name)
        handle = connect_nbd(cluster.attach_volume(name))
    fill_cluster(connect_nbd(cluster.create_and_attach_volume(GIB, "filler")))

    cluster.wait_until_healthy()
    cluster.stop_processes("server-3")
    expected = bytearray(original)
    for offset in range(512, len(original), BLOCK_BYTES):
        handle.trim(1024, offset)
        expected[offset : offset + 1024] = bytes(1024)
    cluster.start_processes("server-3")
    cluster.wait_until_healthy()
    assert not try_write(handle, MIB, b"x" * 512)
    snapshot = connect_nbd(cluster.attach_volume("disk@base"))
    is_correct = read_range(handle, 0, len(original)) == expected
    is_snapshot_intact = read_range(snapshot, 0, len(original)) == original
    assert is_correct
    assert is_snapshot_intact


def test_replica_catches_up_after_partial_discards_have_used_their_reserve(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size=DISK_BYTES, partitions=16)
    expected = bytearray(random.randbytes(CHUNK_BYTES))
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    write_range(handle, 0, bytes(expected))
    cluster.run_kobalt("snapshot", "create", "disk@base")
    fill_cluster(connect_nbd(cluster.create_and_attach_volume(GIB, "filler")))

    def discard_block_prefixes():
        for offset in range(0, CHUNK_BYTES, BLOCK_BYTES):
            handle.trim(512, offset)
            expected[offset : offset + 512] = bytes(512)

    cluster.wait_until_healthy()
    cluster.stop_processes("server-3")
    with pytest.raises(nbd.Error, match="ENOSPC"):
        discard_block_prefixes()
    cluster.start_processes("server-3")
    cluster.wait_until_healthy()
    cluster.stop_processes("server-1")
    size_bytes = (expected.rindex(bytes(512)) // BLOCK_BYTES + 1) * BLOCK_BYTES
    is_correct = read_range(handle, 0, size_bytes) == expected[:size_bytes]
    assert is_correct


def test_rebuild_that_does_not_fit_waits_until_space_is_added(start_cluster):
    cluster = start_cluster(servers=4, disks=1, disk_size=DISK_BYTES, rebuild_delay="2s")
    cluster.create_volume("unused", GIB)
    handle = connect_nbd(cluster.create_and_attach_volume(GIB))
    pieces = fill_cluster(handle)
    cluster.kill_processes("server-1")
    cluster.wait_for_problem("no rebuild starts: .* add servers")
    verify_pieces(handle, pieces)
    cluster.run_kobalt("volume", "delete", "unused")

    cluster.run_dev("add", "--servers", 4)
    cluster.wait_until_replaced("server-1")
    cluster.check_replicas_identical()
    verify_pieces(handle, pieces)
