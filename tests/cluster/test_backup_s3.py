"""Backups to a real MinIO restore into a new cluster."""

import contextlib
import random
import subprocess

import pytest
from backup_support import (
    SMALL_CLUSTER,
    TARGET,
    BackupTarget,
    get_json_error,
    list_open_jobs,
    mount_tmpfs,
)
from dev_cluster import MIB, wait_until
from kobalt_bench.minio import BUCKET, MinioServer
from transfer_support import import_contents, write_volume


@pytest.fixture
def minio(tmp_path):
    with MinioServer(tmp_path / "minio") as server:
        yield server


def test_target_and_key_restore_into_a_new_cluster(start_cluster, minio, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path, *minio.list_target_options("site/a"))
    first = random.randbytes(20 * MIB)
    import_contents(cluster, "vm", first)
    first_id = target.create_backup("vm")["id"]
    second = random.randbytes(MIB) + first[MIB:]
    write_volume(cluster, "vm", 0, second[:MIB])

    minio.stop_server()
    target.queue_backup("vm")
    wait_until(lambda: list_open_jobs(cluster)[0]["failure"], "the first attempt has failed")
    minio.start_server()
    wait_until(lambda: not list_open_jobs(cluster), "a later attempt has succeeded")
    cluster.destroy_cluster()
    cluster.create_cluster(**SMALL_CLUSTER)
    cluster.expected_exits.clear()

    target = BackupTarget(cluster, tmp_path, *minio.list_target_options("site/a/"))
    backups = target.list_backups("--volume", "vm")
    assert [backup["uploaded_bytes"] // MIB for backup in backups] == [20, 1]
    target.check_restore(first_id, first)
    target.run_command("delete", first_id)
    target.check_restore(backups[1]["id"], second)
    assert get_json_error(cluster, "backup", "verify", first_id, "--from", TARGET)["code"] == (
        "not_found"
    )
    target.run_command("delete", backups[1]["id"])
    assert minio.list_keys() == ["site/a/repository"]


def test_listing_continues_after_a_full_page(start_cluster, minio, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path, *minio.list_target_options(""))
    cluster.create_volume("vm", MIB)
    backup_id = target.create_backup("vm")["id"]
    # These sort before the records of any backup.
    minio.send_request("/backups/0/[1-1100]", "--request", "PUT", "--data", "")

    assert target.list_ids() == [backup_id]


def test_wrong_bucket_and_credentials_are_named(start_cluster, minio, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    command = ["backup", "target", "add", TARGET, "--key-file", tmp_path / "key"]
    options = minio.list_target_options("a")

    absent_bucket = [option.replace(f"s3://{BUCKET}", "s3://absent") for option in options]
    assert "NoSuchBucket" in get_json_error(cluster, *command, *absent_bucket)["message"]
    minio.credentials_path.write_text(minio.credentials_path.read_text().rstrip() + "x\n")
    assert get_json_error(cluster, *command, *options)["code"] == "permission_denied"
    assert not (tmp_path / "key").exists()


def test_secret_files_may_have_a_byte_order_mark(start_cluster, minio, tmp_path):
    target = BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path, *minio.list_target_options("a"))
    for path in (minio.credentials_path, target.key_path):
        text = path.read_text().replace("aws_access_key_id", "AWS_ACCESS_KEY_ID")
        path.write_text(text, encoding="utf-8-sig", newline="\r\n")

    assert target.list_backups() == []


def test_deletion_frees_a_full_bucket_with_a_pending_backup(start_cluster, tmp_path):
    directory = tmp_path / "storage"
    with mount_tmpfs(directory, "size=128m"), MinioServer(directory / "minio") as minio:
        cluster = start_cluster(**SMALL_CLUSTER)
        target = BackupTarget(cluster, tmp_path, *minio.list_target_options(""))
        import_contents(cluster, "vm", random.randbytes(8 * MIB))
        backup_id = target.create_backup("vm")["id"]
        # A killed worker leaves these records.
        family, sequence = backup_id.split("-")
        for suffix in ("permit", "begin"):
            key = f"/backups/{family}/{int(sequence, 16) + 1:016x}.{suffix}"
            minio.send_request(key, "--request", "PUT", "--data", "")

        def fill_bucket():
            """Returns whether it refuses an empty object. MinIO caches the free space."""
            with contextlib.suppress(OSError), (directory / "filler").open("ab") as file:
                file.write(bytes(128 * MIB))
            try:
                minio.send_request("/probe", "--request", "PUT", "--data", "")
            except subprocess.CalledProcessError:
                return True
            return False

        wait_until(fill_bucket, "the bucket is full")
        target.run_command("delete", backup_id)
        wait_until(fill_bucket, "the bucket is full again")
        cluster.run_kobalt("backup", "create", "vm", "--to", TARGET, "--wait", check=False)
        assert not any(key.startswith(f"packs/{family}/{sequence}") for key in minio.list_keys())
