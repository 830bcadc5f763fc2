"""Discards of whole blocks on a full cluster."""

import errno
import os
import random

import nbd
from dev_cluster import BLOCK_BYTES, GIB, MIB, TIMEOUT_SECONDS, wait_until
from disk_steps import list_disks
from verified_load import OLD_BLOCK, connect_nbd, is_completed, read_range, write_range

QUEUE_DEPTH = 64


def is_refused(handle, cookie):
    """Waits for a request, and returns whether it has failed with ENOSPC."""
    try:
        assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    except nbd.Error as error:
        if error.errnum != errno.ENOSPC:
            raise
        return True
    return False


def discard_odd_blocks(handle, size_bytes, stride_bytes=2 * BLOCK_BYTES):
    """Returns whether a discard has failed with ENOSPC."""
    offsets = list(range(BLOCK_BYTES, size_bytes, stride_bytes))
    random.shuffle(offsets)
    outcomes = set()
    for index in range(0, len(offsets), QUEUE_DEPTH):
        batch = offsets[index : index + QUEUE_DEPTH]
        cookies = [handle.aio_trim(BLOCK_BYTES, offset) for offset in batch]
        outcomes |= {is_refused(handle, cookie) for cookie in cookies}
    return True in outcomes


def start_unequal_cluster(start_cluster):
    """Returns the cluster, and the size of the image that fills 90% of its smallest disk."""
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16)
    handle = connect_nbd(cluster.create_and_attach_volume(GIB, "image"))
    data = OLD_BLOCK * 16
    size_bytes = int(0.9 * cluster.query_json("status")["capacity_bytes"] / 3)
    size_bytes -= size_bytes % len(data)
    for offset in range(0, size_bytes, len(data)):
        write_range(handle, offset, data)
    cluster.run_kobalt("snapshot", "create", "image@base")

    def grow_disk(name, disk_bytes):
        (path,) = cluster.get_disk_paths(name)
        capacity_bytes = list_disks(cluster)[path]["capacity_bytes"]
        os.truncate(path, disk_bytes)
        wait_until(lambda: list_disks(cluster)[path]["capacity_bytes"] > capacity_bytes, "it grows")

    # With unequal disks, the replicas of a chunk refuse different discards.
    grow_disk("server-2", 132 * MIB)
    grow_disk("server-3", 192 * MIB)
    return cluster, size_bytes


def attach_clone(cluster, name):
    cluster.run_kobalt("volume", "clone", "image@base", name)
    return connect_nbd(cluster.attach_volume(name))


def detach_clone(cluster, name, handle):
    handle.shutdown()
    cluster.run_kobalt("volume", "detach", name)


def fill_with_discards(cluster, size_bytes, before_clone=lambda _index: None):
    """Returns the name of the first clone in which a discard has failed."""
    for index in range(60):
        before_clone(index)
        name = f"clone-{index}"
        handle = attach_clone(cluster, name)
        is_full = discard_odd_blocks(handle, size_bytes)
        detach_clone(cluster, name, handle)
        if is_full:
            return name
    raise AssertionError("no discard has failed")


def test_clone_serves_reads_after_its_discards_have_filled_the_cluster(start_cluster):
    """HANG-232."""
    cluster, size_bytes = start_unequal_cluster(start_cluster)
    handle = connect_nbd(cluster.attach_volume(fill_with_discards(cluster, size_bytes)))
    for offset in range(0, size_bytes, MIB):
        assert read_range(handle, offset, BLOCK_BYTES) == OLD_BLOCK
