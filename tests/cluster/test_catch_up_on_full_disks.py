"""A server catches up on a full cluster although it divides its partitions differently."""

import nbd
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, TIMEOUT_SECONDS, wait_until
from disk_steps import list_disks
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, is_completed, read_range, start_write

# So many that no disk exceeds the mean by 4%, at which its server would balance anyway.
CHUNK_COUNT = 2048
CHUNK_OFFSETS = range(0, CHUNK_COUNT * CHUNK_BYTES, CHUNK_BYTES)
PIECE_BYTES = 8 * BLOCK_BYTES


def count_refusals(handle, start_request):
    """Starts a request at the offset of each chunk, and counts those that fail with ENOSPC."""
    errors = []
    for first_index in range(0, CHUNK_COUNT, 64):
        for cookie in [start_request(offset) for offset in CHUNK_OFFSETS[first_index:][:64]]:
            try:
                assert is_completed(handle, cookie, TIMEOUT_SECONDS)
            except nbd.Error as error:
                errors.append(error.errno)
    assert set(errors) <= {"ENOSPC"}
    return len(errors)


def test_server_equalizes_its_full_disks_to_catch_up(start_cluster):
    cluster = start_cluster(servers=3, disks=2, disk_size="128M", partitions=4096)
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_OFFSETS.stop))
    path = cluster.get_disk_paths("server-3")[0]
    disk_id = list_disks(cluster)[path]["id"]
    cluster.run_kobalt("disk", "drain", disk_id)
    wait_until(lambda: list_disks(cluster)[path]["partition_count"] == 0, "the disk is empty")
    cluster.run_kobalt("disk", "undrain", disk_id)
    wait_until(
        lambda: list_disks(cluster)[path]["partition_count"] > 2000, "it has other partitions"
    )

    def write_pieces(offset_in_chunk, data):
        return count_refusals(
            handle, lambda offset: start_write(handle, offset + offset_in_chunk, data)
        )

    assert write_pieces(0, OLD_BLOCK) == 0
    cluster.run_kobalt("snapshot", "create", "disk@base")
    cluster.wait_until_healthy()
    cluster.stop_processes("server-3")
    offset_in_chunk = PIECE_BYTES
    while write_pieces(offset_in_chunk, NEW_BLOCK * 8) < CHUNK_COUNT:
        offset_in_chunk += PIECE_BYTES
    # Partial discards of shared blocks fill the other servers' disks to 93.5%.
    assert count_refusals(handle, lambda offset: handle.aio_trim(512, offset)) > 0

    cluster.start_processes("server-3")
    cluster.wait_until_healthy()
    cluster.stop_processes("server-1")
    for offset in CHUNK_OFFSETS[::16]:
        assert read_range(handle, offset + PIECE_BYTES, BLOCK_BYTES) == NEW_BLOCK
