"""The writes before NBD_CMD_DISC."""

from dev_cluster import BLOCK_BYTES
from known_bug import check_symptom_absent, mark_known_bug
from test_nbd_disconnect import connect_during_migration, wait_for_probe
from verified_load import NEW_BLOCK, read_range, start_write, wait_for_export

BLOCK_COUNT = 64


# A larger default of the receive buffer can hold the whole write.
@mark_known_bug("PROMISE-124", is_strict=False)
def test_large_final_write_of_an_idle_tcp_client_takes_effect_after_a_migration(start_cluster):
    cluster, uri, destination = connect_during_migration(start_cluster)
    wait_for_probe(destination)
    cluster.pause_processes("gateway-2")
    start_write(destination, 0, NEW_BLOCK * BLOCK_COUNT)
    destination.aio_disconnect()
    del destination
    cluster.resume_processes("gateway-2")
    data = read_range(wait_for_export(uri), 0, BLOCK_COUNT * BLOCK_BYTES)
    check_symptom_absent(data == NEW_BLOCK * BLOCK_COUNT, "the write was dropped")
