"""A backup restores exactly its snapshot, and sends only what has changed."""

import random
import shutil
import tarfile
from pathlib import Path

import pytest
from backup_support import SMALL_CLUSTER, TARGET, BackupTarget, get_json_error, list_open_jobs
from dev_cluster import BLOCK_BYTES, GIB, KIB, MIB, TIB, wait_until
from transfer_support import import_contents, open_volume, write_volume
from verified_load import read_range

FIXTURE_PATH = Path(__file__).parent / "format_fixtures/backup-1.tar.xz"
# What a backup may upload besides its changed blocks.
OVERHEAD_BYTES = 16 * KIB


@pytest.fixture
def target(start_cluster, tmp_path):
    return BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path)


class ModelVolume:
    """A volume and its expected content."""

    def __init__(self, cluster, name, contents):
        self.cluster = cluster
        self.name = name
        self.contents = bytearray(contents)
        self.snapshots = {}

    @classmethod
    def create_random(cls, cluster, name, size_bytes):
        volume = cls(cluster, name, random.randbytes(size_bytes))
        import_contents(cluster, name, volume.contents)
        return volume

    def write_random(self, offset_bytes, size_bytes):
        data = random.randbytes(size_bytes)
        self.contents[offset_bytes : offset_bytes + size_bytes] = data
        write_volume(self.cluster, self.name, offset_bytes, data)

    def discard_range(self, offset_bytes, size_bytes):
        self.contents[offset_bytes : offset_bytes + size_bytes] = bytes(size_bytes)
        with open_volume(self.cluster, self.name) as handle:
            handle.trim(size_bytes, offset_bytes)

    def grow_by(self, size_bytes):
        self.contents += bytes(size_bytes)
        self.cluster.run_kobalt("volume", "resize", self.name, "--size", len(self.contents))

    def take_snapshot(self):
        name = f"{self.name}@s{len(self.snapshots)}"
        self.cluster.run_kobalt("snapshot", "create", name)
        self.snapshots[name] = bytes(self.contents)
        return name

    def roll_back(self, snapshot_name):
        self.cluster.run_kobalt("snapshot", "rollback", snapshot_name)
        self.contents = bytearray(self.snapshots[snapshot_name].ljust(len(self.contents), b"\0"))

    def create_clone(self, snapshot_name, name):
        self.cluster.run_kobalt("volume", "clone", snapshot_name, name)
        return ModelVolume(self.cluster, name, self.snapshots[snapshot_name])


def test_only_changes_are_sent_across_discard_resize_rollback_and_deletion(target):
    volume = ModelVolume.create_random(target.cluster, "vm", 12 * MIB)
    expected = {}

    def check_upload(changed_bytes):
        backup = target.create_backup("vm")
        assert changed_bytes <= backup["uploaded_bytes"] <= changed_bytes + OVERHEAD_BYTES
        expected[backup["id"]] = bytes(volume.contents)

    check_upload(12 * MIB)
    check_upload(0)
    snapshot_name = volume.take_snapshot()
    volume.write_random(MIB, 64 * KIB)
    volume.discard_range(5 * MIB, 128 * KIB)
    check_upload(64 * KIB)
    volume.grow_by(60 * MIB)
    volume.write_random(64 * MIB - BLOCK_BYTES, 2 * BLOCK_BYTES)
    check_upload(2 * BLOCK_BYTES)
    volume.roll_back(snapshot_name)
    check_upload((64 + 128) * KIB)
    for offset_bytes in (0, 32 * KIB):
        volume.write_random(offset_bytes, 64 * KIB)
        check_upload(64 * KIB)
    for _ in range(2):
        target.run_command("delete", expected.popitem()[0])
    volume.write_random(48 * KIB, BLOCK_BYTES)
    volume.write_random(3 * MIB, BLOCK_BYTES)
    check_upload(100 * KIB)

    assert target.list_ids() == list(expected)
    assert len(target.cluster.query_json("snapshot", "list", "vm")) == 2
    target.cluster.run_kobalt("snapshot", "delete", snapshot_name)
    target.cluster.run_kobalt("volume", "delete", "vm")
    for backup_id, contents in expected.items():
        target.check_restore(backup_id, contents)
        target.run_command("delete", backup_id)
    assert target.list_files() == [target.path / "repository"]


