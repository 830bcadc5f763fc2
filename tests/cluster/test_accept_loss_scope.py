"""`accept-loss` with named partitions changes nothing else."""

import re

from dev_cluster import MIB, wait_until
from disk_steps import count_formats, get_command_line, run_server


def test_invalid_partition_does_not_override_the_commit_quorum(start_cluster):
    cluster = start_cluster(servers=3, disks=1, partitions=16)
    cluster.create_volume("disk", MIB)
    cluster.kill_processes("server-2", "server-3")
    cluster.wait_for_problem("no commit quorum")
    error = cluster.run_refused("cluster", "accept-loss", 9999, "--confirm-data-loss")
    assert "is not below partition_count" in error
    cluster.start_processes("server-2", "server-3")
    assert cluster.query_json("volume", "info", "disk")["is_clean"]


def test_named_partition_is_accepted_after_a_restart_of_the_leader(start_cluster):
    cluster = start_cluster(servers=3, disks=1, partitions=16)
    cluster.create_volume("disk", MIB)
    cluster.kill_processes("server-2", "server-3")
    cluster.wait_for_problem("no commit quorum")
    cluster.kill_processes("monitor-1")
    cluster.try_start_processes("monitor-1", "--timeout=1s")
    cluster.accept_loss(5)


def test_disk_with_other_stalled_partitions_is_not_released(start_cluster, start_load):
    cluster = start_cluster(servers=3, partitions=64)
    load = start_load(cluster.create_and_attach_volume(32 * MIB))
    load.stop_workers()
    cluster.wait_until_healthy()
    command_line = get_command_line(cluster, "server-1")
    path = cluster.get_disk_paths("server-1")[0]
    format_count = count_formats(cluster)
    cluster.stop_processes("server-1")
    path.rename(path.with_suffix(".moved"))
    with run_server(command_line, cluster.directory / "logs/server-1.log"):
        cluster.wait_for_problem("server 1: disk .* is offline")
        cluster.kill_processes("server-2", "server-3")
        wait_until(lambda: cluster.get_status()["up_server_count"] == 1, "two servers are down")
        cluster.wait_for_problem("no commit quorum")
        partition_id = next(
            candidate_id
            for candidate_id in range(64)
            if "1 of them have no copy"
            in cluster.run_refused("cluster", "accept-loss", candidate_id)
        )
        error = cluster.run_refused(
            "cluster", "accept-loss", partition_id, "--give-up=1,2,3", "--confirm-data-loss"
        )
        assert "no server can take partition" in error
        path.with_suffix(".moved").rename(path)
        cluster.try_start_processes("server-2", "server-3")
        cluster.wait_until_healthy()
        load.verify_volume()
        assert count_formats(cluster) == format_count


def test_status_prints_the_command_for_two_lost_servers(start_cluster, start_load):
    cluster = start_cluster(servers=6, disks=1, partitions=16)
    load = start_load(cluster.create_and_attach_volume(32 * MIB))
    load.stop_workers()
    cluster.wait_until_healthy()
    rows = cluster.query_json("map", "show")["partitions"]
    lost_ids = sorted(rows[0][:2])
    stalled_ids = [index for index, row in enumerate(rows) if set(lost_ids) <= set(row)]
    cluster.kill_processes(*(f"server-{server_id}" for server_id in lost_ids))
    cluster.wait_for_problem("0 of the partitions have no other copy")

    status_text = cluster.run_kobalt("status").stdout
    arguments = re.search("`kobalt (.*--confirm-data-loss)`", status_text)[1]
    assert arguments == (
        f"cluster accept-loss {' '.join(map(str, stalled_ids))} "
        f"--give-up {lost_ids[0]},{lost_ids[1]} --confirm-data-loss"
    )
    cluster.run_kobalt(*arguments.split())
    load.verify_volume()
    assert "--give-up" not in cluster.run_kobalt("status").stdout
