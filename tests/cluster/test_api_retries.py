"""Copies of API requests whose first outcome changed nothing."""

import contextlib
import json
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import nbd
import pytest
from api_client import SEQUENCE_HEADER, ApiClient
from dev_cluster import MIB, wait_until
from test_upgrade import attach_to_previous_gateway, previous, select_releases  # noqa: F401
from verified_load import NEW_BLOCK, connect_nbd, read_range, wait_for_export, write_range

WORKER_COUNT = 64
KEY_HEADER = {"Idempotency-Key": "1"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, gateways=2)


@pytest.fixture
def api(cluster):
    return ApiClient(cluster)


def send_with_key(api, request, **body):
    return api.send_request(*request.split(), body or None, KEY_HEADER).status


def test_late_copy_of_a_deletion_spares_a_later_target(cluster, api):
    def send_deletions():
        for path in ("volumes/disk", "volumes/other/snapshots/nightly", "trash/trashed"):
            assert send_with_key(api, f"DELETE /v1/{path}?if_exists=true") == 200
            assert send_with_key(api, f"DELETE /v1/{path}") == 404

    send_deletions()
    for name in ("disk", "other", "trashed"):
        cluster.create_volume(name, MIB)
    cluster.run_kobalt("snapshot", "create", "other@nightly")
    cluster.run_kobalt("volume", "trash", "trashed")

    send_deletions()
    assert api.list_names("/v1/volumes") == ["disk", "other"]
    assert api.list_names("/v1/volumes/other/snapshots") == ["nightly"]
    assert api.list_names("/v1/trash") == ["trashed"]


