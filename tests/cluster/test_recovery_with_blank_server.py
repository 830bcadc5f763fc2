"""Recovery from a wiped etcd, in which blank servers start first."""

import shutil

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, MIB, run_command, wait_until
from test_awaited_members import check_read_waits_until, delete_position_files
from test_upgrade import (  # noqa: F401
    CURRENT,
    get_upgrade_status,
    previous,
    read_log,
    restart_as,
    start_previous_cluster,
)
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    read_range,
    wait_for_export,
    write_range,
)
from wire_client import SUCCESS, WireClient, encode_message, encode_request, read_credential

METHOD_CREATE_VOLUME = 120


def create_detached_volume(cluster):
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, NEW_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.wait_until_healthy()


def delete_disks(cluster, name):
    for path in cluster.get_disk_paths(name):
        path.unlink()


def start_blank_servers_in_wiped_etcd(cluster, *names):
    cluster.kill_processes("etcd-1", "monitor-1", *cluster.get_names("server"))
    shutil.rmtree(cluster.directory / "etcd-1")
    for name in names:
        delete_disks(cluster, name)
    cluster.try_start_processes("etcd-1", "monitor-1", *names, "--timeout=2s")
    for name in names:
        wait_until(lambda name=name: "holds no cluster" in read_log(cluster, name), "a refusal")


def found_second_cluster(cluster, *blank_names):
    """Acts like an admin machine that is restored from a backup from before the founding."""
    start_blank_servers_in_wiped_etcd(cluster, *blank_names)
    (cluster.directory / "credentials" / "founding-permit").touch(mode=0o600)
    wait_until(
        lambda: cluster.get_status().get("up_server_count") == len(blank_names), "registration"
    )
    # The commit needs the server's archive.
    cluster.run_kobalt("token", "create", "archived")


def test_blank_server_founds_no_cluster(start_cluster):
    cluster = start_cluster(servers=4, disks=1, disk_size="128M", partitions=16)
    create_detached_volume(cluster)
    start_blank_servers_in_wiped_etcd(cluster, "server-4")
    assert "etcd holds no cluster" in cluster.run_refused("status")
    assert "no servers" in cluster.run_refused("volume", "create", "foreign", "--size=1M")
    cluster.try_start_processes("server-1", "server-2", "server-3", "--timeout=2s")
    cluster.run_kobalt("cluster", "recover", "--timeout=5s", "--confirm-data-loss")
    assert cluster.export_contents("disk")[:BLOCK_BYTES] == NEW_BLOCK


def recover_from_third_server(cluster):
    cluster.try_start_processes("server-3", "--timeout=2s")
    cluster.wait_for_status_error("cluster recover")
    recovery = ("cluster", "recover", "--timeout=5s", "--confirm-data-loss")
    assert "--from-outdated-archive" in cluster.run_refused(*recovery)
    cluster.run_kobalt(*recovery, "--from-outdated-archive")
    cluster.run_kobalt("volume", "accept", "--all")


def test_blank_and_outdated_replicas_form_no_quorum_after_a_recovery(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=1)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.pause_processes("server-3")
    write_range(handle, 0, NEW_BLOCK)
    start_blank_servers_in_wiped_etcd(cluster, "server-1")
    recover_from_third_server(cluster)
    uri = cluster.attach_volume("disk")
    check_read_waits_until(uri, lambda: cluster.try_start_processes("server-2", "--timeout=2s"))


def test_two_blank_replicas_form_no_quorum_after_a_recovery(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=1)
    create_detached_volume(cluster)
    start_blank_servers_in_wiped_etcd(cluster, "server-1", "server-2")
    recover_from_third_server(cluster)
    uri = cluster.attach_volume("disk")

    def give_up_blank_servers():
        cluster.run_kobalt("cluster", "accept-loss", "--confirm-data-loss", "--give-up=1,2")

    check_read_waits_until(uri, give_up_blank_servers)


