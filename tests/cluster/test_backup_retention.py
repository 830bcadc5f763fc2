"""A policy deletes only what it has replaced, and the status shows only backups that exist."""

import contextlib
import os

import pytest
from backup_support import (
    SMALL_CLUSTER,
    TARGET,
    BackupTarget,
    SteppedPolicy,
    block_reads,
    get_json_error,
    list_finding_kinds,
    list_open_jobs,
)
from dev_cluster import MIB, TIMEOUT_SECONDS, DevCluster, run_command, wait_until
from memory_s3 import MemoryS3, make_s3_error
from test_backups import ModelVolume
from transfer_support import check_contents

FUTURE_CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec* result) {
  int status = syscall(SYS_clock_gettime, id, result);
  if (id == CLOCK_REALTIME) result->tv_sec += 365 * 86400;
  return status;
}
time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return result ? *result = now.tv_sec : now.tv_sec;
}
"""


@pytest.fixture
def target(start_cluster, tmp_path):
    return BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path)


@pytest.fixture
def s3(tmp_path):
    with MemoryS3(tmp_path) as server:
        yield server


@pytest.fixture
def s3_target(start_cluster, s3, tmp_path):
    return BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path, *s3.options)


def test_damaged_backup_does_not_displace_an_intact_one(target):
    volume = ModelVolume.create_random(target.cluster, "vm", 2 * MIB)
    policy = SteppedPolicy(target, "vm", keep_count=2)
    intact_id = policy.run_job()
    volume.write_random(0, MIB)
    target.list_packs(policy.run_job())[0].unlink()

    latest_id = policy.run_job()

    assert target.list_ids() == [intact_id, latest_id]
    target.check_restore(latest_id, volume.contents)


@pytest.mark.parametrize("keep_count", [1, 2])
def test_policy_reads_the_data_that_replaces_a_backup(s3, s3_target, keep_count):
    volume = ModelVolume.create_random(s3_target.cluster, "vm", 2 * MIB)
    policy = SteppedPolicy(s3_target, "vm", keep_count)
    policy.run_job()
    old_keys = set(s3.objects)
    volume.write_random(0, MIB)
    damaged_keys = []

    def damage_new_pack(method, key, _query):
        if method == "PUT" and key.endswith(".manifest") and not damaged_keys:
            damaged_keys.append(max(set(s3.objects) - old_keys, key=lambda k: len(s3.objects[k])))
            s3.objects[damaged_keys[0]] = s3.objects[damaged_keys[0]][::-1]

    s3.intercept_request = damage_new_pack
    for _ in range(keep_count):
        latest_id = policy.run_job()

    s3_target.check_restore(latest_id, volume.contents)
    assert len(s3_target.list_ids()) == keep_count
    for backup_id in s3_target.list_ids():
        s3_target.run_command("verify", backup_id)


def test_retention_and_status_ignore_the_clock_of_a_worker(target, tmp_path):
    cluster = target.cluster
    ModelVolume.create_random(cluster, "vm", MIB)
    (tmp_path / "clock.c").write_text(FUTURE_CLOCK_SOURCE)
    run_command("cc", "-shared", "-fPIC", tmp_path / "clock.c", "-o", tmp_path / "clock.so")
    environment = os.environ | {
        "LD_PRELOAD": str(tmp_path / "clock.so"),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }
    command = ["backup", "create", "vm", "--to", TARGET, "--wait"]
    with cluster.start_kobalt(*command, env=environment) as process:
        assert process.wait(TIMEOUT_SECONDS) == 0
    (future_id,) = target.list_ids()

    latest_id = target.create_backup("vm", "--full")["id"]

    assert latest_id > future_id
    assert target.list_ids() == [future_id, latest_id]
    assert cluster.query_json("backup", "status")["volumes"][0]["id"] == latest_id


def test_running_job_of_a_deleted_policy_deletes_nothing(target):
    target.cluster.create_volume("vm", MIB)
    policy = SteppedPolicy(target, "vm", keep_count=1)
    first_id = policy.run_job()

    target.cluster.run_kobalt("backup", "policy", "delete", policy.name)
    policy.start_job()
    wait_until(lambda: not list_open_jobs(target.cluster), "the job has ended")

    assert first_id in target.list_ids()


def test_policy_deletion_and_restore_follow_an_expiry_that_has_begun(s3, s3_target):
    cluster = s3_target.cluster
    cluster.create_volume("vm", MIB)
    policy = SteppedPolicy(s3_target, "vm", keep_count=1)
    first_id = policy.run_job()
    with s3.delay_request("PUT", ".tombstone") as has_request:
        policy.start_job()
        wait_until(has_request, "the job deletes the first backup")
        error = get_json_error(cluster, "backup", "restore", first_id, "copy", "--from", TARGET)
        assert "is deleting" in error["message"]
        deletion = cluster.start_kobalt("backup", "policy", "delete", policy.name)
        wait_until(lambda: not cluster.query_json("backup", "policy", "list"), "the policy is gone")
        assert deletion.poll() is None

    assert deletion.wait(TIMEOUT_SECONDS) == 0
    assert first_id not in s3_target.list_ids()


def test_job_that_loses_its_permit_stores_one_backup(s3, s3_target):
    volume = ModelVolume.create_random(s3_target.cluster, "vm", MIB)
    policy = SteppedPolicy(s3_target, "vm", keep_count=2)
    first_id = policy.run_job()
    old_keys = set(s3.objects)
    with s3.delay_request("PUT", ".manifest") as has_request:
        policy.start_job()
        wait_until(has_request, "the job stores its manifest")
        # A collection does this if it has listed the permit before the begin record existed.
        del s3.objects[next(key for key in set(s3.objects) - old_keys if key.endswith(".permit"))]
    second_id = policy.finish_job()["id"]

    assert s3_target.list_ids() == [first_id, second_id]
    s3_target.check_restore(second_id, volume.contents)


@pytest.mark.parametrize("is_other_cluster", [False, True], ids=["same_cluster", "other_cluster"])
def test_policy_keeps_a_backup_until_its_restore_has_ended(target, tmp_path, is_other_cluster):
    volume = ModelVolume.create_random(target.cluster, "vm", MIB)
    contents = bytes(volume.contents)
    policy = SteppedPolicy(target, "vm", keep_count=1)
    first_id = policy.run_job()
    volume.write_random(0, MIB)
    with contextlib.ExitStack() as stack:
        cluster = target.cluster
        if is_other_cluster:
            cluster = DevCluster(tmp_path / "other")
            stack.callback(cluster.destroy_cluster)
            cluster.create_cluster(**SMALL_CLUSTER)
            BackupTarget(cluster, tmp_path)
        restore = ["backup", "restore", first_id, "copy", "--from", TARGET]
        with block_reads(target.list_packs(first_id)[0]) as has_reader:
            job_id = cluster.query_json(*restore)["job_id"]
            wait_until(has_reader, "the restore reads the data")
            second_id = policy.run_job()
            assert target.list_ids() == [first_id, second_id]
            error = get_json_error(cluster, "backup", "delete", first_id, "--from", TARGET)
            assert error["code"] == "in_use"
        cluster.run_kobalt("backup", "wait", job_id)
        check_contents(cluster, "copy", contents)

    assert [policy.run_job()] == target.list_ids()


def test_policy_backs_up_again_after_a_deletion_and_for_a_new_target(target, tmp_path):
    cluster = target.cluster
    cluster.create_volume("vm", MIB)
    creation = ["backup", "policy", "create", "daily", "--every=24h", "--keep=7", "--to", TARGET]

    def get_backup_ids():
        wait_until(lambda: not list_open_jobs(cluster), "no job is running")
        return [volume["id"] for volume in cluster.query_json("backup", "status")["volumes"]]

    cluster.run_kobalt(*creation)
    wait_until(lambda: get_backup_ids() != [None], "the policy has a backup")
    (first_id,) = target.list_ids()
    target.run_command("delete", first_id)
    assert get_backup_ids() != [first_id]
    wait_until(lambda: get_backup_ids() == target.list_ids(), "the policy has replaced the backup")
    target.create_backup("vm")
    old_ids = target.list_ids()
    cluster.run_kobalt(*creation)
    assert get_backup_ids() == old_ids

    cluster.run_kobalt("backup", "policy", "delete", "daily")
    cluster.run_kobalt("backup", "target", "remove", TARGET)
    (tmp_path / "new").mkdir()
    target = BackupTarget(cluster, tmp_path / "new")
    assert get_backup_ids() == []
    cluster.run_kobalt(*creation)
    wait_until(lambda: get_backup_ids() == target.list_ids(), "the new target has a backup")


def test_refused_deletions_are_reported(s3, s3_target):
    s3_target.cluster.create_volume("vm", MIB)
    policy = SteppedPolicy(s3_target, "vm", keep_count=1)
    policy.run_job()
    refusal = make_s3_error(403, "AccessDenied")
    s3.intercept_request = lambda method, *_: refusal if method == "DELETE" else None

    policy.start_job()

    assert "AccessDenied" in policy.finish_job()["error"]
    assert "backup_retention_failed" in list_finding_kinds(s3_target.cluster)
    s3.intercept_request = lambda *_: None
    assert [policy.run_job()] == s3_target.list_ids()
