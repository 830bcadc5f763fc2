"""Flattens that cannot complete, and the backups of a flattened clone."""

import random
import time

import pytest
from dev_cluster import BLOCK_BYTES, MIB, wait_until
from disk_faults import flip_bits
from gateway_support import SECOND_GATEWAY
from transfer_support import check_contents, import_contents, write_volume
from verified_load import NEW_BLOCK, connect_nbd, read_range, write_range


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, disks=1, disk_size="128M", partitions=16)


def create_clone(cluster, size_bytes):
    """Makes `disk` a clone of random contents, and returns those."""
    contents = random.randbytes(size_bytes)
    import_contents(cluster, "template", contents)
    cluster.run_kobalt("snapshot", "create", "template@base")
    cluster.run_kobalt("volume", "clone", "template@base", "disk")
    return contents


def check_attached_contents(handle, contents):
    for offset in range(0, len(contents), MIB):
        is_equal = read_range(handle, offset, MIB) == contents[offset : offset + MIB]
        assert is_equal, f"wrong data at offset={offset}"


def test_bandwidth_limit_applies_to_a_flatten(cluster):
    contents = create_clone(cluster, 16 * MIB)
    cluster.run_kobalt("volume", "limit", "disk", "--bandwidth", "4M")
    start_time = time.monotonic()
    cluster.run_kobalt("volume", "flatten", "disk")
    assert len(contents) / (time.monotonic() - start_time) < 5 * MIB
    cluster.run_kobalt("volume", "limit", "disk", "--bandwidth", "0")
    cluster.run_kobalt("snapshot", "delete", "template@base")
    check_contents(cluster, "disk", contents)


def test_rate_limited_flatten_ends_despite_handovers(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16, gateways=2)
    contents = bytearray(create_clone(cluster, 16 * MIB))
    cluster.run_kobalt("volume", "limit", "disk", "--bandwidth", "4M")
    handles = [
        connect_nbd(cluster.attach_volume("disk", *options))
        for options in ((), (*SECOND_GATEWAY, "--migrate"))
    ]
    # A range that the clone has only in part must still be copied.
    for offset in range(MIB - BLOCK_BYTES, len(contents), MIB):
        write_range(handles[0], offset, NEW_BLOCK)
        contents[offset : offset + BLOCK_BYTES] = NEW_BLOCK
    command = cluster.start_kobalt("volume", "flatten", "disk")

    def has_ended_after_handovers():
        for handle in handles:
            read_range(handle, 0, BLOCK_BYTES)
        time.sleep(1)
        return command.poll() is not None

    try:
        wait_until(has_ended_after_handovers, "the flatten ends")
    finally:
        command.kill()
    assert command.wait() == 0
    cluster.run_kobalt("volume", "limit", "disk", "--bandwidth", "0")
    cluster.run_kobalt("snapshot", "delete", "template@base")
    check_attached_contents(handles[0], contents)


def test_flatten_without_space_fails_and_can_be_repeated(cluster):
    import_contents(cluster, "filler", random.randbytes(48 * MIB))
    contents = create_clone(cluster, 40 * MIB)
    handle = connect_nbd(cluster.attach_volume("disk"))
    assert "no space" in cluster.run_refused("volume", "flatten", "disk")
    cluster.run_kobalt("volume", "delete", "filler")
    wait_until(
        lambda: cluster.run_kobalt("volume", "flatten", "disk", check=False).returncode == 0,
        "the flatten fits into the freed space",
    )
    cluster.run_kobalt("snapshot", "delete", "template@base")
    check_attached_contents(handle, contents)


def test_flatten_fails_until_a_lost_block_is_overwritten(cluster):
    lost_block = create_clone(cluster, MIB)[:BLOCK_BYTES]
    cluster.wait_until_healthy()
    paths = [path for name in cluster.get_names("server") for path in cluster.get_disk_paths(name)]
    assert flip_bits(paths, lambda _offset, block: block == lost_block) >= len(paths)
    handle = connect_nbd(cluster.attach_volume("disk"))
    assert "no good copy" in cluster.run_refused("volume", "flatten", "disk")
    write_range(handle, 0, NEW_BLOCK)
    cluster.run_kobalt("volume", "flatten", "disk")


def test_read_does_not_wait_for_an_unavailable_origin_block_that_is_overwritten(cluster):
    contents = create_clone(cluster, MIB)
    cluster.wait_until_healthy()
    write_volume(cluster, "disk", 0, NEW_BLOCK)
    down_name, *damaged_names = cluster.get_names("server")
    cluster.kill_processes(down_name)
    paths = [path for name in damaged_names for path in cluster.get_disk_paths(name)]
    assert flip_bits(paths, lambda _offset, block: block == contents[:BLOCK_BYTES]) >= len(paths)
    handle = connect_nbd(cluster.attach_volume("disk"))
    expected = NEW_BLOCK + contents[BLOCK_BYTES : 2 * BLOCK_BYTES]
    assert read_range(handle, 0, len(expected)) == expected


def test_delta_across_a_flatten_holds_only_the_changes(cluster):
    contents = create_clone(cluster, 8 * MIB)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    write_volume(cluster, "disk", BLOCK_BYTES, NEW_BLOCK)
    cluster.run_kobalt("volume", "flatten", "disk")
    cluster.run_kobalt("snapshot", "create", "disk@second")
    path = cluster.directory / "second.delta"
    cluster.run_kobalt("volume", "export", "disk@second", path, "--since", "first")
    assert path.stat().st_size < 4 * BLOCK_BYTES
    import_contents(cluster, "restored", contents)
    cluster.run_kobalt("volume", "import", path, "restored")
    check_contents(
        cluster, "restored", contents[:BLOCK_BYTES] + NEW_BLOCK + contents[2 * BLOCK_BYTES :]
    )
