"""The repetition of an API request whose first copy no leader recorded."""

import pytest
from api_client import ApiClient
from dev_cluster import MIB, wait_until
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug


@mark_known_bug("DATA-225")
def test_repetition_without_a_sequence_spares_a_later_volume_of_its_name(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    api = ApiClient(cluster)
    cluster.create_volume("disk", MIB)
    request = ("POST", "/v1/volumes/disk/snapshots", {"snapshot": "a"}, {"Idempotency-Key": "key"})
    cluster.stop_processes("monitor-1")
    with pytest.raises(ConnectionRefusedError):
        api.send_request(*request)
    cluster.start_processes("monitor-1")
    cluster.run_kobalt("volume", "rename", "disk", "earlier")
    cluster.create_volume("disk", MIB)
    wait_until(lambda: api.send_request(*request).status != 503, "the repetition is answered")
    snapshots = cluster.query_json("snapshot", "list", "disk")
    check_symptom_absent(not snapshots, "the later volume has the snapshot")
