"""Adding, growing, draining, removing and erasing disks, by command and automatically."""

import fcntl
import os
import subprocess

import pytest
from dev_cluster import CHUNK_BYTES, MIB, TIMEOUT_SECONDS, wait_until
from disk_steps import cover_first_disks, create_blank_disk, list_disks, wait_for_disk_state
from encryption_steps import create_marked_volume
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, write_range

DISK_BYTES = 256 * MIB
VOLUME_BYTES = 64 * MIB


def is_balanced(cluster, server_id):
    disks = cluster.query_json("disk", "list", "--server", server_id)
    mean = sum(disk["used_bytes"] for disk in disks) / sum(disk["capacity_bytes"] for disk in disks)
    return all(disk["used_bytes"] / disk["capacity_bytes"] < 1.08 * mean for disk in disks)


def test_added_and_grown_disks_take_their_share(start_cluster, start_load):
    cluster = start_cluster(servers=3, disk_size=DISK_BYTES)
    load = start_load(cluster.create_and_attach_volume(DISK_BYTES))
    path = create_blank_disk(cluster.directory / "added", DISK_BYTES)
    assert cluster.query_json("disk", "add", path, "--server", 1)["state"] == "up"
    grown_path = cluster.get_disk_paths("server-2")[0]
    os.truncate(grown_path, 2 * DISK_BYTES)
    wait_until(lambda: cluster.list_servers()["server-2"]["weight"] > 600, "the weight grows")
    wait_until(lambda: list_disks(cluster)[path]["partition_count"] > 0, "the moves begin")

    load.stop_workers()
    wait_until(lambda: is_balanced(cluster, 1) and is_balanced(cluster, 2), "the disks are equal")
    wait_until(
        lambda: list_disks(cluster)[path]["partition_count"] > 20_000, "new data will be too"
    )
    cluster.kill_processes("server-1")
    cluster.start_processes("server-1")
    cluster.check_replicas_identical()
    assert list_disks(cluster)[path]["state"] == "up"
    cluster.kill_processes("server-3")
    load.verify_volume()


