"""A backup selects the closest base, and no template or hidden snapshot stays without a use."""

import os

import pytest
from api_client import SEQUENCE_HEADER, ApiClient
from backup_support import SMALL_CLUSTER, BackupTarget, list_open_jobs
from dev_cluster import MIB, wait_until
from memory_s3 import MemoryS3
from transfer_support import check_contents, import_contents, write_volume
from verified_load import NEW_BLOCK, OLD_BLOCK

NESTED_ROLLBACK_COUNT = 520


@pytest.fixture
def s3(tmp_path):
    with MemoryS3(tmp_path) as server:
        yield server


@pytest.fixture
def target(start_cluster, s3, tmp_path):
    return BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path, *s3.options)


def create_image_and_clone(cluster):
    """Returns the contents of both."""
    contents = os.urandom(MIB)
    import_contents(cluster, "image", contents)
    cluster.run_kobalt("snapshot", "create", "image@old")
    cluster.run_kobalt("volume", "clone", "image@old", "clone")
    return contents


def test_backup_of_an_old_snapshot_is_not_the_next_base(target):
    create_image_and_clone(target.cluster)
    contents = os.urandom(MIB)
    write_volume(target.cluster, "image", 0, contents)
    target.create_backup("image")
    for name in ("clone", "image@old"):
        target.create_backup(name)
        job = target.create_backup("image")
        assert job["uploaded_bytes"] == 0
        target.check_restore(job["id"], contents)


def test_template_goes_with_a_clone_that_is_deleted_during_its_upload(target, s3):
    create_image_and_clone(target.cluster)
    with s3.delay_requests("PUT", "packs/") as keys:
        target.queue_backup("clone")
        wait_until(lambda: keys, "the job uploads the template")
        target.cluster.run_kobalt("volume", "delete", "clone")
    wait_until(lambda: not list_open_jobs(target.cluster), "the job has failed")
    assert list(s3.objects) == ["repository"]


def test_pending_template_of_a_dead_worker_goes_with_its_clone(target, s3):
    cluster = target.cluster
    create_image_and_clone(cluster)
    with s3.delay_request("PUT", ".manifest") as has_arrived:
        target.queue_backup("clone")
        wait_until(has_arrived, "the job has uploaded the template's packs")
        cluster.kill_processes("backup-1")
        cluster.run_kobalt("volume", "delete", "clone")
        cluster.run_kobalt("volume", "trash", "image")
        cluster.start_processes("backup-1")
        wait_until(lambda: not list_open_jobs(cluster), "the second attempt has failed")
        assert list(s3.objects) == ["repository"]


def test_template_goes_with_an_origin_that_is_deleted_during_its_upload(target, s3):
    contents = create_image_and_clone(target.cluster)
    with s3.delay_requests("PUT", "packs/") as keys:
        target.queue_backup("clone")
        wait_until(lambda: keys, "the job uploads the template")
        target.cluster.run_kobalt("volume", "delete", "image", "--defer")
    wait_until(lambda: not list_open_jobs(target.cluster), "the job has ended")
    (backup_id,) = target.list_ids()
    target.check_restore(backup_id, contents)
    target.run_command("delete", backup_id)
    assert list(s3.objects) == ["repository"]


def test_foreign_objects_are_no_pins(target, s3):
    create_image_and_clone(target.cluster)
    backup_id = target.create_backup("clone")["id"]
    (pin_key,) = (key for key in s3.objects if key.startswith("pins/"))
    directory = pin_key.rpartition("/")[0]
    foreign_keys = {f"{pin_key} (1)", *(f"{directory}/.index-{index}" for index in range(100))}
    s3.objects.update(dict.fromkeys(foreign_keys, b""))
    target.run_command("delete", backup_id)
    assert set(s3.objects) == {"repository", *foreign_keys}


def test_clone_is_stored_although_its_origin_is_deleted_during_the_wait(target, s3):
    cluster = target.cluster
    contents = create_image_and_clone(cluster)
    with s3.delay_requests("PUT", "packs/") as keys:
        target.queue_backup("image")
        wait_until(lambda: keys, "the origin's job uploads")
        origin_prefix = f"backups/{keys[0].split('/')[1]}/"
        listed_prefixes = []
        s3.intercept_request = lambda _method, _key, query: listed_prefixes.append(
            query.get("prefix")
        )
        target.queue_backup("clone")
        wait_until(lambda: origin_prefix in listed_prefixes, "the clone's job finds no template")
        cluster.run_kobalt("volume", "delete", "image", "--defer")
    wait_until(lambda: not list_open_jobs(cluster), "both jobs have ended")
    (backup,) = target.list_backups("--volume", "clone")
    target.check_restore(backup["id"], contents)


def test_clones_share_a_hidden_snapshot_across_backups(target):
    cluster = target.cluster
    old_contents, contents = os.urandom(MIB), os.urandom(MIB)
    import_contents(cluster, "image", old_contents)
    cluster.run_kobalt("snapshot", "create", "image@old")
    write_volume(cluster, "image", 0, contents)
    for index in range(3):
        target.create_backup("image")
        cluster.run_kobalt("volume", "clone", "image", f"clone-{index}")
    assert cluster.query_json("volume", "info", "image")["hidden_snapshot_count"] == 1
    check_contents(cluster, "clone-2", contents)

    cluster.run_kobalt("snapshot", "rollback", "image@old")
    cluster.run_kobalt("volume", "clone", "image", "old-clone")
    check_contents(cluster, "old-clone", old_contents)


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
def test_backup_ends_after_1040_rollbacks(target):
    cluster = target.cluster
    api = ApiClient(cluster)
    cluster.create_volume("disk", MIB)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    nest_rollbacks(api)
    write_volume(cluster, "disk", len(OLD_BLOCK), OLD_BLOCK)
    target.create_backup("disk")
    cluster.run_kobalt("snapshot", "rollback", "disk@first")
    nest_rollbacks(api)
    write_volume(cluster, "disk", 0, NEW_BLOCK)
    target.check_restore(target.create_backup("disk")["id"], NEW_BLOCK.ljust(MIB, b"\0"))
