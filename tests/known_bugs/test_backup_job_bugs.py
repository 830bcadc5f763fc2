"""Backup jobs that stall, block other work, or upload too much."""

import contextlib
import os
import threading
import time

import pytest
from api_client import SEQUENCE_HEADER, ApiClient
from backup_support import TARGET, BackupTarget, list_open_jobs
from dev_cluster import CHUNK_BYTES, MIB, STALL_SECONDS, wait_until
from gateway_support import SECOND_GATEWAY
from known_bug import (
    HANG_SECONDS,
    SMALL_CLUSTER,
    check_symptom_absent,
    create_written_volume,
    mark_known_bug,
    poll_until,
    start_command,
)
from memory_s3 import MemoryS3, make_s3_error
from transfer_support import import_contents, write_volume
from verified_load import NEW_BLOCK, OLD_BLOCK

# The monitors still commit changes while two of the servers are down.
FIVE_SERVERS = SMALL_CLUSTER | {"servers": 5, "disk_size": "512M"}
API_LIST_THREAD_COUNT = 4
NESTED_ROLLBACK_COUNT = 520


@pytest.fixture
def s3(tmp_path):
    with MemoryS3(tmp_path) as server:
        yield server


@contextlib.contextmanager
def delay_requests(s3, method, key_prefix=""):
    """Delays every matching request until the context ends. Yields the list of their keys."""
    keys, release = [], threading.Event()

    def intercept_request(request_method, key, _query):
        if request_method == method and key.startswith(key_prefix):
            keys.append(key)
            release.wait()

    s3.intercept_request = intercept_request
    try:
        yield keys
    finally:
        release.set()


