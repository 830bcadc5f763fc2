"""Requests that only a faulty or hostile holder of a client credential sends."""

import pytest
from dev_cluster import BLOCK_BYTES, MIB, wait_until
from test_upgrade import CURRENT, previous, restart_as, start_previous_cluster  # noqa: F401
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, read_range, write_range
from wire_client import SUCCESS, call_as_role, encode_message, encode_request, send_write

METHOD_REPORT_DISK_POSITIONS = 14
PERMISSION_DENIED = 13
ARCHIVE_VOLUME_ID = 2**64 - 2


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, disks=1, disk_size="64M", partitions=16)


def write_to_replicas(cluster, volume_id, generation):
    fields = {"volume_id": volume_id, "generation": generation}
    epoch = cluster.get_status()["epoch"]
    servers = cluster.list_servers().values()
    return [send_write(cluster, server, epoch=epoch, **fields) for server in servers]


def test_client_credential_cannot_change_a_snapshot(cluster):
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, OLD_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@base")
    cluster.wait_until_healthy()
    volume = cluster.query_json("volume", "info", "disk")
    assert write_to_replicas(cluster, volume["id"], volume["generation"]) == [PERMISSION_DENIED] * 3
    assert cluster.export_contents("disk@base")[:BLOCK_BYTES] == OLD_BLOCK


def test_client_credential_cannot_use_a_future_generation_or_the_archive(cluster):
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    cluster.wait_until_healthy()
    volume_id = cluster.query_json("volume", "info", "disk")["id"]
    assert write_to_replicas(cluster, volume_id, 2**32 - 1) == [PERMISSION_DENIED] * 3
    assert write_to_replicas(cluster, ARCHIVE_VOLUME_ID, 1) == [PERMISSION_DENIED] * 3
    write_range(handle, 0, NEW_BLOCK)
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK


def start_partly_upgraded_cluster(start_previous):
    """Returns the cluster, in which server-1 and the monitor are current, and an NBD handle."""
    cluster = start_previous(servers=3, disks=1)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    for name in ("monitor-1", "server-1"):
        restart_as(CURRENT, cluster, name)
    cluster.wait_until_healthy()
    return cluster, handle


def test_future_generation_is_refused_before_the_upgrade_is_finalized(start_previous_cluster):  # noqa: F811
    cluster, handle = start_partly_upgraded_cluster(start_previous_cluster)
    fields = {
        "volume_id": cluster.query_json("volume", "info", "disk")["id"],
        "epoch": cluster.get_status()["epoch"],
    }
    server = cluster.list_servers()["server-1"]
    for generation in (cluster.query_json("volume", "info", "disk")["generation"] + 2, 2**32 - 1):
        assert send_write(cluster, server, generation=generation, **fields) == PERMISSION_DENIED
    write_range(handle, 0, NEW_BLOCK)


def report_false_position(cluster, server):
    """Reports a log position that the incarnation of `server`, which is server 1, never reached."""
    report = encode_message({1: 1, 2: {1: server["incarnation"], 2: 0, 3: 1 << 60}})
    frame = encode_request(METHOD_REPORT_DISK_POSITIONS, report)
    assert call_as_role(cluster, server["address"], "client", frame) == SUCCESS


def test_client_credential_cannot_fail_a_disk(cluster):
    cluster.wait_until_healthy()
    server = cluster.list_servers()["server-1"]
    cluster.kill_processes("server-1")
    cluster.start_processes("server-1")
    cluster.wait_until_healthy()
    report_false_position(cluster, server)
    log_path = cluster.directory / "logs/server-1.log"
    wait_until(lambda: "forged log position" in log_path.read_text(), "the report is ignored")
    cluster.wait_until_healthy()
    assert "it has lost writes" not in log_path.read_text()
