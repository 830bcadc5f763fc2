"""Discards of whole blocks on a full cluster."""

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, MIB
from known_bug import check_symptom_absent, mark_known_bug
from test_discards_on_full_cluster import (
    attach_clone,
    detach_clone,
    discard_odd_blocks,
    fill_with_discards,
    start_unequal_cluster,
)
from verified_load import OLD_BLOCK, connect_nbd, read_range

CLONE_COUNT = 16


def exhaust_reserve(start_cluster):
    """Returns the cluster, the size of its clones, and their names."""
    cluster, size_bytes = start_unequal_cluster(start_cluster)
    handles = {f"late-{n}": attach_clone(cluster, f"late-{n}") for n in range(CLONE_COUNT)}

    def discard_some_blocks(clone_index):
        """From some time on, the second replica accepts these and the first does not."""
        for handle in handles.values() if clone_index == 17 else []:
            discard_odd_blocks(handle, size_bytes, stride_bytes=4 * BLOCK_BYTES)

    fill_with_discards(cluster, size_bytes, discard_some_blocks)
    for name, handle in handles.items():
        discard_odd_blocks(handle, size_bytes)
        detach_clone(cluster, name, handle)
    return cluster, size_bytes, list(handles)


@pytest.mark.full
@mark_known_bug("HANG-232", is_strict=False)
def test_refused_discards_are_readable_beyond_the_reserve(start_cluster):
    cluster, size_bytes, names = exhaust_reserve(start_cluster)
    failure_count = 0
    for name in names:
        handle = connect_nbd(cluster.attach_volume(name))
        for offset in range(0, size_bytes, 4 * MIB):
            assert read_range(handle, offset, BLOCK_BYTES) == OLD_BLOCK
            try:
                read_range(handle, offset, 64 * BLOCK_BYTES)
            except nbd.Error:
                failure_count += 1
    check_symptom_absent(failure_count == 0, f"{failure_count} reads of discarded blocks fail")


@pytest.mark.full
@mark_known_bug("HANG-402", is_strict=False)
def test_deletion_beyond_the_reserve_needs_only_two_servers(start_cluster):
    cluster, _, names = exhaust_reserve(start_cluster)
    cluster.kill_processes("server-3")
    deletion = cluster.run_kobalt("volume", "delete", names[0], check=False)
    check_symptom_absent(deletion.returncode == 0, deletion.stderr)
