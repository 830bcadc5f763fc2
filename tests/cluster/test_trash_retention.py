"""The trash's clock during outages."""

import time

from dev_cluster import CHUNK_BYTES

RETENTION_SECONDS = 40


def test_retention_does_not_run_without_a_commit_quorum(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16)
    cluster.create_volume("disk", CHUNK_BYTES)
    cluster.run_kobalt("volume", "trash", "disk", "--retention", f"{RETENTION_SECONDS}s")
    cluster.pause_processes("server-1", "server-2")
    time.sleep(RETENTION_SECONDS + 2)
    cluster.resume_processes("server-1", "server-2")
    cluster.wait_until_healthy()
    cluster.run_kobalt("volume", "restore", "disk")
    assert cluster.query_json("volume", "info", "disk")["name"] == "disk"