@mark_known_bug("HANG-247", is_strict=False)
def test_silent_target_leaves_the_api_status_available(start_cluster, s3, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    BackupTarget(cluster, tmp_path, *s3.options)
    api = ApiClient(cluster)
    path = f"/v1/backup-targets/{TARGET}/backups"
    with delay_requests(s3, "GET") as keys:
        connections = [api.start_request("GET", path) for _ in range(API_LIST_THREAD_COUNT)]
        poll_until(lambda: len(keys) >= API_LIST_THREAD_COUNT)
        for connection in connections:
            connection.close()
        status = api.send_request("GET", "/v1/status").status
    check_symptom_absent(status == 200, f"GET /v1/status has status {status}")


@mark_known_bug("HANG-248", is_strict=False)
def test_job_on_a_stalled_partition_can_be_cancelled(start_cluster, s3, tmp_path):
    size_bytes = 32 * CHUNK_BYTES
    cluster = start_cluster(**FIVE_SERVERS)
    target = BackupTarget(cluster, tmp_path, *s3.options)
    import_contents(cluster, "disk", os.urandom(size_bytes))
    with delay_requests(s3, "PUT", "packs/") as keys:
        job_id = target.queue_backup("disk")
        wait_until(lambda: keys, "the job uploads")
        cluster.kill_processes(*cluster.locate_replicas(size_bytes - CHUNK_BYTES)[:2])
    # The job must reach the read that stalls.
    time.sleep(STALL_SECONDS)
    cluster.run_kobalt("backup", "cancel", job_id, check=False)
    check_symptom_absent(poll_until(lambda: not list_open_jobs(cluster)), "the job still runs")


@mark_known_bug("HANG-249", is_strict=False)
def test_job_of_a_clone_does_not_abort_a_job_of_several_volumes(start_cluster, s3, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path, *s3.options)
    import_contents(cluster, "root", os.urandom(MIB))
    cluster.create_volume("data", MIB)
    cluster.run_kobalt("snapshot", "create", "root@installed")
    cluster.run_kobalt("volume", "clone", "root@installed", "clone")
    with s3.delay_request("PUT", "packs/") as has_arrived:
        target.queue_backup("root", "data")
        wait_until(has_arrived, "the first job uploads")
        with s3.lock:
            pending_keys = {key for key in s3.objects if key.endswith(".begin")}
        target.queue_backup("clone")
        is_aborted = poll_until(lambda: any(key not in s3.objects for key in pending_keys))
    check_symptom_absent(not is_aborted, "the clone's job has aborted the pending backup")


def nest_rollbacks(api):
    headers = {SEQUENCE_HEADER: api.fetch_sequence()}
    requests = (
        ("POST", "", {"snapshot": "nested"}),
        ("POST", "/nested/rollback", None),
        ("DELETE", "/nested", None),
    )
    for method, suffix, body in requests * NESTED_ROLLBACK_COUNT:
        response = api.send_request(method, f"/v1/volumes/disk/snapshots{suffix}", body, headers)
        assert response.status < 300, response.json
        headers = {SEQUENCE_HEADER: response.headers[SEQUENCE_HEADER]}


@pytest.mark.full
@mark_known_bug("HANG-250")
def test_backup_ends_after_1040_rollbacks(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path)
    api = ApiClient(cluster)
    cluster.create_volume("disk", MIB)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    nest_rollbacks(api)
    write_volume(cluster, "disk", 0, OLD_BLOCK)
    target.create_backup("disk")
    cluster.run_kobalt("snapshot", "rollback", "disk@first")
    nest_rollbacks(api)
    write_volume(cluster, "disk", 0, NEW_BLOCK)
    target.queue_backup("disk")
    has_succeeded = poll_until(lambda: len(target.list_ids()) == 2, 2 * HANG_SECONDS)
    check_symptom_absent(has_succeeded, "the second backup does not end")


@mark_known_bug("PROMISE-71", is_strict=False)
def test_backup_job_does_not_fail_the_attach_of_an_evacuation(start_cluster, tmp_path):
    cluster = start_cluster(**FIVE_SERVERS, gateways=2)
    target = BackupTarget(cluster, tmp_path)
    create_written_volume(cluster, CHUNK_BYTES)
    replica_names = cluster.locate_replicas(0)[:2]
    cluster.kill_processes("gateway-1")
    cluster.run_kobalt("volume", "detach", "disk", "--force")
    # Without a quorum, the job cannot complete its snapshot and release the volume.
    cluster.kill_processes(*replica_names)
    target.queue_backup("disk")
    poll_until(lambda: cluster.query_json("volume", "info", "disk")["holder"])
    process = cluster.run_kobalt("volume", "attach", "disk", *SECOND_GATEWAY, check=False)
    check_symptom_absent("backup job" not in process.stderr, process.stderr)


@mark_known_bug("PROMISE-79", is_strict=False)
def test_backup_wait_keeps_the_retries_of_a_queued_job(start_cluster, s3, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path, *s3.options)
    cluster.create_volume("disk", MIB)
    # The command then runs the first attempt, and need not win the job from the worker.
    cluster.kill_processes("backup-1")
    s3.intercept_request = lambda *_: make_s3_error(503, "SlowDown")
    job_id = target.queue_backup("disk")

    def get_finished_attempt():
        (job,) = cluster.query_json("backup", "status")["jobs"]
        return job if job["attempt"] > 1 or (job["attempt"] and job["state"] != "running") else None

    with start_command(cluster, "backup", "wait", job_id):
        job = wait_until(get_finished_attempt, "the first attempt has ended")
    check_symptom_absent(job["state"] != "failed", f"attempt {job['attempt']} was the last one")


@mark_known_bug("PROMISE-80")
def test_backup_of_a_clone_keeps_the_base_of_its_origin(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path)
    import_contents(cluster, "disk", os.urandom(CHUNK_BYTES))
    cluster.run_kobalt("snapshot", "create", "disk@old")
    cluster.run_kobalt("volume", "clone", "disk@old", "clone")
    write_volume(cluster, "disk", 0, os.urandom(CHUNK_BYTES))
    target.create_backup("disk")
    target.create_backup("clone")
    uploaded_bytes = target.create_backup("disk")["uploaded_bytes"]
    check_symptom_absent(uploaded_bytes < MIB, f"an unchanged volume has {uploaded_bytes=}")


@mark_known_bug("PROMISE-81")
def test_clones_share_a_hidden_snapshot_across_backups(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path)
    import_contents(cluster, "image", os.urandom(MIB))
    for index in range(3):
        target.create_backup("image")
        cluster.run_kobalt("volume", "clone", "image", f"clone-{index}")
    snapshot_count = cluster.query_json("volume", "info", "image")["hidden_snapshot_count"]
    check_symptom_absent(snapshot_count == 1, f"hidden_snapshot_count={snapshot_count}")
