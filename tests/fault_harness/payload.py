"""Sector contents that identify their write and their address, and are otherwise pseudorandom."""

import numpy as np
from numpy.typing import NDArray

from .record import GARBAGE, SECTOR_BYTES, ZEROS, encode_runs

Words = NDArray[np.uint64]

WORDS_PER_SECTOR = SECTOR_BYTES // 8
# Odd multipliers are invertible modulo 2**64, so every word depends on every bit of its key.
MULTIPLIERS = np.random.default_rng(1).integers(2**64, size=WORDS_PER_SECTOR, dtype=np.uint64) | 1


def generate_words(write_ids: Words, first_sector: int) -> Words:
    """Returns one row per element of `write_ids`: the id, then words keyed by id and address."""
    sectors = np.arange(first_sector, first_sector + len(write_ids), dtype=np.uint64)
    words = np.outer(write_ids * MULTIPLIERS[0] + sectors, MULTIPLIERS)
    words[:, 0] = write_ids
    return words


def encode_payload(write_id: int, first_sector: int, sector_count: int) -> bytes:
    return generate_words(np.full(sector_count, write_id, np.uint64), first_sector).tobytes()


def decode_payload(data: bytes | bytearray, first_sector: int) -> list[tuple[int, int]]:
    """Returns runs of (content, sector count). A damaged or misplaced sector is GARBAGE."""
    words = np.frombuffer(data, np.uint64).reshape(-1, WORDS_PER_SECTOR)
    is_valid = (words == generate_words(words[:, 0], first_sector)).all(axis=1)
    contents = np.where(is_valid, words[:, 0].astype(np.int64), GARBAGE)
    contents[~words.any(axis=1)] = ZEROS
    return encode_runs(contents.tolist())
