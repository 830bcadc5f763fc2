"""The templates that the backups of clones share."""

import shutil

from backup_support import SMALL_CLUSTER, TARGET, BackupTarget
from dev_cluster import MIB
from known_bug import check_symptom_absent, mark_known_bug
from test_backups import ModelVolume


@mark_known_bug("DATA-382")
def test_collection_keeps_a_pinned_template_without_packs_or_records(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    target = BackupTarget(cluster, tmp_path)
    ModelVolume.create_random(cluster, "image", MIB)
    cluster.run_kobalt("snapshot", "create", "image@v1")
    family = target.create_backup("image@v1")["id"].split("-")[0]
    cluster.run_kobalt("volume", "clone", "image@v1", "vm")
    backup_id = target.create_backup("vm")["id"]
    shutil.rmtree(target.path / "backups" / family)
    image_ids = [target.create_backup("image")["id"] for _ in range(2)]
    target.run_command("delete", image_ids[0])

    restore = ("backup", "restore", backup_id, "copy", "--from", TARGET, "--wait")
    process = cluster.run_kobalt(*restore, check=False)
    check_symptom_absent(process.returncode == 0, process.stderr)
