"""Servers that run but cannot reach the rest, in a network namespace of the test's cluster."""

import os
import subprocess

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from gateway_support import SECOND_GATEWAY
from namespaced_cluster import create_namespaced_cluster
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, read_range, write_range

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and group ids need root")


@pytest.fixture
def unstarted_cluster(tmp_path):
    with create_namespaced_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(servers=5, disks=1, disk_size="128M", partitions=16, gateways=2)
    cluster.assign_group_ids()
    return cluster


@pytest.fixture
def handle(cluster):
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    return handle


def test_old_holder_completes_no_write_after_a_forced_attach(cluster, handle):
    cluster.isolate_processes("gateway-1", *cluster.locate_replicas(0)[:2])
    with cluster.start_kobalt("volume", "attach", "disk", *SECOND_GATEWAY, "--force") as attach:
        with pytest.raises(subprocess.TimeoutExpired):
            attach.wait(3 * STALL_SECONDS)
        cluster.restore_connectivity()
        if attach.wait(TIMEOUT_SECONDS) != 0:
            # The command's timeout may end before the servers reconnect.
            cluster.wait_until_healthy()
            cluster.attach_volume("disk", *SECOND_GATEWAY, "--force")
    with pytest.raises(nbd.Error):
        write_range(handle, 0, NEW_BLOCK)


def test_server_recovers_without_a_peer_that_cannot_open_connections(cluster, handle):
    blocked_name, restarted_name, _ = cluster.locate_replicas(0)
    cluster.block_connections([blocked_name], cluster.ports.keys() - {blocked_name})
    wait_until(lambda: cluster.list_servers()[blocked_name]["state"] == "down", "a server is down")
    cluster.kill_processes(restarted_name)
    cluster.start_processes(restarted_name)
    assert read_range(handle, 0, BLOCK_BYTES) == OLD_BLOCK


def test_failed_forced_attach_says_whether_it_has_taken_the_volume(start_cluster):
    cluster = start_cluster(servers=5, disks=1, partitions=16, gateways=2)
    write_range(connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES)), 0, OLD_BLOCK)
    cluster.pause_processes(*cluster.locate_replicas(0)[:2])
    message = cluster.run_refused("volume", "attach", "disk", *SECOND_GATEWAY, "--force")
    # The attach is committed only if it precedes the detection of the servers' failure.
    is_taken = cluster.query_json("volume", "info", "disk")["holder"] == "gateway-2"
    assert ("now belongs to gateway-2" in message) == is_taken, message
