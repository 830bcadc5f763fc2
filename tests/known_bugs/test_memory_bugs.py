"""The memory that a gateway's volumes share."""

from dev_cluster import CHUNK_BYTES, GIB, MIB
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug, try_read
from verified_load import connect_nbd

REQUEST_BYTES = 32 * MIB


@mark_known_bug("HANG-90", is_strict=False)
def test_read_proceeds_beside_stalled_reads_of_closed_connections(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"servers": 5})
    uri = cluster.create_and_attach_volume(GIB)
    stopped_names = set(cluster.locate_replicas(0)[:2])
    available_offset = next(
        offset
        for offset in range(0, GIB, CHUNK_BYTES)
        if not stopped_names <= set(cluster.locate_replicas(offset))
    )
    cluster.kill_processes(*stopped_names)
    for _ in range(10):
        try_read(connect_nbd(uri), 0, 0.3, REQUEST_BYTES)
    outcome = try_read(connect_nbd(uri), available_offset)
    check_symptom_absent(outcome != "pending", "the read of a chunk with a quorum hangs")
