"""`kobalt disk erase` while the monitors have an outdated or a new state."""

import shutil

from dev_cluster import MIB
from test_recovery_with_blank_server import register_blank_servers_in_wiped_etcd
from verified_load import NEW_BLOCK, connect_nbd, write_range

OPTIONS = {"disks": 1, "disk_size": "128M", "partitions": 16}


def write_block(cluster):
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, NEW_BLOCK)
    cluster.wait_until_healthy()


def try_erase_beside_blank_servers(start_cluster, blank_count):
    """Returns the result of erasing a disk that holds a written block."""
    cluster = start_cluster(**OPTIONS, servers=blank_count + 1)
    write_block(cluster)
    holder_name = cluster.locate_replicas(0)[0]
    blank_names = set(cluster.get_names("server")) - {holder_name}
    register_blank_servers_in_wiped_etcd(cluster, *blank_names)
    if blank_count >= 3:
        cluster.wait_until_healthy()
    return cluster.run_kobalt("disk", "erase", *cluster.get_disk_paths(holder_name), check=False)


def test_erase_is_refused_by_the_cluster_of_blank_servers(start_cluster):
    assert "cannot say" in try_erase_beside_blank_servers(start_cluster, 2).stderr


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
