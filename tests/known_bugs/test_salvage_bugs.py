"""`accept-loss` with the copy of a replaced server, or with a single copy."""

from dev_cluster import BLOCK_BYTES, MIB, wait_until
from known_bug import (
    SMALL_CLUSTER,
    check_symptom_absent,
    create_written_volume,
    mark_known_bug,
    needs_root,
    try_write,
)
from test_deposed_server import OPTIONS, unstarted_cluster, write_to_deposed_server  # noqa: F401
from verified_load import OLD_BLOCK, read_range

pytestmark = needs_root


@mark_known_bug("PROMISE-3", is_strict=False)
def test_write_of_an_outdated_epoch_is_not_read_after_accept_loss(start_cluster):
    cluster = start_cluster(**OPTIONS)
    *_, current = write_to_deposed_server(cluster)
    cluster.kill_processes("gateway-1", *cluster.locate_replicas(0)[:2])
    cluster.wait_for_health("unavailable")
    cluster.restore_connectivity()
    wait_until(
        lambda: sum(server["is_up"] for server in cluster.list_servers().values()) == 5,
        "the deposed server is back",
    )
    cluster.run_kobalt("cluster", "accept-loss", "--confirm-data-loss")
    check_symptom_absent(read_range(current, 0, BLOCK_BYTES) == OLD_BLOCK, "the write is read")


@mark_known_bug("PROMISE-32", is_strict=False)
def test_single_survivor_acknowledges_no_write(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    handle = create_written_volume(cluster, MIB)
    cluster.kill_processes("server-2", "server-3")
    cluster.wait_for_health("unavailable")
    cluster.wait_for_problem("no commit quorum")
    cluster.run_kobalt("cluster", "accept-loss", "--confirm-data-loss")
    check_symptom_absent(try_write(handle, 0) != "ok", "a write is acknowledged with one copy")