def test_recovery_does_not_restore_the_cluster_of_a_blank_server(start_cluster):
    cluster = start_cluster(servers=4, disks=1, disk_size="128M", partitions=16)
    create_detached_volume(cluster)
    intact_names = ("server-1", "server-2", "server-3")
    found_second_cluster(cluster, "server-4")
    cluster.try_start_processes(*intact_names, "--timeout=2s")
    cluster.wait_for_status_error("cluster recover")
    cluster.kill_processes("monitor-1", *intact_names)
    cluster.try_start_processes("monitor-1", "--timeout=2s")
    wait_until(
        lambda: "knows a later state" in cluster.run_refused("cluster", "recover", "--timeout=3s"),
        "the copy of the blank server is refused",
    )

    cluster.try_start_processes(*intact_names, "--timeout=2s")
    wait_until(
        lambda: "lost its disks" in cluster.run_refused("cluster", "recover", "--timeout=1s"),
        "the other servers have reported",
    )
    recovery = cluster.query_json("cluster", "recover", "--timeout=1s", "--confirm-data-loss")
    assert recovery["volume_count"] == 1
    assert cluster.export_contents("disk")[:BLOCK_BYTES] == NEW_BLOCK


@pytest.mark.parametrize("blank_count", [1, 3])
def test_volume_of_a_wiped_etcd_reaches_no_recovered_volume(
    start_cluster, monkeypatch, blank_count
):
    monkeypatch.delenv("KOBALT_FIXED_VOLUME_IDS")
    cluster = start_cluster(servers=7, disks=1, disk_size="128M", partitions=1, gateways=2)
    uri = cluster.create_and_attach_volume(MIB)
    write_range(connect_nbd(uri), 0, NEW_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    volume_id = cluster.query_json("volume", "info", "disk")["id"]
    server_names = set(cluster.get_names("server"))
    blank_names = sorted(server_names - set(cluster.locate_replicas(0)))[:blank_count]
    cluster.kill_processes("gateway-1")
    found_second_cluster(cluster, *blank_names)
    cluster.create_volume("foreign", MIB)
    assert cluster.query_json("volume", "info", "foreign")["id"] != volume_id
    exported_names = ["foreign"]
    # A snapshot has no generation that the recovery could fence.
    if blank_count == 3:
        cluster.run_kobalt("snapshot", "create", "foreign@first")
        exported_names.append("foreign@first")
    handles = [
        connect_nbd(cluster.attach_volume(name, "--gateway", "gateway-2"))
        for name in exported_names
    ]

    cluster.try_start_processes(*server_names.difference(blank_names), "--timeout=2s")
    cluster.wait_for_status_error("cluster recover")
    cluster.run_kobalt("cluster", "recover", "--timeout=10s", "--confirm-data-loss")
    for name in blank_names:
        wait_until(lambda name=name: not cluster.list_processes()[name]["pid"], f"{name} exits")
    cluster.expected_exits.update(blank_names)
    for handle in handles:
        with pytest.raises(nbd.Error):
            read_range(handle, 0, BLOCK_BYTES)
    cluster.try_start_processes("gateway-1", *blank_names, "--timeout=2s")
    assert read_range(wait_for_export(uri), 0, BLOCK_BYTES) == NEW_BLOCK
    # The disks of the second cluster are used again without an erasure.
    wait_until(
        lambda: [disk["state"] for disk in cluster.query_json("disk", "list")].count("up") == 7,
        "every server has a disk",
    )


def test_concurrent_first_volumes_get_consecutive_ids(start_cluster, monkeypatch):
    monkeypatch.delenv("KOBALT_FIXED_VOLUME_IDS")
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16)
    # Only a monitor's first start has --fixed-volume-ids.
    cluster.stop_processes("monitor-1")
    cluster.start_processes("monitor-1")
    cluster.wait_until_healthy()
    frames = [
        encode_request(METHOD_CREATE_VOLUME, encode_message({1: name, 2: MIB})) for name in "abcd"
    ]
    with WireClient(cluster.read_config()["monitor_addresses"][0]) as client:
        assert client.authenticate_caller(read_credential(cluster, "admin"))
        # Requests that arrive in one segment share a commit.
        client.socket.sendall(b"".join(frames))
        assert [client.send_request(b"") for _ in frames] == [SUCCESS] * len(frames)
    volume_ids = sorted(volume["id"] for volume in cluster.query_json("volume", "list"))
    assert 2**40 < volume_ids[0] <= 2**41
    assert volume_ids == list(range(volume_ids[0], volume_ids[0] + len(frames)))


