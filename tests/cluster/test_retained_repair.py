"""DATA-229: a copy that is never merged still repairs blocks of the same version."""

from dev_cluster import BLOCK_BYTES, MIB, wait_until
from disk_faults import flip_bits
from transfer_support import write_volume

BLOCKS = [bytes([value]) * BLOCK_BYTES for value in (0x11, 0x22, 0x33)]


def test_superseded_copy_repairs_only_the_blocks_that_it_has_in_their_version(start_cluster):
    cluster = start_cluster(servers=7, disks=1, disk_size="64M", partitions=1, rebuild_delay="3s")
    cluster.create_volume("disk", MIB)
    write_volume(cluster, "disk", 0, BLOCKS[0] + BLOCKS[1])
    cluster.wait_until_healthy()
    replaced_name, survivor_name, _ = cluster.locate_replicas(0)
    cluster.stop_processes(replaced_name)
    write_volume(cluster, "disk", BLOCK_BYTES, BLOCKS[2])
    cluster.wait_until_replaced(replaced_name)
    cluster.wait_until_healthy()
    cluster.stop_processes(*cluster.get_replica_names() - {survivor_name})
    paths = cluster.get_disk_paths(survivor_name)
    assert flip_bits(paths, lambda _, block: block in (BLOCKS[0], BLOCKS[2])) >= 2
    cluster.try_start_processes(replaced_name, "--timeout=3s")
    wait_until(lambda: cluster.get_status().get("up_server_count") == 5, "5 servers are up")
    cluster.accept_loss()

    def list_damaged_ranges():
        findings = cluster.query_json("damage", "list")
        return [(finding["offset_bytes"], finding["size_bytes"]) for finding in findings]

    wait_until(
        lambda: list_damaged_ranges() == [(BLOCK_BYTES, BLOCK_BYTES)],
        "only the block that the replaced server has missed stays damaged",
    )
    write_volume(cluster, "disk", BLOCK_BYTES, BLOCKS[2])
    assert cluster.export_contents("disk").startswith(BLOCKS[0] + BLOCKS[2])
