"""The target disk of a move between a server's disks loses its last commits."""

import os
import time
from pathlib import Path

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, GIB, MIB, wait_until
from disk_steps import list_disks
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, is_completed, write_range

OFFSETS = range(0, GIB, CHUNK_BYTES)
# Above this, a server evens out its disks.
FULL_FRACTION = 0.86
# The disks settle the detach's revision, and the leader saves their positions.
SETTLING_SECONDS = 8
STALL_SECONDS = 5


def list_position_files(cluster, name):
    """Without them, the server concludes that its machine has restarted."""
    mappings = Path(f"/proc/{cluster.list_processes()[name]['pid']}/maps").read_text()
    return {Path(line.split()[5]) for line in mappings.splitlines() if "/.positions/" in line}


def fill_disks(cluster, handle, paths):
    def is_full():
        disks = [list_disks(cluster)[path] for path in paths]
        return all(disk["used_bytes"] >= FULL_FRACTION * disk["capacity_bytes"] for disk in disks)

    first_block, block_count = 0, 160
    while not is_full():
        for offset in OFFSETS:
            write_range(handle, offset + first_block * BLOCK_BYTES, OLD_BLOCK * block_count)
        first_block, block_count = first_block + block_count, 4
        cluster.wait_until_healthy()


def test_copy_of_a_lost_local_move_awaits_the_other_members(start_cluster):
    """DATA-412."""
    cluster = start_cluster(servers=3, disks=2, disk_size="128M", partitions=64)
    handle = connect_nbd(cluster.create_and_attach_volume(GIB))
    _, target_path = paths = cluster.get_disk_paths("server-1")
    fill_disks(cluster, handle, paths)
    cluster.kill_processes("server-3")
    for offset in OFFSETS:
        write_range(handle, offset, NEW_BLOCK)
    handle.shutdown()
    cluster.run_kobalt("volume", "detach", "disk")
    time.sleep(SETTLING_SECONDS)

    partition_count = list_disks(cluster)[target_path]["partition_count"]
    position_paths = list_position_files(cluster, "server-1")
    image = target_path.read_bytes()
    os.truncate(target_path, 256 * MIB)
    wait_until(
        lambda: list_disks(cluster)[target_path]["partition_count"] > partition_count,
        "partitions move to the larger disk",
    )
    time.sleep(0.1)
    cluster.kill_processes("monitor-1", "server-1", "server-2", "gateway-1")
    with target_path.open("r+b") as disk:
        disk.write(image)
    for path in position_paths:
        path.unlink()
    cluster.try_start_processes("monitor-1", "server-1", "server-3", "gateway-1")

    handle = connect_nbd(cluster.attach_volume("disk"))
    buffers = [bytearray(BLOCK_BYTES) for _ in OFFSETS]
    cookies = [handle.aio_pread(*request) for request in zip(buffers, OFFSETS, strict=True)]
    deadline = time.monotonic() + STALL_SECONDS
    while time.monotonic() < deadline and handle.aio_in_flight():
        handle.poll(100)
    cluster.try_start_processes("server-2")
    for cookie in cookies:
        wait_until(lambda cookie=cookie: is_completed(handle, cookie, 1), "the read completes")
    assert sum(buffer != NEW_BLOCK for buffer in buffers) == 0
