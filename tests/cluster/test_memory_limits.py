"""The memory limit of the read index."""

import time
from pathlib import Path

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, MIB, STALL_SECONDS
from disk_steps import create_blank_disk, list_disks
from transfer_support import open_volume
from verified_load import read_range, write_range

VOLUME_BYTES = 512 * MIB
DELAY_SECONDS = 0.1


@pytest.mark.full
def test_added_disks_share_the_limit_of_the_read_index(start_cluster):
    """PROMISE-82. 128 KiB cover 21% of the volume. Only a covered cold read takes one operation."""
    options = {
        "servers": 3,
        "disks": 1,
        "disk_size": "256M",
        "partitions": 64,
        "index_cache": "64K",
    }
    cluster = start_cluster(**options)
    for index in range(9):
        path = create_blank_disk(cluster.directory / f"added-{index}", 256 * MIB)
        cluster.run_kobalt("disk", "add", path, "--server", index % 3 + 1)
    cluster.create_volume("disk", VOLUME_BYTES)
    with open_volume(cluster, "disk") as handle:
        for offset in range(0, VOLUME_BYTES, CHUNK_BYTES):
            write_range(handle, offset, b"\x11" * CHUNK_BYTES)
    cluster.wait_until_healthy()
    cluster.set_dev_setting("server_arguments", ["--read-index=128K", "--throttle-disks"])
    names = cluster.get_names("server")
    cluster.stop_processes(*names)
    cluster.start_processes(*names)
    cluster.wait_until_healthy()

    def measure_read_seconds(offset_bytes):
        start_time = time.monotonic()
        read_range(handle, offset_bytes, BLOCK_BYTES)
        return time.monotonic() - start_time

    with open_volume(cluster, "disk") as handle:
        # Only reads from one replica use the index, once the client has found it current.
        for offset in [*range(0, VOLUME_BYTES, CHUNK_BYTES)] * 20:
            read_range(handle, offset, BLOCK_BYTES)
        for path in list_disks(cluster):
            Path(f"{path}.throttle").write_text(f"0 {int(DELAY_SECONDS * 1e6)}")
        time.sleep(STALL_SECONDS)
        durations = list(map(measure_read_seconds, range(MIB, VOLUME_BYTES, CHUNK_BYTES)))
    covered_share = sum(seconds < 2 * DELAY_SECONDS for seconds in durations) / len(durations)
    assert covered_share < 0.4
