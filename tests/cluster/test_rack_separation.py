"""The separation of racks in a nearly full cluster."""

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, wait_until
from verified_load import OLD_BLOCK, connect_nbd, write_range

CHUNK_COUNT = 200


def test_drain_keeps_racks_apart_below_85_percent(start_cluster):
    cluster = start_cluster(servers=6, racks=3, disks=1, disk_size="128M", partitions=1024)
    (disk,) = cluster.list_servers()["server-1"]["disks"]
    block_count = int(0.81 * disk["capacity_bytes"]) // CHUNK_COUNT // BLOCK_BYTES
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_COUNT * CHUNK_BYTES))
    for chunk_index in range(CHUNK_COUNT):
        write_range(handle, chunk_index * CHUNK_BYTES, OLD_BLOCK * block_count)
    cluster.wait_until_healthy()
    cluster.run_kobalt("server", "drain", 1)
    cluster.wait_until_replaced("server-1")
    wait_until(
        lambda: "in one rack" not in "; ".join(cluster.get_status()["problems"]),
        "no partition shares a rack",
    )
    cluster.wait_until_healthy()
    assert "in one rack" not in "; ".join(cluster.get_status()["problems"])
    for server in cluster.list_servers().values():
        assert all(each["used_bytes"] < 0.85 * each["capacity_bytes"] for each in server["disks"])
