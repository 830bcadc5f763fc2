"""Late requests to the management API."""

import pytest
from api_client import ApiClient
from dev_cluster import MIB
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug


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
