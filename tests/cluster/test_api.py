"""The management API. ApiClient checks each response against the description."""

import contextlib
import json
import os
import resource
import socket
import ssl
from pathlib import Path

import jsonschema
import pytest
from api_client import DESCRIPTION, DESCRIPTION_TEXT, ApiClient
from backup_support import TARGET, BackupTarget
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until
from verified_load import NEW_BLOCK, connect_nbd, read_range, write_range

OPENAPI_SCHEMA_PATH = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")
MAX_CONNECTION_COUNT = 1024


def exercise_volumes(cluster, api):
    def post(path, **body):
        return api.run_request("POST", f"/v1/volumes{path}", **body)

    post("", name="new", size_bytes=4 * MIB)
    assert post("/new/rename", new_name="disk")["name"] == "disk"
    assert post("/disk/resize", size_bytes=8 * MIB)["size_bytes"] == 8 * MIB
    assert post("/disk/limit", iops_limit=9000)["iops_limit"] == 9000
    address = post("/disk/attach", gateway="gateway-1", protocol="nbd")["address"]
    data = os.urandom(MIB)
    write_range(connect_nbd(address), 0, data)
    post("/disk/snapshots", snapshot="first")
    write_range(connect_nbd(address), 0, os.urandom(MIB))
    wait_until(
        lambda: api.run_request("GET", "/v1/volumes/disk")["used_bytes"] == 2 * MIB,
        "the used space includes the snapshot",
    )
    assert api.run_request("GET", "/v1/volumes") == cluster.query_json("volume", "list")
    assert api.list_names("/v1/volumes/disk/snapshots") == ["first"]
    post("/disk/detach")
    post("/disk/snapshots/first/rollback")
    assert cluster.export_contents("disk")[:MIB] == data

    address = post("/disk/snapshots/first/attach", gateway="gateway-1")["address"]
    assert read_range(connect_nbd(address), 0, MIB) == data
    post("/disk/snapshots/first/detach", gateway="gateway-1")
    post("/disk/snapshots/first/clone", new_name="clone")
    post("/clone/flatten")
    api.run_request("DELETE", "/v1/volumes/disk/snapshots/first")
    post("/clone/clone", new_name="copy")
    api.run_request("DELETE", "/v1/volumes/copy?defer=true")
    assert cluster.export_contents("clone")[:MIB] == data

    api.run_request("POST", "/v1/snapshot-groups", names=["disk@both", "clone@both"])
    post("/disk/trash")
    post("/clone/trash", retention_seconds=3600)
    assert api.list_names("/v1/trash?limit=1") == ["clone", "disk"]
    api.run_request("POST", "/v1/trash/clone/restore", new_name="restored")
    api.run_request("DELETE", "/v1/trash/disk")
    api.run_request("DELETE", "/v1/volumes/restored/snapshots/both")
    api.run_request("DELETE", "/v1/volumes/restored")
    assert api.list_names("/v1/volumes") == api.list_names("/v1/trash") == []


def exercise_cluster(cluster, api):
    assert api.run_request("GET", "/v1/status").keys() == cluster.get_status().keys()
    assert api.list_names("/v1/gateways") == ["gateway-1"]
    cluster.wait_until_healthy()
    assert api.run_request("GET", "/v1/servers/1/ok-to-stop")["is_ok_to_stop"]
    disk, _ = api.run_request("GET", "/v1/disks?server_id=2")
    for path in (f"/v1/disks/{disk['id']}", "/v1/servers/4"):
        api.run_request("POST", f"{path}/drain")
        api.run_request("POST", f"{path}/undrain")
    api.run_request("POST", "/v1/servers/1/maintenance", is_in_maintenance=True)
    assert api.run_request("GET", "/v1/servers")[0]["is_in_maintenance"]

    pages = api.list_pages("/v1/log?volume=disk&limit=3")
    entries = [entry for page in pages for entry in page]
    assert len(pages) > 2
    assert entries[::-1] == cluster.query_json("log", "--volume", "disk")
    assert "token panel" in entries[0]["actor"]