def test_template_is_stored_once_and_goes_with_its_last_clone(target):
    cluster = target.cluster
    template = ModelVolume.create_random(cluster, "debian", 16 * MIB)
    origin = template.take_snapshot()
    clones = [template.create_clone(origin, f"vm-{index}") for index in range(3)]
    for index, clone in enumerate(clones):
        clone.write_random(index * MIB, 64 * KIB)
        clone.discard_range(9 * MIB, 64 * KIB)
    clones.append(clones[0].create_clone(clones[0].take_snapshot(), "vm-nested"))

    cluster.pause_processes("backup-1")
    for clone in clones:
        target.queue_backup(clone.name)
    cluster.resume_processes("backup-1")
    wait_until(lambda: not list_open_jobs(cluster), "the worker has run the jobs")
    assert target.create_backup("debian")["uploaded_bytes"] == 0

    assert target.get_stored_bytes() < 17 * MIB
    volumes = {volume.name: volume for volume in [template, *clones]}
    backups = target.list_backups()
    assert sorted(backup["volume"] for backup in backups) == sorted(volumes)
    for backup in reversed(backups):
        target.check_restore(backup["id"], volumes[backup["volume"]].contents)
        target.run_command("delete", backup["id"])
    assert target.list_files() == [target.path / "repository"]


def test_volumes_of_one_job_share_a_snapshot_group(target):
    cluster = target.cluster
    volumes = [ModelVolume.create_random(cluster, name, MIB) for name in ("root", "data")]
    cluster.attach_volume("root")

    job = target.create_backup("root", "data")

    group_ids = {cluster.query_json("snapshot", "list", v.name)[0]["group_id"] for v in volumes}
    assert len(group_ids) == 1
    assert None not in group_ids
    assert {backup["job_id"] for backup in target.list_backups()} == {job["job_id"]}
    for volume, backup in zip(volumes, job["backups"], strict=True):
        target.check_restore(backup["id"], volume.contents)


def test_sparse_volume_is_backed_up_despite_its_rate_limit(target):
    cluster = target.cluster
    cluster.create_volume("vm", 2 * TIB)
    # At its limit, reading this much would exceed the timeout of the command.
    pieces = {offset: random.randbytes(8 * MIB) for offset in (16 * GIB - MIB, 2 * TIB - 8 * MIB)}
    for offset_bytes, data in pieces.items():
        write_volume(cluster, "vm", offset_bytes, data)
    cluster.run_kobalt("volume", "limit", "vm", "--bandwidth", "64K", "--iops", 1)

    target.run_command("restore", target.create_backup("vm")["id"], "copy", "--wait")

    with open_volume(cluster, "copy") as handle:
        assert handle.get_size() == 2 * TIB
        assert all(read_range(handle, offset, 8 * MIB) == data for offset, data in pieces.items())


