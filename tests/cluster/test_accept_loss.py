"""`accept-loss` uses every copy that exists, and reports what it gives up."""

import pytest
from dev_cluster import CHUNK_BYTES, MIB, run_command, wait_until
from disk_steps import count_formats
from verified_load import connect_nbd, read_range

VOLUME_BYTES = 32 * MIB


def test_lost_write_caches_cost_only_the_last_writes(start_cluster, start_load):
    cluster = start_cluster(servers=4, partitions=256)
    idle, busy = (start_load(cluster.create_and_attach_volume(VOLUME_BYTES, name)) for name in "ab")
    idle.stop_workers()
    busy.stop_workers()
    servers = cluster.get_names("server")
    paths = [path for name in servers for path in cluster.get_disk_paths(name)]
    cluster.kill_processes(*servers)
    for path in paths:
        run_command("cp", "--sparse=always", path, path.with_suffix(".durable"))
    durable_contents = bytes(busy.contents)
    cluster.start_processes(*servers)
    busy.overwrite_blocks(range(0, VOLUME_BYTES, CHUNK_BYTES))
    cluster.kill_processes(*servers)
    for path in paths:
        path.with_suffix(".durable").rename(path)
    format_count = count_formats(cluster)
    cluster.try_start_processes(*servers, "--timeout", "3s")
    cluster.wait_for_health("unavailable")

    report = cluster.accept_loss()
    assert (report["emptied_partition_count"], report["salvaged_partition_count"]) == (0, 256)
    cluster.check_replicas_identical()
    idle.verify_volume()
    assert read_range(connect_nbd(busy.uri), 0, VOLUME_BYTES) == durable_contents
    assert count_formats(cluster) == format_count


def test_retained_copy_is_salvaged(start_cluster, start_load):
    cluster = start_cluster(
        servers=5, disks=1, partitions=1, rebuild_delay="3s", server_argument="--throttle-disks"
    )
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    load.stop_workers()
    cluster.wait_until_healthy()
    replaced, *destroyed = replicas = cluster.locate_replicas(0)
    throttles = [
        cluster.get_disk_paths(name)[0].with_suffix(".throttle")
        for name in cluster.get_names("server")
        if name not in replicas
    ]
    for path in throttles:
        path.write_text(str(MIB // 2))
    cluster.kill_processes(replaced)
    cluster.wait_until_replaced(replaced)
    cluster.kill_processes(*destroyed)
    for path in throttles:
        path.unlink()
    cluster.wait_for_health("unavailable")
    assert "1 have only a copy that was still being filled" in cluster.run_refused(
        "cluster", "accept-loss"
    )

    cluster.try_start_processes(replaced, "--timeout", "3s")
    wait_until(lambda: cluster.list_servers()[replaced]["state"] != "down", "the server is back")
    assert cluster.accept_loss()["salvaged_partition_count"] == 1
    load.verify_volume()
    cluster.check_replicas_identical()


def test_retained_copy_of_a_server_that_is_being_removed_is_salvaged(start_cluster, start_load):
    cluster = start_cluster(servers=11, disks=1, disk_size="64M", partitions=64)
    load = start_load(cluster.create_and_attach_volume(CHUNK_BYTES))
    load.stop_workers()
    cluster.wait_until_healthy()
    removed_id, *_ = replica_ids = cluster.query_json("map", "locate", "disk", 0)["replicas"]
    rows = [row for row in cluster.query_json("map", "show")["partitions"] if removed_id in row]
    peer_id = min(set().union(*rows) - set(replica_ids))
    removed = f"server-{removed_id}"

    def wait_for_up_servers(count):
        wait_until(lambda: cluster.get_status().get("up_server_count") == count, f"{count} are up")

    # The partitions that the two share stall, which keeps the removed server in the map.
    cluster.kill_processes(removed, f"server-{peer_id}")
    wait_for_up_servers(9)
    cluster.run_kobalt("server", "remove", removed_id)
    wait_until(lambda: removed not in cluster.locate_replicas(0), "the chunk has moved")
    cluster.kill_processes(*cluster.locate_replicas(0))
    wait_for_up_servers(6)
    cluster.try_start_processes(removed, "--timeout", "3s")
    wait_for_up_servers(7)
    cluster.accept_loss()
    load.verify_volume()


def test_move_target_with_newer_writes_is_merged(start_cluster, start_load):
    cluster = start_cluster(servers=5, disks=1, partitions=1, server_argument="--throttle-disks")
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    load.stop_workers()
    cluster.wait_until_healthy()
    outdated, *destroyed = replicas = cluster.locate_replicas(0)
    throttles = [
        cluster.get_disk_paths(name)[0].with_suffix(".throttle")
        for name in set(cluster.get_names("server")) - set(replicas)
    ]
    for path in throttles:
        path.write_text(str(MIB // 2))
    cluster.run_kobalt("server", "drain", destroyed[0].removeprefix("server-"))
    cluster.wait_for_problem("1 partitions are moving")
    cluster.stop_processes(outdated)
    for path in throttles:
        path.unlink()
    load.overwrite_blocks(range(0, VOLUME_BYTES, CHUNK_BYTES))
    cluster.kill_processes(*destroyed)
    cluster.try_start_processes(outdated, "--timeout", "3s")
    cluster.wait_for_health("unavailable")
    wait_until(lambda: cluster.list_servers()[outdated]["state"] != "down", "the server is back")
    assert cluster.accept_loss()["emptied_partition_count"] == 0
    load.verify_volume()
    cluster.check_replicas_identical()


@pytest.mark.parametrize("is_second_server_new", [False, True])
def test_single_replica_is_copied_to_a_second_host(start_cluster, start_load, is_second_server_new):
    cluster = start_cluster(servers=3, disks=1, partitions=16)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    load.stop_workers()
    cluster.wait_until_healthy()

    def lose_servers(*names):
        cluster.kill_processes(*names)
        wait_until(lambda: cluster.get_status()["up_server_count"] == 1, f"{names} are down")
        cluster.wait_for_problem("no commit quorum")
        cluster.accept_loss()
        cluster.delete_abandoned_copies(*names)

    lose_servers("server-2", "server-3")
    if is_second_server_new:
        cluster.run_dev("add", "--servers=1")
    else:
        cluster.try_start_processes("server-2", "--timeout", "3s")
    wait_until(
        lambda: set(map(len, cluster.query_json("map", "show")["partitions"])) == {2},
        "every partition has two replicas",
    )
    load.overwrite_blocks(range(0, VOLUME_BYTES, CHUNK_BYTES))
    lose_servers("server-1")
    load.verify_volume()
    cluster.start_processes(*cluster.get_names("server"))
    cluster.check_replicas_identical()


def test_loss_is_accepted_right_after_the_commit_quorum_ends(start_cluster, start_load):
    cluster = start_cluster(servers=3, disks=1, partitions=16)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    load.stop_workers()
    cluster.wait_until_healthy()
    # A stopped server is down at once, and counts in the commit quorum for up to 3 s more.
    cluster.stop_processes("server-2", "server-3")
    wait_until(lambda: cluster.get_status()["up_server_count"] == 1, "two servers are down")
    assert cluster.accept_loss()["emptied_partition_count"] == 0
    load.verify_volume()
