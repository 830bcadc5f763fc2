"""No volume loses the gateway's memory or connections to other volumes or to closed clients."""

import resource

from dev_cluster import MIB
from verified_load import connect_nbd, is_completed

SMALL_CLUSTER = {"servers": 3, "disks": 1, "disk_size": "128M", "partitions": 16}
REQUEST_BYTES = 32 * MIB
LIMITED_VOLUME_COUNT = 28
CONNECTIONS_PER_VOLUME = 256
CONNECTED_VOLUME_COUNT = 5
READ_TIMEOUT_SECONDS = 15


def try_read(handle, offset_bytes, timeout_seconds=READ_TIMEOUT_SECONDS):
    """Returns whether a read of REQUEST_BYTES has succeeded within `timeout_seconds`."""
    cookie = handle.aio_pread(bytearray(REQUEST_BYTES), offset_bytes)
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
