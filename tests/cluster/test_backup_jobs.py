"""Backup jobs outlast their workers and the monitors, and policies keep backups recent."""

import contextlib
import random
import signal
import subprocess
import urllib.request

import pytest
from backup_support import (
    SMALL_CLUSTER,
    TARGET,
    BackupTarget,
    block_reads,
    get_json_error,
    list_finding_kinds,
    list_open_jobs,
)
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until
from transfer_support import check_contents, import_contents, write_volume


@pytest.fixture
def target(start_cluster, tmp_path):
    return BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path)


def create_backup_of(target, contents):
    import_contents(target.cluster, "vm", contents)
    return target.create_backup("vm")["id"]


def test_queued_job_outlasts_a_restart_of_the_cluster(target):
    cluster = target.cluster
    contents = random.randbytes(MIB)
    import_contents(cluster, "vm", contents)
    cluster.stop_processes("backup-1")
    target.queue_backup("vm")
    cancelled_id = target.queue_backup("vm")
    assert cluster.query_json("backup", "cancel", cancelled_id)["state"] == "failed"
    assert get_json_error(cluster, "backup", "target", "remove", TARGET)["code"] == "in_use"
    wait_until(lambda: "no_backup_worker" in list_finding_kinds(cluster), "status has a finding")
    assert cluster.get_status()["health"] == "degraded"
    wait_until(
        lambda: cluster.query_json("log", "--action", "finding.no_backup_worker"),
        "the log has the finding",
    )

    cluster.stop_cluster()
    cluster.start_processes()

    wait_until(lambda: not list_open_jobs(cluster), "the worker has run the job")
    (backup_id,) = target.list_ids()
    target.check_restore(backup_id, contents)


def test_worker_completes_a_paused_restore_that_then_writes_nothing(target):
    cluster = target.cluster
    contents = bytearray(random.randbytes(12 * MIB))
    backup_id = create_backup_of(target, contents)
    command = ["backup", "restore", backup_id, "copy", "--from", TARGET, "--wait"]

    with contextlib.ExitStack() as stack:
        with block_reads(target.list_files("packs")[1]) as has_reader:
            process = stack.enter_context(cluster.start_kobalt(*command, stdout=subprocess.DEVNULL))
            stack.callback(process.kill)
            wait_until(has_reader, "the restore reads the second pack")
            process.send_signal(signal.SIGSTOP)
            assert "incomplete" in cluster.run_refused("volume", "attach", "copy", "--force")
        wait_until(lambda: not list_open_jobs(cluster), "the worker has completed the restore")
        check_contents(cluster, "copy", contents)
        contents = random.randbytes(12 * MIB)
        write_volume(cluster, "copy", 0, contents)
        process.send_signal(signal.SIGCONT)
        assert process.wait(TIMEOUT_SECONDS) == 0

    check_contents(cluster, "copy", contents)


def test_cancelled_restore_leaves_no_volume(target):
    cluster = target.cluster
    backup_id = create_backup_of(target, random.randbytes(MIB))
    with block_reads(target.list_files("packs")[0]) as has_reader:
        job_id = target.run_command("restore", backup_id, "copy")["job_id"]
        wait_until(has_reader, "the restore reads the pack")
        assert target.run_command("restore", backup_id, "copy")["job_id"] == job_id
        cluster.run_kobalt("backup", "cancel", job_id)

    assert "cancelled" in get_json_error(cluster, "backup", "wait", job_id)["message"]
    assert [volume["name"] for volume in cluster.query_json("volume", "list")] == ["vm"]


def test_policy_keeps_recent_backups_and_reports_a_broken_target(target):
    cluster = target.cluster
    contents = random.randbytes(MIB)
    for name in ("vm-1", "vm-2", "other"):
        import_contents(cluster, name, contents)
    manual_id = target.create_backup("vm-1")["id"]
    options = ["--prefix", "vm-", "--every", "1s", "--keep", 2, "--to", TARGET]
    cluster.run_kobalt("backup", "policy", "create", "often", *options)
    seen_ids = set()

    def has_deleted_two_of_each():
        backups = target.list_backups()
        seen_ids.update((backup["volume"], backup["id"]) for backup in backups)
        deleted = seen_ids - {(backup["volume"], backup["id"]) for backup in backups}
        return all(sum(volume == name for volume, _ in deleted) >= 2 for name in ("vm-1", "vm-2"))

    wait_until(has_deleted_two_of_each, "the policy deletes old backups")
    moved_path = target.key_path.rename(target.key_path.with_suffix(".moved"))
    wait_until(lambda: "backup_overdue" in list_finding_kinds(cluster), "status has a finding")
    assert cluster.get_status()["health"] == "degraded"

    def list_overdue_volumes():
        return [v for v in cluster.query_json("backup", "status")["volumes"] if v["is_overdue"]]

    wait_until(lambda: len(list_overdue_volumes()) == 2, "both volumes are overdue")
    assert all(v["age_seconds"] > 10 and "key file" in v["error"] for v in list_overdue_volumes())
    url = f"http://{cluster.list_processes()['monitor-1']['http_address']}/metrics"
    sample = b'kobalt_cluster_backup_overdue_volumes{policy="often"} 2'
    wait_until(lambda: sample in urllib.request.urlopen(url).read(), "the metrics agree")
    cluster.run_kobalt("backup", "policy", "delete", "often")
    wait_until(lambda: not list_open_jobs(cluster), "the last job has ended")
    moved_path.rename(target.key_path)

    backups = target.list_backups()
    assert sorted(b["volume"] for b in backups if b["policy"]) == ["vm-1"] * 2 + ["vm-2"] * 2
    assert manual_id in target.list_ids()
    for backup in backups:
        target.check_restore(backup["id"], contents)