def exercise_backups(cluster, api, directory):
    target = BackupTarget(cluster, directory)
    cluster.create_volume("saved", MIB)
    path = f"/v1/backup-targets/{TARGET}/backups"

    def wait_for_job(job):
        job_path = f"/v1/backup-jobs/{job['job_id']}"
        wait_until(lambda: api.run_request("GET", job_path)["state"] == "succeeded", job_path)
        return api.run_request("POST", f"{job_path}/cancel")

    request = ("POST", path, {"volumes": ["saved"]}, {"Idempotency-Key": "backup"})
    job = wait_for_job(api.send_request(*request).json)
    assert api.send_request(*request).json == job
    assert api.run_request("GET", f"{path}?volume=saved") == target.list_backups()
    wait_for_job(api.run_request("POST", f"{path}/{job['id']}/verify"))
    wait_for_job(api.run_request("POST", f"{path}/{job['id']}/restore", new_name="restored"))
    assert api.run_request("GET", "/v1/volumes/restored")["size_bytes"] == MIB
    assert api.run_request("GET", "/v1/backup-status")["volumes"][0]["id"] == job["id"]
    wait_for_job(api.run_request("DELETE", f"{path}/{job['id']}"))
    assert target.list_backups() == []

    policy = {"name": "daily", "target": TARGET, "prefix": "vm-", "every_seconds": 86400, "keep": 7}
    api.run_request("POST", "/v1/backup-policies", **policy)
    assert api.run_request("GET", "/v1/backup-policies") == [policy]
    api.run_request("DELETE", "/v1/backup-policies/daily")
    assert api.list_names("/v1/backup-targets") == [TARGET]


def test_every_operation_matches_the_description_and_the_command_line(start_cluster, tmp_path):
    cluster = start_cluster(servers=4, tls=True, restricted_gateways=True, partitions=256)
    api = ApiClient(cluster)
    description = api.run_request("GET", "/v1/openapi.json")
    assert description == json.loads(DESCRIPTION_TEXT)
    jsonschema.validate(description, json.loads(OPENAPI_SCHEMA_PATH.read_text()))
    exercise_volumes(cluster, api)
    exercise_cluster(cluster, api)
    exercise_backups(cluster, api, tmp_path)
    assert api.successful_operation_ids == {
        operation["operationId"]
        for operations in DESCRIPTION["paths"].values()
        for operation in operations.values()
    }


def test_every_monitor_answers_over_tls_and_enforces_tokens(start_cluster):
    cluster = start_cluster(servers=3, monitors=3, tls=True, restricted_gateways=True)
    address = cluster.create_and_attach_volume(MIB)
    api, reader = ApiClient(cluster), ApiClient(cluster, "reader", "--read-only")
    api.verify_flags = ssl.VERIFY_X509_STRICT
    urls = api.settings["urls"]
    assert [url.partition(":")[0] for url in urls] == ["https"] * 3
    for url in urls:
        api.url = reader.url = url
        assert api.run_request("GET", "/v1/volumes/disk")["address"] == address
        for path in ("volumes/disk", "volumes", "log", "status", "gateways"):
            assert Path(address).name not in json.dumps(reader.run_request("GET", f"/v1/{path}"))
        assert reader.run_refused("POST", "/v1/volumes/disk/detach") == (403, "permission_denied")
        for authorization in ("", "Bearer ", "Bearer " + api.settings["token"][::-1]):
            headers = {"Authorization": authorization}
            assert api.run_refused("GET", "/v1/openapi.json", None, headers)[0] == 401

    cluster.run_kobalt("token", "revoke", "reader")
    for url in urls:
        reader.url = url
        wait_until(lambda: reader.send_request("GET", "/v1/volumes").status == 401, "it is revoked")

    # The authority's file from before a key rotation accepts the new certificate.
    host, port = api.url.removeprefix("https://").split(":")
    certificate = ssl.get_server_certificate((host, port))
    for step in ("rotate", "distribute", "retire"):
        cluster.run_kobalt("credential", step)
    assert ssl.get_server_certificate((host, port)) != certificate
    assert api.list_names("/v1/volumes") == ["disk"]
    write_range(connect_nbd(address), 0, NEW_BLOCK)


