"""A confirmed recovery of etcd."""

from known_bug import check_symptom_absent, mark_known_bug
from test_outdated_map import (
    LATEST_BLOCK,
    cluster,  # noqa: F401
    recover_from_witness,
    stop_witness_and_add_servers,
)
from verified_load import connect_nbd, write_range


@mark_known_bug("DATA-75", is_strict=False)
def test_servers_that_missed_a_lost_move_return_no_older_data(cluster):  # noqa: F811
    replaced_names = cluster.locate_replicas(0)[:2]
    former_witness = stop_witness_and_add_servers(cluster)
    for name in replaced_names:
        cluster.kill_processes(name)
        cluster.run_kobalt("server", "drain", name.removeprefix("server-"))
        cluster.wait_until_replaced(name)
    write_range(connect_nbd(cluster.attach_volume("disk")), 0, LATEST_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")
    recover_from_witness(cluster, former_witness)
    cluster.try_start_processes(*replaced_names, "--timeout=3s")
    check_symptom_absent(
        cluster.export_contents("disk").startswith(LATEST_BLOCK), "an overwritten block is read"
    )
