"""Writes that reach only a replaced, cut-off server."""

import os

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from gateway_support import SECOND_GATEWAY
from test_network_failures import unstarted_cluster  # noqa: F401
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    write_range,
)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and group ids need root")

OPTIONS = {"servers": 7, "gateways": 2, "disks": 1, "partitions": 1, "rebuild_delay": "5s"}


def write_to_deposed_server(cluster):
    """Returns the old holder's handle, the cookie of its write, and the new holder's handle."""
    cluster.assign_group_ids()
    isolated = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    write_range(isolated, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    deposed_name = cluster.locate_replicas(0)[0]
    cluster.isolate_processes("gateway-1", deposed_name)
    # The server stores a write only until half of the rebuild delay has passed.
    cookie = start_write(isolated, 0, NEW_BLOCK)
    cluster.wait_until_replaced(deposed_name)
    assert not is_completed(isolated, cookie, STALL_SECONDS)
    current = connect_nbd(cluster.attach_volume("disk", "--force", *SECOND_GATEWAY))
    assert read_range(current, 0, BLOCK_BYTES) == OLD_BLOCK
    return isolated, cookie, current


def test_write_of_an_outdated_epoch_is_not_stored(start_cluster):
    cluster = start_cluster(servers=4, disks=1, disk_size="64M", partitions=1, rebuild_delay="14s")
    cluster.assign_group_ids()
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    deposed_name = cluster.locate_replicas(0)[0]
    cluster.isolate_processes("gateway-1", deposed_name)
    cluster.wait_until_replaced(deposed_name)
    cookie = start_write(handle, 0, NEW_BLOCK)
    assert not is_completed(handle, cookie, STALL_SECONDS)
    contents = cluster.get_disk_paths(deposed_name)[0].read_bytes()
    assert (OLD_BLOCK in contents, NEW_BLOCK in contents) == (True, False)
    cluster.restore_connectivity()
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK


def test_write_is_neither_acknowledged_nor_read_after_the_server_returns(start_cluster):
    cluster = start_cluster(**OPTIONS)
    isolated, cookie, current = write_to_deposed_server(cluster)
    cluster.restore_connectivity()
    with pytest.raises(nbd.Error):
        is_completed(isolated, cookie, TIMEOUT_SECONDS)
    cluster.wait_for_health("ok")
    cluster.check_replicas_identical()
    assert read_range(current, 0, BLOCK_BYTES) == OLD_BLOCK


def test_write_of_an_outdated_epoch_is_not_read_after_accept_loss(start_cluster):
    cluster = start_cluster(**OPTIONS)
    *_, current = write_to_deposed_server(cluster)
    cluster.kill_processes("gateway-1", *cluster.locate_replicas(0)[:2])
    cluster.wait_for_health("unavailable")
    cluster.restore_connectivity()
    wait_until(
        lambda: sum(server["is_up"] for server in cluster.list_servers().values()) == 5,
        "the deposed server is back",
    )
    cluster.accept_loss()
    assert read_range(current, 0, BLOCK_BYTES) == OLD_BLOCK
