"""A cancelled job ends and leaves nothing, and a waiting command or another job does it no harm."""

import fcntl
import os
import signal
import subprocess
import time

import pytest
from backup_support import (
    SMALL_CLUSTER,
    TARGET,
    BackupTarget,
    list_open_jobs,
    start_backup_command,
)
from dev_cluster import CHUNK_BYTES, MIB, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from memory_s3 import MemoryS3, make_s3_error
from transfer_support import import_contents, write_volume
from verified_load import NEW_BLOCK


@pytest.fixture
def s3(tmp_path):
    with MemoryS3(tmp_path) as server:
        yield server


@pytest.fixture
def target(start_cluster, s3, tmp_path):
    return BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path, *s3.options)


def fail_requests(s3, method, key_part):
    s3.intercept_request = lambda request_method, key, _query: (
        make_s3_error(503, "SlowDown") if request_method == method and key_part in key else None
    )


def wait_for_repetition(cluster, job_count=1):
    def are_queued():
        jobs = list_open_jobs(cluster)
        return [bool(job["failure"]) for job in jobs] == [True] * job_count

    wait_until(are_queued, "the first attempt has failed")


def test_job_on_a_stalled_partition_can_be_cancelled(start_cluster, s3, tmp_path):
    size_bytes = 32 * CHUNK_BYTES
    # The monitors still commit changes while two of the servers are down.
    cluster = start_cluster(servers=5, disks=1, disk_size="512M", partitions=16)
    target = BackupTarget(cluster, tmp_path, *s3.options)
    import_contents(cluster, "disk", os.urandom(size_bytes))
    with s3.delay_requests("PUT", "packs/") as keys:
        job_id = target.queue_backup("disk")
        wait_until(lambda: keys, "the job uploads")
        cluster.kill_processes(*cluster.locate_replicas(size_bytes - CHUNK_BYTES)[:2])
    # The job must reach the read that stalls.
    time.sleep(STALL_SECONDS)
    cluster.run_kobalt("backup", "cancel", job_id)

    wait_until(lambda: not list_open_jobs(cluster), "the job has ended")
    assert list(s3.objects) == ["repository"]


def test_job_that_waits_for_a_locked_directory_can_be_cancelled(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path)
    cluster.create_volume("vm", MIB)
    family = target.create_backup("vm")["id"].split("-")[0]
    descriptor = os.open(target.path / "backups" / family, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        job_id = target.queue_backup("vm")
        wait_until(lambda: len(cluster.query_json("snapshot", "list", "vm")) == 2, "the job runs")
        cluster.run_kobalt("backup", "cancel", job_id)
        wait_until(lambda: not list_open_jobs(cluster), "the job has ended")
    finally:
        os.close(descriptor)


def test_cancellation_cleans_up_after_a_dead_worker(target, s3):
    cluster = target.cluster
    for name in ("old", "root", "image"):
        import_contents(cluster, name, os.urandom(MIB))
    cluster.run_kobalt("snapshot", "create", "image@v1")
    cluster.run_kobalt("volume", "clone", "image@v1", "clone")
    old_id = target.create_backup("old")["id"]
    old_keys = set(s3.objects)
    with s3.delay_requests("PUT", "pins/") as pin_keys:
        job_ids = [target.queue_backup("root", "clone")]
        wait_until(lambda: pin_keys, "the job has stored `root` and the template")
        with s3.delay_requests("GET", "packs/") as pack_keys:
            job_ids.append(target.run_command("restore", old_id, "restored")["job_id"])
            wait_until(lambda: pack_keys, "the restore reads")
            cluster.kill_processes("backup-1")
        cluster.run_kobalt("volume", "delete", "clone")

        def cancel_jobs():
            return {cluster.query_json("backup", "cancel", id_)["state"] for id_ in job_ids}

        wait_until(lambda: cancel_jobs() == {"failed"}, "the leases have expired")
        volume_names = {volume["name"] for volume in cluster.query_json("volume", "list")}
        assert volume_names == {"old", "root", "image"}
        assert cluster.query_json("snapshot", "list", "root") == []
        assert set(s3.objects) == old_keys


def test_interrupt_cancels_a_job_that_waits_for_another(target, s3):
    cluster = target.cluster
    import_contents(cluster, "vm", os.urandom(MIB))
    with s3.delay_requests("PUT", "packs/") as keys:
        first_id = target.queue_backup("vm")
        wait_until(lambda: keys, "the first job uploads")
        command = ["backup", "create", "vm", "--to", TARGET, "--wait"]
        with cluster.start_kobalt(*command, stderr=subprocess.PIPE, text=True) as process:
            assert any("waits for another job" in line for line in process.stderr)
            process.send_signal(signal.SIGINT)
            assert process.wait(TIMEOUT_SECONDS) > 0
        assert [job["job_id"] for job in list_open_jobs(cluster)] == [first_id]


def test_backup_wait_keeps_the_repetitions_of_a_job(target, s3):
    cluster = target.cluster
    import_contents(cluster, "vm", os.urandom(MIB))
    # The command then runs the attempts.
    cluster.kill_processes("backup-1")
    fail_requests(s3, "GET", "repository")
    job_id = target.queue_backup("vm")
    with start_backup_command(cluster, "wait", job_id) as process:
        wait_for_repetition(cluster)
        s3.intercept_request = lambda *_: None
        assert process.wait(TIMEOUT_SECONDS) == 0
    assert len(target.list_ids()) == 1


def test_interrupted_wait_leaves_the_job_and_its_snapshots(target, s3):
    cluster = target.cluster
    contents = os.urandom(MIB)
    import_contents(cluster, "root", contents)
    cluster.create_volume("data", MIB)
    cluster.stop_processes("backup-1")
    job_id = target.queue_backup("root", "data")
    with (
        s3.delay_requests("PUT", "packs/") as keys,
        start_backup_command(cluster, "wait", job_id) as process,
    ):
        wait_until(lambda: keys, "the command uploads")
        process.send_signal(signal.SIGINT)
        assert process.wait(TIMEOUT_SECONDS) > 0
    write_volume(cluster, "root", 0, NEW_BLOCK)
    target.create_backup("root")

    job = cluster.query_json("backup", "wait", job_id)
    target.check_restore(job["backups"][0]["id"], contents)
    assert target.create_backup("root")["uploaded_bytes"] == 0
    assert len(cluster.query_json("snapshot", "list", "root")) == 1
