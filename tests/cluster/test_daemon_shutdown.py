"""A daemon exits on SIGTERM, whatever the state of its log and of its requests."""

import contextlib
import os
import subprocess
import time

import pytest
from api_client import ApiClient
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until
from disk_steps import get_command_line


@pytest.fixture
def full_pipe():
    """The blocking write end of a pipe that has no free space."""
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_descriptor, bytes(4096))
    os.set_blocking(write_descriptor, True)
    yield write_descriptor
    os.close(read_descriptor)
    os.close(write_descriptor)


def test_server_with_a_full_log_pipe_exits_on_sigterm(start_cluster, full_pipe):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M")
    command = get_command_line(cluster, "server-1")
    cluster.stop_processes("server-1")
    with subprocess.Popen(command, stderr=full_pipe) as process:
        try:
            cluster.wait_until_healthy()
            process.terminate()
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            process.kill()


def test_last_monitor_exits_while_an_api_request_runs(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M")
    cluster.create_and_attach_volume(MIB)
    api = ApiClient(cluster)
    cluster.pause_processes("gateway-1")
    request = ("POST", "/v1/volumes/disk/snapshots", {"snapshot": "first"})
    with contextlib.closing(api.start_request(*request)):
        wait_until(lambda: cluster.query_json("snapshot", "list", "disk"), "the snapshot waits")
        start_time = time.monotonic()
        cluster.stop_processes("monitor-1")
        # One call of the request to the absent monitors takes 15 s.
        assert time.monotonic() - start_time < 13
