"""Backups whose target loses objects."""

import backup_support
from dev_cluster import MIB
from known_bug import check_symptom_absent, mark_known_bug
from test_backups import ModelVolume


@mark_known_bug("DATA-341")
def test_deletion_keeps_a_template_whose_other_pin_was_lost(start_cluster, tmp_path):
    cluster = start_cluster(**backup_support.SMALL_CLUSTER)
    target = backup_support.BackupTarget(cluster, tmp_path)
    image = ModelVolume.create_random(cluster, "debian", MIB)
    origin = image.take_snapshot()
    clones = [image.create_clone(origin, f"vm-{index}") for index in range(2)]
    deleted_id, kept_id = (target.create_backup(clone.name)["id"] for clone in clones)
    next(target.path.glob(f"pins/*/{kept_id}")).unlink()

    target.run_command("delete", deleted_id)

    command = ["backup", "restore", kept_id, "copy", "--from", backup_support.TARGET, "--wait"]
    process = cluster.run_kobalt(*command, check=False)
    check_symptom_absent(process.returncode == 0, "the other clone's backup does not restore")
