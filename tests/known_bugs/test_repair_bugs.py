"""The replacement of servers, rebuilds, and the reconciliation after a client's crash."""

from dev_cluster import BLOCK_BYTES, wait_until
from known_bug import (
    SMALL_CLUSTER,
    check_symptom_absent,
    has_exited,
    mark_known_bug,
    poll_until,
    start_command,
    try_read,
)
from test_damaged_rebuilds import write_block_with_one_good_copy
from test_stalls import start_snapshot_without_quorum
from verified_load import wait_for_export


@mark_known_bug("HANG-28")
def test_rebuild_ends_after_the_only_good_copy_of_a_block_is_removed(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"servers": 6, "partitions": 1})
    _, good_name, _ = write_block_with_one_good_copy(cluster)
    cluster.run_kobalt("server", "remove", good_name.removeprefix("server-"))
    is_rebuilt = poll_until(lambda: good_name not in cluster.get_replica_names())
    check_symptom_absent(is_rebuilt, "the rebuild does not end")


@mark_known_bug("HANG-49")
def test_takeover_does_not_wait_for_a_pending_snapshot_without_a_quorum(start_cluster):
    cluster = start_cluster(
        **SMALL_CLUSTER | {"servers": 6, "partitions": 64}, gateways=2, rebuild_delay="1h"
    )
    start_snapshot_without_quorum(cluster)
    cluster.kill_processes("gateway-1")
    cluster.run_kobalt("volume", "detach", "disk", "--force")
    with start_command(cluster, "volume", "attach", "disk", "--gateway", "gateway-2") as command:
        check_symptom_absent(has_exited(command), "the attach waits for a chunk without a quorum")
        assert command.returncode == 0


@mark_known_bug("HANG-50")
def test_intact_block_is_read_while_a_snapshot_waits_for_the_only_good_copy(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"servers": 6, "partitions": 1})
    handle, _, _ = write_block_with_one_good_copy(cluster)
    uri = handle.get_uri()
    cluster.kill_processes("gateway-1")
    with start_command(cluster, "snapshot", "create", "disk@pending"):
        wait_until(lambda: cluster.query_json("snapshot", "list", "disk"), "it is pending")
    cluster.start_processes("gateway-1")
    outcome = try_read(wait_for_export(uri), BLOCK_BYTES)
    check_symptom_absent(outcome != "pending", "a read of an intact block waits")