def test_late_copy_of_a_refused_rollback_discards_no_write(cluster, api):
    rollback = ("POST", "/v1/volumes/disk/snapshots/empty/rollback", None, KEY_HEADER)
    cluster.create_volume("disk", MIB)
    cluster.run_kobalt("snapshot", "create", "disk@empty")
    handle = connect_nbd(cluster.attach_volume("disk"))
    assert api.run_refused(*rollback) == (409, "in_use")
    write_range(handle, 0, NEW_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")

    assert api.run_refused(*rollback) == (409, "in_use")
    assert cluster.export_contents("disk").startswith(NEW_BLOCK)


def test_late_copy_with_may_exist_creates_nothing(cluster, api):
    def send_creations():
        return [
            send_with_key(api, f"POST /v1/volumes{path}", may_exist=True, **body)
            for path, body in (
                ("", {"name": "disk", "size_bytes": MIB}),
                ("/template/snapshots/base/clone", {"new_name": "clone"}),
            )
        ]

    for name in ("disk", "template"):
        cluster.create_volume(name, MIB)
    cluster.run_kobalt("snapshot", "create", "template@base")
    cluster.run_kobalt("volume", "clone", "template@base", "clone")
    assert send_creations() == send_creations() == [201, 201]
    for name in ("disk", "clone"):
        api.run_request("DELETE", f"/v1/volumes/{name}")

    assert send_creations() == [404, 404]
    assert api.list_names("/v1/volumes") == ["template"]


def send_half_closed(cluster, api, method, path, body=None, headers=None):
    """Returns the response's status."""
    headers = api.build_headers(method, path, body, headers)
    with contextlib.closing(api.open_connection()) as connection:
        connection.connect()
        # The request and the FIN arrive in one segment, even if SIGSTOP is delivered late.
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        cluster.pause_processes("monitor-1")
        connection.request(method, path, body and json.dumps(body), headers)
        # SSLSocket.shutdown would discard the TLS state.
        socket.socket.shutdown(connection.sock, socket.SHUT_WR)
        cluster.resume_processes("monitor-1")
        return connection.getresponse().status


def test_change_on_a_closed_connection_is_not_executed(cluster, api):
    cluster.create_volume("disk", MIB)
    assert send_half_closed(cluster, api, "DELETE", "/v1/volumes/disk") == 503
    assert api.list_names("/v1/volumes") == ["disk"]


def test_repetition_after_503_spares_a_later_target(cluster, api):
    requests = [
        ("POST", "/v1/volumes/disk/resize", {"size_bytes": 2 * MIB}),
        ("POST", "/v1/volumes/disk/limit", {"iops_limit": 9000}),
        ("POST", "/v1/volumes/disk/flatten", None),
        ("POST", "/v1/volumes/disk/snapshots", {"snapshot": "single"}),
        ("POST", "/v1/snapshot-groups", {"names": ["kept@group", "disk@group"]}),
        ("POST", "/v1/volumes/disk/rename", {"new_name": "renamed"}),
        ("POST", "/v1/volumes/kept/snapshots/base/rollback", None),
        ("DELETE", "/v1/volumes/kept/snapshots/base", None),
        ("POST", "/v1/volumes/kept/snapshots/origin/clone", {"new_name": "clone"}),
        ("POST", "/v1/volumes/trashed/trash", None),
        ("DELETE", "/v1/volumes/deleted", None),
        ("POST", "/v1/trash/restored/restore", None),
        ("DELETE", "/v1/trash/purged", None),
        ("DELETE", "/v1/volumes/deleted?if_exists=true", None),
        ("POST", "/v1/volumes/kept/resize", {"size_bytes": 2 * MIB}),
    ]

    def create_targets():
        for name in ("disk", "trashed", "deleted", "restored", "purged"):
            api.run_request("POST", "/v1/volumes", name=name, size_bytes=MIB)
        for name in ("restored", "purged"):
            api.run_request("POST", f"/v1/volumes/{name}/trash")
        for name in ("base", "origin"):
            api.run_request("POST", "/v1/volumes/kept/snapshots", snapshot=name)

    cluster.create_volume("kept", MIB)
    create_targets()
    for request in requests:
        assert send_half_closed(cluster, api, *request, KEY_HEADER) == 503, request
    for name in ("disk", "trashed", "deleted", "kept/snapshots/base", "kept/snapshots/origin"):
        api.run_request("DELETE", f"/v1/volumes/{name}")
    for name in ("restored", "purged"):
        api.run_request("DELETE", f"/v1/trash/{name}")
    create_targets()

    statuses = [api.send_request(*request, KEY_HEADER).status for request in requests]
    assert statuses == [404] * (len(requests) - 2) + [200, 412]
    # The resized volume is the same one, but has had later snapshots.
    headers = KEY_HEADER | {SEQUENCE_HEADER: api.fetch_sequence()}
    assert api.send_request(*requests[-1], headers).status == 200
    assert api.list_names("/v1/volumes") == ["deleted", "disk", "kept", "trashed"]
    assert api.list_names("/v1/volumes/kept/snapshots") == ["base", "origin"]
    assert api.list_names("/v1/trash") == ["purged", "restored"]


def test_repetition_of_an_unrecorded_request_spares_a_later_volume(start_cluster):
    """DATA-225."""
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=16)
    api = ApiClient(cluster)
    requests = []
    for name in ("kept", "reused"):
        api.run_request("POST", "/v1/volumes", name=name, size_bytes=MIB)
        requests.append(("POST", f"/v1/volumes/{name}/snapshots", {"snapshot": "a"}, KEY_HEADER))
    cluster.stop_processes("etcd-1")
    with ThreadPoolExecutor() as executor:
        responses = executor.map(lambda request: api.send_request(*request), requests)
        assert [response.status for response in responses] == [503, 503]
    cluster.start_processes("etcd-1")
    cluster.wait_until_healthy()
    cluster.run_kobalt("volume", "resize", "kept", "--size=2M")
    cluster.run_kobalt("volume", "rename", "reused", "earlier")
    cluster.create_volume("reused", MIB)

    def try_repeat_request(request):
        status = api.send_request(*request).status
        return None if status == 503 else status

    statuses = [wait_until(partial(try_repeat_request, request), "a reply") for request in requests]
    assert statuses == [201, 404]
    assert api.list_names("/v1/volumes/reused/snapshots") == []


