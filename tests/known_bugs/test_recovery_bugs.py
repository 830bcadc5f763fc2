"""A confirmed recovery of etcd."""

import contextlib
import fcntl

from dev_cluster import CHUNK_BYTES, wait_until
from known_bug import check_symptom_absent, create_written_volume, mark_known_bug
from test_outdated_map import (
    LATEST_BLOCK,
    OPTIONS,
    cluster,  # noqa: F401
    lose_move_to_new_servers,
    recover_from_witness,
    stop_witness_and_add_servers,
)
from verified_load import connect_nbd, write_range

ACCEPT_LOSS = ("cluster", "accept-loss", "--confirm-data-loss")
TARGET_NAMES = ("server-5", "server-6")


@mark_known_bug("DATA-75", is_strict=False)
def test_servers_that_missed_a_lost_move_return_no_older_data(cluster):  # noqa: F811
    replaced_names = cluster.locate_replicas(0)[:2]
    former_witness = stop_witness_and_add_servers(cluster)
    for name in replaced_names:
        cluster.kill_processes(name)
        cluster.run_kobalt("server", "drain", name.removeprefix("server-"))
        cluster.wait_until_replaced(name)
    write_range(connect_nbd(cluster.attach_volume("disk")), 0, LATEST_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")
    recover_from_witness(cluster, former_witness)
    cluster.try_start_processes(*replaced_names, "--timeout=3s")
    check_symptom_absent(
        cluster.export_contents("disk").startswith(LATEST_BLOCK), "an overwritten block is read"
    )


@mark_known_bug("DATA-86", is_strict=False)
def test_deferred_merge_changes_no_snapshot(cluster):  # noqa: F811
    lose_move_to_new_servers(cluster)
    cluster.stop_processes(*TARGET_NAMES)
    wait_until(lambda: cluster.get_status().get("up_server_count") == 4, "both servers are down")
    cluster.run_kobalt(*ACCEPT_LOSS)
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.attach_volume("disk")
    cluster.run_kobalt("snapshot", "create", "disk@daily")
    expected = cluster.export_contents("disk@daily")
    cluster.start_processes(*TARGET_NAMES)
    wait_until(lambda: cluster.get_status().get("up_server_count") == 6, "all servers are up")
    assert cluster.export_contents("disk@daily") == expected
    cluster.run_kobalt(*ACCEPT_LOSS, check=False)
    check_symptom_absent(cluster.export_contents("disk@daily") == expected, "the snapshot changed")


@mark_known_bug("DATA-87", is_strict=False)
def test_accept_loss_retains_a_lost_move_on_offline_disks(start_cluster):
    cluster = start_cluster(**(OPTIONS | {"disks": 2}), servers=4)  # noqa: F811
    create_written_volume(cluster, CHUNK_BYTES)
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.wait_until_healthy()
    lose_move_to_new_servers(cluster)
    cluster.kill_processes(*TARGET_NAMES)
    with contextlib.ExitStack() as locks:
        paths = [cluster.get_disk_paths(name)[0] for name in TARGET_NAMES]
        for path in paths:
            fcntl.flock(locks.enter_context(path.open()), fcntl.LOCK_EX)
        cluster.try_start_processes(*TARGET_NAMES, "--timeout=3s")
        for path in paths:
            cluster.wait_for_problem(f"disk {path} is offline")
        cluster.run_kobalt(*ACCEPT_LOSS)
    wait_until(
        lambda: "is offline" not in cluster.run_kobalt("status", check=False).stdout,
        "both disks are online",
    )
    cluster.run_kobalt(*ACCEPT_LOSS, check=False)
    check_symptom_absent(
        cluster.export_contents("disk").startswith(LATEST_BLOCK), "the last write is lost"
    )


@mark_known_bug("DATA-87", is_strict=False)
def test_accept_loss_retains_a_lost_move_on_returning_servers(cluster):  # noqa: F811
    lose_move_to_new_servers(cluster)
    cluster.pause_processes(*TARGET_NAMES)
    wait_until(lambda: cluster.get_status().get("up_server_count") == 4, "both servers are down")
    log_path = cluster.directory / "logs/monitor-1.log"
    with cluster.start_kobalt(*ACCEPT_LOSS):
        wait_until(lambda: "accepts the loss" in log_path.read_text(), "the salvage has begun")
        cluster.resume_processes(*TARGET_NAMES)
    wait_until(lambda: cluster.get_status().get("up_server_count") == 6, "all servers are up")
    cluster.run_kobalt(*ACCEPT_LOSS, check=False)
    check_symptom_absent(
        cluster.export_contents("disk").startswith(LATEST_BLOCK), "the last write is lost"
    )
