"""Adding and reading targets, and what a job does when its target fails at a bad time."""

import subprocess

import pytest
from backup_support import SMALL_CLUSTER, TARGET, BackupTarget, get_json_error, list_open_jobs
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until
from memory_s3 import MemoryS3, make_s3_error, make_s3_listing
from test_backups import ModelVolume
from transfer_support import write_volume
from verified_load import NEW_BLOCK, OLD_BLOCK


@pytest.fixture
def s3(tmp_path):
    with MemoryS3(tmp_path) as server:
        yield server


@pytest.mark.parametrize("has_conditional_writes", [True, False])
def test_late_initialization_does_not_lock_out_a_key(
    start_cluster, s3, tmp_path, has_conditional_writes
):
    s3.has_conditional_writes = has_conditional_writes
    cluster = start_cluster(**SMALL_CLUSTER)
    volume = ModelVolume.create_random(cluster, "vm", MIB)
    command = ["backup", "target", "add", "late", *s3.options, "--key-file", tmp_path / "late.key"]
    with s3.delay_request("PUT", "repository") as has_request:
        process = cluster.start_kobalt(*command, stdout=subprocess.DEVNULL)
        wait_until(has_request, "the command stores its descriptor")
        target = BackupTarget(cluster, tmp_path, *s3.options)
        backup_id = target.create_backup("vm")["id"]
    is_refused = process.wait(TIMEOUT_SECONDS) != 0

    target.check_restore(backup_id, volume.contents)
    assert is_refused == has_conditional_writes


def test_secret_files_must_be_private(start_cluster, s3, tmp_path):
    target = BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path, *s3.options)
    for path in (target.key_path, s3.credentials_path):
        path.chmod(0o644)
        assert f"chmod 600 {path}" in target.cluster.run_refused("backup", "list", "--from", TARGET)
        path.chmod(0o600)


def test_credentials_file_may_use_colons(start_cluster, s3, tmp_path):
    text = s3.credentials_path.read_text()
    s3.credentials_path.write_text(text.replace(" =", ":"))
    target = BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path, *s3.options)

    s3.credentials_path.write_text(text + "malformed\n")
    assert "line 4" in get_json_error(target.cluster, "backup", "list", "--from", TARGET)["message"]


def test_listing_continues_after_an_empty_page_and_transient_errors(start_cluster, s3, tmp_path):
    target = BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path, *s3.options)
    target.cluster.create_volume("vm", MIB)
    backup_id = target.create_backup("vm")["id"]
    errors = [(307, "TemporaryRedirect"), (409, "OperationAborted"), (400, "ExpiredToken")]

    def intercept_listing(_method, key, query):
        if errors:
            return make_s3_error(*errors.pop())
        return None if key or "continuation-token" in query else make_s3_listing([], "a +/=")

    s3.intercept_request = intercept_listing

    assert target.list_ids() == [backup_id]


def test_upload_outlasts_an_outage(start_cluster, s3, tmp_path):
    target = BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path, *s3.options)
    volume = ModelVolume.create_random(target.cluster, "vm", 2 * MIB)
    # Other requests are given up after seven attempts.
    errors = [make_s3_error(503, "SlowDown")] * 7
    s3.intercept_request = lambda _method, key, _query: (
        errors.pop() if errors and key.endswith(".manifest") else None
    )

    target.check_restore(target.create_backup("vm")["id"], volume.contents)


def test_unreadable_manifest_hides_no_other_backup(start_cluster, s3, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path, *s3.options)
    cluster.create_volume("vm", MIB)
    unreadable_id = target.create_backup("vm")["id"]
    manifest_key = f"backups/{unreadable_id.replace('-', '/')}.manifest"
    error = make_s3_error(403, "InvalidObjectState")
    s3.intercept_request = lambda method, key, _query: (
        error if (method, key) == ("GET", manifest_key) else None
    )
    intact_id = target.create_backup("vm", "--full")["id"]

    process = cluster.run_kobalt("backup", "list", "--from", TARGET, check=False)

    assert intact_id in process.stdout
    assert process.returncode != 0
    assert manifest_key in get_json_error(cluster, "backup", "list", "--from", TARGET)["message"]
    target.run_command("delete", unreadable_id)
    assert target.list_ids() == [intact_id]


def test_backup_that_a_loss_has_altered_is_never_listed_as_intact(start_cluster, s3, tmp_path):
    cluster = start_cluster(servers=7, disks=1, partitions=1, rebuild_delay="1h")
    target = BackupTarget(cluster, tmp_path, *s3.options)
    cluster.create_volume("disk", MIB)
    write_volume(cluster, "disk", 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    survivor, *lost_names = cluster.locate_replicas(0)
    cluster.stop_processes(survivor)
    write_volume(cluster, "disk", 0, NEW_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@before")
    cluster.kill_processes(*lost_names)
    cluster.try_start_processes(survivor, "--timeout=3s")
    wait_until(lambda: cluster.list_servers()[survivor]["is_up"], "the survivor is back")
    wait_until(lambda: cluster.get_status().get("up_server_count") == 5, "5 servers are up")

    def fail_after_manifest(*_):
        has_manifest = any(key.endswith(".manifest") for key in list(s3.objects))
        return make_s3_error(403, "AccessDenied") if has_manifest else None

    s3.intercept_request = fail_after_manifest
    target.queue_backup("disk@before")
    wait_until(lambda: any(key.endswith(".begin") for key in list(s3.objects)), "the job has begun")
    cluster.accept_loss()
    wait_until(lambda: not list_open_jobs(cluster), "the job has ended")
    s3.intercept_request = lambda *_: None

    assert [backup["is_altered"] for backup in target.list_backups()] == [True]
