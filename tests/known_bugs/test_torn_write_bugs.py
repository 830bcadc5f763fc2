"""Chunks with a torn write."""

import time

from dev_cluster import CHUNK_BYTES, STALL_SECONDS
from known_bug import check_symptom_absent, mark_known_bug, try_write
from test_last_commit import DISK_BYTES, damage_last_write
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, wait_for_export, write_range


# The write is not torn if the server commits again before it is killed.
@mark_known_bug("HANG-86", is_strict=False)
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
    outcome = try_write(connect_nbd(cluster.attach_volume("disk")), 0)
    check_symptom_absent(outcome == "ok", f"the write is {outcome}")
