"""Servers without a commit quorum."""

from dev_cluster import CHUNK_BYTES
from known_bug import check_symptom_absent, create_written_volume, mark_known_bug, try_read


@mark_known_bug("HANG-53")
def test_restarted_server_serves_without_a_commit_quorum(start_cluster):
    cluster = start_cluster(servers=5, disks=1, disk_size="128M", partitions=1, rebuild_delay="10m")
    handle = create_written_volume(cluster, CHUNK_BYTES)
    cluster.wait_until_healthy()
    running, restarted, _ = cluster.locate_replicas(0)
    cluster.kill_processes(*set(cluster.get_names("server")) - {running, restarted})
    cluster.stop_processes(restarted)
    cluster.try_start_processes(restarted, "--timeout", "3s")
    cluster.wait_for_problem("has started, but has not registered")
    check_symptom_absent(try_read(handle, 0) == "ok", "the read waits with two running replicas")
