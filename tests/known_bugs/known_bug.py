"""The mark of an open bug's test, and the steps that those tests share.

Each test checks the correct behaviour with `check_symptom_absent`. Any other exception fails it.
When its bug is fixed, delete the test and the bug's line in KNOWN_ISSUES.md.
"""

import contextlib
import os
import subprocess
import time

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, POLL_INTERVAL_SECONDS
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, start_write, write_range

SMALL_CLUSTER = {"servers": 3, "disks": 1, "disk_size": "128M", "partitions": 16}
# How long a request or a command must remain pending to count as hung.
HANG_SECONDS = 15

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


class KnownBugError(Exception):
    """The symptom of the bug that a test is marked with."""


def mark_known_bug(bug_id, is_strict=True):
    """`is_strict` must be false if timing or the machine's load can hide the symptom."""
    return pytest.mark.xfail(reason=bug_id, raises=KnownBugError, strict=is_strict)


def check_symptom_absent(is_correct, symptom):
    if not is_correct:
        raise KnownBugError(symptom)


def poll_until(predicate, timeout_seconds=HANG_SECONDS):
    """Returns whether `predicate` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_SECONDS)
    return True


def accepts_connection(uri):
    try:
        connect_nbd(uri).shutdown()
    except nbd.Error:
        return False
    return True


def wait_for_request(handle, cookie, timeout_seconds=HANG_SECONDS):
    """Returns "ok", "pending" or the name of the request's error."""
    deadline = time.monotonic() + timeout_seconds
    try:
        while not handle.aio_command_completed(cookie):
            if time.monotonic() > deadline:
                return "pending"
            handle.poll(10)
    except nbd.Error as error:
        return error.errno or "error"
    return "ok"


def try_read(handle, offset_bytes, timeout_seconds=HANG_SECONDS, size_bytes=BLOCK_BYTES):
    cookie = handle.aio_pread(bytearray(size_bytes), offset_bytes)
    return wait_for_request(handle, cookie, timeout_seconds)


def try_write(handle, offset_bytes, timeout_seconds=HANG_SECONDS):
    return wait_for_request(handle, start_write(handle, offset_bytes, NEW_BLOCK), timeout_seconds)


def create_written_volume(cluster, size_bytes, name="disk", written_bytes=BLOCK_BYTES):
    """Fills the first `written_bytes` of each chunk with OLD_BLOCK. Returns the NBD handle."""
    handle = connect_nbd(cluster.create_and_attach_volume(size_bytes, name))
    for offset in range(0, size_bytes, CHUNK_BYTES):
        write_range(handle, offset, OLD_BLOCK * (written_bytes // BLOCK_BYTES))
    return handle


@contextlib.contextmanager
def run_process(*command, **popen_options):
    """Yields the process, and kills it afterwards."""
    with subprocess.Popen([str(word) for word in command], **popen_options) as process:
        try:
            yield process
        finally:
            process.kill()


def start_command(cluster, *arguments, **popen_options):
    """Like run_process, for the `kobalt` command."""
    command = (*cluster.program, "--config", cluster.config_path, *arguments)
    return run_process(*command, **popen_options)


def has_exited(process, timeout_seconds=HANG_SECONDS):
    return poll_until(lambda: process.poll() is not None, timeout_seconds)
