"""Rebuilding etcd from the servers."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until
from verified_load import NEW_BLOCK, connect_nbd, is_completed, read_range, start_write, write_range

VOLUME_BYTES = 32 * MIB


def list_catalog(cluster):
    return {
        volume["name"]: (
            volume["id"],
            volume["size_bytes"],
            volume["origin"],
            # The used space follows the guests' writes.
            [
                each | {"exclusive_bytes": None}
                for each in cluster.query_json("snapshot", "list", volume["name"])
            ],
        )
        for volume in cluster.query_json("volume", "list")
    }


@pytest.mark.parametrize("is_wiped", [True, False], ids=["wiped", "restored"])
@pytest.mark.parametrize("restarts_servers", [False, True], ids=["running", "restarted"])
def test_recovery_restores_every_volume_and_snapshot(
    start_cluster, start_load, tmp_path, is_wiped, restarts_servers
):
    cluster = start_cluster()
    etcd_directory = cluster.directory / "etcd-1"
    cluster.create_volume("deleted", MIB)
    cluster.stop_processes("etcd-1")
    shutil.copytree(etcd_directory, tmp_path / "old")
    cluster.start_processes("etcd-1")
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.run_kobalt("snapshot", "create", "disk@before")
    frozen = cluster.export_contents("disk@before")
    cluster.run_kobalt("volume", "delete", "deleted")
    cluster.run_kobalt("volume", "clone", "disk@before", "clone")
    cluster.create_volume("trashed", MIB)
    cluster.run_kobalt("volume", "trash", "trashed")
    expected_log = cluster.query_json("log", "--action", "volume")
    expected_catalog = list_catalog(cluster)
    old_epoch = cluster.get_status()["epoch"]

    servers = cluster.get_names("server") if restarts_servers else []
    cluster.kill_processes("etcd-1", "monitor-1", *servers)
    shutil.rmtree(etcd_directory)
    if not is_wiped:
        (tmp_path / "old").rename(etcd_directory)
    cluster.try_start_processes("etcd-1", "monitor-1", *servers)
    cluster.wait_for_status_error("cluster recover")
    if not restarts_servers:
        load.wait_for_progress()

    assert cluster.query_json("cluster", "recover") == {
        "was_recovered": True,
        "may_be_outdated": False,
        "volume_count": 3,
    }
    cluster.wait_until_healthy()
    assert list_catalog(cluster) == expected_catalog
    assert cluster.get_status()["epoch"] > old_epoch
    assert cluster.query_json("log", "--action", "volume") == expected_log
    assert len(cluster.query_json("log", "--action", "cluster.recover")) == 1
    cluster.run_kobalt("volume", "restore", "trashed")
    assert cluster.export_contents("clone") == frozen
    load.finish_and_verify()
    cluster.run_kobalt("volume", "detach", "disk")
    assert cluster.export_contents("disk") == load.contents
    assert not cluster.query_json("cluster", "recover")["was_recovered"]


def test_recovery_without_a_server_needs_confirmation(start_cluster, start_load):
    cluster = start_cluster()
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.kill_processes("etcd-1", "monitor-1", "server-1")
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1")

    def names_missing_server():
        return "servers 1 have not reported" in cluster.run_refused(
            "cluster", "recover", "--timeout=3s"
        )

    wait_until(names_missing_server, "the refusal names the missing server")
    cluster.run_kobalt("cluster", "recover", "--timeout=3s", "--confirm-data-loss")
    cluster.run_kobalt("snapshot", "create", "disk@after")
    cluster.start_processes("server-1")
    load.finish_and_verify()
    cluster.check_replicas_identical()


def test_wiped_etcd_does_not_fence_a_migration(start_cluster):
    cluster = start_cluster(gateways=2)
    source = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    destination = connect_nbd(cluster.attach_volume("disk", "--migrate", "--gateway", "gateway-2"))
    # Until a server reports, the monitor takes the empty etcd for that of a new cluster.
    servers = cluster.get_names("server")
    cluster.pause_processes(*servers)
    cluster.kill_processes("etcd-1", "monitor-1")
    shutil.rmtree(cluster.directory / "etcd-1")
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.try_start_processes, "etcd-1", "monitor-1")
        wait_until(
            lambda: "etcd was erased" in cluster.run_kobalt("volume", "list", check=False).stderr,
            "the monitor leads on the empty etcd",
        )
        cookie = start_write(source, 0, NEW_BLOCK)
        assert not is_completed(source, cookie, timeout_seconds=2)
        cluster.resume_processes(*servers)
    assert is_completed(source, cookie, TIMEOUT_SECONDS)
    cluster.run_kobalt("cluster", "recover")
    assert read_range(destination, 0, len(NEW_BLOCK)) == NEW_BLOCK


def test_restored_etcd_is_refused_although_the_servers_start_last(start_cluster, tmp_path):
    cluster = start_cluster(servers=3)
    etcd_directory = cluster.directory / "etcd-1"
    cluster.create_volume("old", MIB)
    cluster.stop_processes("etcd-1")
    shutil.copytree(etcd_directory, tmp_path / "backup")
    cluster.start_processes("etcd-1")
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB, "recent")), 0, NEW_BLOCK)
    cluster.run_kobalt("volume", "detach", "recent")

    servers = cluster.get_names("server")
    cluster.kill_processes("etcd-1", "monitor-1", *servers)
    shutil.rmtree(etcd_directory)
    (tmp_path / "backup").rename(etcd_directory)
    cluster.try_start_processes("etcd-1", "monitor-1")
    cluster.wait_for_health("unavailable")
    # This volume would get the id, and so the data, of the one that the backup lacks.
    assert "no commit quorum" in cluster.run_refused("volume", "create", "new", "--size=1M")
    assert "no server is running" in cluster.run_refused(
        "cluster", "accept-loss", "--confirm-data-loss"
    )

    cluster.try_start_processes(*servers)
    assert cluster.query_json("cluster", "recover") == {
        "was_recovered": True,
        "may_be_outdated": False,
        "volume_count": 2,
    }
    cluster.create_volume("new", MIB)
    assert cluster.export_contents("new") == bytes(MIB)
    assert cluster.export_contents("recent").startswith(NEW_BLOCK)


def test_snapshot_that_no_server_archived_is_not_confirmed(start_cluster):
    cluster = start_cluster(servers=3)
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    write_range(handle, 0, b"o" * len(NEW_BLOCK))
    servers = cluster.get_names("server")
    cluster.kill_processes(*servers)
    cluster.run_refused("snapshot", "create", "disk@unconfirmed")
    assert cluster.query_json("snapshot", "list", "disk") == []
    cookie = start_write(handle, 0, NEW_BLOCK)

    cluster.kill_processes("etcd-1", "monitor-1")
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1", *servers)
    assert cluster.query_json("cluster", "recover")["was_recovered"]
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    cluster.run_kobalt("snapshot", "create", "disk@next")
    assert read_range(handle, 0, len(NEW_BLOCK)) == NEW_BLOCK
    assert cluster.export_contents("disk@next").startswith(NEW_BLOCK)


def test_deletions_outlast_their_archives_and_a_restart_of_every_server(start_cluster):
    cluster = start_cluster(servers=3, disks=2, disk_size="128M", partitions=16)
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.run_kobalt("snapshot", "create", "disk@deleted")
    write_range(handle, 0, NEW_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@kept")
    deleted_names = ("deleted", "origin")
    for name in deleted_names:
        cluster.create_volume(name, MIB)
    cluster.run_kobalt("volume", "clone", "origin", "clone")
    cluster.wait_until_healthy()
    cluster.stop_processes("server-3")
    cluster.run_kobalt("snapshot", "delete", "disk@deleted")
    for name in deleted_names:
        cluster.run_kobalt("volume", "delete", name)
    # A forced attach returns once the servers have applied all earlier changes.
    write_range(connect_nbd(cluster.attach_volume("disk", "--force")), 0, NEW_BLOCK)
    cluster.stop_cluster()

    shutil.rmtree(cluster.directory / "etcd-1")
    for name in ("server-1", "server-2"):
        # The first disk has the archive.
        cluster.get_disk_paths(name)[0].unlink()
    cluster.try_start_processes("etcd-1", "monitor-1", *cluster.get_names("server"))
    cluster.wait_for_status_error("cluster recover")
    cluster.run_kobalt(
        "cluster", "recover", "--confirm-data-loss", "--from-outdated-archive", "--timeout=10s"
    )
    cluster.run_kobalt("volume", "accept", "--all")
    assert [volume["name"] for volume in cluster.query_json("volume", "list")] == ["clone", "disk"]
    assert len(cluster.query_json("volume", "list", "--hidden")) == 1
    snapshots = cluster.query_json("snapshot", "list", "disk")
    assert [snapshot["name"].rpartition("@")[2] for snapshot in snapshots] == ["kept"]
