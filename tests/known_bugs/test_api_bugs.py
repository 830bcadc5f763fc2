"""Late requests to the management API."""

import pytest
from api_client import ApiClient
from dev_cluster import MIB, wait_until
from known_bug import SMALL_CLUSTER, accepts_connection, check_symptom_absent, mark_known_bug
from verified_load import wait_for_export


@mark_known_bug("DATA-49")
@pytest.mark.parametrize("headers", [{}, {"Idempotency-Key": "1"}], ids=["no_key", "lost_key"])
def test_delayed_deletion_spares_a_later_volume(start_cluster, headers):
    cluster = start_cluster(**SMALL_CLUSTER)
    api = ApiClient(cluster)
    cluster.create_volume("disk", MIB)
    # The last bytes of this request stay in transit.
    connection = api.start_request(
        "DELETE", "/v1/volumes/disk", None, headers | {"Content-Length": "2"}
    )
    api.run_request("DELETE", "/v1/volumes/disk?if_exists=true")
    cluster.create_volume("disk", MIB)
    connection.send(b"{}")
    connection.getresponse().read()
    connection.close()
    check_symptom_absent(api.list_names("/v1/volumes") == ["disk"], "the later volume is deleted")


@mark_known_bug("PROMISE-37")
def test_repeated_snapshot_detach_spares_a_later_attachment(start_cluster):
    def send_detach():
        path = "/v1/volumes/disk/snapshots/base/detach"
        headers = {"Idempotency-Key": "1"}
        return api.send_request("POST", path, {"gateway": "gateway-1"}, headers).status

    cluster = start_cluster(**SMALL_CLUSTER)
    api = ApiClient(cluster)
    cluster.create_volume("disk", MIB)
    cluster.run_kobalt("snapshot", "create", "disk@base")
    uri = cluster.attach_volume("disk@base")
    cluster.kill_processes("gateway-1")
    assert send_detach() == 503
    cluster.start_processes("gateway-1")
    wait_for_export(uri).shutdown()
    cluster.run_kobalt("volume", "detach", "disk@base")
    uri = cluster.attach_volume("disk@base")
    wait_until(lambda: send_detach() == 200, "the repetition succeeds")
    check_symptom_absent(accepts_connection(uri), "the later attachment is removed")
