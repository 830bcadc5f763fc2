"""Waits for a dead server that may have the only copy of a write. See journal/writes-at-risk.md."""

import pytest
from dev_cluster import CHUNK_BYTES
from known_bug import (
    SMALL_CLUSTER,
    check_symptom_absent,
    create_written_volume,
    mark_known_bug,
    try_read,
)
from test_awaited_members import delete_position_files
from verified_load import wait_for_export


@mark_known_bug("HANG-253")
@pytest.mark.parametrize("is_shutdown", [False, True], ids=["power_cut", "shutdown"])
def test_attached_volume_serves_after_a_restart_without_one_server(start_cluster, is_shutdown):
    cluster = start_cluster(**SMALL_CLUSTER)
    create_written_volume(cluster, CHUNK_BYTES).shutdown()
    uri = cluster.attach_volume("disk", "--may-exist")
    cluster.wait_until_healthy()
    end_processes = cluster.stop_processes if is_shutdown else cluster.kill_processes
    end_processes("monitor-1")
    end_processes("gateway-1", *cluster.get_names("server"))
    delete_position_files(cluster)
    cluster.try_start_processes("monitor-1", "server-1", "server-2", "gateway-1")
    outcome = try_read(wait_for_export(uri), 0)
    check_symptom_absent(outcome == "ok", f"the read with two running replicas is {outcome}")
