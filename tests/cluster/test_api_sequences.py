"""A destructive request to the management API affects only what its caller has seen."""

import pytest
from api_client import SEQUENCE_HEADER, ApiClient
from dev_cluster import MIB
from verified_load import connect_nbd

CONFLICT = (412, "conflict")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, disks=1, disk_size="64M", partitions=16)


@pytest.mark.parametrize("headers", [{}, {"Idempotency-Key": "1"}], ids=["no_key", "lost_key"])
def test_delayed_deletion_spares_a_later_volume(cluster, headers):
    api = ApiClient(cluster)
    cluster.create_volume("disk", MIB)
    # The last bytes of this request stay in transit.
    connection = api.start_request(
        "DELETE", "/v1/volumes/disk", None, headers | {"Content-Length": "2"}
    )
    api.run_request("DELETE", "/v1/volumes/disk?if_exists=true")
    cluster.create_volume("disk", MIB)
    connection.send(b"{}")
    assert connection.getresponse().status == 412
    connection.close()
    assert api.list_names("/v1/volumes") == ["disk"]


def test_every_destructive_request_needs_a_current_sequence(cluster):
    def read_state():
        return api.run_request("GET", "/v1/volumes") + api.run_request("GET", "/v1/trash")

    api = ApiClient(cluster)
    gateway = {"gateway": "gateway-1"}
    for setup, method, path, body in (
        ("volume create disk --size 1M", "POST", "volumes/disk/resize", {"size_bytes": 2 * MIB}),
        ("snapshot create disk@a", "POST", "volumes/disk/snapshots/a/rollback", None),
        ("volume attach disk@a", "POST", "volumes/disk/snapshots/a/detach", gateway),
        ("snapshot create disk@b", "DELETE", "volumes/disk/snapshots/b", None),
        ("volume attach disk", "POST", "volumes/disk/attach", gateway | {"force": True}),
        ("volume attach disk --force", "POST", "volumes/disk/detach", gateway),
        ("volume rename disk other", "POST", "volumes/other/rename", {"new_name": "disk"}),
        ("volume create later --size 1M", "POST", "volumes/later/trash", None),
        ("volume trash disk", "DELETE", "trash/disk", None),
        ("volume restore later", "DELETE", "volumes/later", None),
    ):
        request = (method, f"/v1/{path}", body)
        outdated = api.fetch_sequence()
        # The attach of a snapshot has the sequence that preceded it.
        cluster.run_kobalt("volume", "create", f"unrelated-{outdated}", "--size", "1M")
        cluster.run_kobalt(*setup.split())
        state = read_state()
        for sequence, refusal in (
            (outdated, CONFLICT),
            (str(2**63), CONFLICT),
            (None, (428, "failed_precondition")),
            ("latest", (400, "invalid_argument")),
        ):
            assert api.run_refused(*request, {SEQUENCE_HEADER: sequence}) == refusal, path
        assert read_state() == state
        current = api.fetch_sequence()
        cluster.run_kobalt("volume", "delete", f"unrelated-{outdated}")
        assert api.send_request(*request, {SEQUENCE_HEADER: current}).status == 200, path


def test_late_detach_spares_the_guest_of_a_later_attachment(cluster):
    api = ApiClient(cluster)
    cluster.create_volume("disk", MIB)
    attached = api.send_request("POST", "/v1/volumes/disk/attach", {"gateway": "gateway-1"})
    headers = {SEQUENCE_HEADER: attached.headers[SEQUENCE_HEADER]}
    assert api.send_request("POST", "/v1/volumes/disk/detach", {}, headers).status == 200
    handle = connect_nbd(cluster.attach_volume("disk"))
    for body in ({}, {"force": True}):
        assert api.run_refused("POST", "/v1/volumes/disk/detach", body, headers) == CONFLICT
    assert handle.pread(512, 0) == bytes(512)


def test_only_the_last_clone_is_a_change_of_its_origin(start_cluster):
    """STATUS-100."""
    cluster = start_cluster(servers=3)
    api = ApiClient(cluster)
    cluster.create_volume("image", MIB)
    cluster.run_kobalt("snapshot", "create", "image@v1")
    for name in ("first", "last"):
        cluster.run_kobalt("volume", "clone", "image@v1", name)
    headers = {SEQUENCE_HEADER: api.fetch_sequence()}
    cluster.run_kobalt("volume", "delete", "first")
    resize = api.send_request("POST", "/v1/volumes/image/resize", {"size_bytes": 2 * MIB}, headers)
    assert resize.status == 200

    deletion = ("DELETE", "/v1/volumes/image/snapshots/v1", None)
    headers = {SEQUENCE_HEADER: api.fetch_sequence()}
    assert api.send_request(*deletion, headers).status == 409
    cluster.run_kobalt("volume", "delete", "last")
    assert api.send_request(*deletion, headers).status == 412
