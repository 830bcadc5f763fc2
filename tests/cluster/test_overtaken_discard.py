"""A discard that a later write overtakes."""

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, TIMEOUT_SECONDS, wait_until
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    write_range,
)

CHUNK_COUNT = 64


def test_overtaken_discard_holds_only_the_chunk_without_a_quorum(start_cluster):
    cluster = start_cluster(servers=5, partitions=64, rebuild_delay="10m")
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_COUNT * CHUNK_BYTES))
    for stalled_offset in range(0, (CHUNK_COUNT - 1) * CHUNK_BYTES, CHUNK_BYTES):
        serving_offset = stalled_offset + CHUNK_BYTES
        serving_names = cluster.locate_replicas(serving_offset)
        stopped_names = sorted(cluster.locate_replicas(stalled_offset), key=serving_names.count)[:2]
        if stopped_names[0] not in serving_names:
            break
    for offset in (stalled_offset, serving_offset):
        write_range(handle, offset, 2 * OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.kill_processes(*stopped_names)
    # The gateway receives both requests at once.
    cluster.pause_processes("gateway-1")
    cookies = [
        handle.aio_trim(2 * CHUNK_BYTES, stalled_offset),
        start_write(handle, stalled_offset, NEW_BLOCK),
    ]
    cluster.resume_processes("gateway-1")
    wait_until(
        lambda: not any(read_range(handle, serving_offset, BLOCK_BYTES)),
        "the chunk with a quorum is discarded",
    )
    assert not is_completed(handle, cookies[0], 1)
    assert is_completed(handle, start_write(handle, serving_offset, NEW_BLOCK), TIMEOUT_SECONDS)

    cluster.start_processes(*stopped_names)
    assert all(is_completed(handle, cookie, TIMEOUT_SECONDS) for cookie in cookies)
    assert read_range(handle, stalled_offset + BLOCK_BYTES, BLOCK_BYTES) == bytes(BLOCK_BYTES)
    assert read_range(handle, serving_offset, 2 * BLOCK_BYTES) == NEW_BLOCK + bytes(BLOCK_BYTES)
