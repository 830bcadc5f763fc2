"""Sector contents that identify their write and their address, and are otherwise pseudorandom.

As in a guest's file system, some writes store zeros or repeated data, and every other block ends
with its own CRC32C, so that all of them have the same one.
"""

import secrets

import crc32c
import numpy as np
from numpy.typing import NDArray

from .record import GARBAGE, REPEATED_IDS, SECTOR_BYTES, SECTORS_PER_BLOCK, ZEROS, encode_runs

Words = NDArray[np.uint64]

WORDS_PER_SECTOR = SECTOR_BYTES // 8
# Odd multipliers are invertible modulo 2**64, so every word depends on every bit of its key.
MULTIPLIERS = np.random.default_rng(1).integers(2**64, size=WORDS_PER_SECTOR, dtype=np.uint64) | 1
# The CRC32C of any bytes that end with the CRC32C of the bytes before it.
CRC32C_RESIDUE = 0x48674BC7


def choose_write_id() -> int:
    is_unique = secrets.randbelow(10) > 0
    return secrets.randbits(62) + 1 if is_unique else secrets.choice([ZEROS, *REPEATED_IDS])


def generate_words(write_ids: Words, first_sector: int) -> Words:
    """Returns a row per element of `write_ids`: the id, words keyed by id and address, a CRC32C."""
    sectors = np.arange(first_sector, first_sector + len(write_ids), dtype=np.uint64)
    sectors[write_ids >= np.uint64(REPEATED_IDS[0])] = 0
    words = np.outer(write_ids * MULTIPLIERS[0] + sectors, MULTIPLIERS)
    words[:, 0] = write_ids
    for sector, row in enumerate(words.view(np.uint32), first_sector):
        row[-1] = crc32c.crc32c(row[:-1], CRC32C_RESIDUE if sector % SECTORS_PER_BLOCK else 0)
    words[write_ids == ZEROS] = 0
    return words


def encode_payload(write_id: int, first_sector: int, sector_count: int) -> bytes:
    return generate_words(np.full(sector_count, write_id, np.uint64), first_sector).tobytes()


def count_payload_sectors(data: bytes) -> int:
    """Counts the sectors of `data` that a guest wrote, at any address, and that are not zeros."""
    words = np.frombuffer(data, np.uint64).reshape(-1, WORDS_PER_SECTOR)
    is_keyed = words[:, 1] * MULTIPLIERS[2] == words[:, 2] * MULTIPLIERS[1]
    return int(np.count_nonzero(is_keyed & (words[:, 1] != 0)))


def decode_payload(data: bytes | bytearray, first_sector: int) -> list[tuple[int, int]]:
    """Returns runs of (content, sector count). A damaged or misplaced sector is GARBAGE."""
    words = np.frombuffer(data, np.uint64).reshape(-1, WORDS_PER_SECTOR)
    is_valid = (words == generate_words(words[:, 0], first_sector)).all(axis=1)
    contents = np.where(is_valid, words[:, 0].astype(np.int64), GARBAGE)
    return encode_runs(contents.tolist())
