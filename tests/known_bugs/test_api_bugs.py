"""The management API and libkobalt."""

import time

from api_client import SEQUENCE_HEADER, ApiClient
from dev_cluster import MIB, TIMEOUT_SECONDS
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug
from library_client import LibraryClient

ATTACH_TIMEOUT_SECONDS = 30


@mark_known_bug("STATUS-100")
def test_deletion_of_a_clone_is_no_change_of_its_origin(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    api = ApiClient(cluster)
    cluster.create_volume("image", MIB)
    cluster.run_kobalt("snapshot", "create", "image@v1")
    cluster.run_kobalt("volume", "clone", "image@v1", "clone")
    headers = {SEQUENCE_HEADER: api.fetch_sequence()}
    cluster.run_kobalt("volume", "delete", "clone")
    status = api.send_request("DELETE", "/v1/volumes/image/snapshots/v1", None, headers).status
    check_symptom_absent(status == 200, f"the deletion has status {status}")


@mark_known_bug("PROMISE-123")
def test_attach_outlasts_a_pause(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.create_volume("disk", MIB)
    with LibraryClient(cluster.config_path) as client:
        client.submit_attach("disk")
        assert client.wait_for_completion(0) is None
        time.sleep(ATTACH_TIMEOUT_SECONDS + 1)
        status = client.wait_for_completion(TIMEOUT_SECONDS)
    check_symptom_absent(status == 0, f"the attach has status {status}")
