"""Seeded random commands and jobs from many clients, on few names, with restarts of the leader.

The clients' requests share the leader's batches. After each round the catalog is compared with
their responses and with itself. The seed fixes each client's requests, but not their interleaving.
"""

import collections
import contextlib
import http.client
import itertools
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_client import SEQUENCE_HEADER, ApiClient
from backup_support import TARGET, BackupTarget
from dev_cluster import BLOCK_BYTES, POLL_INTERVAL_SECONDS, TIMEOUT_SECONDS, wait_until

CLIENT_COUNT = 16
REQUESTS_PER_ROUND = 25
NAMES = [f"v{index}" for index in range(8)]
SNAPSHOT_NAMES = ["a", "b"]
BACKUPS_PATH = f"/backup-targets/{TARGET}/backups"
# Held by the gateway throughout, so that a group with it stays open for some time.
HELD_NAME = "held"

Response = collections.namedtuple("Response", "is_success body sequence")


class RandomClient:
    """Reads a volume, and sends a random request about it with the sequence of that response."""

    def __init__(self, history, seed):
        self.history = history
        self.generator = random.Random(seed)

    def run_round(self):
        for _ in range(REQUESTS_PER_ROUND):
            self.run_command()

    def run_command(self):
        history, choose = self.history, self.generator.choice
        name, other = self.generator.sample(NAMES, 2)
        path, snapshot = f"/volumes/{name}", choose(SNAPSHOT_NAMES)
        snapshot_path = f"{path}/snapshots/{snapshot}"
        members = self.generator.sample([name, choose([other, HELD_NAME])], 2)
        gateway = {"gateway": "gateway-1"}
        commands = {
            "create": (12, "POST", "/volumes", {"name": name, "size_bytes": history.take_size()}),
            "delete": (20, "DELETE", f"{path}?defer=true", None),
            "trash": (4, "POST", f"{path}/trash", {"retention_seconds": choose([0, 600])}),
            "untrash": (4, "POST", f"/trash/{name}/restore", {"new_name": other}),
            "purge": (2, "DELETE", f"/trash/{name}", None),
            "rename": (20, "POST", f"{path}/rename", {"new_name": other}),
            "resize": (4, "POST", f"{path}/resize", {"size_bytes": history.take_size()}),
            "limit": (20, "POST", f"{path}/limit", {"iops_limit": 10000}),
            "snapshot": (10, "POST", f"{path}/snapshots", {"snapshot": snapshot}),
            "group": (3, "POST", "/snapshot-groups", {"names": [f"{name}@a", f"{other}@a"]}),
            "delete_snapshot": (20, "DELETE", f"{snapshot_path}?defer=true", None),
            "rollback": (3, "POST", f"{snapshot_path}/rollback", {}),
            "clone_snapshot": (15, "POST", f"{snapshot_path}/clone", {"new_name": other}),
            "clone_volume": (15, "POST", f"{path}/clone", {"new_name": other}),
            "flatten": (1, "POST", f"{path}/flatten", {}),
            "attach": (1, "POST", f"{path}/attach", gateway),
            "detach": (8, "POST", f"{path}/detach", gateway),
            "backup": (1, "POST", BACKUPS_PATH, {"volumes": members}),
            "backup_snapshot": (3, "POST", BACKUPS_PATH, {"volumes": [f"{name}@{snapshot}"]}),
            "restore": (1, "POST", history.restore_path, {"new_name": name}),
        }
        (kind,) = self.generator.choices(list(commands), [entry[0] for entry in commands.values()])
        # The volume is read after the sequence, so a name that was not reused selects it.
        seen = history.send_request("GET", path)
        snapshots = kind == "backup_snapshot" and history.send_request("GET", f"{path}/snapshots")
        response = history.send_request(*commands[kind][1:], sequence=seen.sequence)
        if not response.is_success:
            return
        history.successful_kinds.add(kind)
        if kind in ("limit", "resize", "rename") and seen.is_success:
            assert response.body["id"] == seen.body["id"], f"{kind} has changed a later {name}"
        elif snapshots and snapshots.is_success:
            for entry in snapshots.body:
                if entry["name"] == snapshot:
                    history.backup_sizes[response.body["job_id"]] = entry["size_bytes"]


