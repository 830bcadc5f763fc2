"""Archives of the durable state of a small cluster. Each release adds one, and none ever changes.

An archive has the servers' disks, the credentials, a delta file and `manifest.json`, which
holds etcd's keys, the expected catalog and the SHA-256 of each volume and snapshot. It depends
neither on etcd's files nor on those of the development cluster.
"""

import json
import shutil
import urllib.request
from base64 import b64encode
from pathlib import Path

from dev_cluster import TIMEOUT_SECONDS, run_command, wait_until

FIXTURE_DIRECTORY = Path(__file__).parent / "format_fixtures"
CLUSTER_OPTIONS = {"servers": 4, "disks": 2, "disk_size": "64M", "racks": 4, "partitions": 256}
SERVER_NAMES = [f"server-{number + 1}" for number in range(CLUSTER_OPTIONS["servers"])]
STOPPED_SERVER_NAMES, CRASHED_SERVER_NAMES = SERVER_NAMES[:2], SERVER_NAMES[2:]
ALL_KEYS = {"key": b64encode(b"\0").decode(), "range_end": b64encode(b"\0").decode()}

VOLUME_KEYS = (
    "name",
    "id",
    "size_bytes",
    "holder",
    "iops_limit",
    "bandwidth_limit",
    "snapshot_count",
    "origin",
)
SNAPSHOT_KEYS = ("name", "size_bytes", "created_unix_seconds", "is_ready", "clone_count")
SERVER_KEYS = ("id", "host", "rack", "weight", "is_in_maintenance")


def call_etcd(cluster, method, body):
    url = f"{cluster.read_config()['etcd_endpoints'][0]}/v3/kv/{method}"

    def try_request():
        try:
            with urllib.request.urlopen(url, json.dumps(body).encode(), TIMEOUT_SECONDS) as reply:
                return json.load(reply)
        except OSError:
            return None

    return wait_until(try_request, f"{url} answers")


def select_keys(entries, keys):
    return [{key: entry[key] for key in keys} for entry in entries]


def read_catalog(cluster):
    volumes = select_keys(cluster.query_json("volume", "list"), VOLUME_KEYS)
    for volume in volumes:
        snapshots = cluster.query_json("snapshot", "list", volume["name"])
        volume["snapshots"] = select_keys(snapshots, SNAPSHOT_KEYS)
    return {
        "volumes": volumes,
        "servers": select_keys(cluster.query_json("server", "list"), SERVER_KEYS),
        "partitions": cluster.query_json("map", "show")["partitions"],
    }


def save_fixture(cluster, manifest, archive_path):
    """Requires that only etcd runs."""
    manifest["cluster_id"] = cluster.read_config()["cluster_id"]
    manifest["etcd"] = select_keys(call_etcd(cluster, "range", ALL_KEYS)["kvs"], ("key", "value"))
    (cluster.directory / "manifest.json").write_text(json.dumps(manifest))
    run_command(
        *("tar", "--create", "--sparse", "--use-compress-program=xz -9", "--file", archive_path),
        *("--owner=0", "--group=0", "--numeric-owner", "--directory", cluster.directory),
        *("manifest.json", "credentials", "changes.delta", *SERVER_NAMES),
    )


def load_fixture(cluster, archive_path):
    """Replaces the identity and the disks of a cluster, which is left with only an empty etcd
    running. Returns the manifest."""
    cluster.stop_cluster()
    for name in ("credentials", "logs", "etcd-1", *SERVER_NAMES):
        shutil.rmtree(cluster.directory / name)
    run_command("tar", "--extract", "--no-same-owner", "-f", archive_path, "-C", cluster.directory)
    manifest = json.loads((cluster.directory / "manifest.json").read_text())
    id_line = 'cluster_id = "{}"'.format
    old_line = id_line(cluster.read_config()["cluster_id"])
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace(old_line, id_line(manifest["cluster_id"])))
    cluster.start_processes("etcd-1")
    return manifest