def test_erase_waits_until_the_disk_is_unlocked(unstarted_cluster, tmp_path):
    path = create_blank_disk(tmp_path / "disk", DISK_BYTES)
    with path.open("r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        erasure = unstarted_cluster.start_kobalt("disk", "erase", path)
        with pytest.raises(subprocess.TimeoutExpired):
            erasure.wait(0.5)
    assert erasure.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize("server_count", [3, 5])
def test_disk_is_drained_removed_and_erased(start_cluster, start_load, server_count):
    cluster = start_cluster(servers=server_count, disk_size=DISK_BYTES, partitions=256)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    path = cluster.get_disk_paths("server-1")[0]
    disk_id = list_disks(cluster)[path]["id"]
    cluster.run_kobalt("disk", "drain", disk_id)
    cluster.wait_until_healthy()
    assert list_disks(cluster)[path]["state"] == "drained"
    cluster.run_kobalt("disk", "undrain", disk_id)
    wait_until(lambda: list_disks(cluster)[path]["partition_count"] > 0, "it is used again")

    assert "in use" in cluster.run_refused("disk", "erase", path)
    cluster.run_kobalt("disk", "remove", disk_id)
    cluster.wait_until_healthy()
    assert path not in list_disks(cluster)
    cluster.run_kobalt("disk", "erase", path)
    cluster.stop_processes("server-1")
    cluster.start_processes("server-1")
    load.finish_and_verify()
    cluster.check_replicas_identical()
    assert path.read_bytes() == bytes(DISK_BYTES)


def test_disk_is_added_again_directly_after_its_removal(start_cluster):
    """HANG-400."""
    cluster = start_cluster(servers=3, disks=2, disk_size="64M", partitions=16, rebuild_delay="3s")
    create_marked_volume(cluster)
    path = cluster.get_disk_paths("server-1")[1]
    for should_restart in (False, True):
        cluster.run_kobalt("disk", "remove", list_disks(cluster)[path]["id"])
        wait_until(lambda: path not in list_disks(cluster), "the disk is removed")
        if should_restart:
            cluster.stop_processes("server-1")
            cluster.start_processes("server-1")
        cluster.run_kobalt("disk", "add", path, "--server", 1)
        wait_for_disk_state(cluster, path, "up")


def test_disk_commands_refuse_what_would_lose_data(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=16)
    cluster.create_volume("disk", MIB)
    (path,) = cluster.get_disk_paths("server-1")
    foreign_path = tmp_path / "foreign"
    foreign_path.write_bytes(b"x" * 16 * MIB)
    for expected, *arguments in [
        ("only 2 hosts", "drain", list_disks(cluster)[path]["id"]),
        ("not a disk id", "drain", "7"),
        ("no running server reports", "remove", "0123456789abcdef"),
        ("does not exist", "list", "--server", 9),
        ("absolute path", "add", "relative", "--server", 1),
        ("No such file", "add", tmp_path / "missing", "--server", 1),
        ("not a Kobalt store", "add", foreign_path, "--server", 1),
        ("in use", "add", path, "--server", 2),
        ("not a Kobalt store", "erase", foreign_path),
    ]:
        assert expected in cluster.run_refused("disk", *arguments)

    cluster.stop_processes("server-1")
    expected_contents = path.read_bytes()
    assert "may still need" in cluster.run_refused("disk", "erase", path)
    cluster.stop_processes("monitor-1")
    assert "cannot say" in cluster.run_refused("disk", "erase", path)
    assert path.read_bytes() == expected_contents


def test_dead_disk_is_rebuilt_on_all_other_servers(start_cluster, start_load):
    cluster = start_cluster(servers=6, rebuild_delay="3s", partitions=1024)
    with cover_first_disks(cluster, "server-1") as (disk,):
        load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
        before = list_disks(cluster)
        disk.set_faults(read_error_probability=1, write_error_probability=1)
        cluster.run_kobalt("scrub")
        wait_until(lambda: len(cluster.list_servers()["server-1"]["disks"]) == 1, "it is released")
        cluster.wait_until_healthy()

        gains = {
            path: entry["partition_count"] - before[path]["partition_count"]
            for path, entry in list_disks(cluster).items()
        }
        lost_count = -gains.pop(disk.path)
        assert lost_count == before[disk.path]["partition_count"]
        assert all(0 < gain < lost_count / 4 for gain in gains.values()), gains
        load.finish_and_verify()


def test_slow_disk_is_named_and_drained(start_cluster, start_load):
    cluster = start_cluster(
        servers=4, rebuild_delay="8s", partitions=256, server_argument="--throttle-disks"
    )
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    path = cluster.get_disk_paths("server-1")[0]
    path.with_suffix(".throttle").write_text("0 100000")

    cluster.wait_for_problem(f"server 1: disk {path} is slow")
    assert "would stall" in cluster.run_refused("server", "ok-to-stop", 2)
    wait_for_disk_state(cluster, path, "drained")
    load.finish_and_verify()


def test_disk_that_drops_writes_is_named_and_drained(start_cluster, start_load):
    cluster = start_cluster(servers=4, rebuild_delay="3s", partitions=256, index_cache="1M")
    with cover_first_disks(cluster, "server-1") as (disk,):
        disk.set_faults(dropped_write_probability=0.5)
        load = start_load(cluster.create_and_attach_volume(2 * VOLUME_BYTES))
        cluster.run_kobalt("scrub", "--wait")
        disk.set_faults()

        cluster.wait_for_problem(f"server 1: disk {disk.path} is drained because")
        load.finish_and_verify()


def test_unreliable_disk_that_cannot_be_drained_degrades_health_until_accepted(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=16, index_cache="1M")
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(handle, 0, OLD_BLOCK * 256)
    cluster.wait_until_healthy()
    (path,) = cluster.get_disk_paths("server-1")
    cluster.stop_processes("server-1")
    path.write_bytes(path.read_bytes().replace(OLD_BLOCK, NEW_BLOCK))
    cluster.start_processes("server-1")
    cluster.wait_until_healthy()
    cluster.run_kobalt("scrub", "--wait")
    cluster.wait_for_problem("is unreliable")
    cluster.wait_until_healthy()
    assert cluster.get_status()["health"] == "degraded"

    cluster.run_kobalt("disk", "undrain", list_disks(cluster)[path]["id"])
    wait_until(lambda: cluster.get_status()["health"] == "ok", "the health is ok")


def test_rebuild_that_does_not_fit_its_rack_uses_the_others(start_cluster, start_load):
    cluster = start_cluster(servers=6, racks=3, disks=1, disk_size=DISK_BYTES, rebuild_delay="3s")
    capacity_bytes = cluster.get_status()["capacity_bytes"]
    load = start_load(cluster.create_and_attach_volume(int(capacity_bytes / 3 * 0.55 / MIB) * MIB))
    load.stop_workers()
    cluster.wait_until_healthy()

    cluster.kill_processes("server-1")
    cluster.wait_until_replaced("server-1")
    cluster.wait_until_healthy()
    cluster.wait_for_problem("partitions have two copies in one rack")
    load.verify_volume()


def test_servers_are_drained_together_or_not_at_all(start_cluster):
    cluster = start_cluster(servers=8, racks=4, disks=1, partitions=64)
    cluster.create_volume("disk", MIB)
    assert "only 2 hosts" in cluster.run_refused("server", "drain", 1, 2, 3, 4, 5, 6)
    assert "does not exist" in cluster.run_refused("server", "remove", 1, 99)
    assert all(server["weight"] > 0 for server in cluster.list_servers().values())

    rack = cluster.list_servers()["server-1"]["rack"]
    assert len(cluster.query_json("server", "drain", "--rack", rack)["ids"]) == 2
    cluster.wait_until_healthy()
    assert len(cluster.get_replica_names()) == 6


def test_disk_drain_is_refused_if_a_server_drain_needs_its_space(start_cluster):
    cluster = start_cluster(
        servers=4, disks=2, disk_size="64M", partitions=1024, server_argument="--throttle-disks"
    )
    size_bytes = 470 * CHUNK_BYTES
    handle = connect_nbd(cluster.create_and_attach_volume(size_bytes))
    for offset in range(0, size_bytes, CHUNK_BYTES):
        write_range(handle, offset, OLD_BLOCK * 32)
    cluster.wait_until_healthy()
    paths = cluster.get_disk_paths("server-4")
    for path in paths:
        path.with_suffix(".throttle").write_text(str(MIB // 2))
    disk_id = list_disks(cluster)[paths[0]]["id"]
    cluster.run_kobalt("server", "drain", 3)
    assert "add a disk first" in cluster.run_refused("disk", "drain", disk_id)