class History:
    """What the clients share. Each volume has its own sizes, which identify its snapshots."""

    def __init__(self, cluster, backup_id):
        self.api = ApiClient(cluster)
        self.restore_path = f"{BACKUPS_PATH}/{backup_id}/restore"
        self.successful_kinds = set()
        # By job id.
        self.backup_sizes = {}
        self._numbers = itertools.count(2)
        self._lock = threading.Lock()

    def take_number(self):
        with self._lock:
            return next(self._numbers)

    def take_size(self):
        return self.take_number() * BLOCK_BYTES

    def send_request(self, method, path, body=None, sequence=None):
        """Repeats the request until its outcome is final."""
        headers = {"Idempotency-Key": str(self.take_number()), SEQUENCE_HEADER: sequence}
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            with (
                contextlib.suppress(OSError, http.client.HTTPException),
                contextlib.closing(
                    self.api.start_request(method, f"/v1{path}", body, headers)
                ) as connection,
            ):
                response = connection.getresponse()
                content = json.load(response)
                if response.status not in (429, 503):
                    assert response.status < 500, content
                    assert "inconsistent change" not in str(content)
                    return Response(
                        response.status < 400, content, response.headers[SEQUENCE_HEADER]
                    )
            assert time.monotonic() < deadline, f"{method} {path} has no final response"
            time.sleep(POLL_INTERVAL_SECONDS)


def check_origins(cluster):
    """Each snapshot is the origin of as many clones as it counts, or of fewer if one is hidden."""
    volumes = cluster.query_json("volume", "list")
    trashed_names = {entry["name"] for entry in cluster.query_json("volume", "list", "--trashed")}
    origins = collections.Counter(volume["origin"] for volume in volumes if volume["origin"])
    for origin, clone_count in origins.items():
        name, snapshot_name = origin.split("@")
        if "~" not in origin and name not in trashed_names:
            snapshots = {
                entry["name"]: entry for entry in cluster.query_json("snapshot", "list", name)
            }
            assert snapshots[snapshot_name]["clone_count"] >= clone_count, origin


def wait_for_jobs(cluster):
    def are_jobs_finished():
        jobs = cluster.query_json("backup", "status")["jobs"]
        return not any(job["state"] in ("queued", "running") for job in jobs)

    wait_until(are_jobs_finished, "the backup jobs end")


def check_backups(target, history):
    for backup in target.list_backups():
        expected = history.backup_sizes.get(backup["job_id"], backup["size_bytes"])
        assert backup["size_bytes"] == expected, f"{backup} has a later snapshot"


def delete_volumes(cluster, history):
    """Returns whether the catalog is empty."""

    def send_change(method, path, body=None):
        sequence = history.send_request("GET", "/volumes/absent").sequence
        history.send_request(method, path, body, sequence)

    for volume in history.send_request("GET", "/trash").body:
        body = {"id": volume["id"], "new_name": f"restored-{volume['id']}"}
        send_change("POST", f"/trash/{volume['name']}/restore", body)
    for volume in history.send_request("GET", "/volumes").body:
        path = f"/volumes/{volume['name']}"
        send_change("POST", f"{path}/detach", {"gateway": "gateway-1"})
        for snapshot_name in SNAPSHOT_NAMES:
            send_change("DELETE", f"{path}/snapshots/{snapshot_name}?defer=true")
        send_change("DELETE", f"{path}?defer=true")
    return not any(
        cluster.query_json("volume", "list", *flags) for flags in ([], ["--trashed"], ["--hidden"])
    )


@pytest.mark.parametrize(
    ("seed", "round_count"),
    [(1, 4), *(pytest.param(seed, 30, marks=pytest.mark.full) for seed in range(2, 6))],
)
def test_overlapping_commands_keep_the_catalog_consistent(
    start_cluster, tmp_path, seed, round_count
):
    cluster = start_cluster(servers=3, disks=1, partitions=16)
    target = BackupTarget(cluster, tmp_path)
    cluster.create_and_attach_volume(BLOCK_BYTES, HELD_NAME)
    history = History(cluster, target.create_backup(HELD_NAME)["id"])
    clients = [RandomClient(history, f"{seed}-{index}") for index in range(CLIENT_COUNT)]
    for round_index in range(round_count):
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            rounds = [pool.submit(client.run_round) for client in clients]
            if round_index % 2 == 1:
                cluster.kill_processes("monitor-1")
                cluster.start_processes("monitor-1")
        for client_round in rounds:
            client_round.result()
        check_origins(cluster)
    wait_for_jobs(cluster)
    check_backups(target, history)
    assert {"delete", "rename", "limit", "clone_volume"} <= history.successful_kinds
    wait_until(lambda: delete_volumes(cluster, history), "every volume is deleted")
