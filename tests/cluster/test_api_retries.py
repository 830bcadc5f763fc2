"""Copies of API requests whose first outcome changed nothing."""

import pytest
from api_client import ApiClient
from dev_cluster import MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, gateways=2)


@pytest.fixture
def api(cluster):
    return ApiClient(cluster)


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
