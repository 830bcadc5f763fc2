"""A write that was never acknowledged has reached the only replica with room for it (DATA-104)."""

import contextlib

import nbd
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
    write_range,
)

# It exceeds the reserve of the small disks, and spares the chunk's first block.
STRAY_DATA = NEW_BLOCK * (CHUNK_BYTES // BLOCK_BYTES - 1)


def send_stray_write(cluster, handle, server_name):
    """Returns the write's cookie once the server has stored its data."""
    cookie = start_write(handle, BLOCK_BYTES, STRAY_DATA)
    (path,) = cluster.get_disk_paths(server_name)

    def has_stored_write():
        handle.poll(0)
        return path.read_bytes().count(NEW_BLOCK) * BLOCK_BYTES >= len(STRAY_DATA)

    wait_until(has_stored_write, f"{server_name} stores the write")
    return cookie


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
    send_stray_write(cluster, handle, "server-4")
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


def test_stray_write_beside_a_full_and_an_absent_replica_waits_and_loses_no_block(start_cluster):
    """DATA-133. The chunk's other blocks are readable meanwhile."""
    cluster, uri = store_stray_write(start_cluster)
    cluster.try_start_processes("server-1", "server-4", "gateway-1", "--timeout=2s")
    handle = wait_for_export(uri)
    assert read_range(handle, 0, BLOCK_BYTES) == bytes(BLOCK_BYTES)
    data = bytearray(len(STRAY_DATA))
    cookie = handle.aio_pread(data, BLOCK_BYTES)
    assert not is_completed(handle, cookie, 2 * STALL_SECONDS)
    assert read_range(connect_nbd(uri), 0, BLOCK_BYTES) == bytes(BLOCK_BYTES)

    corrupt_block(cluster, ["server-4"], NEW_BLOCK)
    cluster.try_start_processes("server-2", "--timeout=2s")
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    for contents in (data, read_range(handle, BLOCK_BYTES, len(STRAY_DATA))):
        starts = range(0, len(contents), BLOCK_BYTES)
        blocks = {bytes(contents[start : start + BLOCK_BYTES]) for start in starts}
        assert blocks <= {NEW_BLOCK, bytes(BLOCK_BYTES)}


def test_failed_write_hides_no_lost_write_of_an_earlier_holder(start_cluster):
    """DATA-160. Server 1 misses the first write, server 4 loses it, and server 5 overwrites it."""
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=16)
    for disk_size in ("68M", "256M"):
        cluster.run_dev("add", "--servers", 1, "--disk-size", disk_size)
    for server_id in (2, 3):
        cluster.run_kobalt("server", "drain", server_id)
        cluster.wait_until_replaced(f"server-{server_id}")
    cluster.wait_until_healthy()
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    filler = connect_nbd(cluster.create_and_attach_volume(256 * MIB, "filler"))
    data = OLD_BLOCK * 64
    full_offset = next(
        offset for offset in range(0, 256 * MIB, len(data)) if not try_write(filler, offset, data)
    )
    # Server 1 was full before these blocks were written.
    filler.trim(MIB + len(data), full_offset - MIB)
    wait_until(lambda: try_write(filler, full_offset - MIB, data), "server-4 has room")
    cluster.run_kobalt("volume", "detach", "filler")

    cluster.kill_processes("monitor-1")
    (path,) = cluster.get_disk_paths("server-4")
    cluster.pause_processes("server-4")
    image = path.read_bytes()
    cluster.resume_processes("server-4")
    # Server 4's reserve will take an arbitrary part of the stray write.
    offsets = range(BLOCK_BYTES, CHUNK_BYTES, 12 * BLOCK_BYTES)
    for offset in offsets:
        write_range(handle, offset, OLD_BLOCK)
    cluster.kill_processes("server-4")
    path.write_bytes(image)
    delete_position_files(cluster)
    cluster.try_start_processes("monitor-1", "--timeout=2s")
    cluster.wait_for_problem("server 4 is down")
    cluster.run_kobalt("volume", "detach", "disk")
    # This process has the position that would expose the lost write.
    cluster.stop_processes("gateway-1")
    cluster.try_start_processes("gateway-1", "--timeout=2s")

    uri = wait_until(
        lambda: cluster.run_kobalt("volume", "attach", "disk", check=False).stdout.strip(),
        "the gateway has the volume",
    )
    handle = connect_nbd(uri)
    cookie = send_stray_write(cluster, handle, "server-5")
    cluster.try_start_processes("server-4", "--timeout=2s")
    with contextlib.suppress(nbd.Error):
        is_completed(handle, cookie, 3 * STALL_SECONDS)
    chunk = bytearray(CHUNK_BYTES)
    cookie = handle.aio_pread(chunk, 0)
    if not is_completed(handle, cookie, 3 * STALL_SECONDS):
        cluster.run_kobalt("volume", "delete", "filler")
        assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    blocks = {bytes(chunk[offset : offset + BLOCK_BYTES]) for offset in offsets}
    assert blocks <= {OLD_BLOCK, NEW_BLOCK}
