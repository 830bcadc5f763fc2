"""Broken links between racks, and servers that change their network namespace."""

import json

import pytest
from dev_cluster import CHUNK_BYTES, run_command
from known_bug import (
    HANG_SECONDS,
    SMALL_CLUSTER,
    mark_known_bug,
    needs_root,
    poll_until,
)
from namespaced_cluster import FIRST_GROUP_ID, create_namespaced_cluster
from stalled_reads import check_reads_complete
from verified_load import connect_nbd

RACK_COUNT = 3

pytestmark = needs_root


@pytest.fixture
def unstarted_cluster(tmp_path):
    with create_namespaced_cluster(tmp_path / "cluster") as cluster:
        yield cluster


def assign_racks(cluster):
    """Restarts the daemons with one group id per rack, and returns the names in each rack."""
    names = cluster.get_names("monitor", "server", "gateway")
    racks = [
        [name for name in names if int(name.split("-")[1]) % RACK_COUNT == index]
        for index in range(RACK_COUNT)
    ]
    for group_id, rack in enumerate(racks, FIRST_GROUP_ID):
        cluster.stop_processes(*rack)
        set_group = ("setpriv", f"--regid={group_id}", "--clear-groups")
        run_command(*set_group, *cluster.program, "dev", "start", "--dir", cluster.directory)
        cluster.group_ids |= dict.fromkeys(rack, group_id)
    cluster.expected_exits.clear()
    cluster.wait_until_healthy()
    processes = cluster.list_processes()
    for name in cluster.get_names("monitor", "server"):
        cluster.ports[name] = processes[name]["address"].rsplit(":", 1)[1]
    return racks


# The symptom ends if the monitor of the third rack becomes the leader by chance.
@mark_known_bug("HANG-230", is_strict=False)
def test_guest_keeps_serving_while_its_rack_cannot_reach_the_leaders(start_cluster):
    options = {"servers": 6, "racks": RACK_COUNT, "monitors": 3, "gateways": 3, "partitions": 64}
    cluster = start_cluster(**SMALL_CLUSTER | options, rebuild_delay="10s")
    racks = assign_racks(cluster)
    leader_name = cluster.find_leader_name()
    leader_rack, guest_rack, _ = sorted(racks, key=lambda rack: leader_name not in rack)
    (gateway_name,) = (name for name in guest_rack if name.startswith("gateway"))
    offsets = range(0, 32 * CHUNK_BYTES, CHUNK_BYTES)
    cluster.create_volume("disk", offsets.stop)
    handle = connect_nbd(cluster.attach_volume("disk", "--gateway", gateway_name))
    cluster.block_connections(leader_rack, guest_rack)
    cluster.block_connections(guest_rack, leader_rack)

    def is_rack_replaced():
        process = cluster.run_kobalt("map", "show", "--json", check=False)
        partitions = json.loads(process.stdout)["partitions"] if process.returncode == 0 else []
        return len(set().union(*partitions)) == 4

    poll_until(is_rack_replaced, 2 * HANG_SECONDS)
    check_reads_complete(handle, offsets)
