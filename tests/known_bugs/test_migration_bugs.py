"""Live migration."""

import pytest
from dev_cluster import CHUNK_BYTES
from gateway_support import SECOND_GATEWAY
from known_bug import (
    SMALL_CLUSTER,
    check_symptom_absent,
    create_written_volume,
    mark_known_bug,
    poll_until,
    try_read,
)
from verified_load import connect_nbd


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER, gateways=2)


def attach_destination(cluster):
    return connect_nbd(cluster.attach_volume("disk", *SECOND_GATEWAY, "--migrate"))


@mark_known_bug("HANG-19", is_strict=False)
def test_source_continues_if_the_monitors_fail_during_a_handover(cluster):
    source = create_written_volume(cluster, CHUNK_BYTES)
    destination = attach_destination(cluster)
    cluster.pause_processes("gateway-1")
    try_read(destination, 0, 0.5)
    cluster.pause_processes("gateway-2")
    cluster.resume_processes("gateway-1")
    poll_until(lambda: cluster.query_json("volume", "info", "disk")["is_clean"])
    cluster.kill_processes("monitor-1")
    check_symptom_absent(try_read(source, 0) != "pending", "the source's read hangs")
