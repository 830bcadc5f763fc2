"""A write that was never acknowledged has reached the only replica with room for it (DATA-104)."""

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, MIB, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from test_awaited_members import delete_position_files
from test_capacity import try_write
from test_damaged_rebuilds import corrupt_block
from test_scrub import list_findings
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    wait_for_export,
)

# It exceeds the reserve of the small disks, and spares the chunk's first block.
STRAY_DATA = NEW_BLOCK * (CHUNK_BYTES // BLOCK_BYTES - 1)


def store_stray_write(start_cluster):
    """Returns the cluster and the volume's URI.

    Servers 1 and 2 are full, and only server 4 has the write. They and the gateway do not run.
    """
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=16)
    cluster.run_dev("add", "--servers", 1, "--disk-size", "256M")
    cluster.run_kobalt("server", "drain", 3)
    cluster.wait_until_replaced("server-3")
    cluster.wait_until_healthy()
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    filler = connect_nbd(cluster.create_and_attach_volume(256 * MIB, "filler"))
    data = OLD_BLOCK * 16
    assert not all(try_write(filler, offset, data) for offset in range(0, 256 * MIB, len(data)))
    cluster.kill_processes("server-1", "server-2")
    handle = connect_nbd(uri)
    start_write(handle, BLOCK_BYTES, STRAY_DATA)
    (path,) = cluster.get_disk_paths("server-4")

    def has_stored_write():
        handle.poll(0)
        return path.read_bytes().count(NEW_BLOCK) * BLOCK_BYTES >= len(STRAY_DATA)

    wait_until(has_stored_write, "server-4 stores the write")
    cluster.kill_processes("gateway-1")
    cluster.stop_processes("server-4")
    return cluster, uri


def restart_machines(cluster):
    delete_position_files(cluster)
    cluster.try_start_processes()


@pytest.mark.parametrize("is_damaged", [False, True])
def test_write_with_one_copy_destroys_no_block(start_cluster, is_damaged):
    cluster, uri = store_stray_write(start_cluster)
    restart_machines(cluster)
    handle = wait_for_export(uri)
    cookie = handle.aio_pread(bytearray(BLOCK_BYTES), 0)
    has_read = is_completed(handle, cookie, 3 * STALL_SECONDS)
    if is_damaged:
        corrupt_block(cluster, ["server-4"], NEW_BLOCK)
    cluster.run_kobalt("volume", "detach", "filler")
    cluster.run_kobalt("volume", "delete", "filler")

    def has_read_completed():
        if any(kind == "undecided_write" for kind, *_ in list_findings(cluster)):
            cluster.run_kobalt("damage", "accept-loss", "disk", "--confirm-data-loss", check=False)
        return is_completed(handle, cookie, STALL_SECONDS)

    if not has_read:
        wait_until(has_read_completed, "the chunk serves", timeout_seconds=2 * TIMEOUT_SECONDS)
    data = read_range(handle, BLOCK_BYTES, len(STRAY_DATA))
    blocks = {
        bytes(data[start : start + BLOCK_BYTES]) for start in range(0, len(data), BLOCK_BYTES)
    }
    assert blocks <= {NEW_BLOCK, bytes(BLOCK_BYTES)}
