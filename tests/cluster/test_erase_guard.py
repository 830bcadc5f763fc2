"""`kobalt disk erase` while the monitors have an outdated or a new state."""

import shutil
import time

import pytest
from dev_cluster import MIB, wait_until
from test_recovery_with_blank_server import found_second_cluster
from verified_load import NEW_BLOCK, connect_nbd, write_range

OPTIONS = {"disks": 1, "disk_size": "128M", "partitions": 16}
# How long `disk erase` waits for the servers' reports before it refuses.
REPORT_TIMEOUT_SECONDS = 10


def write_block(cluster):
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, NEW_BLOCK)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("blank_count", [2, 3])
def test_erase_is_refused_by_the_cluster_of_blank_servers(start_cluster, blank_count):
    cluster = start_cluster(**OPTIONS, servers=blank_count + 1)
    write_block(cluster)
    holder_name = cluster.locate_replicas(0)[0]
    blank_names = set(cluster.get_names("server")) - {holder_name}
    # The new cluster knows this disk's server id.
    unplugged_path = cluster.directory / "unplugged"
    unplugged_path.hardlink_to(*cluster.get_disk_paths(min(blank_names)))
    found_second_cluster(cluster, *blank_names)
    if blank_count >= 3:
        cluster.wait_until_healthy()
    for path in (*cluster.get_disk_paths(holder_name), unplugged_path):
        assert "cannot say" in cluster.run_refused("disk", "erase", path)


def test_disk_of_a_removed_server_is_erased_after_a_recovery(start_cluster):
    cluster = start_cluster(**OPTIONS, servers=4)
    write_block(cluster)
    (path,) = cluster.get_disk_paths("server-4")
    cluster.kill_processes("server-4")
    cluster.run_kobalt("server", "remove", 4)
    wait_until(lambda: "server-4" not in cluster.list_servers(), "server 4 has left")
    cluster.wait_until_healthy()
    cluster.kill_processes("etcd-1", "monitor-1")
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1", "--timeout=3s")
    cluster.wait_for_status_error("cluster recover")
    cluster.run_kobalt("cluster", "recover")
    cluster.wait_until_healthy()
    cluster.kill_processes("server-3")
    wait_until(lambda: cluster.get_status()["partitions"]["degraded"], "server 3 is down")
    start_time = time.monotonic()
    assert "three copies" in cluster.run_refused("disk", "erase", path)
    assert time.monotonic() - start_time >= REPORT_TIMEOUT_SECONDS - 1
    cluster.start_processes("server-3")
    cluster.wait_until_healthy()
    cluster.run_kobalt("disk", "erase", path)


def test_erase_is_refused_by_an_etcd_that_predates_the_disk(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS, servers=3)
    etcd_directory = cluster.directory / "etcd-1"
    cluster.kill_processes("etcd-1")
    shutil.copytree(etcd_directory, tmp_path / "backup")
    cluster.start_processes("etcd-1")
    cluster.run_dev("add", "--servers=1")
    write_block(cluster)
    cluster.kill_processes("etcd-1", "monitor-1", *cluster.get_names("server"))
    shutil.rmtree(etcd_directory)
    shutil.move(tmp_path / "backup", etcd_directory)
    cluster.try_start_processes("etcd-1", "monitor-1", "--timeout=3s")
    assert "cannot say" in cluster.run_refused("disk", "erase", *cluster.get_disk_paths("server-4"))
