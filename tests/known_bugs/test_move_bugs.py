"""Moves that stall requests."""

import random

from dev_cluster import CHUNK_BYTES, MIB, wait_until
from disk_faults import throttle_disk
from gateway_support import SECOND_GATEWAY
from known_bug import check_symptom_absent, mark_known_bug, needs_root, try_read
from test_network_failures import unstarted_cluster  # noqa: F401
from verified_load import connect_nbd, write_range


@needs_root
@mark_known_bug("HANG-421")
def test_read_after_a_crash_does_not_wait_for_a_move_with_a_link_cut(start_cluster):
    options = {"servers": 4, "gateways": 2, "disks": 1, "partitions": 1}
    cluster = start_cluster(**options, server_argument="--throttle-disks")
    cluster.assign_group_ids()
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    for index in range(16):
        write_range(handle, 0, random.randbytes(CHUNK_BYTES))
        cluster.run_kobalt("snapshot", "create", f"disk@{index}")
    cluster.wait_until_healthy()
    leaving_name, staying_name, _ = names = cluster.locate_replicas(0)
    (target_name,) = set(cluster.get_names("server")) - set(names)
    # Copying the snapshots takes 128 s.
    throttle_disk(cluster, target_name, bytes_per_second=MIB // 2)
    cluster.run_kobalt("server", "drain", leaving_name.removeprefix("server-"))
    wait_until(lambda: cluster.query_json("map", "locate", "disk", 0)["target"], "the move begins")
    cluster.kill_processes("gateway-1")
    cluster.block_connections(["gateway-2"], [staying_name])
    outcome = try_read(connect_nbd(cluster.attach_volume("disk", "--force", *SECOND_GATEWAY)), 0)
    check_symptom_absent(outcome == "ok", f"the read with two reachable replicas is {outcome}")
