"""What a client credential can do."""

from known_bug import check_symptom_absent, mark_known_bug, poll_until
from test_forged_requests import report_false_position, start_partly_upgraded_cluster
from test_upgrade import CURRENT, previous, start_as, start_previous_cluster  # noqa: F401


@mark_known_bug("SEC-5")
def test_false_position_is_ignored_before_the_upgrade_is_finalized(start_previous_cluster):  # noqa: F811
    cluster, _ = start_partly_upgraded_cluster(start_previous_cluster)
    server = cluster.list_servers()["server-1"]
    cluster.kill_processes("server-1")
    start_as(CURRENT, cluster, "server-1")
    cluster.wait_until_healthy()
    report_false_position(cluster, server)
    log_path = cluster.directory / "logs/server-1.log"
    has_failed = poll_until(lambda: "it has lost writes" in log_path.read_text())
    check_symptom_absent(not has_failed, "the server has given up an intact disk")
