"""Steps that the tests of single disks share."""

import contextlib
import os
import subprocess
from pathlib import Path

from dev_cluster import wait_until
from faulty_disk import FaultyDisk


def list_disks(cluster):
    """Returns the entries of `kobalt disk list` by path."""
    return {Path(disk["path"]): disk for disk in cluster.query_json("disk", "list")}


def wait_for_disk_state(cluster, path, state):
    wait_until(
        lambda: list_disks(cluster).get(path, {}).get("state") == state, f"{path} is {state}"
    )


def count_formats(cluster):
    logs = cluster.directory.rglob("server-*.log")
    return sum(path.read_text(errors="replace").count("formatting disk") for path in logs)


def create_blank_disk(path, size_bytes):
    path.touch()
    os.truncate(path, size_bytes)
    return path


def get_command_line(cluster, name):
    pid = cluster.list_processes()[name]["pid"]
    return Path(f"/proc/{pid}/cmdline").read_text().rstrip("\0").split("\0")


def get_takeover_option(cluster, name):
    return f"--take-over-incarnation={cluster.list_servers()[name]['incarnation']}"


@contextlib.contextmanager
def run_server(command_line, log_path):
    with log_path.open("ab") as log, subprocess.Popen(command_line, stderr=log) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def cover_first_disks(cluster, *names):
    """Restarts the servers with their first disk behind a FaultyDisk, and yields those."""
    cluster.stop_processes(*names)
    with contextlib.ExitStack() as stack:
        disks = [stack.enter_context(FaultyDisk(cluster.get_disk_paths(name)[0])) for name in names]
        cluster.start_processes(*names)
        stack.callback(cluster.kill_processes, *names)
        for disk in disks:
            stack.callback(disk.set_faults)
        yield disks


def replace_options(command_line, **values):
    for name, value in values.items():
        command_line[command_line.index("--" + name.replace("_", "-")) + 1] = value
    return command_line
