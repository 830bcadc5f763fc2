"""Concurrent reads with one timeout, for bugs that stall only some chunks or volumes."""

import time

from dev_cluster import BLOCK_BYTES
from known_bug import HANG_SECONDS, check_symptom_absent, wait_for_request


def count_stalled_reads(handles, offsets):
    """Reads each offset through each handle, and counts the reads that fail or remain pending."""
    requests = [
        (handle, handle.aio_pread(bytearray(BLOCK_BYTES), offset))
        for handle in handles
        for offset in offsets
    ]
    deadline = time.monotonic() + HANG_SECONDS
    return sum(
        wait_for_request(handle, cookie, max(deadline - time.monotonic(), 0.02)) != "ok"
        for handle, cookie in requests
    )


def check_reads_complete(handle, offsets):
    stalled_count = count_stalled_reads([handle], offsets)
    check_symptom_absent(stalled_count == 0, f"{stalled_count} of {len(offsets)} reads wait")
