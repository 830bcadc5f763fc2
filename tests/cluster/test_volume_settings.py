"""Changes to the size and the limits of attached volumes."""

import time

from dev_cluster import BLOCK_BYTES, GIB, MIB, wait_until
from verified_load import NEW_BLOCK, connect_nbd, read_range, write_range

VOLUME_BYTES = 32 * MIB


def test_attached_volume_grows_and_never_shrinks(start_cluster, start_load):
    cluster = start_cluster()
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    cluster.kill_processes("gateway-1", "server-1")
    cluster.start_processes("gateway-1")
    load = start_load(uri)
    cluster.run_kobalt("snapshot", "create", "disk@small")
    cluster.run_kobalt("volume", "resize", "disk", "--size", "1G")
    handle = connect_nbd(uri)
    assert handle.get_size() == GIB
    write_range(handle, GIB - BLOCK_BYTES, NEW_BLOCK)
    assert (
        read_range(handle, GIB - 2 * BLOCK_BYTES, 2 * BLOCK_BYTES) == bytes(BLOCK_BYTES) + NEW_BLOCK
    )
    refusal = cluster.run_refused("volume", "resize", "disk", "--size", "512M")
    assert "cannot shrink" in refusal
    load.finish_and_verify()

    cluster.run_kobalt("volume", "detach", "disk")
    cluster.run_kobalt("volume", "resize", "disk", "--size", "2G")
    handle = connect_nbd(cluster.attach_volume("disk"))
    assert (handle.get_size(), read_range(handle, GIB - BLOCK_BYTES, BLOCK_BYTES)) == (
        2 * GIB,
        NEW_BLOCK,
    )
    assert connect_nbd(cluster.attach_volume("disk@small")).get_size() == VOLUME_BYTES


def test_limits_apply_to_an_attached_volume(start_cluster):
    cluster = start_cluster(servers=3)
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.run_kobalt("volume", "limit", "disk", "--iops", "100")
    volume = cluster.query_json("volume", "limit", "disk", "--bandwidth", "1M")
    assert (volume["iops_limit"], volume["bandwidth_limit"]) == (100, MIB)
    # Only lower bounds, which a slow machine cannot break: one second beyond the burst.
    for request_count, size_bytes in ((121, BLOCK_BYTES), (13, MIB // 10 // 512 * 512 + 512)):
        start_time = time.monotonic()
        for _ in range(request_count):
            read_range(handle, 0, size_bytes)
        assert time.monotonic() - start_time >= 0.99
    assert cluster.query_json("volume", "limit", "disk", "--iops=0")["iops_limit"] == 0


def test_new_volumes_and_clones_start_with_the_default_limits(start_cluster):
    def get_limits(*command):
        result = cluster.query_json(*command)
        return result["iops_limit"], result["bandwidth_limit"]

    cluster = start_cluster(servers=3)
    cluster.create_volume("old", VOLUME_BYTES)
    assert get_limits("cluster", "default-limit") == (0, 0)
    cluster.run_kobalt("cluster", "default-limit", "--iops", "100")
    assert get_limits("cluster", "default-limit", "--bandwidth", "1M") == (100, MIB)
    assert "minimum" in cluster.run_refused("cluster", "default-limit", "--bandwidth", "200")
    cluster.kill_processes("monitor-1")
    cluster.start_processes("monitor-1")

    cluster.create_volume("new", VOLUME_BYTES)
    cluster.run_kobalt("snapshot", "create", "old@template")
    cluster.run_kobalt("volume", "clone", "old@template", "clone")
    limits = [get_limits("volume", "info", name) for name in ("old", "new", "clone")]
    assert limits == [(0, 0), (100, MIB), (100, MIB)]


def test_bandwidth_limit_applies_to_the_export_of_a_snapshot(start_cluster):
    cluster = start_cluster(servers=3)
    write_range(
        connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES)),
        0,
        NEW_BLOCK * (VOLUME_BYTES // BLOCK_BYTES),
    )
    cluster.run_kobalt("volume", "limit", "disk", "--bandwidth", "4M")
    cluster.run_kobalt("snapshot", "create", "disk@base")
    start_time = time.monotonic()
    cluster.run_kobalt("volume", "export", "disk@base", cluster.directory / "export.raw")
    assert VOLUME_BYTES / (time.monotonic() - start_time) < 5 * MIB


def test_changed_limit_applies_to_an_attached_snapshot(start_cluster):
    def measure_read_seconds():
        start_time = time.monotonic()
        for _ in range(4):
            read_range(handle, 0, MIB)
        return time.monotonic() - start_time

    cluster = start_cluster(servers=3)
    cluster.create_volume("disk", VOLUME_BYTES)
    cluster.run_kobalt("snapshot", "create", "disk@base")
    handle = connect_nbd(cluster.attach_volume("disk@base"))
    cluster.run_kobalt("volume", "limit", "disk", "--bandwidth", "1M")
    wait_until(lambda: measure_read_seconds() > 2.5, "the limit applies")
    cluster.run_kobalt("volume", "limit", "disk", "--bandwidth", "0")
    wait_until(lambda: measure_read_seconds() < 2.5, "the limit is removed")