def try_start_as(program, cluster, *names):
    arguments = ("dev", "start", "--dir", cluster.directory, "--timeout=2s", *names)
    run_command(program, *arguments, check=False)


def test_blank_server_does_not_finalize_the_upgrade(start_previous_cluster, previous):  # noqa: F811
    cluster = start_previous_cluster(servers=4, disks=1)
    create_detached_volume(cluster)
    cluster.program = [CURRENT]
    start_blank_servers_in_wiped_etcd(cluster, "server-4")
    try_start_as(previous, cluster, "server-1", "server-2", "server-3")
    wait_until(
        lambda: "servers 4 have" in cluster.run_refused("cluster", "recover", "--timeout=3s"),
        "the intact servers have reported",
    )
    cluster.run_kobalt("cluster", "recover", "--timeout=1s", "--confirm-data-loss")
    assert cluster.export_contents("disk")[:BLOCK_BYTES] == NEW_BLOCK
    assert not get_upgrade_status(cluster)["is_finalized"]
    cluster.wait_until_healthy()


def test_previous_monitor_leads_after_a_recovery(start_previous_cluster, previous):  # noqa: F811
    cluster = start_previous_cluster(servers=3, disks=1)
    create_detached_volume(cluster)
    cluster.program = [CURRENT]
    cluster.kill_processes("etcd-1", "monitor-1")
    shutil.rmtree(cluster.directory / "etcd-1")
    try_start_as(CURRENT, cluster, "etcd-1", "monitor-1")
    cluster.run_kobalt("cluster", "recover")
    cluster.create_volume("later", MIB)
    restart_as(previous, cluster, "monitor-1")
    assert [volume["name"] for volume in cluster.query_json("volume", "list")] == ["disk", "later"]


def test_founder_does_not_finalize_the_upgrade(start_previous_cluster, previous):  # noqa: F811
    cluster = start_previous_cluster(servers=4, disks=1)
    create_detached_volume(cluster)
    cluster.program = [CURRENT]
    found_second_cluster(cluster, "server-4")
    try_start_as(previous, cluster, "server-1", "server-2", "server-3")
    cluster.wait_for_status_error("cluster recover")
    wait_until(
        lambda: "lost its disks" in cluster.run_refused("cluster", "recover", "--timeout=3s"),
        "every server has reported",
    )
    cluster.run_kobalt("cluster", "recover", "--timeout=1s", "--confirm-data-loss")
    wait_until(lambda: not cluster.list_processes()["server-4"]["pid"], "server-4 has exited")
    try_start_as(CURRENT, cluster, "server-4")
    wait_until(lambda: "wipe them" in read_log(cluster, "server-4"), "server-4 is refused")
    assert not get_upgrade_status(cluster)["is_finalized"]
    assert cluster.export_contents("disk")[:BLOCK_BYTES] == NEW_BLOCK

    cluster.kill_processes("server-4")
    delete_disks(cluster, "server-4")
    try_start_as(CURRENT, cluster, "server-4")
    cluster.wait_until_healthy()


def test_rebuild_onto_a_rebooted_server_commits_while_rows_are_unconfirmed(start_cluster):
    cluster = start_cluster(servers=5, disks=2, disk_size="64M", partitions=128, rebuild_delay="3s")
    create_detached_volume(cluster)
    cluster.kill_processes("etcd-1", "monitor-1", *cluster.get_names("server"))
    shutil.rmtree(cluster.directory / "etcd-1")
    path = cluster.get_disk_paths("server-1")[0]
    path.write_bytes(bytes(path.stat().st_size))
    cluster.try_start_processes("etcd-1", "monitor-1", "server-2", "server-3", "--timeout=2s")
    cluster.wait_for_status_error("cluster recover")
    cluster.run_kobalt(
        "cluster", "recover", "--timeout=5s", "--confirm-data-loss", "--from-outdated-archive"
    )
    cluster.try_start_processes("server-1", "--timeout=4s")
    delete_position_files(cluster)
    cluster.try_start_processes("server-4", "--timeout=2s")
    cluster.wait_for_problem("server 5 is down; its partitions go to other servers")
    wait_until(
        lambda: cluster.get_status()["partitions"]["degraded"] == 0,
        "the partitions with two complete replicas are rebuilt",
    )
