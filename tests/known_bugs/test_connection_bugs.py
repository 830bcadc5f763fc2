"""The NBD connections that a gateway's volumes share."""

import contextlib
import resource

import nbd
from dev_cluster import MIB
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug
from verified_load import connect_nbd

CONNECTIONS_PER_VOLUME = 256
VOLUME_COUNT = 5


@mark_known_bug("PROMISE-44")
def test_every_volume_accepts_256_connections(start_cluster):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    assert hard_limit > 2 * VOLUME_COUNT * CONNECTIONS_PER_VOLUME
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster(**SMALL_CLUSTER)
    handles = []
    for index in range(VOLUME_COUNT):
        uri = cluster.create_and_attach_volume(MIB, f"disk-{index}")
        handles.append(connect_nbd(uri))
        with contextlib.suppress(nbd.Error):
            for _ in range(CONNECTIONS_PER_VOLUME - 1):
                handles.append(connect_nbd(uri))
    connection_count = len(handles)
    handles.clear()
    check_symptom_absent(
        connection_count == VOLUME_COUNT * CONNECTIONS_PER_VOLUME, f"{connection_count=}"
    )
