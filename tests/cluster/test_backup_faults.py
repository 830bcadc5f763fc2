"""Backups stay exact, and leave nothing behind, after losses, stopped workers and a full target."""

import contextlib
import shutil
import signal

import pytest
from backup_support import (
    SMALL_CLUSTER,
    TARGET,
    BackupTarget,
    block_reads,
    get_json_error,
    list_open_jobs,
    mount_tmpfs,
    start_backup_command,
)
from dev_cluster import BLOCK_BYTES, MIB, TIMEOUT_SECONDS, wait_until
from test_backups import ModelVolume
from test_scrub import CLUSTER_OPTIONS, damage_index_page, list_findings
from transfer_support import wait_until_attached, write_volume
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, write_range


@pytest.fixture
def target(start_cluster, tmp_path):
    return BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path)


def start_backup(cluster, *names):
    return start_backup_command(cluster, "create", *names, "--to", TARGET, "--wait")


def get_begin_path(target, backup_id):
    return target.path / "backups" / f"{backup_id.replace('-', '/')}.begin"


def test_backup_after_an_outdated_recovery_is_exact(start_cluster, tmp_path):
    cluster = start_cluster(servers=4, disks=1, disk_size="64M", partitions=1)
    target = BackupTarget(cluster, tmp_path)
    volume = ModelVolume.create_random(cluster, "disk", MIB)
    target.create_backup("disk")
    cluster.wait_until_healthy()
    replica_names = cluster.locate_replicas(0)
    (outdated_name,) = set(cluster.get_names("server")) - set(replica_names)
    cluster.stop_processes(outdated_name)
    # The recovery revives the first backup's snapshot, whose layer the servers have merged since.
    for offset_bytes in (0, BLOCK_BYTES):
        volume.write_random(offset_bytes, BLOCK_BYTES)
        target.create_backup("disk")
    volume.write_random(2 * BLOCK_BYTES, BLOCK_BYTES)
    cluster.kill_processes("etcd-1", "monitor-1", *replica_names)
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1", outdated_name, "--timeout=2s")
    cluster.wait_for_status_error("cluster recover")
    options = ["--timeout=5s", "--confirm-data-loss", "--from-outdated-archive"]
    cluster.run_kobalt("cluster", "recover", *options)
    cluster.run_kobalt("volume", "accept", "--all")
    cluster.try_start_processes(*replica_names, "--timeout=2s")

    target.check_restore(target.create_backup("disk")["id"], cluster.export_contents("disk"))


