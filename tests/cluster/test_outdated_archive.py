"""A recovery from an archive that lacks a rollback, a volume and a clone."""

import shutil

import pytest
from dev_cluster import BLOCK_BYTES, MIB, wait_until
from verified_load import connect_nbd, write_range

CONFIRMED_RECOVERY = ("cluster", "recover", "--timeout=5s", "--confirm-data-loss")


def write_blocks(cluster, name, values_by_index):
    handle = connect_nbd(cluster.attach_volume(name))
    for index, value in values_by_index.items():
        write_range(handle, index * BLOCK_BYTES, bytes([value]) * BLOCK_BYTES)
    handle.shutdown()
    cluster.run_kobalt("volume", "detach", name)


def export_values(cluster, name):
    return list(cluster.export_contents(name)[: 2 * BLOCK_BYTES : BLOCK_BYTES])


def list_finding_kinds(cluster):
    return {finding["kind"] for finding in cluster.get_status().get("findings", [])}


@pytest.fixture
def recovered(start_cluster):
    """Returns the cluster, and its stopped servers, which have the data and later archives."""
    cluster = start_cluster(servers=4, disks=1, disk_size="64M", partitions=1)
    cluster.create_volume("disk", MIB)
    for value, name in enumerate(("disk@first", "disk@second"), start=1):
        write_blocks(cluster, "disk", {0: value, 1: value})
        cluster.run_kobalt("snapshot", "create", name)
    cluster.wait_until_healthy()
    replica_names = cluster.locate_replicas(0)
    (outdated_name,) = set(cluster.get_names("server")) - set(replica_names)
    cluster.stop_processes(outdated_name)
    cluster.run_kobalt("snapshot", "rollback", "disk@first")
    write_blocks(cluster, "disk", {1: 3})
    cluster.create_volume("later", MIB)
    write_blocks(cluster, "later", {0: 4})
    cluster.run_kobalt("volume", "clone", "disk@second", "clone")

    cluster.kill_processes("etcd-1", "monitor-1", *replica_names)
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1", outdated_name, "--timeout=2s")
    cluster.wait_for_status_error("cluster recover")
    assert "--from-outdated-archive" in cluster.run_refused(*CONFIRMED_RECOVERY)
    assert cluster.query_json(*CONFIRMED_RECOVERY, "--from-outdated-archive")["may_be_outdated"]
    return cluster, replica_names


def test_later_archive_restores_the_lost_records(recovered):
    cluster, replica_names = recovered
    for arguments in (
        ("volume", "attach", "disk"),
        ("volume", "attach", "disk@first"),
        ("volume", "clone", "disk@first", "other"),
        ("snapshot", "delete", "disk@first"),
    ):
        assert "volume accept" in cluster.run_refused(*arguments)
    cluster.try_start_processes(*replica_names, "--timeout=2s")
    wait_until(lambda: len(cluster.query_json("volume", "list")) == 3, "the volumes return")
    assert "unverified_volumes" in list_finding_kinds(cluster)
    assert "volume accept disk" in cluster.run_refused("volume", "accept", "clone")
    assert cluster.query_json("volume", "accept", "disk")["accepted_count"] == 1
    assert cluster.query_json("volume", "accept", "--all")["accepted_count"] == 2
    assert export_values(cluster, "disk") == [1, 3]
    assert export_values(cluster, "later") == [4, 0]
    assert export_values(cluster, "clone") == [2, 2]
    assert "1 clone" in cluster.run_refused("snapshot", "delete", "disk@second")
    cluster.wait_until_healthy()


def test_later_volume_is_renamed_if_its_name_was_reused(recovered):
    cluster, replica_names = recovered
    cluster.create_volume("later", MIB)
    cluster.try_start_processes(*replica_names, "--timeout=2s")
    wait_until(lambda: len(cluster.query_json("volume", "list")) == 4, "the volumes return")
    cluster.run_kobalt("volume", "accept", "--all")
    assert export_values(cluster, "recovered-2-0") == [4, 0]
    assert export_values(cluster, "later") == [0, 0]
