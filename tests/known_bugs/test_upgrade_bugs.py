"""Clusters with programs of the previous release."""

import subprocess
from pathlib import Path

from dev_cluster import CHUNK_BYTES, REPOSITORY_DIRECTORY
from known_bug import (
    HANG_SECONDS,
    accepts_connection,
    check_symptom_absent,
    create_written_volume,
    mark_known_bug,
)
from test_upgrade import CURRENT, restart_as, start_as, wait_until_finalizable
from transfer_support import import_contents
from verified_load import OLD_BLOCK


def build_previous_program():
    script = REPOSITORY_DIRECTORY / "scripts/build_previous_release.sh"
    return Path(subprocess.check_output([script], text=True).strip()) / "kobalt"


@mark_known_bug("HANG-42", is_strict=False)
def test_lost_disk_of_an_upgraded_server_is_rebuilt_under_previous_monitors(
    unstarted_cluster, start_cluster
):
    previous = build_previous_program()
    unstarted_cluster.program = [previous]
    cluster = start_cluster(servers=4, disks=2, disk_size="128M", partitions=64, rebuild_delay="5s")
    create_written_volume(cluster, 16 * CHUNK_BYTES)
    for program, name in ((CURRENT, "monitor-1"), (CURRENT, "server-3"), (previous, "monitor-1")):
        restart_as(program, cluster, name)
        cluster.wait_until_healthy()
    cluster.kill_processes("server-3")
    cluster.get_disk_paths("server-3")[0].unlink()
    start_as(CURRENT, cluster, "server-3")
    wait = cluster.run_kobalt("wait", "--healthy", f"--timeout={3 * HANG_SECONDS}s", check=False)
    check_symptom_absent(wait.returncode == 0, wait.stderr)


@mark_known_bug("DATA-82")
def test_snapshot_on_a_previous_gateway_survives_a_rename(unstarted_cluster, start_cluster):
    unstarted_cluster.program = [build_previous_program()]
    cluster = start_cluster(servers=3, disk_size="128M", partitions=64)
    cluster.program = [CURRENT]
    restart_as(CURRENT, cluster, *cluster.get_names("monitor", "server"))
    wait_until_finalizable(cluster)
    cluster.run_kobalt("cluster", "finalize-upgrade")
    import_contents(cluster, "first", OLD_BLOCK)
    cluster.run_kobalt("snapshot", "create", "first@daily")
    uri = cluster.attach_volume("first@daily")
    cluster.run_kobalt("volume", "rename", "first", "renamed")
    restart_as(CURRENT, cluster, "gateway-1")
    check_symptom_absent(accepts_connection(uri), "the snapshot is no longer attached")