def test_backup_of_an_altered_snapshot_is_marked_and_is_no_base(start_cluster, tmp_path):
    cluster = start_cluster(servers=7, disks=1, partitions=1, rebuild_delay="1h")
    target = BackupTarget(cluster, tmp_path)
    cluster.create_volume("disk", MIB)
    write_volume(cluster, "disk", 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    survivor, *lost_names = cluster.locate_replicas(0)
    cluster.stop_processes(survivor)
    write_volume(cluster, "disk", 0, NEW_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@before")
    intact_id = target.create_backup("disk@before")["id"]
    target.create_backup("disk")
    cluster.kill_processes(*lost_names)
    cluster.try_start_processes(survivor, "--timeout=3s")
    wait_until(lambda: cluster.list_servers()[survivor]["is_up"], "the survivor is back")
    wait_until(lambda: cluster.get_status().get("up_server_count") == 5, "5 servers are up")
    cluster.accept_loss()

    for _ in range(2):
        process = cluster.run_kobalt("backup", "create", "disk@before", "--to", TARGET, "--wait")
        assert "may have altered" in process.stderr
    altered = [backup for backup in target.list_backups() if backup["is_altered"]]
    assert [backup["uploaded_bytes"] > 0 for backup in altered] == [True, True]
    restore = ["backup", "restore", altered[0]["id"], "copy", "--from", TARGET, "--wait"]
    assert "may have altered" in cluster.run_kobalt(*restore).stderr
    target.check_restore(target.create_backup("disk")["id"], OLD_BLOCK.ljust(MIB, b"\0"))
    target.check_restore(intact_id, NEW_BLOCK.ljust(MIB, b"\0"))


def test_backup_after_an_accepted_index_loss_is_exact(start_cluster, tmp_path):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    target = BackupTarget(cluster, tmp_path)
    volume = ModelVolume.create_random(cluster, "disk", MIB)
    volume.create_clone(volume.take_snapshot(), "clone")
    target.create_backup("disk", "clone")
    cluster.wait_until_healthy()
    cluster.stop_processes(*cluster.get_names("server"))
    for name in cluster.get_names("server"):
        damage_index_page(cluster, name, bytes(volume.contents[:BLOCK_BYTES]))
    cluster.start_processes()
    cluster.run_kobalt("scrub", "--wait")
    wait_until(lambda: list_findings(cluster) == [("index_lost", "disk", 0)], "the loss is listed")
    cluster.run_kobalt("damage", "accept-loss", "disk", "--confirm-data-loss")

    for name in ("disk", "clone"):
        contents = cluster.export_contents(name)
        assert contents.startswith(bytes(BLOCK_BYTES))
        target.check_restore(target.create_backup(name)["id"], contents)


def test_user_snapshot_with_the_prefix_keeps_its_volume(target):
    target.cluster.create_volume("vm", MIB)
    target.create_backup("vm")
    target.cluster.run_kobalt("snapshot", "create", "vm@kobalt-backup-monday")
    assert get_json_error(target.cluster, "volume", "delete", "vm")["code"] == "in_use"
    target.cluster.run_kobalt("snapshot", "delete", "vm@kobalt-backup-monday")
    target.cluster.run_kobalt("volume", "delete", "vm")


def test_paused_worker_deletes_no_snapshot_of_a_later_job(target):
    cluster = target.cluster
    ModelVolume.create_random(cluster, "vm", MIB)
    base_path = get_begin_path(target, target.create_backup("vm")["id"])
    with contextlib.ExitStack() as stack, contextlib.ExitStack() as lease:
        with block_reads(base_path) as has_reader:
            process = stack.enter_context(start_backup(cluster, "vm"))
            wait_until(has_reader, "the job checks its base")
            (own_path,) = set(base_path.parent.glob("*.begin")) - {base_path}
            has_reader = lease.enter_context(block_reads(own_path))
        wait_until(has_reader, "the job checks its complete backup")
        process.send_signal(signal.SIGSTOP)
        lease.close()
        wait_until(lambda: not list_open_jobs(cluster), "the worker has completed the job")
        target.create_backup("vm")
        process.send_signal(signal.SIGCONT)
        assert process.wait(TIMEOUT_SECONDS) == 0

    assert target.create_backup("vm")["uploaded_bytes"] == 0


@pytest.mark.parametrize("names", [["vm"], ["vm", "other"]], ids=["single", "group"])
def test_job_takes_an_unclean_volume_from_its_killed_worker(start_cluster, tmp_path, names):
    cluster = start_cluster(servers=7, disks=1, partitions=1, rebuild_delay="1h")
    target = BackupTarget(cluster, tmp_path)
    cluster.create_volume("other", MIB)
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB, "vm")), 0, NEW_BLOCK)
    cluster.kill_processes("gateway-1")
    cluster.run_kobalt("volume", "detach", "vm", "--force")
    cluster.start_processes("gateway-1")
    # Without a quorum, the holder cannot complete the snapshot.
    paused_names = cluster.locate_replicas(0, "vm")[:2]
    cluster.pause_processes(*paused_names)
    with start_backup(cluster, *names):
        wait_until_attached(cluster, "vm")
    cluster.resume_processes(*paused_names)

    wait_until(lambda: not list_open_jobs(cluster), "the worker has ended the job")
    assert cluster.query_json("backup", "status")["jobs"] == []
    (backup,) = target.list_backups("--volume", "vm")
    target.check_restore(backup["id"], NEW_BLOCK.ljust(MIB, b"\0"))
    cluster.attach_volume("vm")


