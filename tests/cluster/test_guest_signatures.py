"""Bytes that a guest chooses are never taken for another program's signature."""

import struct

from dev_cluster import BLOCK_BYTES, KIB, MIB, run_command
from disk_steps import count_formats
from verified_load import OLD_BLOCK, connect_nbd, read_range, write_range

# In the 33rd block of the log, where a record can have the CRC32C of a guest's block.
UFS_MAGIC_OFFSET = 256 * KIB + 1372
UFS_MAGIC = struct.pack("<I", 0x00011954)


def test_server_starts_with_the_ufs_magic_number_in_its_log(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="256M", partitions=16)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    for offset in range(0, MIB, BLOCK_BYTES):
        write_range(handle, offset, OLD_BLOCK)
    # The scrub's checkpoint makes the first blocks of the log obsolete.
    cluster.wait_until_healthy()
    cluster.run_kobalt("scrub", "--wait")
    cluster.stop_processes("server-1")
    (path,) = cluster.get_disk_paths("server-1")
    with path.open("r+b") as disk:
        disk.seek(UFS_MAGIC_OFFSET)
        disk.write(UFS_MAGIC)
    assert 'TYPE="ufs"' in run_command("blkid", "--probe", path).stdout
    format_count = count_formats(cluster)

    cluster.start_processes("server-1")
    cluster.wait_until_healthy()
    assert count_formats(cluster) == format_count
    cluster.kill_processes("server-2")
    assert read_range(handle, 0, MIB) == OLD_BLOCK * (MIB // BLOCK_BYTES)
