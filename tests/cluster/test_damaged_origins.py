"""Clones that have overwritten a block which their origin cannot read."""

import pytest
from dev_cluster import BLOCK_BYTES, MIB, TIMEOUT_SECONDS
from disk_faults import flip_bits
from test_flatten import create_clone
from transfer_support import write_volume
from verified_load import NEW_BLOCK, connect_nbd, is_completed


@pytest.mark.parametrize(
    ("origin_count", "absent_server_count"), [(1, 1), (2, 1), (2, 0)], ids=["one", "two", "lost"]
)
def test_clone_is_read_and_flattened_around_an_overwritten_origin_block(
    start_cluster, origin_count, absent_server_count
):
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16)
    contents = create_clone(cluster, MIB)
    origin_block = contents[BLOCK_BYTES : 2 * BLOCK_BYTES]
    expected = contents[:BLOCK_BYTES] + NEW_BLOCK + contents[2 * BLOCK_BYTES : 3 * BLOCK_BYTES]
    write_volume(cluster, "disk", BLOCK_BYTES, NEW_BLOCK)
    name = "disk"
    if origin_count == 2:
        name = "second"
        cluster.run_kobalt("snapshot", "create", "disk@base")
        cluster.run_kobalt("volume", "clone", "disk@base", name)
    cluster.wait_until_healthy()
    servers = cluster.get_names("server")
    for server in servers[:absent_server_count]:
        cluster.kill_processes(server)
    paths = [
        path for server in servers[absent_server_count:] for path in cluster.get_disk_paths(server)
    ]
    assert flip_bits(paths, lambda _offset, block: block == origin_block) >= len(paths)
    handle = connect_nbd(cluster.attach_volume(name))

    def check_blocks():
        data = bytearray(len(expected))
        assert is_completed(handle, handle.aio_pread(data, 0), TIMEOUT_SECONDS)
        assert data == expected

    check_blocks()
    cluster.run_kobalt("volume", "flatten", name)
    check_blocks()
