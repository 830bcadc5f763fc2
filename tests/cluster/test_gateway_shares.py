"""No volume loses the gateway's memory or connections to other volumes or to closed clients."""

import resource

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, GIB, MIB, TIMEOUT_SECONDS
from verified_load import connect_nbd, is_completed, wait_for_export

SMALL_CLUSTER = {"servers": 3, "disks": 1, "disk_size": "128M", "partitions": 16}
REQUEST_BYTES = 32 * MIB
LIMITED_VOLUME_COUNT = 28
CONNECTIONS_PER_VOLUME = 256
CONNECTED_VOLUME_COUNT = 5
READ_TIMEOUT_SECONDS = 15


def try_read(handle, offset_bytes, timeout_seconds=READ_TIMEOUT_SECONDS, size_bytes=REQUEST_BYTES):
    """Returns whether the read has succeeded within `timeout_seconds`."""
    cookie = handle.aio_pread(bytearray(size_bytes), offset_bytes)
    return is_completed(handle, cookie, timeout_seconds)


def test_large_read_proceeds_beside_many_rate_limited_volumes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    handles = []
    for index in range(LIMITED_VOLUME_COUNT):
        name = f"limited-{index}"
        cluster.create_volume(name, REQUEST_BYTES)
        cluster.run_kobalt("volume", "limit", name, "--bandwidth", "64K")
        handles.append(connect_nbd(cluster.attach_volume(name)))
        for _ in range(2):
            try_read(handles[-1], 0, 0.3)
    assert try_read(connect_nbd(cluster.create_and_attach_volume(REQUEST_BYTES)), 0)


@pytest.mark.parametrize("kind", ["volume", "unreconciled", "origin"])
def test_read_proceeds_beside_stalled_reads_of_closed_connections(start_cluster, kind):
    cluster = start_cluster(**SMALL_CLUSTER | {"servers": 5}, rebuild_delay="1h")
    uri = cluster.create_and_attach_volume(GIB)
    stopped_names = set(cluster.locate_replicas(0)[:2])
    volume_names = ["disk"]
    if kind == "origin":
        cluster.run_kobalt("snapshot", "create", "disk@base")
        cluster.run_kobalt("volume", "clone", "disk@base", "clone")
        uri = cluster.attach_volume("clone")
        volume_names.append("clone")

    def find_offset(*expected_quorums):
        """Returns the first chunk with or without a quorum in each of `volume_names`."""
        return next(
            offset
            for offset in range(0, GIB - REQUEST_BYTES, CHUNK_BYTES)
            if all(
                is_expected != (stopped_names <= set(cluster.locate_replicas(offset, name)))
                for name, is_expected in zip(volume_names, expected_quorums, strict=False)
            )
        )

    stalled_offset, available_offset = find_offset(False, True), find_offset(True, True)
    cluster.kill_processes(*stopped_names)
    if kind == "unreconciled":
        cluster.kill_processes("gateway-1")
        cluster.try_start_processes("gateway-1")
        wait_for_export(uri).shutdown()
    # The reads of the closed connections wait for the same blocks as this one.
    survivor = connect_nbd(uri)
    cookie = survivor.aio_pread(bytearray(CHUNK_BYTES), stalled_offset)
    for _ in range(10):
        assert not try_read(connect_nbd(uri), stalled_offset, 0.3)
    # A small read alone could fit beside the stalled ones, but it starts after this one.
    handle = connect_nbd(uri)
    handle.aio_pread(bytearray(REQUEST_BYTES), stalled_offset)
    assert try_read(handle, available_offset, size_bytes=BLOCK_BYTES)
    cluster.start_processes(*stopped_names)
    assert is_completed(survivor, cookie, TIMEOUT_SECONDS)


def test_every_volume_accepts_256_connections(start_cluster):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    assert hard_limit > 2 * CONNECTED_VOLUME_COUNT * CONNECTIONS_PER_VOLUME
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster(**SMALL_CLUSTER)
    handles = []
    for index in range(CONNECTED_VOLUME_COUNT):
        uri = cluster.create_and_attach_volume(MIB, f"disk-{index}")
        handles += [connect_nbd(uri) for _ in range(CONNECTIONS_PER_VOLUME)]
    assert all(handle.pread(512, 0) == bytes(512) for handle in handles)
