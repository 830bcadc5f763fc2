"""Open bugs of backups."""

import contextlib
import random

from backup_support import TARGET, BackupTarget, mount_tmpfs
from dev_cluster import MIB
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug
from kobalt_bench.minio import MinioServer
from transfer_support import import_contents


@mark_known_bug("HANG-125", is_strict=False)
def test_deletion_frees_a_full_bucket_with_a_pending_backup(start_cluster, tmp_path):
    directory = tmp_path / "storage"
    with mount_tmpfs(directory, "size=128m"), MinioServer(directory / "minio") as minio:
        cluster = start_cluster(**SMALL_CLUSTER)
        target = BackupTarget(cluster, tmp_path, *minio.list_target_options(""))
        import_contents(cluster, "vm", random.randbytes(8 * MIB))
        backup_id = target.create_backup("vm")["id"]
        # A killed worker leaves this record.
        family, sequence = backup_id.split("-")
        begin_key = f"/backups/{family}/{int(sequence, 16) + 1:016x}.begin"
        minio.send_request(begin_key, "--request", "PUT", "--data", "")
        with contextlib.suppress(OSError), (directory / "filler").open("wb") as file:
            file.write(bytes(128 * MIB))

        target.run_command("delete", backup_id)
        cluster.run_kobalt("backup", "create", "vm", "--to", TARGET, "--wait", check=False)
        has_packs = any(key.startswith(f"packs/{family}/{sequence}") for key in minio.list_keys())
        check_symptom_absent(not has_packs, "the deleted backup's packs remain")
