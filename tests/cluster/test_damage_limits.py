"""Damage beyond the number of findings that a server reports (DATA-238)."""

import random

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, TIMEOUT_SECONDS, wait_until
from disk_faults import flip_bits
from verified_load import OLD_BLOCK, connect_nbd, is_completed, start_write, write_range

# A server used to track this many damaged chunks.
LOST_CHUNK_COUNT = 4096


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
    (path,) = cluster.get_disk_paths("server-1")
    assert flip_bits([path], lambda _, block: block == repairable_block) == 1

    cluster.run_kobalt("scrub")
    wait_until(
        lambda: repairable_block in path.read_bytes(),
        "server-1 has repaired the last chunk",
        timeout_seconds=4 * TIMEOUT_SECONDS,
    )