def test_attach_whose_monitor_crashed_is_not_repeated_after_a_detach(cluster, api):
    body = {"gateway": "gateway-2", "migrate": True}
    attach = ("POST", "/v1/volumes/disk/attach", body, KEY_HEADER)
    gateway_directory = Path(cluster.read_config()["runtime_directory"]) / "gateway-2"
    socket_name = Path(cluster.create_and_attach_volume(MIB).partition("socket=")[2]).name
    # The request waits for the holder's confirmation after the second gateway has the volume.
    cluster.pause_processes("gateway-1")
    with contextlib.closing(api.start_request(*attach)):
        wait_until(lambda: any(gateway_directory.rglob(socket_name)), "the export is open")
        cluster.kill_processes("monitor-1")
    cluster.resume_processes("gateway-1")
    cluster.start_processes("monitor-1")
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-2")

    wait_until(lambda: api.send_request(*attach).status != 503, "the monitor answers")
    assert api.run_refused(*attach) == (409, "failed_precondition")


def test_change_without_a_key_is_not_executed_once_its_caller_has_left(start_cluster):
    cluster = start_cluster(servers=3, monitors=3)
    api = ApiClient(cluster)
    for name in ("disk", "attached"):
        cluster.create_volume(name, MIB)
    handle = connect_nbd(cluster.attach_volume("attached"))
    leader_name = cluster.find_leader_name()
    leader_index = cluster.get_names("monitor").index(leader_name)
    api.url = api.settings["urls"][leader_index - 1]
    paused_names = (leader_name, *cluster.get_names("etcd"))
    headers = {SEQUENCE_HEADER: api.fetch_sequence()}
    with contextlib.ExitStack() as stack:
        cluster.pause_processes(*paused_names)
        connections = [
            stack.enter_context(contextlib.closing(api.start_request(*request, None, headers)))
            for request in (("DELETE", "/v1/volumes/disk"), ("POST", "/v1/volumes/attached/detach"))
        ]
        # The monitor reads the requests, and waits for a leader.
        time.sleep(1)
        for connection in connections:
            socket.socket.shutdown(connection.sock, socket.SHUT_WR)
        cluster.resume_processes(*paused_names)
        assert [connection.getresponse().status for connection in connections] == [503, 503]
    assert len(cluster.query_json("volume", "list")) == 2
    write_range(handle, 0, NEW_BLOCK)


def test_key_does_not_hide_a_detach_from_the_wrong_gateway(cluster, api):
    cluster.create_volume("disk", MIB)
    cluster.attach_volume("disk")
    for name, gateway, is_forced, expected_status in (
        ("disk", "gateway-2", True, 404),
        ("disk", "gateway-2", False, 404),
        ("disk", "misspelled", True, 404),
        ("absent", "gateway-1", True, 404),
        ("disk", "gateway-1", False, 200),
    ):
        request = f"POST /v1/volumes/{name}/detach"
        for _ in range(2):
            assert send_with_key(api, request, gateway=gateway, force=is_forced) == expected_status


def test_new_key_does_not_share_an_existing_attachment(cluster, api):
    def request_attach(key, **options):
        body = {"gateway": "gateway-1", **options}
        return api.send_request("POST", "/v1/volumes/disk/attach", body, {"Idempotency-Key": key})

    cluster.create_volume("disk", MIB)
    old_address = request_attach("1").json["address"]
    old_handle = connect_nbd(old_address)
    assert request_attach("1").json["address"] == old_address
    assert [request_attach("2").status for _ in range(2)] == [409, 409]

    new_address = request_attach("3", force=True).json["address"]
    assert new_address != old_address
    with pytest.raises(nbd.Error):
        write_range(old_handle, 0, NEW_BLOCK)
    new_handle = connect_nbd(new_address)
    assert request_attach("3", force=True).json["address"] == new_address
    write_range(new_handle, 0, NEW_BLOCK)


def test_may_exist_refuses_a_clone_of_a_trashed_volume_of_the_same_name(cluster, api):
    path = "/v1/volumes/template/snapshots/base/clone"
    body = {"new_name": "clone", "may_exist": True}

    def create_template():
        cluster.create_volume("template", MIB)
        cluster.run_kobalt("snapshot", "create", "template@base")

    create_template()
    assert api.run_request("POST", path, **body) == api.run_request("POST", path, **body)
    cluster.run_kobalt("volume", "trash", "template")
    create_template()
    assert api.run_refused("POST", path, body) == (409, "already_exists")


