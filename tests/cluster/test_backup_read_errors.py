"""A pack that the target does not send is damage, and an outage of the target is not."""

import threading

import pytest
from backup_support import SMALL_CLUSTER, TARGET, BackupTarget, SteppedPolicy, get_json_error
from dev_cluster import BLOCK_BYTES, MIB
from memory_s3 import MemoryS3, make_s3_error
from test_backups import OVERHEAD_BYTES, ModelVolume

# Unlike a 503, it is not retried for seconds.
READ_ERROR = make_s3_error(403, "InvalidObjectState")


@pytest.fixture
def s3(tmp_path):
    with MemoryS3(tmp_path) as server:
        yield server


@pytest.fixture
def target(start_cluster, tmp_path, s3):
    return BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path, *s3.options)


def list_pack_keys(s3):
    """The last one has the index."""
    keys = [key for key in s3.objects if key.startswith("packs/")]
    return sorted(keys, key=lambda key: len(s3.objects[key]), reverse=True)


def fail_reads(s3, failed_key):
    s3.intercept_request = lambda method, key, _query: (
        READ_ERROR if (method, key) == ("GET", failed_key) else None
    )


def run_failing_command(target, command, backup_id):
    """Returns the error."""
    arguments = ["copy", "--wait"] if command == "restore" else []
    return get_json_error(
        target.cluster, "backup", command, backup_id, *arguments, "--from", TARGET
    )


@pytest.mark.parametrize("command", ["verify", "restore"])
def test_unreadable_data_pack_is_sent_again(target, s3, command):
    volume = ModelVolume.create_random(target.cluster, "vm", 12 * MIB)
    damaged_id = target.create_backup("vm")["id"]
    pack_key = list_pack_keys(s3)[0]
    fail_reads(s3, pack_key)

    error = run_failing_command(target, command, damaged_id)

    assert error["code"] == "corrupted"
    assert f"{pack_key} is unreadable" in error["message"]
    assert target.list_ids() == []
    backup = target.create_backup("vm")
    target.check_restore(backup["id"], volume.contents)
    assert 4 * MIB <= backup["uploaded_bytes"] <= 4 * MIB + OVERHEAD_BYTES
    s3.intercept_request = lambda *_: None
    target.run_command("verify", damaged_id)
    assert target.list_ids() == [damaged_id, backup["id"]]


def test_unreadable_manifest_of_a_template_does_not_stop_its_clones(target, s3):
    cluster = target.cluster
    image = ModelVolume.create_random(cluster, "image", MIB)
    cluster.run_kobalt("snapshot", "create", "image@v1")
    cluster.run_kobalt("volume", "clone", "image@v1", "vm")
    target.create_backup("vm")
    (template_id,) = {key.split("/")[1] for key in s3.objects if key.startswith("pins/")}
    manifest_key = f"backups/{template_id.replace('-', '/')}.manifest"
    assert manifest_key in s3.objects
    fail_reads(s3, manifest_key)

    target.check_restore(target.create_backup("vm")["id"], image.contents)


def test_unreadable_index_pack_does_not_stop_backups(target, s3):
    volume = ModelVolume.create_random(target.cluster, "vm", MIB)
    target.create_backup("vm")
    fail_reads(s3, list_pack_keys(s3)[-1])

    backup_id = target.create_backup("vm")["id"]

    target.check_restore(backup_id, volume.contents)
    assert target.list_ids() == [backup_id]


@pytest.mark.parametrize("failed_prefix", ["", "packs/"], ids=["all_objects", "all_packs"])
def test_outage_of_any_length_is_no_damage(target, s3, failed_prefix):
    ModelVolume.create_random(target.cluster, "vm", MIB)
    backup_id = target.create_backup("vm")["id"]
    data_key = list_pack_keys(s3)[0]
    keys = set(s3.objects)
    lock = threading.Lock()
    failed_keys = []

    def fail_from_first_data_read(_method, key, _query):
        with lock:
            has_begun = failed_keys or key == data_key
            if has_begun and key.startswith(failed_prefix) and len(failed_keys) < failure_count:
                failed_keys.append(key)
                return READ_ERROR
        return None

    s3.intercept_request = fail_from_first_data_read
    for failure_count in range(1, 6):  # noqa: B007
        failed_keys.clear()
        process = target.cluster.run_kobalt(
            "backup", "verify", backup_id, "--from", TARGET, "--json", check=False
        )
        assert failed_keys
        assert "corrupted" not in process.stdout
        assert set(s3.objects) == keys
    assert target.cluster.query_json("backup", "status")["volumes"][0]["id"] == backup_id


def test_policy_deletes_the_hold_of_a_restore_that_failed_during_an_outage(target, s3):
    volume = ModelVolume.create_random(target.cluster, "vm", MIB)
    policy = SteppedPolicy(target, "vm", keep_count=1)
    held_id = policy.run_job()
    s3.intercept_request = lambda *_: (
        READ_ERROR if any(".hold." in key for key in list(s3.objects)) else None
    )
    run_failing_command(target, "restore", held_id)
    s3.intercept_request = lambda *_: None
    assert any(".hold." in key for key in s3.objects)
    volume.write_random(0, BLOCK_BYTES)

    latest_id = policy.run_job()

    assert target.list_ids() == [latest_id]


def test_policy_reads_the_data_that_replaces_an_unreadable_backup(target, s3):
    volume = ModelVolume.create_random(target.cluster, "vm", MIB)
    policy = SteppedPolicy(target, "vm", keep_count=1)
    damaged_id = policy.run_job()
    old_keys = list_pack_keys(s3)
    fail_reads(s3, old_keys[0])
    run_failing_command(target, "verify", damaged_id)
    fail_old_pack = s3.intercept_request
    garbled_keys = []

    def garble_new_pack(method, key, query):
        if method == "PUT" and key.endswith(".manifest") and not garbled_keys:
            garbled_keys.append(next(key for key in list_pack_keys(s3) if key not in old_keys))
            s3.objects[garbled_keys[0]] = s3.objects[garbled_keys[0]][::-1]
        return fail_old_pack(method, key, query)

    s3.intercept_request = garble_new_pack

    target.check_restore(policy.run_job(), volume.contents)
    assert garbled_keys
