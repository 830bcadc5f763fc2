"""A backup job delays no attach, and a silent target or a stalled partition no unrelated work."""

import contextlib
import os

import pytest
from api_client import ApiClient
from backup_support import (
    SMALL_CLUSTER,
    TARGET,
    BackupTarget,
    get_json_error,
    list_open_jobs,
    start_backup_command,
)
from dev_cluster import CHUNK_BYTES, MIB, wait_until
from gateway_support import SECOND_GATEWAY
from memory_s3 import MemoryS3
from transfer_support import import_contents
from verified_load import NEW_BLOCK, connect_nbd, write_range

API_LIST_THREAD_COUNT = 4
SHARED_PACK_COUNT = 32


@pytest.fixture
def s3(tmp_path):
    with MemoryS3(tmp_path) as server:
        yield server


def add_directory_target(cluster, directory):
    options = ["--url", f"file://{directory}/nas", "--key-file", directory / "nas.key"]
    cluster.run_kobalt("backup", "target", "add", "nas", *options)


def wait_for_job(cluster, job_id):
    """Unlike `backup wait`, it leaves the job to the workers."""

    def find_job():
        jobs = cluster.query_json("backup", "status")["jobs"]
        return next((job for job in jobs if job["job_id"] == job_id), {"state": "succeeded"})

    wait_until(lambda: find_job()["state"] in ("succeeded", "failed"), "the job has ended")
    assert find_job() == {"state": "succeeded"}


def test_silent_target_leaves_the_api_available(start_cluster, s3, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    BackupTarget(cluster, tmp_path, *s3.options)
    add_directory_target(cluster, tmp_path)
    api = ApiClient(cluster)
    path = f"/v1/backup-targets/{TARGET}/backups"
    with s3.delay_requests("GET") as keys, contextlib.ExitStack() as connections:
        for _ in range(2 * API_LIST_THREAD_COUNT):
            connections.callback(api.start_request("GET", path).close)
        wait_until(lambda: len(keys) >= API_LIST_THREAD_COUNT, "the listings wait")
        for other_path in ("/v1/status", "/v1/volumes", "/v1/backup-targets/nas/backups"):
            assert api.send_request("GET", other_path).status == 200
        assert len(keys) == API_LIST_THREAD_COUNT

        connections.close()
        s3.intercept_request = lambda *_: None
        wait_until(lambda: api.send_request("GET", path).status == 200, "the listings have ended")


def test_silent_target_leaves_a_worker_available_to_others(start_cluster, s3, tmp_path):
    job_count = 5
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path, *s3.options)
    add_directory_target(cluster, tmp_path)
    cluster.stop_processes("backup-1")
    import_contents(cluster, "image", os.urandom(8 * CHUNK_BYTES))
    for index in range(job_count):
        cluster.run_kobalt("volume", "clone", "image", f"vm-{index}")
        target.queue_backup(f"vm-{index}")
    with (
        s3.delay_requests("PUT", "packs/") as keys,
        start_backup_command(cluster, "worker", "--jobs", str(job_count)),
    ):
        wait_until(lambda: len(keys) >= SHARED_PACK_COUNT, "the uploads wait")
        job_id = cluster.query_json("backup", "create", "image", "--to", "nas")["job_id"]
        wait_for_job(cluster, job_id)


@contextlib.contextmanager
def hold_volume_by_job(start_cluster, directory):
    """Yields the target, while a job cannot complete its snapshot of the detached volume `vm`."""
    cluster = start_cluster(servers=7, disks=1, partitions=1, rebuild_delay="1h", gateways=2)
    target = BackupTarget(cluster, directory)
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB, "vm")), 0, NEW_BLOCK)
    cluster.kill_processes("gateway-1")
    cluster.run_kobalt("volume", "detach", "vm", "--force", "--machine-is-off")
    paused_names = cluster.locate_replicas(0, "vm")[:2]
    cluster.pause_processes(*paused_names)
    target.queue_backup("vm")
    wait_until(lambda: get_holder(cluster).startswith("backup job"), "the job holds the volume")
    yield target
    cluster.resume_processes(*paused_names)
    wait_until(lambda: not list_open_jobs(cluster), "the job has ended")