def test_waiting_requests_do_not_block_the_api(start_cluster):
    cluster = start_cluster(servers=5, disks=1, partitions=16)
    api = ApiClient(cluster)
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB, "template")), 0, NEW_BLOCK)
    cluster.run_kobalt("snapshot", "create", "template@base")
    cluster.run_kobalt("volume", "clone", "template@base", "disk")
    cluster.attach_volume("disk")
    cluster.kill_processes(*cluster.locate_replicas(0)[:2])

    def get_query_status():
        return api.send_request("GET", "/v1/volumes/template").status

    def start_flatten():
        connection = api.start_request("POST", "/v1/volumes/disk/flatten", None, KEY_HEADER)
        stack.enter_context(contextlib.closing(connection))

    def occupy_another_worker():
        start_flatten()
        return get_query_status() == 503

    with contextlib.ExitStack() as stack:
        for _ in range(WORKER_COUNT):
            start_flatten()
        wait_until(occupy_another_worker, "every worker waits, and a query is refused")
    wait_until(lambda: get_query_status() == 200, "the closed connections free their workers")


def test_repetition_returns_no_later_volume_of_the_same_name(cluster, api):
    requests = [
        ("POST /v1/trash/disk/restore", {}, 404),
        ("POST /v1/volumes/disk/resize", {"size_bytes": 2 * MIB}, 404),
        ("POST /v1/volumes/disk/attach", {"gateway": "gateway-1"}, 409),
        ("POST /v1/volumes/disk/snapshots/base/attach", {"gateway": "gateway-1"}, 409),
    ]
    rename = ("POST", "/v1/volumes/disk/rename", {"new_name": "old"}, KEY_HEADER)
    cluster.create_volume("disk", MIB)
    cluster.run_kobalt("snapshot", "create", "disk@base")
    cluster.run_kobalt("volume", "trash", "disk")
    for request, body, _ in 2 * requests:
        assert send_with_key(api, request, **body) == 200, request
    for name in ("disk@base", "disk"):
        cluster.run_kobalt("volume", "detach", name)
    renamed = api.send_request(*rename).json
    assert renamed["name"] == "old"

    cluster.create_and_attach_volume(MIB)
    cluster.run_kobalt("snapshot", "create", "disk@base")
    for request, body, expected_status in requests:
        assert send_with_key(api, request, **body) == expected_status, request
    assert api.send_request(*rename).json["id"] == renamed["id"]


def test_repeated_attach_returns_no_later_snapshot(cluster, api):
    request = "POST /v1/volumes/disk/snapshots/base/attach"
    cluster.create_volume("disk", MIB)
    cluster.run_kobalt("snapshot", "create", "disk@base")
    assert send_with_key(api, request, gateway="gateway-1") == 200
    cluster.run_kobalt("volume", "detach", "disk@base")
    for action in ("delete", "create"):
        cluster.run_kobalt("snapshot", action, "disk@base")
    assert send_with_key(api, request, gateway="gateway-1") == 409


def test_repeated_attach_returns_no_later_attachment(cluster, api):
    cluster.create_volume("disk", MIB)
    assert send_with_key(api, "POST /v1/volumes/disk/attach", gateway="gateway-1") == 200
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.attach_volume("disk")
    assert send_with_key(api, "POST /v1/volumes/disk/attach", gateway="gateway-1") == 409


def test_repeated_forced_attach_succeeds_only_with_a_fence(start_cluster):
    def send_forced_attach():
        return send_with_key(api, "POST /v1/volumes/disk/attach", gateway="gateway-2", force=True)

    cluster = start_cluster(servers=5, disks=1, partitions=16, gateways=2)
    api = ApiClient(cluster)
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, NEW_BLOCK)
    replicas = cluster.locate_replicas(0)[:2]
    cluster.pause_processes(*replicas)
    assert [send_forced_attach(), send_forced_attach()] == [503, 503]
    cluster.resume_processes(*replicas)
    wait_until(lambda: send_forced_attach() == 200, "the old holder is fenced")