def test_target_holds_compressed_ciphertext(target):
    import_contents(target.cluster, "customer-volume", b"a secret row 123" * (MIB // 16))

    target.create_backup("customer-volume")

    stored = b"".join(path.read_bytes() for path in target.list_files())
    assert len(stored) < 8 * KIB
    assert b"secret" not in stored
    assert b"customer" not in stored
    assert target.key_path.stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("problem", ["missing", "damaged"])
def test_damage_is_named_and_restores_nothing(target, problem):
    cluster = target.cluster
    volume = ModelVolume.create_random(cluster, "vm", 9 * MIB)
    backup_id = target.create_backup("vm")["id"]
    assert target.run_command("verify", backup_id)["data_bytes"] == 9 * MIB
    pack_path = target.list_files("packs")[1]
    if problem == "missing":
        pack_path.unlink()
    else:
        shutil.copy(target.list_files("packs")[0], pack_path)

    for command in (["verify", backup_id], ["restore", backup_id, "copy", "--wait"]):
        error = get_json_error(cluster, "backup", *command, "--from", TARGET)
        assert error["code"] == "corrupted"
        assert f"{pack_path.name} is {problem}" in error["message"]

    assert [volume["name"] for volume in cluster.query_json("volume", "list")] == ["vm"]
    target.check_restore(target.create_backup("vm", "--full")["id"], volume.contents)


def test_bad_input_changes_nothing(target, tmp_path):
    cluster = target.cluster
    cluster.create_volume("vm", MIB)
    backup_id = target.create_backup("vm")["id"]
    (tmp_path / "other.key").write_text("ab" * 32)
    absent_id = backup_id[:-1] + ("1" if backup_id[-1] == "0" else "0")
    existing = ["target", "add", "again", "--url", f"file://{target.path}", "--key-file"]
    new_key = ["--key-file", tmp_path / "new.key"]
    for expected_code, *arguments in [
        ("permission_denied", *existing, tmp_path / "other.key"),
        ("not_found", *existing, tmp_path / "new.key"),
        ("already_exists", "target", "add", TARGET, "--url", f"file://{tmp_path}/new", *new_key),
        ("invalid_argument", "target", "add", "a b", "--url", f"file://{tmp_path}/new", *new_key),
        ("invalid_argument", "target", "add", "new", "--url", "file://relative", *new_key),
        ("invalid_argument", "target", "add", "new", "--url", "s3://bucket/prefix", *new_key),
        ("not_found", "create", "absent", "--to", TARGET),
        ("not_found", "create", "vm@absent", "--to", TARGET),
        ("not_found", "create", "vm", "--to", "absent"),
        ("invalid_argument", "create", "vm", "vm", "--to", TARGET),
        ("already_exists", "restore", backup_id, "vm", "--from", TARGET),
        ("not_found", "restore", absent_id, "copy", "--from", TARGET, "--wait"),
        ("not_found", "delete", absent_id, "--from", TARGET),
        ("not_found", "verify", "../repository", "--from", TARGET),
    ]:
        assert get_json_error(cluster, "backup", *arguments)["code"] == expected_code, arguments

    assert not list(tmp_path.glob("new*"))
    assert target.list_ids() == [backup_id]
    assert len(cluster.query_json("volume", "list")) == 1
    cluster.run_kobalt("backup", "target", "remove", TARGET)
    assert cluster.query_json("backup", "target", "list") == []
    assert cluster.query_json("snapshot", "list", "vm") == []


def test_full_target_lists_nothing_and_keeps_no_snapshot(target):
    cluster = target.cluster
    volume = ModelVolume.create_random(cluster, "vm", 8 * MIB)
    cluster.program.insert(0, "prlimit")
    cluster.program.insert(1, f"--fsize={MIB}")
    error = get_json_error(cluster, "backup", "create", "vm", "--to", TARGET, "--wait")
    del cluster.program[:2]

    assert "File too large" in error["message"]
    assert target.list_files() == [target.path / "repository"]
    assert cluster.query_json("snapshot", "list", "vm") == []
    assert cluster.query_json("backup", "status")["volumes"][0]["error"] == error["message"]
    target.check_restore(target.create_backup("vm")["id"], volume.contents)


def test_fixture_of_format_1_restores(start_cluster, tmp_path):
    """The fixture has a template of 1 MiB, and two backups of its clone."""
    with tarfile.open(FIXTURE_PATH) as archive:
        archive.extractall(tmp_path)
    target = BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path)
    contents = bytearray(b"template" * (MIB // 8))
    contents[:BLOCK_BYTES] = b"a" * BLOCK_BYTES

    first_id, second_id = target.list_ids()

    target.check_restore(first_id, contents)
    contents[BLOCK_BYTES : 2 * BLOCK_BYTES] = bytes(BLOCK_BYTES)
    target.check_restore(second_id, contents + bytes(64 * MIB - BLOCK_BYTES) + b"b" * BLOCK_BYTES)
    target.run_command("verify", second_id)
    target.list_files("pins")[1].unlink()
    assert "is missing" in target.cluster.run_refused(
        "backup", "verify", second_id, "--from", TARGET
    )


class RandomHistory:
    def __init__(self, target):
        self.target = target
        self.cluster = target.cluster
        self.volumes = [ModelVolume.create_random(self.cluster, "vm-0", 6 * MIB)]
        self.volumes[0].take_snapshot()
        self.expected = {}

    def change_volume(self):
        volume = random.choice(self.volumes)
        offset_bytes = random.randrange(len(volume.contents) // 512) * 512
        size_bytes = min(
            random.choice([512, BLOCK_BYTES, 200 * KIB, 5 * MIB]),
            len(volume.contents) - offset_bytes,
        )
        action = random.choice(["write"] * 3 + ["discard"] * 2 + ["grow", "snapshot", "branch"] * 2)
        if action == "write":
            volume.write_random(offset_bytes, size_bytes)
        elif action == "discard":
            volume.discard_range(offset_bytes, size_bytes)
        elif action == "grow":
            volume.grow_by(random.choice([BLOCK_BYTES, MIB]))
        elif action == "snapshot" or not volume.snapshots:
            volume.take_snapshot()
        elif len(self.volumes) < 3:
            name = f"vm-{len(self.volumes)}"
            self.volumes.append(volume.create_clone(random.choice(list(volume.snapshots)), name))
        elif volume.name != "vm-0" and random.random() < 0.2:
            self.cluster.run_kobalt("volume", "flatten", volume.name)
        else:
            volume.roll_back(random.choice(list(volume.snapshots)))

    def back_up_volume(self):
        volume = random.choice(self.volumes)
        name, contents = random.choice(
            [(volume.name, bytes(volume.contents))] * 20 + list(volume.snapshots.items())
        )
        job_id = self.target.queue_backup(name)
        if self.expected and random.random() < 0.4:
            backup_id = random.choice([*self.expected, *list(self.expected)[-1:] * 5])
            self.target.run_command("delete", backup_id)
            del self.expected[backup_id]
        self.expected[self.cluster.query_json("backup", "wait", job_id)["id"]] = contents

    def kill_worker_during_backups(self):
        for volume in self.volumes:
            volume.write_random(0, 5 * MIB)
        old_paths = set(self.target.list_files("backups"))
        job_ids = [self.target.queue_backup(volume.name) for volume in self.volumes]
        wait_until(lambda: set(self.target.list_files("backups")) - old_paths, "a backup begins")
        self.cluster.kill_processes("backup-1")
        self.cluster.start_processes("backup-1")
        for volume, job_id in zip(self.volumes, job_ids, strict=True):
            backup_id = self.cluster.query_json("backup", "wait", job_id)["id"]
            self.expected[backup_id] = bytes(volume.contents)


@pytest.mark.parametrize("round_count", [2, pytest.param(12, marks=pytest.mark.full)])
def test_random_history_restores_every_backup(target, round_count):
    history = RandomHistory(target)
    for _ in range(round_count):
        for _ in range(10):
            for _ in range(random.randrange(7)):
                history.change_volume()
            history.back_up_volume()
        history.kill_worker_during_backups()

    assert sorted(target.list_ids()) == sorted(history.expected)
    for backup_id in random.sample(list(history.expected), len(history.expected)):
        target.check_restore(backup_id, history.expected[backup_id])
        target.run_command("delete", backup_id)
    assert target.list_files() == [target.path / "repository"]
