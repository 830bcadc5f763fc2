"""Jobs, retries and checks keep to the volumes and snapshots that their names first selected."""

import random
import subprocess

import pytest
from backup_support import SMALL_CLUSTER, TARGET, BackupTarget, get_json_error
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until
from transfer_support import check_contents, import_contents


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


def test_queued_backup_does_not_store_a_later_snapshot_of_its_name(cluster, tmp_path):
    target = BackupTarget(cluster, tmp_path)
    cluster.stop_processes("backup-1")
    cluster.create_volume("vm", MIB)
    cluster.run_kobalt("snapshot", "create", "vm@daily")
    job_id = target.queue_backup("vm@daily")
    cluster.run_kobalt("snapshot", "delete", "vm@daily")
    cluster.run_kobalt("snapshot", "create", "vm@daily")
    assert (
        "a later one has its name" in get_json_error(cluster, "backup", "wait", job_id)["message"]
    )
    assert target.list_backups() == []


def test_restore_does_not_join_the_job_of_a_renamed_volume(cluster, tmp_path):
    target = BackupTarget(cluster, tmp_path)
    cluster.stop_processes("backup-1")
    contents = random.randbytes(MIB)
    import_contents(cluster, "vm", contents)
    restore = ("backup", "restore", target.create_backup("vm")["id"], "copy", "--from", TARGET)
    first_id = cluster.query_json(*restore)["job_id"]
    assert cluster.query_json(*restore)["job_id"] == first_id
    cluster.run_kobalt("volume", "rename", "copy", "first")
    cluster.run_kobalt(*restore, "--wait")
    assert "Restored first " in cluster.run_kobalt("backup", "wait", first_id).stdout
    for name in ("copy", "first"):
        check_contents(cluster, name, contents)


def test_aborted_group_fails_although_its_first_volume_was_renamed(cluster):
    for name in ("root", "data"):
        cluster.create_volume(name, MIB)
    cluster.attach_volume("data")
    cluster.pause_processes("gateway-1")
    with cluster.start_kobalt(
        "snapshot", "create", "root@s", "data@s", stderr=subprocess.PIPE, text=True
    ) as command:
        wait_until(lambda: cluster.query_json("log", "--action", "snapshot"), "the group is open")
        cluster.run_kobalt("volume", "rename", "root", "system")
        assert "so none was created" in command.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert command.returncode != 0
    cluster.resume_processes("gateway-1")
    assert cluster.query_json("snapshot", "list", "system") == []