@pytest.mark.parametrize("has_existed", [False, True])
def test_repeated_creation_returns_no_later_volume(cluster, api, has_existed):
    def send_creation():
        return send_with_key(api, "POST /v1/volumes", name="disk", size_bytes=MIB, may_exist=True)

    if has_existed:
        cluster.create_volume("disk", MIB)
    assert [send_creation(), send_creation()] == [201, 201]
    cluster.run_kobalt("volume", "delete", "disk")
    cluster.create_volume("disk", MIB)
    assert send_creation() == 404


def test_repeated_detach_spares_a_later_migration(cluster, api):
    def send_detach():
        return send_with_key(api, "POST /v1/volumes/disk/detach", gateway="gateway-2")

    second_gateway = ("--gateway", "gateway-2")
    cluster.create_and_attach_volume(MIB)
    cluster.attach_volume("disk", "--migrate", *second_gateway)
    cluster.kill_processes("gateway-2")
    assert send_detach() == 503
    cluster.run_kobalt("volume", "detach", "disk", *second_gateway, "--force")
    cluster.start_processes("gateway-2")
    handle = connect_nbd(cluster.attach_volume("disk", "--migrate", *second_gateway))
    assert send_detach() == 200
    write_range(handle, 0, NEW_BLOCK)


@pytest.mark.parametrize("is_restricted", [False, True], ids=["client", "restricted"])
def test_repeated_snapshot_detach_spares_only_a_later_attachment(start_cluster, is_restricted):
    def send_detaches():
        requests = [f"POST /v1/volumes/disk/snapshots/{name}/detach" for name in uris]
        return {send_with_key(api, request, gateway="gateway-1") for request in requests}

    cluster = start_cluster(servers=3, restricted_gateways=is_restricted)
    api = ApiClient(cluster)
    cluster.create_volume("disk", MIB)
    uris = {}
    for name in ("reattached", "unchanged"):
        cluster.run_kobalt("snapshot", "create", f"disk@{name}")
        uris[name] = cluster.attach_volume(f"disk@{name}")
    cluster.kill_processes("gateway-1")
    assert send_detaches() == {503}
    cluster.start_processes("gateway-1")
    wait_for_export(uris["reattached"]).shutdown()
    cluster.run_kobalt("volume", "detach", "disk@reattached")
    uris["reattached"] = cluster.attach_volume("disk@reattached")
    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    for uri in uris.values():
        wait_for_export(uri).shutdown()

    wait_until(lambda: send_detaches() == {200}, "the repetitions succeed")
    assert read_range(connect_nbd(uris["reattached"]), 0, MIB) == bytes(MIB)
    with pytest.raises(nbd.Error):
        connect_nbd(uris["unchanged"])


def test_repeated_snapshot_detach_spares_an_attachment_that_is_being_restored(cluster, api):
    def send_detach():
        return send_with_key(
            api, "POST /v1/volumes/disk/snapshots/daily/detach", gateway="gateway-1"
        )

    cluster.create_and_attach_volume(MIB)
    cluster.run_kobalt("snapshot", "create", "disk@daily")
    uri = cluster.attach_volume("disk@daily")
    cluster.stop_processes("gateway-1")
    assert send_detach() == 503
    cluster.start_processes("gateway-1")
    wait_for_export(uri).shutdown()
    cluster.run_kobalt("volume", "detach", "disk@daily")
    uri = cluster.attach_volume("disk@daily")
    cluster.stop_processes("gateway-1")
    with ThreadPoolExecutor() as executor:
        repetition = executor.submit(wait_until, lambda: send_detach() == 200, "it succeeds")
        time.sleep(0.2)
        cluster.start_processes("gateway-1")
        repetition.result()
    assert read_range(connect_nbd(uri), 0, MIB) == bytes(MIB)


