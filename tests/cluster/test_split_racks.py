"""Two racks cannot reach each other, and the third reaches both."""

import os

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, run_command, wait_until
from namespaced_cluster import FIRST_GROUP_ID
from test_network_failures import unstarted_cluster  # noqa: F401
from verified_load import NEW_BLOCK, connect_nbd, read_range, write_range

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and group ids need root")

RACK_COUNT = 3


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


def test_guests_and_commands_continue_in_the_rack_that_the_leader_cannot_reach(start_cluster):
    options = {"servers": 6, "racks": RACK_COUNT, "monitors": 3, "gateways": 3, "partitions": 64}
    cluster = start_cluster(**options, disks=1, disk_size="128M", rebuild_delay="10s")
    racks = assign_racks(cluster)
    leader_name = cluster.find_leader_name()
    leader_rack, guest_rack, third_rack = sorted(racks, key=lambda rack: leader_name not in rack)
    (gateway_name,) = (name for name in guest_rack if name.startswith("gateway"))
    (guest_monitor_name,) = (name for name in guest_rack if name.startswith("monitor"))
    (third_monitor_name,) = (name for name in third_rack if name.startswith("monitor"))
    offsets = range(0, 32 * CHUNK_BYTES, CHUNK_BYTES)
    cluster.create_volume("disk", offsets.stop)
    handle = connect_nbd(cluster.attach_volume("disk", "--gateway", gateway_name))

    cluster.stop_processes(guest_monitor_name, third_monitor_name)
    cluster.block_connections(leader_rack, guest_rack)
    cluster.block_connections(guest_rack, leader_rack)
    cluster.wait_for_problem("no rebuild starts: 2 servers of rack .* cannot reach the leading")
    for offset in offsets:
        write_range(handle, offset, NEW_BLOCK)
        assert read_range(handle, offset, BLOCK_BYTES) == NEW_BLOCK

    cluster.start_processes(third_monitor_name)
    wait_until(lambda: cluster.get_status().get("up_server_count") == 6, "the leader hears all")
    assert cluster.find_leader_name() == third_monitor_name
    cluster.run_kobalt("snapshot", "create", "disk@split")
    cluster.create_volume("second", CHUNK_BYTES)
    write_range(
        connect_nbd(cluster.attach_volume("second", "--gateway", gateway_name)), 0, NEW_BLOCK
    )
