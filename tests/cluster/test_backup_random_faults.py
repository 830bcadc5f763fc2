"""After random faults of the target and of local files, every listed backup restores."""

import random
import re

import pytest
from backup_support import SMALL_CLUSTER, TARGET, BackupTarget, SteppedPolicy, list_open_jobs
from dev_cluster import BLOCK_BYTES, KIB, MIB, wait_until
from memory_s3 import MemoryS3, make_s3_error
from test_backups import ModelVolume

FAMILY_PATTERN = re.compile(r"(?<=s)/\w{16}[/-]|/\w{16}-(?=\w{16}$)")
KEEP_COUNT = 2
MAX_JOB_COUNT = 6


class DirectoryObjects:
    def __init__(self, path):
        self.path = path

    def list_keys(self):
        paths = self.path.glob("*/*/*")
        return sorted(str(path.relative_to(self.path)) for path in paths)

    def read_object(self, key):
        return (self.path / key).read_bytes()

    def write_object(self, key, content):
        (self.path / key).write_bytes(content)

    def delete_object(self, key):
        (self.path / key).unlink()

    def begin_outage(self, generator):
        """Leaves a bare mount point, or a directory in place of the descriptor."""
        self.path.rename(self.path.with_name("unmounted"))
        self.path.mkdir()
        if generator.random() < 0.5:
            (self.path / "repository").mkdir()

    def end_outage(self):
        assert self.list_keys() == []
        for path in self.path.iterdir():
            path.rmdir()
        self.path.with_name("unmounted").rename(self.path)


class BucketObjects:
    def __init__(self, s3):
        self.s3 = s3

    def list_keys(self):
        return sorted(set(self.s3.objects) - {"repository"})

    def read_object(self, key):
        return self.s3.objects[key]

    def write_object(self, key, content):
        self.s3.objects[key] = content

    def delete_object(self, key):
        del self.s3.objects[key]

    def begin_outage(self, generator):
        """Refuses one request or all from then on, or acknowledges a pack without storing it."""
        mode = generator.choice(["once", "lasting", "dropped_pack"])
        first_index = generator.randrange(2, 50)
        requests = []

        def intercept_request(method, key, _query):
            requests.append(key)
            if mode == "dropped_pack":
                is_first = sum(seen.startswith("packs/") for seen in requests) == 1
                return (
                    (200, b"")
                    if method == "PUT" and key.startswith("packs/") and is_first
                    else None
                )
            is_refused = len(requests) == first_index or (
                mode == "lasting" and len(requests) > first_index
            )
            return make_s3_error(403, "AccessDenied") if is_refused else None

        self.s3.intercept_request = intercept_request

    def end_outage(self):
        self.s3.intercept_request = lambda *_: None


class FaultHistory:
    """A policy for a plain volume, and one for a clone."""

    def __init__(self, target, objects, seed):
        self.target = target
        self.cluster = target.cluster
        self.objects = objects
        self.generator = random.Random(seed)
        image = ModelVolume.create_random(self.cluster, "image", 5 * MIB)
        plain = ModelVolume.create_random(self.cluster, "data", 5 * MIB)
        self.volumes = [plain, image.create_clone(image.take_snapshot(), "vm")]
        self.policies = [SteppedPolicy(target, volume.name, KEEP_COUNT) for volume in self.volumes]
        self.expected = {}

    def change_volumes(self):
        for volume in self.volumes:
            size_bytes = self.generator.choice([BLOCK_BYTES, 256 * KIB, MIB])
            offset_bytes = self.generator.randrange(1024) * BLOCK_BYTES
            if self.generator.random() < 0.7:
                volume.write_random(offset_bytes, size_bytes)

    def select_key(self):
        # Families are random, and sequences follow the order of the jobs.
        all_keys = sorted(
            self.objects.list_keys(), key=lambda key: re.sub(FAMILY_PATTERN, "/", key)
        )
        prefix = self.generator.choice(["packs/"] * 3 + ["backups/", "pins/"])
        keys = [key for key in all_keys if key.startswith(prefix)] or all_keys
        return keys[int(self.generator.random() * len(keys))]

    def damage_object(self):
        key = self.select_key()
        content = bytearray(self.objects.read_object(key))
        fault = self.generator.choice(["delete", "delete", "truncate", "flip"])
        index = int(self.generator.random() * len(content))
        print("fault:", fault, key)
        if fault == "delete" or not content:
            self.objects.delete_object(key)
            return
        content[index:] = (
            b"" if fault == "truncate" else bytes([content[index] ^ 1]) + content[index + 1 :]
        )
        self.objects.write_object(key, bytes(content))
        # Only a read finds this damage.
        for backup_id in self.target.list_ids():
            self.cluster.run_kobalt("backup", "verify", backup_id, "--from", TARGET, check=False)

    def damage_key_file(self):
        policy = self.generator.choice(self.policies)
        previous_id, key = policy.finish_job()["id"], policy.key
        policy.key = self.generator.choice([b"", key[:32], key[::-1]])
        policy.start_job()
        assert policy.finish_job()["id"] == previous_id
        policy.key = key

    def run_job_during_outage(self):
        policy = self.generator.choice(self.policies)

        def list_job_ids():
            jobs = list_open_jobs(self.cluster)
            return [job["job_id"] for job in jobs if job["policy"] == policy.name]

        # The job reads the descriptor before the key file, so later ones may fail without waiting.
        policy.finish_job()
        job_ids = list_job_ids()
        self.objects.begin_outage(self.generator)
        policy.start_job()
        wait_until(
            lambda: policy.has_waiting_job() or list_job_ids() != job_ids, "the job has ended"
        )
        print("outage:", policy.get_state()["error"])
        self.objects.end_outage()

    def run_jobs_until_success(self, policy):
        previous_id = policy.finish_job()["id"]
        for _ in range(MAX_JOB_COUNT):
            policy.start_job()
            state = policy.finish_job()
            if state["id"] not in (previous_id, None):
                return state["id"]
        pytest.fail(f"policy {policy.name} stores no backup: {state['error']}")

    def run_round(self):
        self.change_volumes()
        if self.expected:
            faults = [self.damage_object] * 4 + [self.run_job_during_outage] * 2
            for _ in range(self.generator.randint(1, 3)):
                self.generator.choice([*faults, self.damage_key_file])()
        latest_ids = [self.run_jobs_until_success(policy) for policy in self.policies]
        backups = self.target.list_backups()
        assert set(latest_ids) <= {backup["id"] for backup in backups}
        contents = {volume.name: bytes(volume.contents) for volume in self.volumes}
        for backup in backups:
            expected = self.expected.setdefault(backup["id"], contents[backup["volume"]])
            self.target.check_restore(backup["id"], expected)


@pytest.mark.parametrize(
    "seed", [1, *(pytest.param(seed, marks=pytest.mark.full) for seed in range(2, 9))]
)
@pytest.mark.parametrize("store", ["directory", "s3"])
def test_every_listed_backup_restores(start_cluster, tmp_path, store, seed):
    with MemoryS3(tmp_path) as s3:
        options = s3.options if store == "s3" else ()
        target = BackupTarget(start_cluster(**SMALL_CLUSTER), tmp_path, *options)
        objects = BucketObjects(s3) if store == "s3" else DirectoryObjects(target.path)
        history = FaultHistory(target, objects, f"{store} {seed}")
        for _ in range(10):
            history.run_round()
