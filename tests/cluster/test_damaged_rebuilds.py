"""Rebuilds and drains of partitions that have a damaged block."""

import random

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, TIMEOUT_SECONDS, wait_until
from disk_faults import flip_bits
from verified_load import (
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    wait_for_export,
    write_range,
)

OPTIONS = {"servers": 6, "disks": 1, "disk_size": "128M", "partitions": 1}


def corrupt_block(cluster, names, contents):
    paths = [path for name in names for path in cluster.get_disk_paths(name)]
    assert flip_bits(paths, lambda _offset, block: block == contents) >= len(paths)


def write_block_with_one_good_copy(cluster):
    """Returns the NBD handle, the stopped server that has the good copy, and the contents."""
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    good_name, corrupt_name, outdated_name = cluster.locate_replicas(0)
    cluster.stop_processes(outdated_name)
    expected = random.randbytes(BLOCK_BYTES)
    write_range(handle, 0, expected)
    corrupt_block(cluster, [corrupt_name], expected)
    cluster.stop_processes(good_name)
    cluster.start_processes(outdated_name)
    return handle, good_name, expected


@pytest.mark.parametrize("command", ["drain", "remove"])
def test_move_waits_for_the_absent_server_with_the_only_good_copy(start_cluster, command):
    cluster = start_cluster(**OPTIONS)
    handle, good_name, expected = write_block_with_one_good_copy(cluster)
    cluster.run_kobalt("server", command, good_name.removeprefix("server-"))
    assert cluster.run_kobalt("wait", "--healthy", "--timeout=10s", check=False).returncode != 0
    assert good_name in cluster.locate_replicas(0)

    # A removed server exits once it holds no partition.
    cluster.try_start_processes(good_name, "--timeout", "3s")
    cluster.wait_until_replaced(good_name)
    cluster.wait_until_healthy()
    assert read_range(handle, 0, BLOCK_BYTES) == expected


def test_intact_blocks_are_read_after_a_crash_while_the_only_good_copy_is_absent(start_cluster):
    cluster = start_cluster(**OPTIONS)
    handle, good_name, expected = write_block_with_one_good_copy(cluster)
    write_range(handle, BLOCK_BYTES, OLD_BLOCK)
    uri = handle.get_uri()
    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    handle = wait_for_export(uri)
    damaged_block = bytearray(BLOCK_BYTES)
    cookie = handle.aio_pread(damaged_block, 0)
    intact_blocks = OLD_BLOCK + bytes(BLOCK_BYTES)
    assert read_range(handle, BLOCK_BYTES, 2 * BLOCK_BYTES) == intact_blocks
    assert not is_completed(handle, cookie, 1)

    cluster.start_processes(good_name)
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    assert damaged_block == expected
    assert read_range(handle, 0, 3 * BLOCK_BYTES) == expected + intact_blocks


def test_lost_block_does_not_stop_the_rebuilds_of_its_partition(start_cluster):
    def wait_until_rebuilt():
        # The partition is not healthy while it has the lost block, so the status cannot tell.
        paths = [cluster.get_disk_paths(name)[0] for name in cluster.locate_replicas(0)]
        wait_until(
            lambda: all(OLD_BLOCK in path.read_bytes() for path in paths),
            "three replicas store the intact block",
        )

    cluster = start_cluster(**OPTIONS)
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    lost_block = random.randbytes(BLOCK_BYTES)
    write_range(handle, 0, lost_block + OLD_BLOCK)
    cluster.wait_until_healthy()
    *drained_names, dead_name = names = cluster.locate_replicas(0)
    corrupt_block(cluster, names, lost_block)
    cluster.run_kobalt("scrub", "--wait", check=False)
    cluster.kill_processes(dead_name)
    cluster.run_kobalt("server", "remove", dead_name.removeprefix("server-"))
    cluster.wait_until_replaced(dead_name)
    wait_until_rebuilt()
    for name in drained_names:
        cluster.run_kobalt("server", "drain", name.removeprefix("server-"))
        cluster.wait_until_replaced(name)
        wait_until_rebuilt()
    assert read_range(handle, BLOCK_BYTES, BLOCK_BYTES) == OLD_BLOCK
    cluster.wait_for_problem("no good copy")

    write_range(handle, 0, lost_block)
    cluster.check_replicas_identical()
    assert cluster.query_json("status")["partitions"]["healthy"] == 1
