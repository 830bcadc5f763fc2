"""Requests to the management API that are repeated or executed after later commands."""

import signal
import socket

import pytest
from api_client import SEQUENCE_HEADER, ApiClient
from dev_cluster import MIB, wait_until
from verified_load import NEW_BLOCK, connect_nbd, wait_for_export, write_range

ATTACH_PATH = "/v1/volumes/disk/attach"
DETACH_PATH = "/v1/volumes/disk/detach"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(
        servers=3, disks=1, disk_size="64M", partitions=16, monitors=1, gateways=3
    )
    cluster.create_volume("disk", MIB)
    return cluster


@pytest.fixture
def api(cluster):
    return ApiClient(cluster)


def send_with_key(api, path, **body):
    return api.send_request("POST", path, body, {"Idempotency-Key": "1"})


def wait_for_gateway_state(cluster, name, state):
    wait_until(
        lambda: any(
            (entry["name"], entry["state"]) == (name, state)
            for entry in cluster.query_json("gateway", "list")
        ),
        f"{name} is {state}",
    )


def resume_gateway(cluster, api, name):
    """Returns once the gateway has executed a command that follows all that it had received."""
    cluster.resume_processes(name)
    wait_for_gateway_state(cluster, name, "up")
    cluster.create_volume("probe", MIB)
    api.run_request("POST", "/v1/volumes/probe/attach", gateway=name)


def test_repetition_returns_no_sequence_of_a_later_volume(cluster, api):
    cluster.attach_volume("disk")
    assert send_with_key(api, DETACH_PATH).status == 200
    cluster.run_kobalt("volume", "delete", "disk")
    cluster.create_volume("disk", MIB)
    repetition = send_with_key(api, DETACH_PATH)
    assert repetition.status == 200
    headers = {SEQUENCE_HEADER: repetition.headers[SEQUENCE_HEADER]}
    assert api.run_refused("DELETE", "/v1/volumes/disk", None, headers) == (412, "conflict")


def test_overtaken_detach_returns_no_sequence_of_a_later_guest(cluster, api):
    cluster.attach_volume("disk")
    cluster.run_kobalt("snapshot", "create", "disk@1")
    cluster.kill_processes("gateway-1")
    assert send_with_key(api, DETACH_PATH).status == 503
    cluster.run_kobalt("volume", "detach", "disk", "--force")
    cluster.attach_volume("disk", "--gateway", "gateway-2")
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-2")
    for _ in range(2):
        headers = {SEQUENCE_HEADER: send_with_key(api, DETACH_PATH).headers[SEQUENCE_HEADER]}
        path = "/v1/volumes/disk/snapshots/1/rollback"
        assert api.run_refused("POST", path, None, headers) == (412, "conflict")


def test_refused_forced_attach_stays_refused(cluster, api):
    handle = connect_nbd(cluster.attach_volume("disk"))
    cluster.kill_processes("gateway-2")
    wait_for_gateway_state(cluster, "gateway-2", "down")
    body = {"gateway": "gateway-2", "force": True}
    assert send_with_key(api, ATTACH_PATH, **body).status == 503
    cluster.attach_volume("disk", "--gateway", "gateway-3", "--migrate")
    assert send_with_key(api, ATTACH_PATH, **body).status == 412
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-3")
    cluster.start_processes("gateway-2")
    wait_for_gateway_state(cluster, "gateway-2", "up")
    assert send_with_key(api, ATTACH_PATH, **body).status == 412
    write_range(handle, 0, NEW_BLOCK)


def test_forced_attach_that_may_exist_spares_a_later_volume(cluster, api):
    headers = {SEQUENCE_HEADER: api.fetch_sequence()}
    cluster.run_kobalt("volume", "trash", "disk")
    cluster.create_and_attach_volume(MIB)
    body = {"gateway": "gateway-1", "force": True, "may_exist": True}
    assert api.run_refused("POST", ATTACH_PATH, body, headers) == (412, "conflict")


@pytest.mark.parametrize("is_paused", [False, True], ids=["repeated", "paused"])
def test_late_detach_spares_the_source_of_a_cancelled_migration(cluster, api, is_paused):
    uri = api.run_request("POST", ATTACH_PATH, gateway="gateway-1")["address"]
    cluster.attach_volume("disk", "--gateway", "gateway-2", "--migrate")
    if is_paused:
        cluster.pause_processes("gateway-1")
    else:
        cluster.kill_processes("gateway-1", signal_number=signal.SIGKILL)
    assert send_with_key(api, DETACH_PATH, gateway="gateway-1").status == 503
    if not is_paused:
        cluster.start_processes("gateway-1")
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-2")
    if is_paused:
        resume_gateway(cluster, api, "gateway-1")
    assert send_with_key(api, DETACH_PATH, gateway="gateway-1").status == 412
    assert cluster.query_json("volume", "info", "disk")["holder"] == "gateway-1"
    write_range(wait_for_export(uri), 0, NEW_BLOCK)


def test_paused_gateway_drops_a_failed_attach(cluster, api):
    api.run_request("POST", ATTACH_PATH, gateway="gateway-1")
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.pause_processes("gateway-1")
    assert api.run_refused("POST", ATTACH_PATH, {"gateway": "gateway-1"})[0] == 503
    resume_gateway(cluster, api, "gateway-1")
    assert cluster.query_json("volume", "info", "disk")["holder"] is None


def test_abandoned_deletion_spares_a_later_policy(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=16, monitors=3)
    api = ApiClient(cluster)
    options = ("--url", f"file://{tmp_path}/target", "--key-file", tmp_path / "key")
    cluster.run_kobalt("backup", "target", "add", "offsite", *options)
    policy = {"name": "nightly", "target": "offsite", "every_seconds": 86400, "keep": 7}
    api.run_request("POST", "/v1/backup-policies", **policy)
    follower_name = min(set(cluster.get_names("monitor")) - {cluster.find_leader_name()})
    port = int(cluster.list_processes()[follower_name]["address"].rsplit(":", 1)[1])
    api.url = next(url for url in api.settings["urls"] if url.endswith(f":{port + 1000}"))
    connection = api.open_connection()
    connection.connect()
    cluster.pause_processes(follower_name)
    connection.request("DELETE", "/v1/backup-policies/nightly", None, api.headers)
    # Unlike a closed connection, a half-closed one shows when the monitor has ended the request.
    socket.socket.shutdown(connection.sock, socket.SHUT_WR)
    cluster.resume_processes(follower_name)
    while connection.sock.recv(4096):
        pass
    connection.close()
    assert api.list_names("/v1/backup-policies") == ["nightly"]
