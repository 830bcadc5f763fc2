"""A cluster whose upgrade from the previous release is not finalized."""

from dev_cluster import MIB
from known_bug import check_symptom_absent, mark_known_bug, try_read
from test_recovery_with_blank_server import found_second_cluster
from test_upgrade import CURRENT, previous, restart_as, start_previous_cluster  # noqa: F401
from verified_load import NEW_BLOCK, connect_nbd, wait_for_export, write_range

# Enough to reach the gateway's thread that has the second cluster's map.
VOLUME_COUNT = 9


@mark_known_bug("HANG-193", is_strict=False)
def test_gateway_of_a_second_cluster_serves_the_recovered_one(
    start_previous_cluster,  # noqa: F811
    monkeypatch,
):
    monkeypatch.delenv("KOBALT_FIXED_VOLUME_IDS")
    cluster = start_previous_cluster(servers=7, disks=1, disk_size="128M", partitions=1)
    cluster.program = [CURRENT]
    restart_as(CURRENT, cluster, "monitor-1")
    names = [f"disk-{index}" for index in range(VOLUME_COUNT)]
    for name in names:
        cluster.create_volume(name, MIB)
    cluster.wait_until_healthy()
    server_names = set(cluster.get_names("server"))
    blank_names = sorted(server_names - cluster.get_replica_names())[:3]
    cluster.kill_processes("gateway-1")
    found_second_cluster(cluster, *blank_names)
    cluster.try_start_processes("gateway-1")
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB, "foreign")), 0, NEW_BLOCK)
    cluster.try_start_processes(*server_names.difference(blank_names), "--timeout=2s")
    cluster.wait_for_status_error("cluster recover")
    cluster.run_kobalt("cluster", "recover", "--timeout=10s", "--confirm-data-loss")

    for name in names:
        attach = cluster.run_kobalt("volume", "attach", name, check=False)
        check_symptom_absent(attach.returncode == 0, attach.stderr)
        outcome = try_read(wait_for_export(attach.stdout.strip()), 0)
        check_symptom_absent(outcome == "ok", f"the read of {name} is {outcome}")
