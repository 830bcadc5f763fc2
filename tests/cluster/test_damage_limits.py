"""Damage beyond the number of findings that a server reports (DATA-238)."""

import random

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, TIMEOUT_SECONDS, wait_until
from disk_faults import flip_bits
from verified_load import OLD_BLOCK, connect_nbd, is_completed, start_write, write_range

# Release 0.3.0 tracked 4096 damaged chunks.
LOST_CHUNK_COUNT = 4200


@pytest.mark.full
def test_chunks_without_a_good_copy_delay_the_repair_of_no_other(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=1)
    handle = connect_nbd(cluster.create_and_attach_volume((LOST_CHUNK_COUNT + 1) * CHUNK_BYTES))
    offsets = range(0, LOST_CHUNK_COUNT * CHUNK_BYTES, CHUNK_BYTES)
    for cookie in [start_write(handle, offset, OLD_BLOCK) for offset in offsets]:
        assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    repairable_block = random.randbytes(BLOCK_BYTES)
    write_range(handle, offsets.stop, repairable_block)
    cluster.wait_until_healthy()
    for name in cluster.get_names("server"):
        flip_bits(cluster.get_disk_paths(name), lambda _, block: block == OLD_BLOCK)
    for cookie in [handle.aio_pread(bytearray(BLOCK_BYTES), offset) for offset in offsets]:
        with pytest.raises(nbd.Error):
            is_completed(handle, cookie, TIMEOUT_SECONDS)

    # The read finds the damage on both running servers.
    cluster.stop_processes("server-3")
    paths = [*cluster.get_disk_paths("server-1"), *cluster.get_disk_paths("server-2")]
    assert flip_bits(paths, lambda _, block: block == repairable_block) == len(paths)
    cookie = handle.aio_pread(bytearray(BLOCK_BYTES), offsets.stop)
    assert not is_completed(handle, cookie, 1)
    cluster.start_processes("server-3")
    wait_until(
        lambda: all(repairable_block in path.read_bytes() for path in paths),
        "both servers have repaired the last chunk",
    )
