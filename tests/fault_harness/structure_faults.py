"""Damage to one kind of structure on a disk, as docs/reference/disk-format.md describes them."""

import os
import random
import struct
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from .cluster import DISK_BYTES, Cluster
from .faults import choose_server, invert_bit, kill_daemons, list_allocated_ranges, pause_daemons

BLOCK_BYTES = 4096
LOG_OFFSETS = range(32 * BLOCK_BYTES, 32 * BLOCK_BYTES + DISK_BYTES // 16)
# The first block, block count and kind of an index entry.
INDEX_ENTRY = struct.Struct("<24xHHB3x")
# Every structure has at least this many bytes under its checksum.
MIN_STRUCTURE_BYTES = 32


def classify_block(offset: int, prefix: bytes) -> str:
    if offset < LOG_OFFSETS.stop:
        return "log" if offset in LOG_OFFSETS else "superblock"
    first_block, block_count, kind = INDEX_ENTRY.unpack(prefix)
    is_index_page = first_block < 1024 and 1 <= block_count <= 128 and 1 <= kind <= 3
    return "index" if is_index_page else "data area"


def damage_structure(disk: Path, generator: random.Random) -> str:
    """Flips one bit in up to half of the blocks of a random kind, which it returns."""
    offsets_by_kind = defaultdict(list)
    with disk.open("r+b", buffering=0) as file:
        for byte_range in list_allocated_ranges(file.fileno()):
            for offset in byte_range[::BLOCK_BYTES]:
                if any(prefix := os.pread(file.fileno(), INDEX_ENTRY.size, offset)):
                    offsets_by_kind[classify_block(offset, prefix)].append(offset)
        kind, offsets = generator.choice(sorted(offsets_by_kind.items()))
        for offset in generator.sample(offsets, generator.randint(1, max(1, len(offsets) // 2))):
            invert_bit(file.fileno(), offset + generator.randrange(MIN_STRUCTURE_BYTES), generator)
        os.fsync(file.fileno())
    return kind


def corrupt_structures(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    server = choose_server(cluster, generator)
    for _ in pause_daemons(cluster, [server]):
        for disk in server.disks:
            cluster.record.write_note(f"damage the {damage_structure(disk, generator)} of {disk}")
    yield
    # A start empties the caches and reads the log.
    for _ in kill_daemons(cluster, [server]):
        pass
