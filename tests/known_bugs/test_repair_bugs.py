"""The replacement of servers, rebuilds, and the reconciliation after a client's crash."""

import collections
import random
import time

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, TIMEOUT_SECONDS, wait_until
from disk_steps import cover_first_disks
from known_bug import (
    SMALL_CLUSTER,
    check_symptom_absent,
    has_exited,
    mark_known_bug,
    needs_root,
    poll_until,
    start_command,
    try_read,
    wait_for_request,
)
from test_damaged_rebuilds import write_block_with_one_good_copy
from test_stalls import start_snapshot_without_quorum
from verified_load import NEW_BLOCK, connect_nbd, start_write, wait_for_export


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


def measure_write_latencies(handle, write_count, duration_seconds):
    """Writes random blocks at queue depth 128 up to either limit. Yields latencies in seconds."""
    generator = random.Random(write_count)
    deadline = time.monotonic() + duration_seconds
    requests = collections.deque()
    while True:
        while write_count > 0 and len(requests) < 128 and time.monotonic() < deadline:
            offset = generator.randrange(0, handle.get_size(), BLOCK_BYTES)
            requests.append((start_write(handle, offset, NEW_BLOCK), time.monotonic()))
            write_count -= 1
        if not requests:
            return
        cookie, start_time = requests.popleft()
        assert wait_for_request(handle, cookie, TIMEOUT_SECONDS) == "ok"
        yield time.monotonic() - start_time


@needs_root
@mark_known_bug("HANG-95", is_strict=False)
def test_restarted_server_votes_within_3_seconds_while_another_disk_is_slow(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"disk_size": "512M", "partitions": 64})
    with cover_first_disks(cluster, "server-2") as (disk,):
        handle = connect_nbd(cluster.create_and_attach_volume(32 * CHUNK_BYTES))
        cluster.wait_until_healthy()
        cluster.kill_processes("server-1")
        list(measure_write_latencies(handle, write_count=12_000, duration_seconds=30))
        disk.set_faults(max_delay_seconds=0.4)
        cluster.start_processes("server-1")
        for latency in measure_write_latencies(handle, write_count=100_000, duration_seconds=12):
            check_symptom_absent(latency < 3, f"a write took {latency:.1f} s")
