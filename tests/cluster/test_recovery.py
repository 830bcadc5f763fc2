"""Rebuilding etcd from the servers."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until
from verified_load import NEW_BLOCK, connect_nbd, is_completed, read_range, start_write

VOLUME_BYTES = 32 * MIB


def list_catalog(cluster):
    return {
        volume["name"]: (
            volume["id"],
            volume["size_bytes"],
            volume["origin"],
            cluster.query_json("snapshot", "list", volume["name"]),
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

    assert cluster.query_json("cluster", "recover") == {"was_recovered": True, "volume_count": 2}
    cluster.wait_until_healthy()
    assert list_catalog(cluster) == expected_catalog
    assert cluster.get_status()["epoch"] > old_epoch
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
            lambda: cluster.run_kobalt("volume", "list", check=False).returncode == 0,
            "the monitor serves the empty catalog",
        )
        cookie = start_write(source, 0, NEW_BLOCK)
        assert not is_completed(source, cookie, timeout_seconds=2)
        cluster.resume_processes(*servers)
    assert is_completed(source, cookie, TIMEOUT_SECONDS)
    cluster.run_kobalt("cluster", "recover")
    assert read_range(destination, 0, len(NEW_BLOCK)) == NEW_BLOCK