def test_repeated_forced_snapshot_detach_spares_only_a_later_grant(start_cluster):
    cluster = start_cluster(servers=3, restricted_gateways=True)
    api = ApiClient(cluster)
    cluster.create_volume("disk", MIB)
    body = {"gateway": "gateway-1", "force": True}
    for name, expected_status in (("reattached", 200), ("unchanged", 404)):
        detach = ("POST", f"/v1/volumes/disk/snapshots/{name}/detach", body)
        cluster.run_kobalt("snapshot", "create", f"disk@{name}")
        cluster.attach_volume(f"disk@{name}")
        assert send_half_closed(cluster, api, *detach, KEY_HEADER) == 503
        if name == "reattached":
            cluster.run_kobalt("volume", "detach", f"disk@{name}")
            cluster.attach_volume(f"disk@{name}")
        assert api.send_request(*detach, KEY_HEADER).status == 200
        # Without a key, a forced detach succeeds exactly if the grant exists.
        assert api.send_request(*detach).status == expected_status


def test_repetitions_outlast_a_reboot_of_the_gateway(cluster, api):
    def send_request(action):
        return send_with_key(api, f"POST /v1/volumes/disk/{action}", gateway="gateway-1")

    cluster.create_volume("disk", MIB)
    assert send_request("attach") == 200
    uri = cluster.query_json("volume", "info", "disk")["address"]
    cluster.kill_processes("gateway-1")
    assert send_request("detach") == 503
    # The rename keeps the new lock from reusing the inode.
    runtime_directory = Path(cluster.read_config()["runtime_directory"])
    (runtime_directory / "gateway-1").rename(runtime_directory / "previous")
    cluster.start_processes("gateway-1")
    write_range(wait_for_export(uri), 0, NEW_BLOCK)
    for action in ("attach", "detach"):
        wait_until(lambda action=action: send_request(action) != 503, "the gateway answers")
        assert send_request(action) == 200
    assert cluster.query_json("volume", "info", "disk")["holder"] is None


@pytest.mark.parametrize("is_forced", [False, True])
def test_repeated_attach_does_not_claim_another_commands_attachment(cluster, api, is_forced):
    def send_attach():
        request = "POST /v1/volumes/disk/attach"
        return send_with_key(api, request, gateway="gateway-2", force=is_forced)

    cluster.create_volume("disk", MIB)
    if is_forced:
        cluster.attach_volume("disk", "--gateway", "gateway-1")
    cluster.kill_processes("gateway-2")
    assert send_attach() == 503
    cluster.start_processes("gateway-2")
    cluster.attach_volume("disk", "--gateway", "gateway-2", *(["--migrate"] if is_forced else []))
    assert send_attach() == 409


def test_repeated_snapshot_group_succeeds_after_a_deletion(cluster, api):
    names = ["first@group", "second@group"]
    for name in ("first", "second"):
        cluster.create_volume(name, MIB)
    assert send_with_key(api, "POST /v1/snapshot-groups", names=names) == 201
    cluster.run_kobalt("snapshot", "delete", "second@group")
    assert send_with_key(api, "POST /v1/snapshot-groups", names=names) == 201
    assert cluster.query_json("snapshot", "list", "second") == []


def test_repeated_flatten_succeeds_once_there_is_space(start_cluster, tmp_path):
    def send_flatten():
        return send_with_key(api, "POST /v1/volumes/clone/flatten")

    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16)
    api = ApiClient(cluster)
    image_path = tmp_path / "image.raw"
    image_path.write_bytes(b"x" * 40 * MIB)
    for name in ("origin", "filler"):
        cluster.run_kobalt("volume", "import", image_path, name)
    cluster.run_kobalt("snapshot", "create", "origin@base")
    cluster.run_kobalt("volume", "clone", "origin@base", "clone")
    assert send_flatten() == 507
    cluster.run_kobalt("volume", "delete", "filler")
    wait_until(lambda: send_flatten() == 200, "the flatten succeeds")


