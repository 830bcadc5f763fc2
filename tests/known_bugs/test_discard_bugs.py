"""Discards of whole blocks on a full cluster."""

import os
import random

from dev_cluster import BLOCK_BYTES, GIB, MIB, TIMEOUT_SECONDS, wait_until
from disk_steps import list_disks
from known_bug import (
    SMALL_CLUSTER,
    check_symptom_absent,
    mark_known_bug,
    try_read,
    wait_for_request,
)
from verified_load import OLD_BLOCK, connect_nbd, write_range

QUEUE_DEPTH = 64


def discard_odd_blocks(handle, size_bytes):
    """Returns whether a discard has failed with ENOSPC."""
    offsets = list(range(BLOCK_BYTES, size_bytes, 2 * BLOCK_BYTES))
    random.shuffle(offsets)
    outcomes = set()
    for index in range(0, len(offsets), QUEUE_DEPTH):
        batch = offsets[index : index + QUEUE_DEPTH]
        cookies = [handle.aio_trim(BLOCK_BYTES, offset) for offset in batch]
        outcomes |= {wait_for_request(handle, cookie, TIMEOUT_SECONDS) for cookie in cookies}
    assert outcomes <= {"ok", "ENOSPC"}
    return "ENOSPC" in outcomes


@mark_known_bug("HANG-232")
def test_clone_serves_reads_after_its_discards_have_filled_the_cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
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
    for index in range(60):
        name = f"clone-{index}"
        cluster.run_kobalt("volume", "clone", "image@base", name)
        handle = connect_nbd(cluster.attach_volume(name))
        is_full = discard_odd_blocks(handle, size_bytes)
        handle.shutdown()
        cluster.run_kobalt("volume", "detach", name)
        if is_full:
            break
    handle = connect_nbd(cluster.attach_volume(name))
    for offset in range(0, size_bytes, MIB):
        outcome = try_read(handle, offset)
        check_symptom_absent(outcome == "ok", f"the read at offset={offset} is {outcome}")
