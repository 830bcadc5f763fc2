"""Damage to the files that stand in for a server's disks."""

import mmap
import os
import random

from dev_cluster import BLOCK_BYTES


def wipe_disks(paths):
    for path in paths:
        size_bytes = path.stat().st_size
        os.truncate(path, 0)
        os.truncate(path, size_bytes)


def list_written_blocks(disk):
    """Yields the offset of each block of an open sparse file that is not in a hole."""
    size_bytes = os.fstat(disk.fileno()).st_size
    offset = 0
    while offset < size_bytes:
        hole_offset = disk.seek(offset, os.SEEK_HOLE)
        yield from range(offset, hole_offset, BLOCK_BYTES)
        try:
            offset = disk.seek(hole_offset, os.SEEK_DATA)
        except OSError:
            return


def flip_bits(paths, is_selected):
    """Flips one bit in each block for which is_selected(offset, content) holds.

    Returns the number of blocks.
    """
    flipped_count = 0
    for path in paths:
        with path.open("r+b", buffering=0) as disk, mmap.mmap(disk.fileno(), 0) as contents:
            for offset in list(list_written_blocks(disk)):
                block = contents[offset : offset + BLOCK_BYTES]
                if is_selected(offset, block):
                    # Trailing zeros are padding, which no checksum needs to cover.
                    used_bytes = max(1, len(block.rstrip(b"\0")))
                    contents[offset + random.randrange(used_bytes)] ^= 1 << random.randrange(8)
                    flipped_count += 1
            contents.flush()
    return flipped_count


def throttle_disk(cluster, name, bytes_per_second=0, delay_microseconds=0):
    """The server must have one disk, and run with --throttle-disks."""
    (path,) = cluster.get_disk_paths(name)
    path.with_name(f"{path.name}.throttle").write_text(f"{bytes_per_second} {delay_microseconds}")
