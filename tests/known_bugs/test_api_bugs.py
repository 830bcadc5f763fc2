"""Late requests to the management API."""

import contextlib

import pytest
from api_client import ApiClient
from dev_cluster import MIB, wait_until
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug
from verified_load import NEW_BLOCK, connect_nbd, write_range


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


@mark_known_bug("PROMISE-46", is_strict=False)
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
    check_symptom_absent(wait_until(send_attach, "a final status") == 200, "the attach is refused")
