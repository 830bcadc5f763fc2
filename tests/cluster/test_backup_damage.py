"""A backup never builds on what its target has lost, and a damaged one is not listed."""

import shutil

import pytest
from backup_support import (
    SMALL_CLUSTER,
    TARGET,
    BackupTarget,
    block_reads,
    flip_bit,
    get_json_error,
    list_open_jobs,
)
from dev_cluster import BLOCK_BYTES, MIB, wait_until
from test_backup_faults import get_begin_path
from test_backups import OVERHEAD_BYTES, ModelVolume


@pytest.fixture
def target(start_cluster, tmp_path):
    return BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path)


@pytest.mark.parametrize(
    ("pack_index", "expected_bytes"), [(0, 4 * MIB), (-1, 12 * MIB)], ids=["data", "index"]
)
def test_missing_pack_is_sent_again(target, pack_index, expected_bytes):
    volume = ModelVolume.create_random(target.cluster, "vm", 12 * MIB)
    damaged_id = target.create_backup("vm")["id"]
    target.list_packs(damaged_id)[pack_index].unlink()

    backup = target.create_backup("vm")

    target.check_restore(backup["id"], volume.contents)
    assert expected_bytes <= backup["uploaded_bytes"] <= expected_bytes + OVERHEAD_BYTES
    assert target.list_ids() == [backup["id"]]
    assert damaged_id in target.cluster.run_kobalt("backup", "list", "--from", TARGET).stderr
    for backup_id in (damaged_id, backup["id"]):
        target.run_command("delete", backup_id)
    assert target.list_files() == [target.path / "repository"]


@pytest.mark.parametrize(
    "command", [["verify"], ["restore", "copy", "--wait"]], ids=["verify", "restore"]
)
def test_damaged_frame_is_sent_again_once_it_is_known(target, command):
    cluster = target.cluster
    volume = ModelVolume.create_random(cluster, "vm", 4 * MIB)
    damaged_ids = [target.create_backup("vm")["id"] for _ in range(2)]
    pack_path = target.list_packs(damaged_ids[0])[0]
    flip_bit(pack_path)
    arguments = ["backup", command[0], damaged_ids[1], *command[1:], "--from", TARGET]
    assert get_json_error(cluster, *arguments)["code"] == "corrupted"
    assert target.list_ids() == []
    assert cluster.query_json("backup", "status")["volumes"][0]["id"] is None

    backup = target.create_backup("vm")

    target.check_restore(backup["id"], volume.contents)
    assert MIB <= backup["uploaded_bytes"] <= MIB + OVERHEAD_BYTES
    flip_bit(pack_path)
    target.run_command("verify", damaged_ids[0])
    assert target.list_ids() == [*damaged_ids, backup["id"]]


def test_damage_stays_known_without_the_mark_of_its_pack(target):
    volume = ModelVolume.create_random(target.cluster, "vm", MIB)
    damaged_id = target.create_backup("vm")["id"]
    flip_bit(target.list_packs(damaged_id)[0])
    get_json_error(target.cluster, "backup", "verify", damaged_id, "--from", TARGET)
    next(target.path.rglob("*.suspect")).unlink()

    target.check_restore(target.create_backup("vm")["id"], volume.contents)


def test_damaged_base_is_read_whole(target):
    volume = ModelVolume.create_random(target.cluster, "vm", 8 * MIB)
    missing_path, flipped_path, _ = target.list_packs(target.create_backup("vm")["id"])
    missing_path.unlink()
    flip_bit(flipped_path)

    target.check_restore(target.create_backup("vm")["id"], volume.contents)


@pytest.mark.parametrize("pack_index", [0, -1], ids=["data", "index"])
def test_clone_does_not_use_a_damaged_template(target, pack_index):
    image = ModelVolume.create_random(target.cluster, "debian", MIB)
    origin = image.take_snapshot()
    clones = [image.create_clone(origin, f"vm-{index}") for index in range(3)]
    target.create_backup("vm-0")
    (template_path,) = (target.path / "pins").iterdir()
    target.list_packs(template_path.name)[pack_index].unlink()

    backups = [target.create_backup(clone.name) for clone in reversed(clones)]

    for backup in backups:
        target.check_restore(backup["id"], image.contents)
    assert backups[1]["uploaded_bytes"] == 0


def test_deletion_keeps_a_template_whose_pins_are_missing(target):
    image = ModelVolume.create_random(target.cluster, "debian", MIB)
    origin = image.take_snapshot()
    clones = [image.create_clone(origin, f"vm-{index}") for index in range(2)]
    deleted_id, kept_id = (target.create_backup(clone.name)["id"] for clone in clones)
    (target.path / "pins").rename(target.path / "moved")

    target.run_command("delete", deleted_id)

    target.check_restore(kept_id, image.contents)


