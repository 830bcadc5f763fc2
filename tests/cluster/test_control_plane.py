"""Failures of monitors and etcd, and the operator's acceptance of lost copies."""

import json
import shutil
import urllib.request

import pytest
from dev_cluster import BLOCK_BYTES, MIB, wait_until
from disk_faults import wipe_disks
from verified_load import connect_nbd, read_range, write_range

VOLUME_BYTES = 32 * MIB
BLOCK = b"b" * BLOCK_BYTES


def list_volume_names(cluster):
    return {volume["name"] for volume in cluster.query_json("volume", "list")}


def test_paused_leader_is_replaced_and_catches_up_when_it_resumes(start_cluster, start_load):
    cluster = start_cluster(servers=3, monitors=3)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    expected_names = {"disk"}
    for index in range(3):
        leader = cluster.find_leader_name()
        cluster.pause_processes(leader)
        cluster.create_volume(f"new-{index}", MIB)
        expected_names.add(f"new-{index}")
        cluster.resume_processes(leader)
        assert list_volume_names(cluster) == expected_names
    cluster.wait_until_healthy()
    load.finish_and_verify()


def test_exceeded_etcd_quota_is_reported_and_the_monitors_continue_afterwards(start_cluster):
    cluster = start_cluster(servers=3)
    url = cluster.read_config()["etcd_endpoints"][0] + "/v3/maintenance/alarm"

    def change_alarm(action):
        body = json.dumps({"action": action, "memberID": "1", "alarm": "NOSPACE"})
        urllib.request.urlopen(url, body.encode()).close()

    change_alarm("ACTIVATE")
    cluster.wait_for_status_error("database space exceeded")
    change_alarm("DEACTIVATE")
    cluster.create_volume("disk", MIB)


def test_volume_commands_succeed_while_each_etcd_member_is_paused(start_cluster):
    cluster = start_cluster(servers=3, monitors=3)
    for name in cluster.get_names("etcd"):
        cluster.pause_processes(name)
        cluster.create_and_attach_volume(MIB, name)
        cluster.resume_processes(name)
    assert list_volume_names(cluster) == set(cluster.get_names("etcd"))


@pytest.mark.parametrize("is_wiped", [True, False], ids=["wiped", "restored"])
def test_monitors_refuse_old_etcd_until_it_is_current(
    start_cluster, start_load, tmp_path, is_wiped
):
    cluster = start_cluster(servers=3)
    etcd_directory = cluster.directory / "etcd-1"
    cluster.create_volume("disk", VOLUME_BYTES)
    cluster.stop_processes("etcd-1")
    shutil.copytree(etcd_directory, tmp_path / "old")
    cluster.start_processes("etcd-1")
    load = start_load(cluster.attach_volume("disk"))
    cluster.wait_until_healthy()

    cluster.stop_processes("etcd-1")
    etcd_directory.rename(tmp_path / "current")
    if not is_wiped:
        (tmp_path / "old").rename(etcd_directory)
    # The command itself may already report the refusal.
    cluster.try_start_processes("etcd-1")
    cluster.wait_for_status_error("restored from an old")
    assert cluster.run_refused("volume", "create", "new", "--size=1M")
    load.wait_for_progress()

    cluster.stop_processes("etcd-1")
    shutil.rmtree(etcd_directory)
    (tmp_path / "current").rename(etcd_directory)
    cluster.start_processes("etcd-1")
    cluster.wait_until_healthy()
    load.finish_and_verify()


@pytest.mark.parametrize(("server_count", "wiped_count"), [(3, 2), (3, 3), (5, 2)])
def test_accepted_loss_restores_service_from_surviving_copy(
    start_cluster, server_count, wiped_count
):
    has_commit_quorum = 2 * wiped_count < server_count
    cluster = start_cluster(servers=server_count, partitions=1 if has_commit_quorum else 64)
    write_range(connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES)), 0, BLOCK)
    cluster.wait_until_healthy()
    cluster.run_kobalt("volume", "detach", "disk")
    wiped_names = sorted(cluster.locate_replicas(0))[:wiped_count]
    cluster.kill_processes(*wiped_names)
    for name in wiped_names:
        wipe_disks(cluster.get_disk_paths(name))
    cluster.start_processes(*wiped_names)

    def count_failed_copies():
        stalled = cluster.get_status().get("stalled_partitions")
        return stalled and stalled[0]["reason"].count("lost its copy")

    if has_commit_quorum:
        wait_until(lambda: count_failed_copies() == wiped_count, "status explains the stall")
    else:
        cluster.wait_for_problem("no commit quorum.* servers 1, 2")
    cluster.wait_for_health("unavailable")
    cluster.run_kobalt("cluster", "accept-loss", check=False)
    assert cluster.get_status()["health"] == "unavailable"

    cluster.accept_loss()
    # A blank device may be a replacement of the disk that still has the copies.
    cluster.wait_for_problem("damage delete-abandoned")
    cluster.delete_abandoned_copies(*wiped_names)
    cluster.wait_until_healthy()
    expected = BLOCK if wiped_count < 3 else bytes(BLOCK_BYTES)
    assert read_range(connect_nbd(cluster.attach_volume("disk")), 0, BLOCK_BYTES) == expected
