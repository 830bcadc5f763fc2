"""Guests cannot take the space that the compaction of the monitors' archive needs."""

import random

import nbd
import pytest
from dev_cluster import GIB, MIB, wait_until
from test_large_catalog import METHOD_CREATE_SNAPSHOT, run_commands
from test_stopped_control_plane import create_empty_volumes
from transfer_support import open_volume
from wire_client import SUCCESS, encode_message, encode_request

METHOD_CHANGE_SETTINGS = 166
VOLUME_COUNT = 40000
SNAPSHOT_COUNT = 250


def run_volume_commands(cluster, method_id, requests):
    # Field 2 is request_token, a fixed64.
    messages = [encode_message(fields) + b"\x11" + random.randbytes(8) for fields in requests]
    run_commands(cluster, [encode_request(method_id, message) for message in messages])


def fill_volume(handle):
    for offset_bytes in range(0, GIB, MIB):
        handle.pwrite(b"\1" * MIB, offset_bytes)


def test_deletion_commits_after_guests_fill_the_disks_of_a_large_catalog(start_cluster):
    """HANG-223."""
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16)
    cluster.create_volume("large", GIB)
    cluster.create_volume("busy", MIB)
    snapshots = [{1: f"busy@{index:060}", 5: 1 << 62} for index in range(SNAPSHOT_COUNT)]
    run_volume_commands(cluster, METHOD_CREATE_SNAPSHOT, snapshots)
    for first_index in range(0, VOLUME_COUNT, 500):
        assert create_empty_volumes(cluster, first_index, 500) == {SUCCESS}
    with open_volume(cluster, "large") as handle, pytest.raises(nbd.Error, match="No space"):
        fill_volume(handle)
    # Each new IOPS limit appends the volume's record, with its snapshots, to the archive.
    for iops in range(1000, 1900):
        run_volume_commands(cluster, METHOD_CHANGE_SETTINGS, [{1: "busy", 4: iops, 7: 1 << 62}])
    cluster.run_kobalt("volume", "delete", "large")


def test_server_that_is_no_witness_keeps_space_for_a_large_archive(start_cluster):
    """HANG-223. Five of the six servers are witnesses."""
    cluster = start_cluster(servers=6, disks=1, disk_size="64M", partitions=16)
    for first_index in range(0, 10000, 500):
        assert create_empty_volumes(cluster, first_index, 500) == {SUCCESS}

    def get_least_used_bytes():
        return min(disk["used_bytes"] for disk in cluster.query_json("disk", "list"))

    wait_until(lambda: get_least_used_bytes() > MIB, "every disk has space for the archive")
