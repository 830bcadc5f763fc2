"""A confirmed recovery of etcd."""

from known_bug import check_symptom_absent, mark_known_bug, poll_until
from test_outdated_map import cluster, recover_map_from_before_move  # noqa: F401


@mark_known_bug("DATA-75", is_strict=False)
def test_moved_partition_is_readable_after_a_recovery_of_an_older_map(cluster):  # noqa: F811
    recover_map_from_before_move(cluster)
    cluster.try_start_processes(*cluster.get_names("server"), "--timeout=10s")
    check_symptom_absent(
        poll_until(lambda: cluster.get_status()["health"] == "ok"),
        "the partition stalls although every server runs with intact disks",
    )
