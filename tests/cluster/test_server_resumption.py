"""Servers that resume in another network namespace, or after a crash within a file's update."""

import itertools
import os
import signal
import subprocess
from pathlib import Path

import pytest
from dev_cluster import CHUNK_BYTES, TIMEOUT_SECONDS, wait_until
from disk_steps import get_command_line
from namespaced_cluster import create_namespaced_cluster
from test_resumption import SMALL_CLUSTER, create_written_volume, write_blocks
from verified_load import NEW_BLOCK, connect_nbd

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and strace need root")


@pytest.fixture
def unstarted_cluster(tmp_path):
    with create_namespaced_cluster(tmp_path / "cluster") as cluster:
        yield cluster


def test_server_that_resumes_in_a_new_network_namespace_keeps_running(start_cluster):
    """HANG-235."""
    cluster = start_cluster(**SMALL_CLUSTER)
    create_written_volume(cluster)
    names = cluster.get_names("server")
    cluster.kill_processes(*cluster.get_names())

    def read_log(name):
        return (cluster.directory / f"logs/{name}.log").read_text()

    def have_servers_registered():
        return all(f"server {n} registers incarnation=2" in read_log("monitor-1") for n in "123")

    def has_server_exited():
        processes = cluster.list_processes()
        return any(processes[name]["pid"] is None for name in names)

    with create_namespaced_cluster(cluster.directory) as moved_cluster:
        moved_cluster.try_start_processes(*names, "--timeout=3s")
        wait_until(lambda: all("continuing" in read_log(name) for name in names), "they resume")
        moved_cluster.try_start_processes("etcd-1", "monitor-1")
        wait_until(lambda: has_server_exited() or have_servers_registered(), "the monitor answers")
        assert not has_server_exited()


@pytest.mark.parametrize("write_number", [1, 2], ids=["before_append", "after_append"])
def test_server_resumes_after_a_crash_at_a_write_of_its_stamp(start_cluster, write_number):
    """HANG-239."""
    cluster = start_cluster(**SMALL_CLUSTER)
    handle = connect_nbd(create_written_volume(cluster))
    directory = Path(cluster.read_config()["runtime_directory"]).resolve()
    (stamp_path,) = directory.glob(".positions/stamp-view-*-1-*")
    pid = cluster.list_processes()["server-1"]["pid"]
    injection = f"inject=pwrite64:signal=KILL:error=EIO:when={write_number}"
    command = ["strace", "-fqq", "-o", os.devnull, "-p", str(pid), "-P", stamp_path]
    volume_names = (f"other-{index}" for index in itertools.count())

    def append_to_journal():
        """Returns whether the server has exited."""
        cluster.create_and_attach_volume(CHUNK_BYTES, next(volume_names))
        return cluster.list_processes()["server-1"]["pid"] is None

    cluster.expected_exits.add("server-1")
    with subprocess.Popen([*command, "-e", "trace=pwrite64", "-e", injection]) as tracer:
        try:
            wait_until(append_to_journal, "strace has killed server-1")
        finally:
            tracer.kill()
    cluster.kill_processes("monitor-1", "server-2")
    cluster.try_start_processes("server-1", "--timeout=3s")
    write_blocks(handle, NEW_BLOCK)


def test_server_resumes_after_a_crash_while_it_maps_a_position_file(start_cluster):
    """HANG-239."""
    cluster = start_cluster(**SMALL_CLUSTER)
    handle = connect_nbd(create_written_volume(cluster))
    command_line = get_command_line(cluster, "server-1")
    directory = Path(cluster.read_config()["runtime_directory"]).resolve()
    filters = [word for path in directory.glob(".positions/" + "?" * 16) for word in ("-P", path)]
    cluster.kill_processes("monitor-1", "server-1", "server-2")
    injection = ("-e", "trace=mmap", "-e", "inject=mmap:signal=KILL:error=EIO")
    command = ["strace", "-fqq", "-o", os.devnull, *filters, *injection, *command_line]
    process = subprocess.run(command, timeout=TIMEOUT_SECONDS, check=False)
    assert process.returncode == -signal.SIGKILL
    cluster.try_start_processes("server-1", "--timeout=3s")
    write_blocks(handle, NEW_BLOCK)
