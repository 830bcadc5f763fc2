"""A vhost-user front end that reconnects with a pending write during a migration."""

import mmap
import os
import socket
import struct

import pytest
from dev_cluster import BLOCK_BYTES, MIB, wait_until
from gateway_support import SECOND_GATEWAY
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, read_range, write_range

SET_FEATURES, SET_MEMORY_TABLE, SET_QUEUE_SIZE, SET_QUEUE_ADDRESSES, SET_QUEUE_KICK = 2, 5, 8, 9, 12
VERSION_1_FEATURE = 1 << 32
WRITE, HAS_NEXT, IS_WRITABLE = 1, 1, 2
AVAILABLE_ADDRESS, USED_ADDRESS, STATUS_ADDRESS, REQUEST_ADDRESS = 0x100, 0x200, 0x300, 0x400
SOURCE_OPTIONS = ("--gateway", "gateway-1")
DESTINATION_OPTIONS = ("--migrate", *SECOND_GATEWAY)


def start_queue_with_write(path, block, before_second_write=None):
    """Starts a queue that holds a write of `block` at offset 0. Returns whether that succeeds.

    With `before_second_write`, it then calls that function and submits the write again.
    """
    with (
        os.fdopen(os.memfd_create("guest"), "r+b") as file,
        os.fdopen(os.eventfd(1, os.EFD_NONBLOCK), "rb") as kick,
        socket.socket(socket.AF_UNIX) as connection,
    ):
        file.truncate(MIB)
        memory = mmap.mmap(file.fileno(), MIB)
        request = struct.pack("<IIQ", WRITE, 0, 0) + block
        memory[REQUEST_ADDRESS : REQUEST_ADDRESS + len(request)] = request
        struct.pack_into("<QIHH", memory, 0, REQUEST_ADDRESS, len(request), HAS_NEXT, 1)
        struct.pack_into("<QIHH", memory, 16, STATUS_ADDRESS, 1, IS_WRITABLE, 0)
        memory[AVAILABLE_ADDRESS + 2] = 1

        def send_request(request_type, payload, *descriptors):
            header = struct.pack("<III", request_type, 1, len(payload))
            socket.send_fds(connection, [header + payload], descriptors)

        wait_until(lambda: connection.connect_ex(path) == 0, "the gateway listens")
        send_request(SET_FEATURES, struct.pack("<Q", VERSION_1_FEATURE))
        send_request(SET_MEMORY_TABLE, struct.pack("<5Q", 1, 0, MIB, 0, 0), file.fileno())
        send_request(SET_QUEUE_SIZE, struct.pack("<II", 0, 4))
        send_request(
            SET_QUEUE_ADDRESSES, struct.pack("<5Q", 0, 0, USED_ADDRESS, AVAILABLE_ADDRESS, 0)
        )
        send_request(SET_QUEUE_KICK, bytes(8), kick.fileno())
        wait_until(lambda: memory[USED_ADDRESS + 2] == 1, "the write completes")
        if before_second_write:
            before_second_write()
            memory[AVAILABLE_ADDRESS + 2] = 2
            os.eventfd_write(kick.fileno(), 1)
            wait_until(lambda: memory[USED_ADDRESS + 2] == 2, "the second write completes")
        return memory[STATUS_ADDRESS] == 0


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(servers=3, gateways=2)
    cluster.create_volume("disk", 8 * MIB)
    return cluster


@pytest.mark.parametrize("has_destination_left", [False, True])
def test_source_of_a_migrated_guest_repeats_no_write(cluster, has_destination_left):
    path = cluster.attach_volume("disk", "--protocol", "vhost-user", *SOURCE_OPTIONS)
    uri = cluster.attach_volume("disk", "--protocol", "nbd", *DESTINATION_OPTIONS)
    assert start_queue_with_write(path, OLD_BLOCK)
    assert start_queue_with_write(path, OLD_BLOCK)
    cluster.stop_processes("gateway-1")
    destination = connect_nbd(uri)
    write_range(destination, 0, NEW_BLOCK)
    if has_destination_left:
        destination.shutdown()
        cluster.run_kobalt("volume", "detach", "disk", *SECOND_GATEWAY)
    cluster.start_processes("gateway-1")
    assert not start_queue_with_write(path, OLD_BLOCK)
    if has_destination_left:
        wait_until(
            lambda: not cluster.query_json("volume", "info", "disk")["is_clean"],
            "the source attaches",
        )
        assert not start_queue_with_write(path, OLD_BLOCK)
        destination = connect_nbd(
            cluster.attach_volume("disk", "--protocol", "nbd", *DESTINATION_OPTIONS)
        )
    assert read_range(destination, 0, BLOCK_BYTES) == NEW_BLOCK


def test_source_reconnects_after_a_cancelled_migration(cluster):
    path = cluster.attach_volume("disk", "--protocol", "vhost-user", *SOURCE_OPTIONS)
    uri = cluster.attach_volume("disk", "--protocol", "nbd", *DESTINATION_OPTIONS)

    def cancel_migration():
        read_range(connect_nbd(uri), 0, BLOCK_BYTES)
        cluster.run_kobalt("volume", "detach", "disk", *SECOND_GATEWAY)

    assert start_queue_with_write(path, OLD_BLOCK, cancel_migration)
    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    assert start_queue_with_write(path, NEW_BLOCK)


def test_destination_runs_the_write_that_was_pending_at_the_switchover(cluster):
    source = connect_nbd(cluster.attach_volume("disk", "--protocol", "nbd", *SOURCE_OPTIONS))
    path = cluster.attach_volume("disk", "--protocol", "vhost-user", *DESTINATION_OPTIONS)
    write_range(source, 0, OLD_BLOCK)
    assert start_queue_with_write(path, NEW_BLOCK)
    assert start_queue_with_write(path, NEW_BLOCK)
    assert read_range(source, 0, BLOCK_BYTES) == NEW_BLOCK
