"""Clusters with programs of the previous release."""

import subprocess
import time
from pathlib import Path

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, REPOSITORY_DIRECTORY, wait_until
from gateway_support import accepts_commands
from known_bug import (
    HANG_SECONDS,
    accepts_connection,
    check_symptom_absent,
    create_written_volume,
    mark_known_bug,
)
from test_upgrade import CURRENT, restart_as, start_as, wait_until_finalizable
from transfer_support import import_contents
from verified_load import NEW_BLOCK, OLD_BLOCK, read_range, wait_for_export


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


@mark_known_bug("DATA-88", is_strict=False)
def test_attach_during_a_restart_takes_no_legacy_snapshot_address(unstarted_cluster, start_cluster):
    unstarted_cluster.program = [build_previous_program()]
    cluster = start_cluster(servers=3, disk_size="128M", partitions=64)
    for name, block in (("first", OLD_BLOCK), ("second", NEW_BLOCK)):
        import_contents(cluster, name, block)
        cluster.run_kobalt("snapshot", "create", f"{name}@daily")
    uri = cluster.attach_volume("first@daily")
    cluster.program = [CURRENT]
    restart_as(CURRENT, cluster, *cluster.get_names("monitor", "server"))
    restart_as(CURRENT, cluster, "gateway-1")
    wait_until_finalizable(cluster)
    cluster.run_kobalt("cluster", "finalize-upgrade")
    cluster.run_kobalt("volume", "rename", "first", "renamed")
    cluster.run_kobalt("volume", "rename", "second", "first")
    cluster.stop_processes("gateway-1")
    cluster.pause_processes("monitor-1")
    cluster.try_start_processes("gateway-1", "--timeout=1s")
    wait_until(lambda: accepts_commands(cluster), "the gateway listens")
    with cluster.start_kobalt("volume", "attach", "first@daily"):
        # The attach and the restoration both wait for the monitor.
        time.sleep(0.5)
        cluster.resume_processes("monitor-1")
    block = read_range(wait_for_export(uri), 0, BLOCK_BYTES)
    check_symptom_absent(block != NEW_BLOCK, "the address serves another volume's snapshot")
