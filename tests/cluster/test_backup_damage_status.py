"""A damaged backup leaves the status, whichever job has found the damage."""

import pytest
from backup_support import (
    SMALL_CLUSTER,
    TARGET,
    BackupTarget,
    SteppedPolicy,
    flip_bit,
    get_json_error,
)
from dev_cluster import MIB
from test_backups import ModelVolume


@pytest.fixture
def target(start_cluster, tmp_path):
    return BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path)


def get_command_state(target):
    volumes = target.cluster.query_json("backup", "status")["volumes"]
    return next(volume for volume in volumes if volume["policy"] is None)


@pytest.mark.parametrize(
    "command", [["verify"], ["restore", "copy", "--wait"]], ids=["verify", "restore"]
)
@pytest.mark.parametrize("is_shared", [True, False], ids=["shared", "unshared"])
def test_damage_of_an_earlier_backup_ends_the_age_if_shared(target, command, is_shared):
    volume = ModelVolume.create_random(target.cluster, "vm", MIB)
    earlier_id = target.create_backup("vm")["id"]
    if not is_shared:
        volume.write_random(0, MIB)
    latest_id = target.create_backup("vm")["id"]
    target.list_packs(earlier_id)[0].unlink()

    get_json_error(target.cluster, "backup", command[0], earlier_id, *command[1:], "--from", TARGET)

    state = get_command_state(target)
    expected = (None, f"backup {latest_id} is damaged") if is_shared else (latest_id, None)
    assert (state["id"], state["error"]) == expected


def test_policy_reports_the_damaged_backup_of_a_command(target):
    volume = ModelVolume.create_random(target.cluster, "vm", MIB)
    damaged_id = target.create_backup("vm")["id"]
    volume.write_random(0, MIB)
    target.list_packs(damaged_id)[0].unlink()

    latest_id = SteppedPolicy(target, "vm", keep_count=2).run_job()

    assert target.list_ids() == [latest_id]
    assert get_command_state(target)["id"] is None


@pytest.mark.parametrize("verified_name", ["image", "vm-1"])
def test_damage_of_a_template_is_reported_for_every_volume_that_needs_it(target, verified_name):
    image = ModelVolume.create_random(target.cluster, "image", MIB)
    ModelVolume.create_random(target.cluster, "other", MIB)
    snapshot = image.take_snapshot()
    for name in ("vm-1", "vm-2"):
        image.create_clone(snapshot, name)
    ids = {name: target.create_backup(name)["id"] for name in ("image", "vm-1", "vm-2", "other")}
    flip_bit(target.list_packs(ids["image"])[0])

    get_json_error(target.cluster, "backup", "verify", ids[verified_name], "--from", TARGET)

    assert target.list_ids() == [ids["other"]]
    volumes = target.cluster.query_json("backup", "status")["volumes"]
    assert [volume["volume"] for volume in volumes if volume["id"]] == ["other"]
