"""Blocks that only a lost index page referenced."""

import os
import random
import struct

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, KIB, MIB, wait_until
from verified_load import connect_nbd

CHUNK_COUNT = 100
ARCHIVE_GENERATION = 1
VOLUME_GENERATION = 2
INDEX_ENTRY = struct.Struct("<16xI4xHHH2x")


def find_index_pages(contents, generation):
    def is_index_page(offset):
        entries = list(INDEX_ENTRY.iter_unpack(contents[offset : offset + 4 * INDEX_ENTRY.size]))
        return entries == [(generation, entries[0][1] + index, 1, 2) for index in range(4)]

    first_offset = len(contents) // 16 + 256 * KIB
    return list(filter(is_index_page, range(first_offset, len(contents), BLOCK_BYTES)))


@pytest.mark.full
def test_deleted_volume_is_freed_beside_a_damaged_index_page_of_the_archive(start_cluster):
    """PROMISE-121."""
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=8, index_cache="64K")
    # The second attach gives the volume's entries another generation than the archive's.
    cluster.create_and_attach_volume(CHUNK_COUNT * CHUNK_BYTES)
    cluster.run_kobalt("volume", "detach", "disk")
    handle = connect_nbd(cluster.attach_volume("disk"))
    # Each change of the catalog extends the archive.
    for index in range(600):
        cluster.create_volume(f"{index}-{'x' * 50}", CHUNK_BYTES)
    # Scattered writes make the store move its index entries into pages.
    for block_index in range(80):
        for chunk_index in range(CHUNK_COUNT):
            offset = chunk_index * CHUNK_BYTES + block_index * BLOCK_BYTES
            handle.pwrite(random.randbytes(BLOCK_BYTES), offset)
    handle.shutdown()
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.wait_until_healthy()
    cluster.stop_processes("server-1")
    (path,) = cluster.get_disk_paths("server-1")
    contents = path.read_bytes()
    with path.open("r+b") as disk:
        for generation in (VOLUME_GENERATION, ARCHIVE_GENERATION):
            offsets = find_index_pages(contents, generation)
            assert offsets, f"no index page has generation={generation}"
            for offset in offsets:
                os.pwrite(disk.fileno(), random.randbytes(16), offset + 40)
    cluster.try_start_processes("server-1")
    cluster.run_kobalt("scrub", "--wait")
    cluster.run_kobalt("volume", "delete", "disk")
    for entry in cluster.query_json("disk", "list"):
        cluster.run_kobalt("disk", "undrain", entry["id"], check=False)

    def is_space_freed():
        return all(entry["used_bytes"] < 2 * MIB for entry in cluster.query_json("disk", "list"))

    wait_until(is_space_freed, "the deleted volume's blocks are freed")
