"""The NBD server's answers and its end of a session."""

import nbd
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES
from gateway_support import choose_tcp_address
from known_bug import (
    SMALL_CLUSTER,
    check_symptom_absent,
    mark_known_bug,
    poll_until,
    wait_for_request,
)
from verified_load import OLD_BLOCK, connect_nbd, read_range, start_write, write_range


@mark_known_bug("PROMISE-47", is_strict=False)
def test_zeros_before_a_disconnect_are_written_after_the_close(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    size_bytes = 8 * CHUNK_BYTES
    last_offset = size_bytes - BLOCK_BYTES
    uri = cluster.create_and_attach_volume(size_bytes)
    handle = connect_nbd(uri)
    write_range(handle, last_offset, OLD_BLOCK)
    handle.aio_zero(size_bytes, 0, flags=nbd.CMD_FLAG_NO_HOLE)
    handle.aio_disconnect(0)
    del handle
    reader = connect_nbd(uri)
    is_zeroed = poll_until(lambda: not any(read_range(reader, last_offset, BLOCK_BYTES)))
    check_symptom_absent(is_zeroed, "the last block keeps its data")


@mark_known_bug("PROMISE-52", is_strict=False)
def test_write_before_a_disconnect_over_tcp_survives_a_gateway_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.create_volume("disk", CHUNK_BYTES)
    handle = connect_nbd(cluster.attach_volume("disk", "--tcp", choose_tcp_address(cluster)))
    cluster.stop_processes("gateway-1")
    cookie = start_write(handle, 0, OLD_BLOCK)
    handle.aio_disconnect(0)
    cluster.start_processes("gateway-1")
    check_symptom_absent(wait_for_request(handle, cookie) == "ok", "the write fails")