@contextlib.contextmanager
def start_half_of_a_group(target):
    """Yields `root` and the process of a job that has stored it, and has not stored `data`."""
    root, _ = (ModelVolume.create_random(target.cluster, name, MIB) for name in ("root", "data"))
    base_id = target.create_backup("root", "data")["backups"][1]["id"]
    root.write_random(0, BLOCK_BYTES)
    with (
        contextlib.ExitStack() as stack,
        block_reads(get_begin_path(target, base_id)) as has_reader,
    ):
        process = stack.enter_context(start_backup(target.cluster, "root", "data"))
        wait_until(has_reader, "the job checks the base of its second volume")
        process.send_signal(signal.SIGSTOP)
        cleanup = stack.pop_all()
    with cleanup:
        yield root, process


def test_failed_group_lists_none_of_its_volumes(target):
    with start_half_of_a_group(target) as (root, process):
        target.cluster.run_kobalt("volume", "delete", "data")
        for path in (target.path / "backups").glob("*/*.begin"):
            if not path.with_suffix(".manifest").exists():
                path.unlink()
        process.send_signal(signal.SIGCONT)
        process.wait(TIMEOUT_SECONDS)
    wait_until(lambda: not list_open_jobs(target.cluster), "the job has failed")

    assert len(target.list_backups("--volume", "root")) == 1
    job = target.create_backup("root")
    assert job["uploaded_bytes"] < 4 * BLOCK_BYTES
    target.check_restore(job["id"], root.contents)


def test_repeated_group_lists_one_point_in_time(target):
    cluster = target.cluster
    cluster.stop_processes("backup-1")
    with start_half_of_a_group(target) as (root, _):
        (job,) = list_open_jobs(cluster)
    root.write_random(0, BLOCK_BYTES)
    for name in ("root", "data"):
        snapshot = cluster.query_json("snapshot", "list", name)[-1]
        assert snapshot["name"].endswith(job["job_id"])
        cluster.run_kobalt("snapshot", "delete", f"{name}@{snapshot['name'].split('@')[-1]}")
    target.create_backup("root", "data")
    job = cluster.query_json("backup", "wait", job["job_id"])

    listed_ids = {b["id"] for b in target.list_backups() if b["job_id"] == job["job_id"]}
    assert listed_ids == {backup["id"] for backup in job["backups"]}


def test_template_that_exceeds_the_target_is_deleted(start_cluster, tmp_path):
    with mount_tmpfs(tmp_path / "target", "size=10m"):
        target = BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path)
        template = ModelVolume.create_random(target.cluster, "debian", 8 * MIB)
        template.create_clone(template.take_snapshot(), "vm")
        # The packs fit, and the index does not.
        with (target.path / "filler").open("wb") as file:
            file.write(bytes(2 * MIB - 4 * BLOCK_BYTES))
        error = get_json_error(target.cluster, "backup", "create", "vm", "--to", TARGET, "--wait")

        assert error["code"] == "no_space"
        assert target.list_files("packs") == []


def test_full_target_frees_the_backups_of_a_clone_whose_worker_was_killed(start_cluster, tmp_path):
    with mount_tmpfs(tmp_path / "target", "size=10m"):
        target = BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path)
        template = ModelVolume.create_random(target.cluster, "debian", MIB)
        clone = template.create_clone(template.take_snapshot(), "vm")
        clone.write_random(0, MIB)
        backup_id = target.create_backup("vm")["id"]
        with (
            block_reads(get_begin_path(target, backup_id)) as has_reader,
            start_backup(target.cluster, "vm"),
        ):
            wait_until(has_reader, "the backup is pending")
        with contextlib.suppress(OSError), (target.path / "filler").open("wb") as file:
            file.write(bytes(10 * MIB))
        wait_until(lambda: not list_open_jobs(target.cluster), "the worker has ended the job")

        target.run_command("delete", backup_id)
        assert target.list_files() == [target.path / "filler", target.path / "repository"]
