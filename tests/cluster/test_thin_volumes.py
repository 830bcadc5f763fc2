"""Operations on large volumes and clones cost by their data, not by their size."""

import json
import random
import re
import time
import urllib.request

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, GIB, MIB, TIB, TIMEOUT_SECONDS, run_command
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    read_range,
    wait_for_export,
    write_range,
)

VOLUME_BYTES = 2 * TIB
DATA_OFFSETS = [0, 700 * GIB + 5 * BLOCK_BYTES, VOLUME_BYTES - BLOCK_BYTES]


def discard_volume(handle):
    for offset in range(0, handle.get_size(), 2 * GIB):
        handle.trim(2 * GIB, offset)


def list_data_offsets(uri):
    extents = json.loads(run_command("qemu-img", "map", "-f", "raw", "--output=json", uri).stdout)
    return [extent["start"] for extent in extents if extent["data"]]


def read_counter(process, name):
    url = f"http://{process['http_address']}/metrics"
    with urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS) as reply:
        pattern = rf"^kobalt_{re.escape(name)} (\S+)"
        return float(re.search(pattern, reply.read().decode(), re.MULTILINE)[1])


def count_served_bytes(cluster):
    return sum(
        read_counter(process, 'server_bytes_total{operation="read"}')
        for process in cluster.list_processes().values()
        if process["role"] == "server"
    )


def test_returning_server_copies_the_seals_of_empty_chunks_together(start_cluster):
    """HANG-24. A listing has about 25 bytes for each chunk, and its merge about 300."""
    chunk_count = 16384
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16)
    uri = cluster.create_and_attach_volume(chunk_count * CHUNK_BYTES)
    write_range(connect_nbd(uri), 0, OLD_BLOCK)
    cluster.kill_processes("server-1", "gateway-1")
    cluster.try_start_processes("gateway-1")
    write_range(wait_for_export(uri), GIB, NEW_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    cluster.start_processes("server-1")
    cluster.wait_until_healthy()
    process = cluster.list_processes()["server-1"]
    assert read_counter(process, "server_repair_transferred_bytes_total") < 150 * chunk_count
    cluster.kill_processes("server-2")
    assert list_data_offsets(cluster.attach_volume("disk@first")) == [0, GIB]


def test_discarding_nothing_stores_nothing(start_cluster):
    """A record for each chunk would exceed these disks."""
    cluster = start_cluster(servers=3, disks=1, disk_size="64M")
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    handle = connect_nbd(uri)
    for index, offset in enumerate(DATA_OFFSETS):
        write_range(handle, offset, OLD_BLOCK)
        cluster.run_kobalt("snapshot", "create", f"disk@{index}")
        discard_volume(handle)
    assert list_data_offsets(uri) == []
    write_range(handle, GIB, NEW_BLOCK)
    assert list_data_offsets(cluster.attach_volume("disk@1")) == [DATA_OFFSETS[1]]


def test_clone_is_mapped_discarded_and_flattened_with_a_server_down(start_cluster):
    cluster = start_cluster(servers=4)
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    for offset in DATA_OFFSETS:
        write_range(handle, offset, OLD_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@template")
    cluster.kill_processes("server-1")
    cluster.run_kobalt("volume", "clone", "disk@template", "clone")
    uri = cluster.attach_volume("clone")
    assert list_data_offsets(uri) == DATA_OFFSETS
    clone = connect_nbd(uri)
    clone.trim(2 * GIB, 0)
    cluster.run_kobalt("volume", "flatten", "clone")
    cluster.run_kobalt("snapshot", "delete", "disk@template")
    assert list_data_offsets(uri) == DATA_OFFSETS[1:]
    blocks = [read_range(clone, offset, BLOCK_BYTES) for offset in DATA_OFFSETS]
    assert blocks == [bytes(BLOCK_BYTES), OLD_BLOCK, OLD_BLOCK]


def test_clones_of_a_gateway_fetch_only_their_blocks_and_each_once(start_cluster):
    cluster = start_cluster(servers=3)
    contents = random.randbytes(16 * MIB)
    write_range(connect_nbd(cluster.create_and_attach_volume(len(contents))), 0, contents)
    cluster.run_kobalt("snapshot", "create", "disk@template")
    offsets = range(0, len(contents), 16 * BLOCK_BYTES)
    initial_bytes = count_served_bytes(cluster)
    for name in (f"clone-{index}" for index in range(6)):
        cluster.run_kobalt("volume", "clone", "disk@template", name)
        handle = connect_nbd(cluster.attach_volume(name))
        for offset in offsets:
            assert (
                read_range(handle, offset, BLOCK_BYTES) == contents[offset : offset + BLOCK_BYTES]
            )
    # On a slow machine, hedges can send a read to all three replicas.
    assert count_served_bytes(cluster) - initial_bytes <= 3 * len(offsets) * BLOCK_BYTES


def test_limit_charges_a_discard_for_each_chunk_with_data(start_cluster):
    chunk_count = 24
    cluster = start_cluster(servers=3)
    handle = connect_nbd(cluster.create_and_attach_volume(2 * GIB))
    for index in range(chunk_count):
        write_range(handle, index * CHUNK_BYTES, OLD_BLOCK)
    cluster.run_kobalt("volume", "limit", "disk", "--iops", "20")
    start_time = time.monotonic()
    discard_volume(handle)
    # Only a lower bound, which a slow machine cannot break: one second beyond the burst.
    assert time.monotonic() - start_time >= 0.99
