"""Each operation that changes state, with its caller, its monitor or its gateway killed midway."""

import contextlib
import random
import select
import uuid

import nbd
import pytest
from api_client import SEQUENCE_HEADER, ApiClient
from dev_cluster import BLOCK_BYTES, MIB, wait_until
from test_api_retries import send_half_closed
from verified_load import VerifiedLoad, connect_nbd, read_range

SERVER_NAMES = ("server-1", "server-2", "server-3", "server-4")
GATEWAY_NAMES = ("gateway-1", "gateway-2")
VICTIMS = {"caller": (), "monitor": ("monitor-1",), "gateway": GATEWAY_NAMES}
SIZE_BYTES = 8 * MIB
# Only varies how far the request has come.
MAX_KILL_DELAY_SECONDS = 0.1


def run_interrupted(cluster, api, victims, request, commit="first", **body):
    """Interrupts a request, and repeats it until it succeeds, and once more. Returns the result.

    The "first" commit of most requests records the ids of their targets. With commit="command",
    an abandoned copy has recorded those, so the interruption hits the command's own commit.
    """
    arguments = (*request.split(), body or None, {"Idempotency-Key": str(uuid.uuid4())})
    if commit == "command" and request != "POST /v1/volumes":
        assert send_half_closed(cluster, api, *arguments) == 503, request
    # A commit needs the servers, so the request stops between etcd and its response.
    cluster.pause_processes(*SERVER_NAMES)
    with contextlib.closing(api.start_request(*arguments)) as connection:
        delay_seconds = random.Random(request).uniform(0, MAX_KILL_DELAY_SECONDS)
        if select.select([connection.sock], [], [], delay_seconds)[0]:
            assert connection.getresponse().status == 503, request
        cluster.kill_processes(*victims)
    cluster.resume_processes(*SERVER_NAMES)
    if victims:
        cluster.start_processes(*victims)

    def try_request(may_conflict=False):
        response = api.send_request(*arguments)
        # A gateway that resumes the volume changes it, so the caller reads the sequence again.
        if response.status == 412 and may_conflict:
            arguments[-1][SEQUENCE_HEADER] = api.fetch_sequence()
            return False
        assert response.status < 400 or response.status == 503, (request, response.json)
        return response.status < 400 and response.json

    result = wait_until(lambda: try_request(may_conflict=victims == GATEWAY_NAMES), request)
    repeated = wait_until(try_request, request)
    assert [repeated.get(key) for key in ("id", "uri")] == [
        result.get(key) for key in ("id", "uri")
    ]
    return result


@pytest.mark.parametrize("commit", ["first", "command"])
@pytest.mark.parametrize("victim", VICTIMS)
def test_interrupted_operations_leak_no_volume_and_lose_no_data(start_cluster, victim, commit):
    cluster = start_cluster(servers=4, gateways=2, restricted_gateways=True, partitions=256)
    api = ApiClient(cluster)

    def run(request, **body):
        return run_interrupted(cluster, api, VICTIMS[victim], request, commit, **body)

    def verify_and_write():
        load.verify_volume()
        load.overwrite_blocks(random.sample(range(0, SIZE_BYTES, BLOCK_BYTES), 8))

    run("POST /v1/volumes", name="template", size_bytes=SIZE_BYTES)
    load = VerifiedLoad(cluster.attach_volume("template"))
    load.fill_volume()
    run("POST /v1/volumes/template/snapshots", snapshot="v1")
    run("POST /v1/volumes/template/detach")
    address = run("POST /v1/volumes/template/snapshots/v1/attach", gateway="gateway-1")["address"]
    assert read_range(connect_nbd(address), 0, MIB) == load.contents[:MIB]
    run("POST /v1/volumes/template/snapshots/v1/detach", gateway="gateway-1")
    with pytest.raises(nbd.Error):
        connect_nbd(address)
    run("POST /v1/volumes/template/snapshots/v1/clone", new_name="new")
    run("POST /v1/volumes/new/rename", new_name="vm")
    load.uri = run("POST /v1/volumes/vm/attach", gateway="gateway-1")["address"]
    verify_and_write()
    load.uri = run("POST /v1/volumes/vm/attach", gateway="gateway-2", migrate=True)["address"]
    verify_and_write()
    run("POST /v1/volumes/vm/detach", gateway="gateway-1")
    verify_and_write()
    load.uri = run("POST /v1/volumes/vm/attach", gateway="gateway-1", force=True)["address"]
    verify_and_write()
    run("POST /v1/volumes/vm/resize", size_bytes=2 * SIZE_BYTES)
    assert run("POST /v1/volumes/vm/limit", iops_limit=9000)["iops_limit"] == 9000
    api.run_request("POST", "/v1/volumes/vm/detach")
    # The monitor attaches a detached volume itself.
    run("POST /v1/volumes/vm/flatten")
    run("DELETE /v1/volumes/template/snapshots/v1")
    run("POST /v1/snapshot-groups", names=["vm@both", "template@both"])
    run("POST /v1/volumes/vm/snapshots/both/rollback")
    run("POST /v1/volumes/vm/trash")
    run("POST /v1/trash/vm/restore")
    assert cluster.export_contents("vm") == load.contents + bytes(SIZE_BYTES)

    volumes = api.run_request("GET", "/v1/volumes")
    assert [(each["id"], each["holder"], each["snapshot_count"]) for each in volumes] == [
        (1, None, 1),
        (2, None, 1),
    ]
    api.run_request("POST", "/v1/volumes/vm/trash")
    run("DELETE /v1/trash/vm")
    api.run_request("DELETE", "/v1/volumes/template/snapshots/both")
    run("DELETE /v1/volumes/template")
    assert api.list_names("/v1/volumes") == api.list_names("/v1/trash") == []


@pytest.mark.parametrize("victim", ["caller", "monitor"])
def test_interrupted_server_and_disk_operations_take_effect(start_cluster, victim):
    cluster = start_cluster(servers=4, gateways=0, partitions=256)
    api = ApiClient(cluster)
    cluster.wait_until_healthy()
    disk, _ = api.run_request("GET", "/v1/disks?server_id=2")
    for kind, target_id, action, body in (
        ("disk", disk["id"], "drain", {}),
        ("disk", disk["id"], "undrain", {}),
        ("server", 4, "drain", {}),
        ("server", 4, "undrain", {}),
        ("server", 1, "maintenance", {"is_in_maintenance": True}),
    ):
        request = f"POST /v1/{kind}s/{target_id}/{action}"
        run_interrupted(cluster, api, VICTIMS[victim], request, **body)
        actions = [entry["action"] for entry in api.run_request("GET", "/v1/log")]
        assert f"{kind}.{action}" in actions
    assert api.run_request("GET", "/v1/servers")[0]["is_in_maintenance"]