def test_last_response_of_a_connection_ends_with_close_notify(start_cluster):
    api = ApiClient(start_cluster(servers=3, tls=True))
    host, port = api.url.removeprefix("https://").split(":")
    context = ssl.create_default_context(cafile=api.settings["ca_file"])
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    plain = socket.create_connection((host, port), TIMEOUT_SECONDS)
    with context.wrap_socket(plain, server_hostname=host, suppress_ragged_eofs=False) as connection:
        connection.sendall(b"GET /v1/status HTTP/1.1\r\nConnection: close\r\n\r\n")
        while connection.recv(MIB):
            pass


@pytest.mark.parametrize("has_tls", [False, True], ids=["plain", "tls"])
def test_client_that_expects_100_continue_is_told_to_send_its_body(start_cluster, has_tls):
    api = ApiClient(start_cluster(servers=3, tls=has_tls))
    body = json.dumps({"name": "disk", "size_bytes": MIB}).encode()
    headers = {"Expect": "100-continue", "Content-Length": len(body)}
    with contextlib.closing(api.start_request("POST", "/v1/volumes", None, headers)) as connection:
        expected = b"HTTP/1.1 100 Continue\r\n\r\n"
        with connection.sock.makefile("rb") as reader:
            assert reader.read(len(expected)) == expected
        connection.send(body)
        assert connection.getresponse().status == 201
    assert api.run_refused("POST", "/v1/volumes", None, headers | {"Content-Length": MIB})[0] == 413


def test_lists_are_paged_and_invalid_requests_name_their_cause(start_cluster):
    cluster = start_cluster(servers=3)
    api = ApiClient(cluster)
    assert api.settings["ca_file"] is None
    names = ["a", "vm", "vm-", "vm-1", "vm-2", "vm-3", "vm.4", "z"]
    for name in names:
        api.run_request("POST", "/v1/volumes", name=name, size_bytes=MIB)
    assert [len(page) for page in api.list_pages("/v1/volumes?limit=3")] == [3, 3, 2]
    assert api.list_names("/v1/volumes?limit=3") == names
    assert api.list_names("/v1/volumes?limit=2&prefix=vm%2D") == names[2:6]
    api.run_request("POST", "/v1/volumes/z/attach", gateway="gateway-1")
    assert api.list_names("/v1/volumes?gateway=gateway-1") == ["z"]

    for request, body, expected_status, expected_text in (
        ("POST /v1/volumes", {"name": "b"}, 400, 'lacks "size_bytes"'),
        ("POST /v1/volumes", {"name": "b", "size_bytes": -1}, 400, "must be an integer"),
        ("POST /v1/volumes", {"name": "../b", "size_bytes": MIB}, 400, "is invalid"),
        ("POST /v1/volumes", {"name": "a", "size_bytes": MIB}, 409, "already exists"),
        ("POST /v1/volumes", b"[" * 60_000, 400, "not a JSON object"),
        ("POST /v1/volumes", b" " * MIB, 413, "at most 65536 bytes"),
        ("POST /v1/volumes/a/attach", {"gateway": "x", "froce": True}, 400, '"froce" is not'),
        ("POST /v1/volumes/a/attach", {"gateway": "absent"}, 503, "is not connected"),
        ("POST /v1/volumes/z/attach", {"gateway": "gateway-1"}, 409, "attached to gateway-1"),
        ("DELETE /v1/volumes/z", None, 409, "detach it first"),
        ("GET /v1/volumes/%FF", None, 400, "not UTF-8"),
        ("GET /v1/volumes/absent", None, 404, "does not exist"),
        ("GET /v1/volumes?limit=1001", None, 400, "from 1 to 1000"),
        ("GET /v1/volumes/" + "a" * 20_000, None, 431, "at most 16384 bytes"),
        ("GET /v2/volumes", None, 404, "no such path"),
        ("PUT /v1/volumes", None, 405, "GET, POST"),
    ):
        response = api.send_request(*request.split(), body)
        assert response.status == expected_status, response.json
        assert expected_text in response.json["error"]["message"]
    assert api.list_names("/v1/volumes") == names


