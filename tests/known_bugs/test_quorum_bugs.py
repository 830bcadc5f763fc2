"""Outages that need the monitors, their commit quorum or an operator."""

import shutil
from pathlib import Path

import pytest
from dev_cluster import CHUNK_BYTES
from known_bug import (
    SMALL_CLUSTER,
    accepts_connection,
    check_symptom_absent,
    create_written_volume,
    mark_known_bug,
    poll_until,
    try_read,
)


@mark_known_bug("HANG-53")
def test_rebooted_server_serves_without_a_commit_quorum(start_cluster):
    cluster = start_cluster(servers=5, disks=1, disk_size="128M", partitions=1, rebuild_delay="10m")
    handle = create_written_volume(cluster, CHUNK_BYTES)
    cluster.wait_until_healthy()
    running, restarted, _ = cluster.locate_replicas(0)
    cluster.kill_processes(*set(cluster.get_names("server")) - {running, restarted})
    cluster.stop_processes(restarted)
    shutil.rmtree(Path(cluster.read_config()["runtime_directory"]) / ".positions")
    cluster.try_start_processes(restarted, "--timeout", "3s")
    cluster.wait_for_problem("has started, but has not registered")
    check_symptom_absent(try_read(handle, 0) == "ok", "the read waits with two running replicas")


@mark_known_bug("HANG-113")
@pytest.mark.parametrize("names", [["gateway-1"], ["server-1", "server-2"]])
def test_process_that_stopped_before_the_outage_serves_without_monitors(start_cluster, names):
    cluster = start_cluster(**SMALL_CLUSTER)
    handle = create_written_volume(cluster, CHUNK_BYTES)
    uri = cluster.attach_volume("disk", "--may-exist")
    cluster.wait_until_healthy()
    cluster.stop_processes(*names)
    cluster.kill_processes(*cluster.get_names("monitor"))
    cluster.start_processes(*names)
    check_symptom_absent(poll_until(lambda: accepts_connection(uri)), "the volume has no socket")
    check_symptom_absent(try_read(handle, 0) == "ok", "the read waits with all servers running")


@mark_known_bug("HANG-115")
def test_complete_copy_serves_after_two_servers_are_lost(start_cluster):
    cluster = start_cluster(servers=6, disks=1, disk_size="128M", partitions=1, rebuild_delay="4s")
    handle = create_written_volume(cluster, CHUNK_BYTES)
    cluster.wait_until_healthy()
    cluster.kill_processes(*cluster.locate_replicas(0)[:2])
    check_symptom_absent(try_read(handle, 0, 25) == "ok", "the read waits for an operator")
