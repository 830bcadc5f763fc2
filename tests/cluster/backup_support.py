"""What the tests of backups share."""

import contextlib
import fcntl
import json
import os
import signal

import pytest
from dev_cluster import run_command
from transfer_support import check_contents

TARGET = "offsite"
SMALL_CLUSTER = {"servers": 3, "disks": 1, "disk_size": "1G", "partitions": 64}


class BackupTarget:
    """The target `offsite` of a cluster. It is a directory unless `options` has a URL."""

    def __init__(self, cluster, directory, *options):
        self.cluster = cluster
        self.path = directory / "target"
        self.key_path = directory / "target.key"
        options = options or ("--url", f"file://{self.path}")
        cluster.run_kobalt("backup", "target", "add", TARGET, *options, "--key-file", self.key_path)

    def create_backup(self, *arguments):
        return self.cluster.query_json("backup", "create", *arguments, "--to", TARGET, "--wait")

    def queue_backup(self, *arguments):
        """Returns the job's id."""
        return self.cluster.query_json("backup", "create", *arguments, "--to", TARGET)["job_id"]

    def list_backups(self, *options):
        return self.cluster.query_json("backup", "list", "--from", TARGET, *options)

    def list_ids(self):
        return [backup["id"] for backup in self.list_backups()]

    def run_command(self, *arguments):
        return self.cluster.query_json("backup", *arguments, "--from", TARGET)

    def check_restore(self, backup_id, expected):
        self.run_command("restore", backup_id, "restored", "--wait")
        check_contents(self.cluster, "restored", expected)
        self.cluster.run_kobalt("volume", "delete", "restored")

    def list_files(self, directory_name=""):
        return sorted(path for path in (self.path / directory_name).rglob("*") if path.is_file())

    def get_stored_bytes(self):
        return sum(path.stat().st_size for path in self.list_files())


def get_json_error(cluster, *arguments):
    process = cluster.run_kobalt(*arguments, "--json", check=False)
    assert process.returncode != 0, process.stdout
    return json.loads(process.stdout)["error"]


def list_open_jobs(cluster):
    jobs = cluster.query_json("backup", "status")["jobs"]
    return [job for job in jobs if job["state"] != "failed"]


@contextlib.contextmanager
def block_reads(path):
    """Yields a function that tells whether a process waits to open `path`."""
    descriptor = os.open(path, os.O_RDWR)
    # Unlike SIGIO, it is ignored by default.
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    try:
        yield lambda: fcntl.fcntl(descriptor, fcntl.F_GETLEASE) != fcntl.F_WRLCK
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def mount_tmpfs(path, options):
    path.mkdir()
    if run_command("mount", "-t", "tmpfs", "-o", options, "tmpfs", path, check=False).returncode:
        pytest.skip("needs the permission to mount")
    try:
        yield
    finally:
        run_command("umount", "--lazy", path)
