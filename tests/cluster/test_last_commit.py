"""Damage to the commit that a disk made last before a crash."""

import time

from dev_cluster import (
    BLOCK_BYTES,
    CHUNK_BYTES,
    STALL_SECONDS,
    TIMEOUT_SECONDS,
    wait_until,
)
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    wait_for_export,
    write_range,
)

DISK_BYTES = 64 << 20
# See docs/reference/disk-format.md.
LOG_OFFSETS = range(32 * BLOCK_BYTES, 32 * BLOCK_BYTES + DISK_BYTES // 16, BLOCK_BYTES)
LOG_POSITION_FIELD = slice(40, 48)


def lose_last_commit(cluster):
    """Kills all processes, and takes NEW_BLOCK's commit from server-1. Returns the volume's URI.

    Only server-2 then has NEW_BLOCK.
    """
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    handle = connect_nbd(uri)
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.kill_processes("server-3")
    time.sleep(STALL_SECONDS)
    cluster.kill_processes("monitor-1")
    (path,) = cluster.get_disk_paths("server-1")
    previous_contents = path.read_bytes()
    write_range(handle, 0, NEW_BLOCK)
    cluster.kill_processes("server-1", "server-2", "gateway-1")
    path.write_bytes(previous_contents)
    return uri


def damage_last_write(path):
    """Zeroes NEW_BLOCK, and the commits that confirm its commit."""
    image = bytearray(path.read_bytes().replace(NEW_BLOCK, bytes(BLOCK_BYTES)))

    def get_log_position(offset):
        return int.from_bytes(image[offset : offset + BLOCK_BYTES][LOG_POSITION_FIELD], "little")

    end_offset = max(LOG_OFFSETS, key=get_log_position) + BLOCK_BYTES
    image[end_offset : LOG_OFFSETS.stop] = bytes(LOG_OFFSETS.stop - end_offset)
    path.write_bytes(image)


def test_only_the_chunk_of_a_damaged_last_commit_waits_for_its_other_holder(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size=DISK_BYTES, partitions=16)
    uri = cluster.create_and_attach_volume(2 * CHUNK_BYTES)
    handle = connect_nbd(uri)
    write_range(handle, 0, OLD_BLOCK)
    write_range(handle, CHUNK_BYTES, OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.kill_processes("server-3", "monitor-1")
    # The servers finish the monitor's last requests, so that the write is the last mutation.
    time.sleep(STALL_SECONDS)
    write_range(handle, 0, NEW_BLOCK)
    cluster.kill_processes("server-1", "server-2", "gateway-1")
    damage_last_write(*cluster.get_disk_paths("server-1"))
    cluster.try_start_processes("monitor-1", "server-1", "server-3", "gateway-1")

    handle = wait_for_export(uri)
    assert read_range(handle, CHUNK_BYTES, BLOCK_BYTES) == OLD_BLOCK
    assert not is_completed(handle, handle.aio_pread(bytearray(BLOCK_BYTES), 0), STALL_SECONDS)
    wait_until(lambda: "torn write" in str(cluster.get_status()), "the status names the cause")
    wait_until(lambda: cluster.get_status()["partitions"]["stalled"] == 1, "one partition stalls")
    cluster.start_processes("server-2")
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK
    cluster.wait_until_healthy()


def test_lost_last_commit_waits_for_its_other_holder_after_a_process_crash(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size=DISK_BYTES, partitions=16)
    uri = lose_last_commit(cluster)
    cluster.try_start_processes("monitor-1", "server-1", "server-3", "gateway-1")
    handle = wait_for_export(uri)
    block = bytearray(BLOCK_BYTES)
    cookie = handle.aio_pread(block, 0)
    assert not is_completed(handle, cookie, STALL_SECONDS)
    cluster.kill_processes("server-1")
    cluster.try_start_processes("server-1")
    assert not is_completed(handle, cookie, STALL_SECONDS)
    cluster.start_processes("server-2")
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    assert block == NEW_BLOCK
    cluster.wait_until_healthy()


def test_write_after_a_rollback_replaces_a_torn_write(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size=DISK_BYTES, partitions=16)
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    handle = connect_nbd(uri)
    write_range(handle, 0, OLD_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    cluster.wait_until_healthy()
    cluster.kill_processes("server-3", "monitor-1")
    time.sleep(STALL_SECONDS)
    write_range(handle, 0, NEW_BLOCK)
    cluster.kill_processes("server-1", "server-2", "gateway-1")
    damage_last_write(*cluster.get_disk_paths("server-1"))
    cluster.try_start_processes("monitor-1", "server-1", "server-3", "gateway-1")
    wait_for_export(uri).shutdown()
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.run_kobalt("snapshot", "rollback", "disk@first")
    handle = connect_nbd(cluster.attach_volume("disk"))
    assert read_range(handle, 0, BLOCK_BYTES) == OLD_BLOCK
    later_block = b"l" * BLOCK_BYTES
    write_range(handle, 0, later_block)
    cluster.start_processes("server-2")
    cluster.check_replicas_identical()
    assert read_range(handle, 0, BLOCK_BYTES) == later_block
