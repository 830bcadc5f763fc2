"""Open bugs of snapshot exports."""

from dev_cluster import MIB
from known_bug import accepts_connection, check_symptom_absent, mark_known_bug, poll_until


@mark_known_bug("HANG-73")
def test_snapshot_is_served_under_a_new_leader_without_a_commit_quorum(start_cluster):
    cluster = start_cluster(servers=5, disks=1, partitions=16, rebuild_delay="10m")
    cluster.create_and_attach_volume(MIB)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    uri = cluster.attach_volume("disk@first")
    serving_names = cluster.locate_replicas(0)[:2]
    cluster.kill_processes("gateway-1", *(set(cluster.get_names("server")) - set(serving_names)))
    cluster.kill_processes(*cluster.get_names("monitor"))
    cluster.start_processes(*cluster.get_names("monitor"), "gateway-1")
    check_symptom_absent(poll_until(lambda: accepts_connection(uri)), "the snapshot has no socket")
