"""Corrupt, failed, replaced and rolled-back disks."""

import errno
import fcntl
import os
import random
import resource
import shutil

import pytest
from dev_cluster import BLOCK_BYTES, MIB, run_command, wait_until
from disk_faults import flip_bits, wipe_disks
from disk_steps import count_formats
from verified_load import connect_nbd, get_errno, read_range, write_range

VOLUME_BYTES = 64 * MIB


def corrupt_copies(cluster, name, blocks):
    """Returns the number of stored copies of `blocks` that it corrupted on one server."""
    return flip_bits(cluster.get_disk_paths(name), lambda _offset, block: block in blocks)


def get_blocks(load, offsets):
    return {bytes(load.contents[offset : offset + BLOCK_BYTES]) for offset in offsets}


def check_server_holds_everything(cluster, load):
    """Checks that server-1 of a three-server cluster has a complete copy of the volume."""
    load.finish_and_verify()
    cluster.check_replicas_identical()
    cluster.kill_processes("server-2")
    load.verify_volume()


def test_scrub_finds_and_repairs_corrupt_data(start_cluster, start_load):
    cluster = start_cluster(servers=3)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    load.stop_workers()
    offsets = range(0, VOLUME_BYTES, MIB)
    load.overwrite_blocks(offsets)
    cluster.wait_until_healthy()

    assert corrupt_copies(cluster, "server-1", get_blocks(load, offsets)) == len(offsets)
    scrub = cluster.query_json("scrub", "--wait")
    assert (scrub["corrupt_blocks"], scrub["unrepaired_blocks"]) == (len(offsets), 0)

    # The repaired copies are then the only good ones.
    for name in ("server-2", "server-3"):
        assert corrupt_copies(cluster, name, get_blocks(load, offsets)) == len(offsets)
    load.verify_volume()


def test_block_without_a_good_copy_fails_until_it_is_overwritten(start_cluster):
    cluster = start_cluster(servers=3)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    lost_block, other_block = random.randbytes(BLOCK_BYTES), random.randbytes(BLOCK_BYTES)
    write_range(handle, 0, lost_block + other_block)
    cluster.wait_until_healthy()
    for name in cluster.get_names("server"):
        assert corrupt_copies(cluster, name, {lost_block}) == 1

    assert get_errno(read_range, handle, 0, BLOCK_BYTES) == errno.EIO
    assert read_range(handle, BLOCK_BYTES, BLOCK_BYTES) == other_block
    assert cluster.query_json("scrub", "--wait")["unrepaired_blocks"] > 0
    write_range(handle, 0, other_block)
    assert read_range(handle, 0, BLOCK_BYTES) == other_block
    cluster.check_replicas_identical()


@pytest.mark.parametrize("region", ["first_block", "scattered", "metadata"])
def test_server_with_flipped_bits_is_repaired(start_cluster, start_load, region):
    cluster = start_cluster(servers=3)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    load.stop_workers()
    cluster.kill_processes("server-1")
    data_blocks = get_blocks(load, range(0, VOLUME_BYTES, BLOCK_BYTES))

    def is_selected(offset, block):
        if region == "metadata":
            # The log and the index, but not the identity of the disk.
            return offset >= 16 * BLOCK_BYTES and block not in data_blocks and any(block)
        return offset == 0 if region == "first_block" else random.random() < 0.02

    assert flip_bits(cluster.get_disk_paths("server-1"), is_selected) > 0
    load.start_workers()
    cluster.start_processes("server-1")
    cluster.wait_until_healthy()
    cluster.run_kobalt("scrub", "--wait")
    check_server_holds_everything(cluster, load)


def test_server_with_wiped_disks_is_refilled(start_cluster, start_load):
    cluster = start_cluster(servers=3)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.kill_processes("server-1")
    wipe_disks(cluster.get_disk_paths("server-1"))
    cluster.start_processes("server-1")
    check_server_holds_everything(cluster, load)


def test_server_with_disks_from_a_backup_is_refilled(start_cluster, start_load, tmp_path):
    cluster = start_cluster(servers=3)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    disk_paths = cluster.get_disk_paths("server-1")
    cluster.pause_processes("server-1")
    run_command("cp", "--sparse=always", *disk_paths, tmp_path)
    cluster.resume_processes("server-1")
    load.wait_for_progress()
    cluster.wait_until_healthy()

    cluster.kill_processes("server-1")
    for path in disk_paths:
        shutil.move(tmp_path / path.name, path)
    cluster.start_processes("server-1")
    check_server_holds_everything(cluster, load)


def test_disk_that_loses_its_contents_in_a_running_server_is_repaired(start_cluster, start_load):
    cluster = start_cluster(servers=3)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    format_count = count_formats(cluster)
    wipe_disks(cluster.get_disk_paths("server-1")[:1])
    load.wait_for_progress()
    if cluster.query_json("scrub", "--wait")["skipped_server_count"] > 0:
        cluster.wait_until_healthy()
        # The disk was offline during that scrub. Unless it was formatted, it still has its damage.
        if count_formats(cluster) == format_count:
            assert cluster.query_json("scrub", "--wait")["skipped_server_count"] == 0
    check_server_holds_everything(cluster, load)


@pytest.fixture
def memory_file():
    descriptor = os.memfd_create("disk", os.MFD_ALLOW_SEALING | os.MFD_CLOEXEC)
    yield descriptor
    os.close(descriptor)


def test_failed_disk_is_replaced_while_its_server_runs(start_cluster, start_load, memory_file):
    cluster = start_cluster(servers=3)
    disk_path = cluster.get_disk_paths("server-1")[0]
    size_bytes = disk_path.stat().st_size
    cluster.stop_processes("server-1")
    os.ftruncate(memory_file, size_bytes)
    disk_path.unlink()
    disk_path.symlink_to(f"/proc/{os.getpid()}/fd/{memory_file}")
    cluster.start_processes("server-1")
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.wait_until_healthy()
    pid = cluster.list_processes()["server-1"]["pid"]

    # Every later write and read of the file fails.
    fcntl.fcntl(memory_file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE)
    os.ftruncate(memory_file, 0)
    cluster.wait_for_problem(f"server 1: .*{disk_path.name}")
    cluster.wait_until_healthy()
    assert len(cluster.list_servers()["server-1"]["disks"]) == 1
    load.wait_for_progress()

    replacement_path = disk_path.with_suffix(".new")
    replacement_path.touch()
    os.truncate(replacement_path, size_bytes)
    replacement_path.rename(disk_path)
    wait_until(lambda: len(cluster.list_servers()["server-1"]["disks"]) == 2, "the disk is in use")
    check_server_holds_everything(cluster, load)
    assert cluster.list_processes()["server-1"]["pid"] == pid


def test_reconnects_under_a_low_descriptor_limit_return_no_wrong_data(start_cluster, start_load):
    cluster = start_cluster()
    loads = [start_load(cluster.create_and_attach_volume(16 * MIB, name)) for name in "abcd"]
    pids = [entry["pid"] for entry in cluster.list_processes().values() if entry["disks"]][:2]
    limits = resource.prlimit(pids[0], resource.RLIMIT_NOFILE)
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    cluster.kill_processes("gateway-1")
    for load in loads:
        load.stop_workers(allows_io_errors=True)
    cluster.start_processes("gateway-1")

    resource.prlimit(pids[0], resource.RLIMIT_NOFILE, limits)
    for load in loads:
        load.verify_volume()
    resource.prlimit(pids[1], resource.RLIMIT_NOFILE, limits)
    cluster.check_replicas_identical()
