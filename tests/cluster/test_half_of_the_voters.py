"""Registrations while exactly half of the commit quorum's voters are down."""

from dev_cluster import BLOCK_BYTES, MIB, TIMEOUT_SECONDS
from verified_load import (
    NEW_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    write_range,
)


def test_restarted_servers_serve_with_half_of_the_voters(start_cluster, signal_number):
    cluster = start_cluster(servers=4, disks=1, disk_size="128M", partitions=1)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(handle, 0, NEW_BLOCK)
    cluster.wait_until_healthy()
    surviving_names = cluster.locate_replicas(0)[:2]
    cluster.kill_processes(*set(cluster.get_names("server")) - set(surviving_names))
    for name in surviving_names:
        cluster.wait_for_problem("no commit quorum")
        cluster.kill_processes(name, signal_number=signal_number)
        cluster.try_start_processes(name, "--timeout", "3s")
        assert is_completed(handle, start_write(handle, BLOCK_BYTES, NEW_BLOCK), TIMEOUT_SECONDS)
        assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK
