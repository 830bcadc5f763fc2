"""What the tests of backups share."""

import contextlib
import fcntl
import json
import os
import signal
import subprocess

import pytest
from dev_cluster import run_command, wait_until
from transfer_support import check_contents

TARGET = "offsite"
SMALL_CLUSTER = {"servers": 3, "disks": 1, "disk_size": "1G", "partitions": 64}


class BackupTarget:
    """The target `offsite` of a cluster. It is a directory unless `options` has a URL."""

    def __init__(self, cluster, directory, *options):
        self.cluster = cluster
        self.path = directory / "target"
        self.key_path = directory / "target.key"
        self.options = options or ("--url", f"file://{self.path}")
        cluster.run_kobalt(
            "backup", "target", "add", TARGET, *self.options, "--key-file", self.key_path
        )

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

    def list_packs(self, backup_id):
        """Returns the packs that the backup has written. The last one has its index."""
        family, sequence = backup_id.split("-")
        paths = (self.path / "packs" / family).glob(f"{sequence}-*")
        return sorted(paths, key=lambda path: path.stat().st_size, reverse=True)

    def get_stored_bytes(self):
        return sum(path.stat().st_size for path in self.list_files())


class SteppedPolicy:
    """A policy whose jobs start only on request, because its key file is a FIFO."""

    def __init__(self, target, volume_name, keep_count):
        self.cluster = target.cluster
        self.name = f"stepped-{volume_name}"
        self.key = target.key_path.read_bytes()
        self.key_path = target.key_path.with_name(f"{self.name}.key")
        self.key_path.touch(mode=0o600)
        self.key_path.write_bytes(self.key)
        options = [*target.options, "--key-file", self.key_path]
        self.cluster.run_kobalt("backup", "target", "add", self.name, *options)
        self.replace_fifo()
        self.descriptor = None
        options = ["--prefix", volume_name, "--every", "1s", "--keep", keep_count]
        self.cluster.run_kobalt(
            "backup", "policy", "create", self.name, *options, "--to", self.name
        )

    def replace_fifo(self):
        path = self.key_path.with_suffix(".fifo")
        os.mkfifo(path, 0o600)
        path.rename(self.key_path)

    def has_waiting_job(self):
        if self.descriptor is None:
            with contextlib.suppress(OSError):
                self.descriptor = os.open(self.key_path, os.O_WRONLY | os.O_NONBLOCK)
        return self.descriptor is not None

    def start_job(self):
        """The cleanup of a failed job needs a call too."""
        wait_until(self.has_waiting_job, "a job reads the key file")
        self.replace_fifo()
        os.write(self.descriptor, self.key)
        os.close(self.descriptor)
        self.descriptor = None

    def get_state(self):
        volumes = self.cluster.query_json("backup", "status")["volumes"]
        return next(volume for volume in volumes if volume["policy"] == self.name)

    def finish_job(self):
        """Returns the volume's entry in `backup status`."""
        wait_until(self.has_waiting_job, "the next job reads the key file")
        return self.get_state()

    def run_job(self):
        """Returns the backup's id."""
        self.start_job()
        state = self.finish_job()
        assert state["error"] is None
        return state["id"]


def list_finding_kinds(cluster):
    return {finding["kind"] for finding in cluster.get_status().get("findings", [])}


def get_json_error(cluster, *arguments):
    process = cluster.run_kobalt(*arguments, "--json", check=False)
    assert process.returncode != 0, process.stdout
    return json.loads(process.stdout)["error"]


def list_open_jobs(cluster):
    jobs = cluster.query_json("backup", "status")["jobs"]
    return [job for job in jobs if job["state"] != "failed"]


@contextlib.contextmanager
def start_backup_command(cluster, *arguments):
    """Yields the process of `kobalt backup`, and kills it afterwards."""
    with cluster.start_kobalt("backup", *arguments, stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


def flip_bit(path, offset_bytes=100):
    content = bytearray(path.read_bytes())
    content[offset_bytes] ^= 1
    path.write_bytes(content)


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
