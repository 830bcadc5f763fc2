"""A damaged backup leaves the status, whichever job has found the damage."""

import pytest
from backup_support import SMALL_CLUSTER, TARGET, BackupTarget, SteppedPolicy, get_json_error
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
