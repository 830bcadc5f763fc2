"""Jobs, retries and checks keep to the volumes and snapshots that their names first selected."""

import random
import subprocess

import pytest
from api_client import SEQUENCE_HEADER, ApiClient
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


def test_request_with_a_sequence_spares_later_targets_of_its_names(cluster, tmp_path):
    def send_requests(requests, sequence):
        headers = {"Idempotency-Key": sequence, SEQUENCE_HEADER: sequence}
        return {
            api.send_request("POST", f"/v1/{path}", body, headers).status for path, body in requests
        }

    BackupTarget(cluster, tmp_path)
    api = ApiClient(cluster)
    gateway = {"gateway": "gateway-1"}
    backups_path = f"backup-targets/{TARGET}/backups"
    volume_requests = [
        ("volumes/disk/attach", gateway),
        ("volumes/disk/limit", {"iops_limit": 1000}),
        ("volumes/disk/flatten", {}),
        ("volumes/disk/clone", {"new_name": "first"}),
        ("volumes/disk/snapshots", {"snapshot": "a"}),
        ("snapshot-groups", {"names": ["image@b", "disk@b"]}),
        (backups_path, {"volumes": ["disk"]}),
    ]
    snapshot_requests = [
        ("volumes/image/snapshots/v1/attach", gateway),
        ("volumes/image/snapshots/v1/clone", {"new_name": "second"}),
        (backups_path, {"volumes": ["image@v1"]}),
    ]
    requests = [*volume_requests, *snapshot_requests, ("trash/old/restore", {})]
    cluster.create_volume("image", MIB)

    def create_targets():
        for name in ("disk", "old"):
            cluster.create_volume(name, MIB)
        cluster.run_kobalt("volume", "trash", "old")
        cluster.run_kobalt("snapshot", "create", "image@v1")

    create_targets()
    # The first copies of the requests reach no leader.
    earlier_sequence = api.fetch_sequence()
    cluster.run_kobalt("volume", "delete", "disk")
    cluster.run_kobalt("snapshot", "delete", "image@v1")
    create_targets()
    sequence = api.fetch_sequence()
    assert send_requests(requests, earlier_sequence) == {412}
    assert api.fetch_sequence() == sequence

    # Other changes of the targets, such as those of these requests, refuse none of them.
    assert send_requests(requests, sequence) <= {200, 201, 202}
    assert send_requests(requests, sequence) <= {200, 201, 202}
