"""A confirmed recovery from a state that predates the moves of partitions."""

import shutil

import pytest
from dev_cluster import BLOCK_BYTES, MIB, wait_until
from verified_load import NEW_BLOCK, connect_nbd, write_range

OPTIONS = {"disks": 1, "disk_size": "64M", "partitions": 1}


def drain_servers(cluster, names):
    cluster.run_kobalt("server", "drain", *(name.removeprefix("server-") for name in names))

    def are_copies_deleted():
        servers = cluster.list_servers()
        return not any(
            servers[name]["partition_count"] or servers[name]["retained_copy_count"]
            for name in names
        )

    wait_until(are_copies_deleted, f"{names} have deleted their copies")


def restart_with_wiped_etcd(cluster, server_name, restarts_server):
    """Leaves only one server running."""
    names = [name for name in cluster.get_names("server") if restarts_server or name != server_name]
    cluster.kill_processes("etcd-1", "monitor-1", *names)
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1", server_name, "--timeout=3s")
    cluster.wait_for_status_error("cluster recover")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**OPTIONS, servers=4)
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, NEW_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.wait_until_healthy()
    return cluster


@pytest.mark.parametrize("restarts_server", [False, True])
def test_archive_that_predates_a_move_is_refused(cluster, restarts_server):
    # A drained server is no witness, so its archive stays that from before the move.
    former_witness = cluster.locate_replicas(0)[0]
    cluster.stop_processes(former_witness)
    cluster.run_kobalt("server", "drain", former_witness.removeprefix("server-"))
    wait_until(lambda: former_witness not in cluster.locate_replicas(0), "the move is committed")
    cluster.start_processes(former_witness)
    drain_servers(cluster, [former_witness])
    restart_with_wiped_etcd(cluster, former_witness, restarts_server)
    arguments = ("cluster", "recover", "--timeout=4s", "--confirm-data-loss")
    wait_until(lambda: "has left server" in cluster.run_refused(*arguments), "the refusal")

    cluster.try_start_processes(*cluster.get_names("server"), "--timeout=3s")
    cluster.run_kobalt("cluster", "recover")
    assert cluster.export_contents("disk")[:BLOCK_BYTES] == NEW_BLOCK


def recover_map_from_before_move(cluster):
    """Returns the two replicas of the recovered row that have deleted their copies."""
    replica_names = cluster.locate_replicas(0)
    (former_witness,) = set(cluster.get_names("server")) - set(replica_names)
    cluster.stop_processes(former_witness)
    cluster.run_dev("add", "--servers=2")
    drain_servers(cluster, replica_names[:2])
    restart_with_wiped_etcd(cluster, former_witness, restarts_server=False)
    cluster.run_kobalt("cluster", "recover", "--timeout=10s", "--confirm-data-loss")
    return replica_names[:2]


def test_replicas_that_were_deleted_after_a_lost_move_do_not_vote(cluster):
    cluster.try_start_processes(*recover_map_from_before_move(cluster), "--timeout=3s")
    wait_until(
        lambda: cluster.run_kobalt("status", check=False).stdout.count("lost its copy") == 2,
        "the partition is stalled with two failed copies",
    )