def test_late_repetition_does_not_undo_later_commands(start_cluster):
    cluster = start_cluster(servers=3)
    api = ApiClient(cluster)

    def send_with_key(method, path):
        return api.send_request(method, path, None, {"Idempotency-Key": "1"}).status

    cluster.create_volume("disk", MIB)
    assert send_with_key("DELETE", "/v1/volumes/disk") == 200
    cluster.create_volume("disk", MIB)
    assert send_with_key("POST", "/v1/volumes/disk/trash") == 200
    cluster.create_volume("disk", MIB)
    assert send_with_key("DELETE", "/v1/volumes/disk") == 200
    cluster.run_kobalt("snapshot", "create", "disk@empty")
    assert send_with_key("POST", "/v1/volumes/disk/snapshots/empty/rollback") == 200
    write_range(connect_nbd(cluster.attach_volume("disk")), 0, NEW_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")

    assert send_with_key("POST", "/v1/volumes/disk/snapshots/empty/rollback") == 200
    assert send_with_key("POST", "/v1/volumes/disk/trash") == 200
    assert cluster.export_contents("disk").startswith(NEW_BLOCK)


def test_late_attach_or_detach_does_not_disturb_a_later_attachment(start_cluster):
    cluster = start_cluster(servers=3, gateways=2)
    api = ApiClient(cluster)
    forced_attach = {"gateway": "gateway-1", "force": True}

    def send_with_key(action, body):
        path = f"/v1/volumes/disk/{action}"
        return api.send_request("POST", path, body, {"Idempotency-Key": "1"}).status

    cluster.create_volume("disk", MIB)
    assert [send_with_key("attach", forced_attach) for _ in range(2)] == [200, 200]
    assert send_with_key("detach", {}) == 200
    assert send_with_key("attach", forced_attach) == 409
    handle = connect_nbd(cluster.attach_volume("disk", "--gateway", "gateway-2"))

    assert send_with_key("attach", forced_attach) == 409
    assert send_with_key("detach", {}) == 200
    write_range(handle, 0, NEW_BLOCK)


def test_connections_without_a_token_displace_no_other(start_cluster):
    api = ApiClient(start_cluster(servers=3, gateways=0))

    def fetch_status(connection):
        connection.request("GET", "/v1/volumes", headers=api.headers)
        with connection.getresponse() as response:
            response.read()
            return response.status

    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with contextlib.ExitStack() as stack:
        authorized, *idle = (
            stack.enter_context(contextlib.closing(api.open_connection()))
            for _ in range(MAX_CONNECTION_COUNT + 10)
        )
        assert fetch_status(authorized) == 200
        for connection in idle:
            connection.connect()
        assert idle[0].sock.recv(1) == b""
        assert fetch_status(authorized) == fetch_status(idle[-1]) == 200


def test_log_cursor_does_not_grow_with_the_reuses_of_a_name(start_cluster):
    cluster = start_cluster(servers=3)
    api = ApiClient(cluster)
    path = "/v1/log?volume=temporary"
    link_sizes = []
    for reuse_count in (2, 40):
        for _ in range(reuse_count):
            api.run_request("POST", "/v1/volumes", name="new", size_bytes=MIB)
            api.run_request("POST", "/v1/volumes/new/rename", new_name="temporary")
            api.run_request("DELETE", "/v1/volumes/temporary")
        link_sizes.append(len(api.send_request("GET", f"{path}&limit=1").headers["Link"]))
    # Only the entry's id may have more digits.
    assert link_sizes[1] <= link_sizes[0] + 3
    entries = [entry for page in api.list_pages(f"{path}&limit=7") for entry in page]
    assert len(entries) == 3 * 42
    assert entries[::-1] == cluster.query_json("log", "--volume", "temporary", "--limit", 1000)
