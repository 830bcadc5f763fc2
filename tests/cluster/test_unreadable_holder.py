"""One replica loses an acknowledged write, while the other holder briefly cannot read it."""

import contextlib
import time

import nbd
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS
from test_awaited_members import SETTINGS, delete_position_files
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    wait_for_export,
    write_range,
)


def overwrite_block(path, offset, block):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(block)


def test_lost_write_does_not_revert_during_a_read_outage(start_cluster):
    cluster = start_cluster(servers=3, **SETTINGS)
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    handle = connect_nbd(uri)
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.kill_processes("server-3")
    time.sleep(STALL_SECONDS)
    cluster.kill_processes("monitor-1")
    (lossy_path,) = cluster.get_disk_paths("server-1")
    previous_contents = lossy_path.read_bytes()
    write_range(handle, 0, NEW_BLOCK)
    # server-2 confirms its commit meanwhile.
    time.sleep(STALL_SECONDS)
    cluster.kill_processes("server-1", "gateway-1")
    cluster.stop_processes("server-2")
    lossy_path.write_bytes(previous_contents)
    delete_position_files(cluster)
    (holder_path,) = cluster.get_disk_paths("server-2")
    offset = holder_path.read_bytes().index(NEW_BLOCK)
    overwrite_block(holder_path, offset, bytes(BLOCK_BYTES))
    cluster.try_start_processes("monitor-1", "server-1", "server-2", "server-3", "gateway-1")
    handle = wait_for_export(uri)
    block = bytearray(BLOCK_BYTES)
    # The read may wait or fail during the outage.
    with contextlib.suppress(nbd.Error):
        is_completed(handle, handle.aio_pread(block, 0), 4 * STALL_SECONDS)
    assert block != OLD_BLOCK

    overwrite_block(holder_path, offset, NEW_BLOCK)
    cluster.wait_until_healthy()
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK
