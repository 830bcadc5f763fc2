"""The separation of racks."""

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES
from known_bug import check_symptom_absent, create_written_volume, mark_known_bug

CHUNK_COUNT = 200


@mark_known_bug("PROMISE-15", is_strict=False)
def test_drain_keeps_racks_apart_below_85_percent(start_cluster):
    cluster = start_cluster(servers=6, racks=3, disks=1, disk_size="128M", partitions=1024)
    (disk,) = cluster.list_servers()["server-1"]["disks"]
    block_count = int(0.81 * disk["capacity_bytes"]) // CHUNK_COUNT // BLOCK_BYTES
    create_written_volume(cluster, CHUNK_COUNT * CHUNK_BYTES, "disk", block_count * BLOCK_BYTES)
    cluster.wait_until_healthy()
    cluster.run_kobalt("server", "drain", 1)
    cluster.wait_until_replaced("server-1")
    problems = "; ".join(cluster.get_status()["problems"])
    check_symptom_absent("in one rack" not in problems, problems)