def test_deletion_keeps_a_template_whose_other_pin_was_lost(target):
    """DATA-341."""
    image = ModelVolume.create_random(target.cluster, "debian", MIB)
    origin = image.take_snapshot()
    clones = [image.create_clone(origin, f"vm-{index}") for index in range(2)]
    deleted_id, kept_id = (target.create_backup(clone.name)["id"] for clone in clones)
    next(target.path.glob(f"pins/*/{kept_id}")).unlink()

    target.run_command("delete", deleted_id)

    target.check_restore(kept_id, image.contents)
    target.run_command("delete", kept_id)
    assert list(target.path.glob("packs/*/*")) == []


def back_up_clones(target):
    """Returns the origin, the ids of two clones' backups, and the id of their template."""
    image = ModelVolume.create_random(target.cluster, "debian", MIB)
    origin = image.take_snapshot()
    clones = [image.create_clone(origin, f"vm-{index}") for index in range(2)]
    backup_ids = [target.create_backup(clone.name)["id"] for clone in clones]
    (pin_directory,) = (target.path / "pins").iterdir()
    return image, backup_ids, pin_directory.name


def test_partial_pin_of_a_killed_worker_keeps_no_template(target):
    _, backup_ids, template_id = back_up_clones(target)
    (target.path / "pins" / template_id / f"{backup_ids[0]}.1.partial").touch()
    for backup_id in backup_ids:
        target.run_command("delete", backup_id)
    assert target.list_files() == [target.path / "repository"]


@pytest.mark.parametrize("pattern", ["manifest", "begin", "*"])
def test_collection_keeps_a_pinned_template_that_has_lost_records(target, pattern):
    """DATA-380."""
    image, backup_ids, template_id = back_up_clones(target)
    for path in list(target.path.glob(f"backups/{template_id.replace('-', '/')}.{pattern}")):
        path.unlink()

    target.create_backup("vm-0")
    target.run_command("delete", target.create_backup("debian")["id"])

    for backup_id in backup_ids:
        target.check_restore(backup_id, image.contents)


def test_collection_keeps_a_pinned_template_without_packs_or_records(target):
    """DATA-382. The template of a snapshot that has a backup writes no pack of its own."""
    image = ModelVolume.create_random(target.cluster, "image", MIB)
    target.cluster.run_kobalt("snapshot", "create", "image@v1")
    family = target.create_backup("image@v1")["id"].split("-")[0]
    target.cluster.run_kobalt("volume", "clone", "image@v1", "vm")
    backup_id = target.create_backup("vm")["id"]
    shutil.rmtree(target.path / "backups" / family)
    image_ids = [target.create_backup("image")["id"] for _ in range(2)]

    target.run_command("delete", image_ids[0])

    target.check_restore(backup_id, image.contents)
    for deleted_id in (backup_id, image_ids[1]):
        target.run_command("delete", deleted_id)
    assert list(target.path.glob("packs/*/*")) == []


def test_deletion_refuses_a_pinned_template_with_a_damaged_manifest(target):
    """DATA-381."""
    image, backup_ids, template_id = back_up_clones(target)
    path = get_begin_path(target, template_id).with_suffix(".manifest")
    path.write_bytes(path.read_bytes()[:-1])

    error = target.cluster.run_refused("backup", "delete", template_id, "--from", TARGET)

    assert "is a template" in error
    for backup_id in backup_ids:
        target.check_restore(backup_id, image.contents)
        target.run_command("delete", backup_id)
    target.run_command("delete", template_id)
    assert list(target.path.glob("packs/*/*")) == []


def test_job_writes_nothing_below_a_bare_mount_point(target):
    cluster = target.cluster
    volume = ModelVolume.create_random(cluster, "vm", MIB)
    base_id = target.create_backup("vm")["id"]
    volume.write_random(0, BLOCK_BYTES)
    with block_reads(get_begin_path(target, base_id)) as has_reader:
        job_id = target.queue_backup("vm")
        wait_until(has_reader, "the job checks its base")
        unmounted_path = target.path.rename(target.path.with_name("unmounted"))
        target.path.mkdir()
    wait_until(
        lambda: all(job["failure"] for job in list_open_jobs(cluster)), "the attempt has ended"
    )
    assert list(target.path.iterdir()) == []
    unmounted_path.rename(target.path)

    target.check_restore(cluster.query_json("backup", "wait", job_id)["id"], volume.contents)


def test_dangling_link_is_no_empty_directory(target):
    target.cluster.create_volume("vm", MIB)
    target.create_backup("vm")
    (target.path / "backups").rename(target.path / "moved")
    (target.path / "backups").symlink_to("absent")

    assert get_json_error(target.cluster, "backup", "list", "--from", TARGET)["code"] == "io_error"


def test_damaged_manifest_does_not_stop_the_freeing_of_later_packs(target):
    volume = ModelVolume.create_random(target.cluster, "vm", MIB)
    first_id, first_contents = target.create_backup("vm")["id"], bytes(volume.contents)
    manifest_path = get_begin_path(target, first_id).with_suffix(".manifest")
    flip_bit(manifest_path, 0)
    second_id = target.create_backup("vm")["id"]

    target.run_command("delete", second_id)

    assert target.list_packs(second_id) == []
    flip_bit(manifest_path, 0)
    target.check_restore(first_id, first_contents)
