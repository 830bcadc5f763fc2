"""The command line of the previous release on a cluster with the formats of release 0.3.0."""

from dev_cluster import get_error
from test_upgrade import CURRENT, build_release, previous, restart_as, run_as  # noqa: F401


def test_stop_that_ends_the_commit_quorum_is_refused(unstarted_cluster, start_cluster, previous):  # noqa: F811
    unstarted_cluster.program = [build_release("0.3.0")]
    cluster = start_cluster(servers=4, disks=1, partitions=1)
    cluster.program = [CURRENT]
    restart_as(CURRENT, cluster, *cluster.get_names("monitor", "server"))
    cluster.wait_until_healthy()
    (replica_ids,) = cluster.query_json("map", "show")["partitions"]
    server_ids = {1, 2, 3, 4} - set(replica_ids[:2])
    check = run_as(previous, cluster, "server", "ok-to-stop", *server_ids, check=False)
    assert "no commit quorum" in get_error(check)
