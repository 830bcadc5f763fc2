"""A write that was never acknowledged is damaged on the only replica that has stored it."""

import time

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS, wait_until
from test_awaited_members import SETTINGS, delete_position_files
from test_damaged_rebuilds import corrupt_block
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    read_range,
    start_write,
    wait_for_export,
    write_range,
)


def read_after_damaged_stray_write(start_cluster, has_power_cut, trusts_flushes=False):
    """Returns the NBD handle and the block, which is None if its read fails with EIO."""
    cluster = start_cluster(servers=3, **SETTINGS)
    if trusts_flushes:
        cluster.config_path.write_text("trust_flushes = true\n" + cluster.config_path.read_text())
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    handle = connect_nbd(uri)
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.kill_processes("server-2", "server-3")
    start_write(handle, 0, NEW_BLOCK)
    (path,) = cluster.get_disk_paths("server-1")
    wait_until(lambda: NEW_BLOCK in path.read_bytes(), "server-1 stores the write")
    # It confirms its commit meanwhile.
    time.sleep(STALL_SECONDS)
    cluster.kill_processes("gateway-1")
    cluster.stop_processes("server-1")
    corrupt_block(cluster, ["server-1"], NEW_BLOCK)
    if has_power_cut:
        delete_position_files(cluster)
    cluster.try_start_processes("server-1", "server-2", "server-3", "gateway-1")
    handle = wait_for_export(uri)
    try:
        return handle, read_range(handle, 0, BLOCK_BYTES)
    except nbd.Error as error:
        if error.errno != "EIO":
            raise
        return handle, None


@pytest.mark.parametrize("has_power_cut", [False, True])
def test_old_block_survives_if_the_other_replicas_have_lost_nothing(start_cluster, has_power_cut):
    _, block = read_after_damaged_stray_write(
        start_cluster, has_power_cut, trusts_flushes=has_power_cut
    )
    assert block == OLD_BLOCK


def test_block_is_usable_once_it_is_overwritten(start_cluster):
    handle, _ = read_after_damaged_stray_write(start_cluster, has_power_cut=True)
    write_range(handle, 0, NEW_BLOCK)
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK
