"""The writes before NBD_CMD_DISC."""

import os
import socket
import struct

from dev_cluster import BLOCK_BYTES, MIB, wait_until
from gateway_support import SECOND_GATEWAY
from known_bug import SMALL_CLUSTER, accepts_connection, check_symptom_absent, mark_known_bug
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, read_range, write_range

REQUEST_HEADER = struct.Struct(">IHHQQI")
REQUEST_MAGIC = 0x25609513
WRITE_COMMAND, DISCONNECT_COMMAND = 1, 2


@mark_known_bug("PROMISE-124")
def test_final_write_of_a_tcp_client_takes_effect_after_a_completed_migration(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=2)
    source = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(source, 0, OLD_BLOCK)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        tcp_address = f"127.0.0.1:{listener.getsockname()[1]}"
    uri = cluster.attach_volume("disk", *SECOND_GATEWAY, "--migrate", "--tcp", tcp_address)
    destination = connect_nbd(uri)
    source.shutdown()
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-1")
    assert read_range(destination, 0, BLOCK_BYTES) == OLD_BLOCK

    # The pause makes the close arrive before the gateway reads the write.
    cluster.pause_processes("gateway-2")
    os.write(
        destination.aio_get_fd(),
        REQUEST_HEADER.pack(REQUEST_MAGIC, 0, WRITE_COMMAND, 1, 0, BLOCK_BYTES)
        + NEW_BLOCK
        + REQUEST_HEADER.pack(REQUEST_MAGIC, 0, DISCONNECT_COMMAND, 2, 0, 0),
    )
    del destination
    cluster.resume_processes("gateway-2")
    wait_until(lambda: accepts_connection(uri), "the TCP connection has ended")
    block = read_range(connect_nbd(uri), 0, BLOCK_BYTES)
    check_symptom_absent(block == NEW_BLOCK, "the write before NBD_CMD_DISC was dropped")
