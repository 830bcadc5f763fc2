"""The command line of the previous release on a finalized cluster."""

from known_bug import check_symptom_absent, mark_known_bug
from test_upgrade import previous, run_as  # noqa: F401


@mark_known_bug("STATUS-33")
def test_loss_is_accepted_without_a_commit_quorum(start_cluster, previous):  # noqa: F811
    cluster = start_cluster(servers=3, disks=1, partitions=16)
    cluster.kill_processes("server-2", "server-3")
    cluster.wait_for_health("unavailable")
    cluster.wait_for_problem("no commit quorum")
    result = run_as(previous, cluster, "cluster", "accept-loss", "--confirm-data-loss", check=False)
    check_symptom_absent(result.returncode == 0, result.stderr)
