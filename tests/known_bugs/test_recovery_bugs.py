"""Recovery from a wiped etcd."""

import nbd
from dev_cluster import BLOCK_BYTES, MIB, wait_until
from known_bug import check_symptom_absent, create_written_volume, mark_known_bug
from test_recovery_with_blank_server import register_blank_servers_in_wiped_etcd
from verified_load import connect_nbd, read_range


@mark_known_bug("DATA-65")
def test_snapshot_of_a_wiped_etcd_reads_no_recovered_snapshot(start_cluster):
    cluster = start_cluster(servers=7, disks=1, disk_size="128M", partitions=1, gateways=2)
    create_written_volume(cluster, MIB)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    server_names = set(cluster.get_names("server"))
    blank_names = sorted(server_names - set(cluster.locate_replicas(0)))[:3]
    cluster.kill_processes("gateway-1")
    register_blank_servers_in_wiped_etcd(cluster, *blank_names)
    cluster.create_volume("foreign", MIB)
    cluster.run_kobalt("snapshot", "create", "foreign@first")
    handle = connect_nbd(cluster.attach_volume("foreign@first", "--gateway", "gateway-2"))

    cluster.try_start_processes(*server_names.difference(blank_names), "--timeout=2s")
    cluster.wait_for_status_error("cluster recover")
    cluster.run_kobalt("cluster", "recover", "--timeout=10s", "--confirm-data-loss")
    # Until then, a blank server can answer the read.
    wait_until(
        lambda: not any(cluster.list_processes()[name]["pid"] for name in blank_names),
        "the blank servers exit",
    )
    try:
        block = read_range(handle, 0, BLOCK_BYTES)
    except nbd.Error:
        return
    check_symptom_absent(not any(block), "the export has the data of another volume")
