"""What the status omits."""

from dev_cluster import MIB
from known_bug import (
    check_symptom_absent,
    create_written_volume,
    mark_known_bug,
    poll_until,
    try_read,
)
from verified_load import connect_nbd


@mark_known_bug("STATUS-25")
def test_waiting_read_of_a_snapshot_is_listed(start_cluster):
    cluster = start_cluster(servers=6, rebuild_delay="10m")
    create_written_volume(cluster, MIB)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    handle = connect_nbd(cluster.attach_volume("disk@first"))
    cluster.kill_processes(*cluster.locate_replicas(0)[:2])
    assert try_read(handle, 0, 1) == "pending"
    is_listed = poll_until(lambda: cluster.get_status().get("stalled_volumes"))
    check_symptom_absent(is_listed, "stalled_volumes is empty")