def get_holder(cluster):
    return cluster.query_json("volume", "info", "vm")["holder"] or ""


@pytest.mark.parametrize("options", [(), ("--migrate",)], ids=["exclusive", "migrating"])
def test_attach_displaces_a_job(start_cluster, tmp_path, options):
    with hold_volume_by_job(start_cluster, tmp_path) as target:
        uri = target.cluster.attach_volume("vm", *SECOND_GATEWAY, *options)
    handle = connect_nbd(uri)
    assert handle.pread(len(NEW_BLOCK), 0) == NEW_BLOCK
    (backup_id,) = target.list_ids()
    target.check_restore(backup_id, NEW_BLOCK.ljust(MIB, b"\0"))


@pytest.mark.parametrize("command", ["delete", "trash"])
def test_deletion_displaces_a_job(start_cluster, tmp_path, command):
    with hold_volume_by_job(start_cluster, tmp_path) as target:
        target.cluster.run_kobalt("volume", command, "vm")
    assert target.cluster.query_json("volume", "list") == []
    assert target.list_ids() == []


def test_job_that_cannot_complete_its_snapshot_can_be_cancelled(start_cluster, tmp_path):
    with hold_volume_by_job(start_cluster, tmp_path) as target:
        cluster = target.cluster
        (job,) = list_open_jobs(cluster)
        cluster.run_kobalt("backup", "cancel", job["job_id"])
        assert "cancelled" in get_json_error(cluster, "backup", "wait", job["job_id"])["message"]
        assert get_holder(cluster) == ""
        assert cluster.query_json("snapshot", "list", "vm") == []


def test_job_of_a_clone_does_not_abort_a_job_of_several_volumes(start_cluster, s3, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path, *s3.options)
    contents = os.urandom(MIB)
    import_contents(cluster, "root", contents)
    cluster.create_volume("data", MIB)
    cluster.run_kobalt("snapshot", "create", "root@installed")
    cluster.run_kobalt("volume", "clone", "root@installed", "clone")
    with s3.delay_request("PUT", "packs/") as has_arrived:
        target.queue_backup("root", "data")
        wait_until(has_arrived, "the first job uploads")
        (pending_key,) = (key for key in list(s3.objects) if key.endswith(".begin"))
        with s3.delay_requests("GET", "") as keys:
            target.queue_backup("clone")
            wait_until(lambda: keys, "the clone's job has started")
        # It takes more requests than the clone's job needs for an abort.
        cluster.create_volume("other", MIB)
        target.create_backup("other")
    wait_until(lambda: not list_open_jobs(cluster), "both jobs have ended")

    assert pending_key in s3.objects
    assert len(target.list_ids()) == 4
    target.check_restore(target.list_backups("--volume", "clone")[0]["id"], contents)


def test_worker_without_the_key_file_leaves_jobs_to_another(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.create_volume("vm", MIB)
    # The path of the key file depends on the working directory of each process.
    (tmp_path / "relative.key").write_text("5" * 64)
    (tmp_path / "relative.key").chmod(0o600)
    options = ["--url", f"file://{tmp_path}/nas", "--key-file", "/proc/self/cwd/relative.key"]
    with contextlib.chdir(tmp_path), contextlib.ExitStack() as stack:
        stack.enter_context(start_backup_command(cluster, "worker"))
        with contextlib.chdir("/"):
            BackupTarget(cluster, tmp_path)
        cluster.run_kobalt("backup", "target", "add", "nas", *options)
        wait_until(
            lambda: len(cluster.query_json("backup", "status")["workers"]) == 2,
            "both workers ask for jobs",
        )
        for _ in range(6):
            job_id = cluster.query_json("backup", "create", "vm", "--to", "nas")["job_id"]
            wait_for_job(cluster, job_id)


def test_directory_that_the_service_cannot_write_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    (tmp_path / "link").symlink_to("/usr")
    # No directory can be created below a regular file, so a missing check writes nothing there.
    options = ["--url", f"file://{tmp_path}/link/bin/env/nas", "--key-file", tmp_path / "key"]
    assert "below /usr/" in cluster.run_refused("backup", "target", "add", "nas", *options)
