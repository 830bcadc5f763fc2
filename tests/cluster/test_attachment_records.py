"""The catalog records each attachment, and the gateway converges on the records."""

import contextlib
import copy

import nbd
import pytest
from api_client import ApiClient
from dev_cluster import MIB, wait_until
from gateway_support import write_machine_config
from test_fleet_changes import fleet, pause_processes  # noqa: F401
from verified_load import NEW_BLOCK, connect_nbd, write_range

SMALL_CLUSTER = {"servers": 3, "disks": 1, "monitors": 1, "partitions": 256}


def accepts_connection(uri):
    with contextlib.suppress(nbd.Error):
        connect_nbd(uri).shutdown()
        return True
    return False


def attach_snapshot(cluster):
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, NEW_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    return cluster.attach_volume("disk@first")


def test_waiting_read_of_a_snapshot_is_listed(start_cluster):
    cluster = start_cluster(servers=6, rebuild_delay="10m")
    handle = connect_nbd(attach_snapshot(cluster))
    cluster.kill_processes(*cluster.locate_replicas(0)[:2])
    handle.aio_pread(nbd.Buffer(len(NEW_BLOCK)), 0)
    [stalled] = wait_until(lambda: cluster.get_status().get("stalled_volumes"), "the report")
    assert stalled == "disk@first"


def test_forced_detach_ends_the_export_of_a_snapshot(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = attach_snapshot(cluster)
    assert cluster.query_json("gateway", "list")[0]["snapshot_count"] == 1
    cluster.run_kobalt("volume", "detach", "disk@first", "--force")
    assert cluster.query_json("gateway", "list")[0]["snapshot_count"] == 0
    wait_until(lambda: not accepts_connection(uri), "the export ends")
    assert accepts_connection(cluster.attach_volume("disk@first"))


@pytest.mark.parametrize("stop_method", ["kill_processes", "stop_processes"])
def test_released_volume_keeps_its_protocol(start_cluster, stop_method):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=2)
    cluster.create_volume("disk", MIB)
    cluster.attach_volume("disk", "--protocol", "vhost-user")
    getattr(cluster, stop_method)("gateway-1")
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-1", "--force")
    assert cluster.attach_volume("disk", "--gateway", "gateway-2").endswith(".blk")
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-2")
    assert cluster.attach_volume("disk", "--gateway", "gateway-2").startswith("nbd+unix:")


def test_remote_attach_to_a_restricted_gateway_is_logged_once(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER, restricted_gateways=True)
    admin = copy.copy(cluster)
    admin.config_path = write_machine_config(cluster, "admin", tmp_path)
    cluster.create_volume("disk", MIB)
    admin.attach_volume("disk", "--gateway", "gateway-1")
    entries = wait_until(
        lambda: cluster.query_json("log", "--action", "gateway.attach"), "the entry"
    )
    assert len(entries) == 1


def test_retirement_spares_a_silent_gateway_with_a_snapshot(fleet):  # noqa: F811
    fleet.load.finish_and_verify()
    fleet.run_admin("snapshot", "create", "disk@base")
    fleet.run_kobalt("hypervisor", "volume", "detach", "disk")
    fleet.run_kobalt("hypervisor", "volume", "attach", "disk@base")
    with pause_processes([fleet.gateway]):
        fleet.restart_monitors()
        fleet.run_admin("credential", "rotate")
        fleet.run_admin("credential", "distribute")
        retirement = fleet.run_kobalt("admin", "credential", "retire", check=False)
    assert "would lock out" in retirement.stderr


def test_snapshot_is_served_after_a_restart_without_a_commit_quorum(start_cluster):
    cluster = start_cluster(servers=5, disks=1, partitions=16, rebuild_delay="10m")
    cluster.create_and_attach_volume(MIB)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    uri = cluster.attach_volume("disk@first")
    serving_names = cluster.locate_replicas(0)[:2]
    cluster.kill_processes("gateway-1", *(set(cluster.get_names("server")) - set(serving_names)))
    cluster.start_processes("gateway-1")
    wait_until(lambda: accepts_connection(uri), "the export")
    assert connect_nbd(uri).pread(4096, 0) == bytes(4096)


def test_repeated_attach_outlasts_two_restarts(start_cluster):
    def get_volume():
        return cluster.query_json("volume", "info", "disk")

    def send_attach():
        return (status := api.send_request(*request).status) != 503 and status

    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    api = ApiClient(cluster)
    body = {"gateway": "gateway-2", "force": True, "protocol": "vhost-user"}
    request = ("POST", "/v1/volumes/disk/attach", body, {"Idempotency-Key": "1"})
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, NEW_BLOCK)
    cluster.kill_processes("gateway-1")
    with contextlib.closing(api.start_request(*request)):
        wait_until(lambda: get_volume()["holder"] == "gateway-2", "the takeover")
        cluster.kill_processes("gateway-2")
        # Otherwise the leader sends the first copy to the next gateway.
        cluster.kill_processes("monitor-1")
    cluster.start_processes("monitor-1", "gateway-2")
    wait_until(lambda: get_volume()["address"], "the restoration")
    cluster.stop_processes("gateway-2")
    cluster.start_processes("gateway-2")
    assert wait_until(send_attach, "a final status") == 200


def test_crash_of_a_gateway_is_logged_and_a_clean_stop_is_not(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=2)
    cluster.stop_processes("gateway-1")
    cluster.start_processes("gateway-1")
    cluster.kill_processes("gateway-2")
    cluster.start_processes("gateway-2")
    entries = wait_until(lambda: cluster.query_json("log", "--action", "gateway.crash"), "an entry")
    assert [entry["target"] for entry in entries] == ["gateway-2"]