@pytest.mark.parametrize("has_succeeded", [False, True])
def test_repeated_flatten_spares_a_later_clone(start_cluster, tmp_path, has_succeeded):
    path = "/v1/volumes/clone/flatten"
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16)
    api = ApiClient(cluster)
    image_path = tmp_path / "image.raw"
    image_path.write_bytes(b"x" * 40 * MIB)
    cluster.create_volume("empty", MIB)
    for name in ("origin", "filler"):
        cluster.run_kobalt("volume", "import", image_path, name)
    for name in ("origin@base", "empty@base"):
        cluster.run_kobalt("snapshot", "create", name)
    cluster.run_kobalt("volume", "clone", "empty@base" if has_succeeded else "origin@base", "clone")
    assert send_with_key(api, f"POST {path}") == (200 if has_succeeded else 507)
    cluster.run_kobalt("volume", "delete", "clone")
    cluster.run_kobalt("volume", "clone", "origin@base", "clone")
    assert api.send_request("POST", path).status == 507
    cluster.run_kobalt("volume", "delete", "filler")

    assert send_with_key(api, f"POST {path}") == (200 if has_succeeded else 404)
    assert cluster.query_json("snapshot", "list", "origin")[0]["clone_count"] == 1


@select_releases("0.3.0")
def test_repeated_detach_outlasts_an_upgrade_of_the_gateway(cluster, api, previous):  # noqa: F811
    def send_detach():
        return send_with_key(api, "POST /v1/volumes/disk/detach", gateway="gateway-1")

    with attach_to_previous_gateway(cluster, previous) as uri:
        connect_nbd(uri).shutdown()
    assert send_detach() == 503
    cluster.start_processes("gateway-1")
    # The development cluster's gateway has another socket directory.
    address = wait_until(
        lambda: (
            (address := cluster.query_json("volume", "info", "disk")["address"]) != uri and address
        ),
        "the gateway has resumed the volume",
    )
    write_range(wait_for_export(address), 0, NEW_BLOCK)
    wait_until(lambda: send_detach() != 503, "the gateway answers")
    assert cluster.query_json("volume", "info", "disk")["holder"] is None


def test_attach_outlasts_a_crash_of_its_gateway(cluster, api):
    duration_seconds = None
    for index in range(25):
        name = f"disk-{index}"
        cluster.create_volume(name, MIB)
        headers = {"Idempotency-Key": name}
        attach = ("POST", f"/v1/volumes/{name}/attach", {"gateway": "gateway-1"}, headers)
        pid = cluster.list_processes()["gateway-1"]["pid"]
        with contextlib.closing(api.start_request(*attach)) as connection:
            start_time = time.monotonic()
            if duration_seconds:
                time.sleep(duration_seconds * index / 20)
                os.kill(pid, signal.SIGSTOP)
                cluster.kill_processes("gateway-1")
                cluster.start_processes("gateway-1")
            assert connection.getresponse().status in (200, 503)
            duration_seconds = duration_seconds or time.monotonic() - start_time


def test_snapshot_that_awaits_its_holder_is_not_refused(cluster, api):
    """STATUS-100."""
    cluster.create_and_attach_volume(MIB)
    request = "POST /v1/volumes/disk/snapshots"
    cluster.pause_processes("gateway-1")
    assert send_with_key(api, request, snapshot="nightly") == 503
    cluster.resume_processes("gateway-1")
    wait_until(lambda: send_with_key(api, request, snapshot="nightly") == 201, "it completes")


def test_concurrent_copies_of_a_snapshot_detach_succeed(start_cluster):
    """STATUS-100."""
    cluster = start_cluster(servers=3, monitors=3)
    api = ApiClient(cluster)
    cluster.create_volume("disk", MIB)
    cluster.run_kobalt("snapshot", "create", "disk@base")
    path = "/v1/volumes/disk/snapshots/base/detach"
    for index in range(10):
        cluster.attach_volume("disk@base")
        connections = []
        for url in api.settings["urls"]:
            api.url = url
            headers = {"Idempotency-Key": str(index)}
            connections.append(api.start_request("POST", path, {"gateway": "gateway-1"}, headers))
        for connection in connections:
            with contextlib.closing(connection):
                assert connection.getresponse().status in (200, 503)
        assert api.send_request("POST", path, {"gateway": "gateway-1"}, headers).status == 200
