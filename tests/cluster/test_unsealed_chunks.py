"""Chunks whose seal, after a gateway's crash, waits for the only good copy of a block."""

import random

import nbd
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, TIMEOUT_SECONDS, wait_until
from test_damaged_rebuilds import OPTIONS, corrupt_block, write_block_with_one_good_copy
from test_flatten import create_clone
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    wait_for_export,
    write_range,
)


def crash_gateway(cluster, handle):
    """Returns a new connection to the export of `handle`."""
    uri = handle.get_uri()
    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    return wait_for_export(uri)


def read_with_timeout(handle, offset_bytes, size_bytes):
    data = bytearray(size_bytes)
    assert is_completed(handle, handle.aio_pread(data, offset_bytes), TIMEOUT_SECONDS)
    return data


def list_extents(handle):
    """Returns the size and flags of the first chunk's extents, in one flat list."""
    entries = []
    cookie = handle.aio_block_status(
        CHUNK_BYTES, 0, lambda _context, _offset, extents, _error: entries.extend(extents)
    )
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    return entries


def test_block_status_reports_data_until_the_chunk_is_sealed(start_cluster):
    cluster = start_cluster(**OPTIONS)
    handle, good_name, expected = write_block_with_one_good_copy(cluster)
    handle = crash_gateway(cluster, handle)
    assert list_extents(handle) == [CHUNK_BYTES, 0]

    cluster.start_processes(good_name)
    assert read_with_timeout(handle, 0, BLOCK_BYTES) == expected
    hole_flags = nbd.STATE_HOLE | nbd.STATE_ZERO
    exact_extents = [BLOCK_BYTES, 0, CHUNK_BYTES - BLOCK_BYTES, hole_flags]
    wait_until(lambda: list_extents(handle) == exact_extents, "block status is exact")


def test_clone_serves_its_own_and_its_origins_intact_blocks(start_cluster):
    cluster = start_cluster(**OPTIONS)
    contents = bytearray(create_clone(cluster, 16 * BLOCK_BYTES))
    handle = connect_nbd(cluster.attach_volume("disk"))
    for offset_bytes in (0, 2 * BLOCK_BYTES):
        write_range(handle, offset_bytes, OLD_BLOCK)
        contents[offset_bytes : offset_bytes + BLOCK_BYTES] = OLD_BLOCK
    cluster.wait_until_healthy()
    good_name, corrupt_name, outdated_name = cluster.locate_replicas(0)
    cluster.stop_processes(outdated_name)
    contents[:BLOCK_BYTES] = random.randbytes(BLOCK_BYTES)
    write_range(handle, 0, bytes(contents[:BLOCK_BYTES]))
    corrupt_block(cluster, [corrupt_name], contents[:BLOCK_BYTES])
    cluster.stop_processes(good_name)
    cluster.start_processes(outdated_name)
    handle = crash_gateway(cluster, handle)

    damaged_read = handle.aio_pread(bytearray(BLOCK_BYTES), 0)
    for first_block, block_count in ((1, 4), (6, 1)):
        offset_bytes, size_bytes = first_block * BLOCK_BYTES, block_count * BLOCK_BYTES
        expected = contents[offset_bytes : offset_bytes + size_bytes]
        assert read_with_timeout(handle, offset_bytes, size_bytes) == expected
    write_range(handle, 8 * BLOCK_BYTES, NEW_BLOCK[:512])
    contents[8 * BLOCK_BYTES : 8 * BLOCK_BYTES + 512] = NEW_BLOCK[:512]
    assert not is_completed(handle, damaged_read, 0)

    cluster.start_processes(good_name)
    assert is_completed(handle, damaged_read, TIMEOUT_SECONDS)
    assert read_with_timeout(handle, 0, len(contents)) == contents
