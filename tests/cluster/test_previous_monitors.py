"""An upgraded server's lost disk, under monitors of the previous release."""

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES
from test_upgrade import CURRENT, previous, start_as, start_previous_cluster  # noqa: F401
from verified_load import OLD_BLOCK, connect_nbd, read_range, write_range

OFFSETS = range(0, 16 * CHUNK_BYTES, CHUNK_BYTES)


def test_lost_disk_is_rebuilt_under_previous_monitors(start_previous_cluster):  # noqa: F811
    cluster = start_previous_cluster(servers=3, disks=2, monitors=1)
    handle = connect_nbd(cluster.create_and_attach_volume(OFFSETS.stop))
    for offset in OFFSETS:
        write_range(handle, offset, OLD_BLOCK)
    cluster.stop_processes("server-1")
    cluster.get_disk_paths("server-1")[0].unlink()
    start_as(CURRENT, cluster, "server-1")
    cluster.run_kobalt("wait", "--healthy", "--timeout=120s")

    cluster.kill_processes("server-2")
    for offset in OFFSETS:
        assert read_range(handle, offset, BLOCK_BYTES) == OLD_BLOCK
