"""Clusters with programs of the previous release."""

import subprocess
from pathlib import Path

from dev_cluster import CHUNK_BYTES, REPOSITORY_DIRECTORY
from known_bug import HANG_SECONDS, check_symptom_absent, create_written_volume, mark_known_bug
from test_upgrade import CURRENT, restart_as, start_as


@mark_known_bug("HANG-42", is_strict=False)
def test_lost_disk_of_an_upgraded_server_is_rebuilt_under_previous_monitors(
    unstarted_cluster, start_cluster
):
    script = REPOSITORY_DIRECTORY / "scripts/build_previous_release.sh"
    previous = Path(subprocess.check_output([script], text=True).strip()) / "kobalt"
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
