#!/usr/bin/python3
"""Writes tests/cluster/format_fixtures/VERSION.tar.xz with the built programs.

Usage: tests/cluster/generate_format_fixture.py VERSION
"""

import hashlib
import itertools
import random
import sys
import tempfile
from pathlib import Path

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, GIB, KIB, MIB, SECTOR_BYTES, DevCluster
from format_fixture import (
    ALL_KEYS,
    CLUSTER_OPTIONS,
    CRASHED_SERVER_NAMES,
    FIXTURE_DIRECTORY,
    STOPPED_SERVER_NAMES,
    call_etcd,
    read_catalog,
    save_fixture,
)
from verified_load import connect_nbd, read_range, wait_for_export, write_range

VOLUME_BYTES = 3 * CHUNK_BYTES
SCATTERED_WRITE_COUNT = 300


class FixtureWriter:
    """Changes a cluster and a model of its contents alike."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.random = random.Random(1)
        # The offset and the bytes of one range of each volume and snapshot. The rest is zeros.
        self.contents = {}
        self.handles = {}

    def run_kobalt(self, command):
        self.cluster.run_kobalt(*command.split())

    def create_volume(self, name, size_bytes=VOLUME_BYTES):
        self.cluster.create_volume(name, size_bytes)
        self.contents[name] = (size_bytes - VOLUME_BYTES, bytearray(VOLUME_BYTES))

    def copy_contents(self, source, destination):
        offset_bytes, data = self.contents[source]
        self.contents[destination] = (offset_bytes, data.copy())

    def create_snapshot(self, name):
        self.run_kobalt(f"snapshot create {name}")
        self.copy_contents(name.partition("@")[0], name)

    def clone_snapshot(self, snapshot, name):
        self.run_kobalt(f"volume clone {snapshot} {name}")
        self.copy_contents(snapshot, name)

    def get_handle(self, name):
        if name not in self.handles:
            self.handles[name] = connect_nbd(self.cluster.attach_volume(name))
        return self.handles[name]

    def detach_volume(self, name):
        self.handles.pop(name).shutdown()
        self.run_kobalt(f"volume detach {name}")

    def write_data(self, name, offset_bytes, size_bytes):
        """Every sector is unique, and compresses well."""
        stamp = self.random.randbytes(4)
        data = b"".join(
            (stamp + index.to_bytes(4, "little")) * (SECTOR_BYTES // 8)
            for index in range(size_bytes // SECTOR_BYTES)
        )
        base_bytes, contents = self.contents[name]
        write_range(self.get_handle(name), base_bytes + offset_bytes, data)
        contents[offset_bytes : offset_bytes + size_bytes] = data

    def discard_range(self, name, offset_bytes, size_bytes):
        base_bytes, contents = self.contents[name]
        self.get_handle(name).trim(size_bytes, base_bytes + offset_bytes)
        contents[offset_bytes : offset_bytes + size_bytes] = bytes(size_bytes)

    def change_volume(self, name):
        for size_bytes in (SECTOR_BYTES, BLOCK_BYTES, 17 * KIB, 64 * KIB) * 3:
            offset_bytes = self.random.randrange(0, VOLUME_BYTES - size_bytes, SECTOR_BYTES)
            self.write_data(name, offset_bytes, size_bytes)
        self.write_data(name, CHUNK_BYTES - 32 * KIB, 64 * KIB)
        self.discard_range(name, self.random.randrange(0, MIB, BLOCK_BYTES), 64 * KIB)

    def write_snapshots_and_clones(self):
        self.create_volume("base")
        self.write_data("base", 0, MIB)
        # Enough entries in one chunk to move its overlay into index pages.
        for index in range(SCATTERED_WRITE_COUNT):
            self.write_data("base", MIB + 2 * index * BLOCK_BYTES, BLOCK_BYTES)
        for snapshot in ("base@first", "base@deleted", "base@second"):
            self.change_volume("base")
            self.create_snapshot(snapshot)
        self.run_kobalt("snapshot delete base@deleted")
        del self.contents["base@deleted"]
        self.discard_range("base", 2 * CHUNK_BYTES, CHUNK_BYTES)
        self.detach_volume("base")
        delta_path = self.cluster.directory / "changes.delta"
        self.cluster.run_kobalt("volume", "export", "base@second", delta_path, "--since=first")

        self.clone_snapshot("base@first", "clone")
        self.change_volume("clone")
        self.create_snapshot("clone@kept")
        self.change_volume("clone")
        self.detach_volume("clone")
        self.run_kobalt("snapshot rollback clone@kept")
        self.copy_contents("clone@kept", "clone")
        self.clone_snapshot("clone@kept", "flattened")
        self.run_kobalt("volume flatten flattened")

    def write_sealed_volume(self):
        """A gateway crashes while a replica is behind, so the next attachment seals chunks."""
        self.create_volume("sealed")
        self.change_volume("sealed")
        server_name = self.cluster.locate_replicas(0, "sealed")[0]
        self.cluster.kill_processes(server_name)
        self.change_volume("sealed")
        uri = self.handles["sealed"].get_uri()
        self.cluster.kill_processes("gateway-1")
        self.cluster.start_processes("gateway-1")
        self.handles["sealed"] = wait_for_export(uri)
        assert read_range(self.handles["sealed"], 0, VOLUME_BYTES) == self.contents["sealed"][1]
        self.detach_volume("sealed")
        self.cluster.start_processes(server_name)

    def compact_catalog(self):
        """Only a snapshot of the monitors' log has ranges of tombstones."""
        for name in ("first-tombstone", "second-tombstone"):
            self.cluster.create_volume(name, MIB)
            self.run_kobalt(f"volume delete {name}")

        def get_first_page_key():
            return call_etcd(self.cluster, "range", {**ALL_KEYS, "limit": 2})["kvs"][1]["key"]

        old_key = get_first_page_key()
        iops_limits = itertools.count(100_000)
        while get_first_page_key() == old_key:
            self.run_kobalt(f"volume limit sealed --iops {next(iops_limits)}")

    def write_cluster(self):
        self.write_snapshots_and_clones()
        self.write_sealed_volume()
        self.cluster.run_dev("add", "--servers=1")
        self.cluster.wait_until_healthy()
        self.run_kobalt("server remove 5")
        self.cluster.expected_exits.add("server-5")
        self.compact_catalog()
        # A scrub writes checkpoints. What follows it exists only in the logs.
        self.cluster.check_replicas_identical()

        self.create_volume("deleted")
        self.change_volume("deleted")
        self.detach_volume("deleted")
        self.run_kobalt("volume delete deleted")
        del self.contents["deleted"]
        self.create_volume("large", 5 * GIB)
        self.change_volume("large")
        self.detach_volume("large")
        self.run_kobalt("volume resize large --size 6G")
        self.run_kobalt("volume limit large --iops 50000 --bandwidth 1G")
        self.change_volume("base")
        self.run_kobalt("server maintenance on 2")
        self.cluster.wait_until_healthy()

    def describe_contents(self):
        return {
            name: {
                "offset_bytes": offset_bytes,
                "size_bytes": len(data),
                "sha256": hashlib.sha256(data).hexdigest(),
            }
            for name, (offset_bytes, data) in self.contents.items()
        }


def generate_fixture(cluster, archive_path):
    cluster.create_cluster(**CLUSTER_OPTIONS)
    writer = FixtureWriter(cluster)
    writer.write_cluster()
    manifest = {"catalog": read_catalog(cluster), "contents": writer.describe_contents()}
    # The volume `base` is still attached. Half of the servers stop cleanly.
    cluster.kill_processes("gateway-1")
    cluster.stop_processes(*STOPPED_SERVER_NAMES)
    cluster.kill_processes(*CRASHED_SERVER_NAMES, "monitor-1")
    save_fixture(cluster, manifest, archive_path)


def main():
    if len(sys.argv) != 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    archive_path = FIXTURE_DIRECTORY / f"{sys.argv[1]}.tar.xz"
    if archive_path.exists():
        sys.exit(f"error: {archive_path} exists, and the fixture of a release never changes")
    with tempfile.TemporaryDirectory() as directory:
        cluster = DevCluster(Path(directory))
        try:
            generate_fixture(cluster, archive_path)
        finally:
            cluster.destroy_cluster()
    print(f"Wrote {archive_path}: {archive_path.stat().st_size} bytes")


if __name__ == "__main__":
    main()
