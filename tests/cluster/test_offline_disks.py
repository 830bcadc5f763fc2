"""Disks that are late, renamed, copied, reused or faulty for a moment lose nothing."""

import contextlib
import fcntl
import os
import struct

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, KIB, MIB, run_command, wait_until
from disk_steps import (
    count_formats,
    cover_first_disks,
    create_blank_disk,
    get_command_line,
    get_takeover_option,
    list_disks,
    run_server,
    wait_for_disk_state,
)
from test_awaited_members import delete_position_files, wait_for_give_up_command
from verified_load import connect_nbd, read_range, write_range

VOLUME_BYTES = 32 * MIB
HOLDERS = ("server-1", "server-2")
# Linux RAID metadata of version 1.0 is 8 KiB before the end of its device.
RAID_OFFSET_FROM_END = 8 * KIB


def build_raid_superblock(device_bytes):
    block = bytearray(BLOCK_BYTES)
    struct.pack_into("<II", block, 0, 0xA92B4EFC, 1)
    struct.pack_into("<Q", block, 144, (device_bytes - RAID_OFFSET_FROM_END) // 512)
    return bytes(block)


def write_file_range(path, offset_bytes, data):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), data, offset_bytes)


def get_other_address(cluster, name):
    """Each cluster has its own IP address, so no concurrent test uses the result."""
    ip_address, port = cluster.list_servers()[name]["address"].rsplit(":", 1)
    return f"{ip_address}:{int(port) + 1000}"


def test_late_and_renamed_disks_of_both_holders_return(start_cluster, start_load):
    cluster = start_cluster(servers=3, rebuild_delay="3s", partitions=256)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    load.stop_workers()
    cluster.stop_processes("server-3")
    load.overwrite_blocks(range(0, VOLUME_BYTES, CHUNK_BYTES))
    cluster.kill_processes(*HOLDERS)
    format_count = count_formats(cluster)

    with contextlib.ExitStack() as locks:
        for name in HOLDERS:
            first, second = cluster.get_disk_paths(name)
            first.rename(first.with_suffix(".renamed"))
            second.rename(first)
            first.with_suffix(".renamed").rename(second)
            fcntl.flock(locks.enter_context(second.open()), fcntl.LOCK_EX)
        cluster.start_processes("server-3", *HOLDERS)
        cluster.wait_for_problem(f"server 2: disk {second} is offline")
        cluster.wait_for_problem("server 2: .*not rebuilt, because their other replicas")
        assert cluster.get_status()["health"] == "unavailable"

    cluster.check_replicas_identical()
    load.verify_volume()
    assert count_formats(cluster) == format_count


def test_disk_that_is_missing_at_the_start_is_rebuilt_before_the_rebuild_delay(start_cluster):
    cluster = start_cluster(servers=4, disk_size="128M", partitions=64, rebuild_delay="1h")
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    data = os.urandom(VOLUME_BYTES)
    write_range(handle, 0, data)
    command_line = get_command_line(cluster, "server-1")
    cluster.stop_processes("server-1")
    cluster.get_disk_paths("server-1")[0].unlink()
    with run_server(command_line, cluster.directory / "logs/server-1.log"):
        wait_until(lambda: len(cluster.list_servers()["server-1"]["disks"]) == 1, "its release")
        cluster.check_replicas_identical()
        is_intact = read_range(handle, 0, VOLUME_BYTES) == data
    assert is_intact


@pytest.mark.parametrize(
    "faults",
    [
        {"zeroed_read_probability": 0.01},
        {"read_error_probability": 1},
        {"read_error_probability": 1, "write_error_probability": 1},
        pytest.param({"zeroed_read_probability": 1}, marks=pytest.mark.full),
    ],
    ids=["rare_zeros", "failed_reads", "failed_disk", "only_zeros"],
)
def test_passing_errors_on_two_servers_heal(start_cluster, start_load, faults):
    cluster = start_cluster(servers=3, partitions=256, index_cache="1M")
    with cover_first_disks(cluster, *HOLDERS) as disks:
        load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
        format_count = count_formats(cluster)
        for disk in disks:
            disk.set_faults(**faults)
        wait_until(lambda: all(disk.get_fault_count() >= 20 for disk in disks), "errors occur")
        for disk in disks:
            disk.set_faults()

        load.stop_workers()
        cluster.check_replicas_identical()
        load.verify_volume()
        assert count_formats(cluster) == format_count
        assert {disk["state"] for disk in list_disks(cluster).values()} == {"up"}


def test_unreadable_sector_between_superblocks_harms_nothing(start_cluster, start_load):
    cluster = start_cluster(servers=3, partitions=256)
    with cover_first_disks(cluster, *HOLDERS) as disks:
        load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
        format_count = count_formats(cluster)
        cluster.kill_processes(*HOLDERS)
        for disk in disks:
            disk.set_faults(unreadable_offsets=[10 * BLOCK_BYTES])
        cluster.start_processes(*HOLDERS)

        load.finish_and_verify()
        cluster.check_replicas_identical()
        assert count_formats(cluster) == format_count


def test_disks_with_a_flipped_bit_in_both_labels_keep_their_data(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16)
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    data = os.urandom(VOLUME_BYTES)
    write_range(handle, 0, data)
    format_count = count_formats(cluster)
    cluster.kill_processes(*HOLDERS)
    for name in HOLDERS:
        (path,) = cluster.get_disk_paths(name)
        contents = path.read_bytes()
        for offset_bytes in (3, 31 * BLOCK_BYTES + 20):
            write_file_range(path, offset_bytes, bytes([contents[offset_bytes] ^ 4]))
    cluster.start_processes(*HOLDERS)

    cluster.check_replicas_identical()
    is_intact = read_range(handle, 0, VOLUME_BYTES) == data
    assert is_intact
    assert count_formats(cluster) == format_count


def test_server_starts_without_a_disk_whose_header_is_destroyed(start_cluster, start_load):
    cluster = start_cluster(servers=3, disk_size="128M", partitions=64)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.kill_processes("server-1")
    path, intact_path = cluster.get_disk_paths("server-1")
    write_file_range(path, 0, b"x" * (32 * BLOCK_BYTES))
    expected = path.read_bytes()
    cluster.try_start_processes("server-1", "--timeout=3s")
    cluster.wait_for_problem(f"server 1: .*{path}.*not a Kobalt store")
    wait_for_disk_state(cluster, intact_path, "up")
    is_unchanged = path.read_bytes() == expected
    assert is_unchanged

    write_file_range(path, 0, bytes(32 * BLOCK_BYTES))
    load.finish_and_verify()
    cluster.check_replicas_identical()


@pytest.mark.parametrize(
    ("command", "expected_error"),
    [(("server", "ok-to-stop", 2), "would stall"), (("wait", "--healthy", "--timeout=6s"), "6s")],
    ids=["ok_to_stop", "wait_healthy"],
)
def test_idle_disk_that_has_just_hung_is_not_counted(start_cluster, command, expected_error):
    cluster = start_cluster(servers=3, partitions=64)
    with cover_first_disks(cluster, "server-1") as (disk,):
        cluster.wait_until_healthy()
        disk.set_faults(is_hung=True)
        assert expected_error in cluster.run_refused(*command)
        disk.set_faults()
        cluster.wait_until_healthy()
        cluster.run_kobalt("server", "ok-to-stop", 2)


def test_hung_disk_is_named_and_returns(start_cluster, start_load):
    cluster = start_cluster(servers=3, partitions=256)
    with cover_first_disks(cluster, "server-1") as (disk,):
        load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
        format_count = count_formats(cluster)
        disk.set_faults(is_hung=True)
        wait_for_disk_state(cluster, disk.path, "offline")
        assert "would stall" in cluster.run_refused("server", "ok-to-stop", 2)
        assert list_disks(cluster)[cluster.get_disk_paths("server-1")[1]]["state"] == "up"
        load.wait_for_progress()

        disk.set_faults()
        load.finish_and_verify()
        cluster.check_replicas_identical()
        assert count_formats(cluster) == format_count


def test_server_from_copied_disks_displaces_nothing(start_cluster, start_load, tmp_path):
    cluster = start_cluster(servers=3, partitions=256)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    load.stop_workers()
    cluster.wait_until_healthy()
    arguments = get_command_line(cluster, "server-1")
    address = cluster.list_servers()["server-1"]["address"]
    cluster.pause_processes("server-1")
    for path in cluster.get_disk_paths("server-1"):
        run_command("cp", "--sparse=always", path, tmp_path)
        arguments[arguments.index(str(path))] = tmp_path / path.name
    cluster.resume_processes("server-1")
    arguments[arguments.index("--address") + 1] = get_other_address(cluster, "server-1")
    arguments[arguments.index("--http-address") + 1] = "off"

    log_path = tmp_path / "clone.log"
    with run_server(arguments, log_path) as clone:
        wait_until(lambda: f"by the server at {address}" in log_path.read_text(), "it is refused")
        cluster.wait_until_healthy()
        cluster.stop_processes("server-1")
        wait_until(lambda: clone.poll() == 1, "the copy gives up")
    assert "outdated copy" in log_path.read_text()
    assert "formatting" not in log_path.read_text()

    format_count = count_formats(cluster)
    cluster.start_processes("server-1")
    cluster.check_replicas_identical()
    assert count_formats(cluster) == format_count


@pytest.mark.parametrize("is_stop_clean", [True, False], ids=["stopped", "killed"])
def test_disks_move_to_another_chassis(start_cluster, start_load, tmp_path, is_stop_clean):
    cluster = start_cluster(servers=3, partitions=256)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    arguments = get_command_line(cluster, "server-1")
    address = get_other_address(cluster, "server-1")
    arguments[arguments.index("--address") + 1] = address
    arguments[arguments.index("--host") + 1] = "new-chassis"
    if is_stop_clean:
        cluster.stop_processes("server-1")
    else:
        cluster.kill_processes("server-1")
        assert "--previous-machine-is-off" in run_command(*arguments, check=False).stderr
        arguments.append(get_takeover_option(cluster, "server-1"))

    with run_server(arguments, tmp_path / "moved.log"):
        wait_until(lambda: cluster.list_servers()["server-1"]["address"] == address, "it registers")
        load.finish_and_verify()
        cluster.check_replicas_identical()
    assert "formatting" not in (tmp_path / "moved.log").read_text()


def test_server_that_is_stopped_during_its_recovery_moves(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=16)
    arguments = get_command_line(cluster, "server-1")
    arguments[arguments.index("--address") + 1] = get_other_address(cluster, "server-1")
    # A copy waits only while a volume's holder may have lost a write.
    cluster.create_and_attach_volume(VOLUME_BYTES)
    cluster.kill_processes("server-1", "server-2", "gateway-1")
    delete_position_files(cluster)
    cluster.try_start_processes("server-1", "--timeout=1s")
    wait_for_give_up_command(cluster)
    cluster.stop_processes("server-1")

    log_path = tmp_path / "moved.log"
    with run_server(arguments, log_path):
        wait_until(lambda: "recovering=true" in log_path.read_text(), "it continues its recovery")
        cluster.start_processes("server-2", "gateway-1")
        cluster.wait_until_healthy()


def test_truncated_file_is_not_formatted_at_a_smaller_size(start_cluster, start_load):
    cluster = start_cluster(servers=4, disk_size="128M", partitions=16, rebuild_delay="3s")
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    path = cluster.get_disk_paths("server-1")[0]
    format_count = count_formats(cluster)
    cluster.pause_processes("server-1")
    os.truncate(path, 0)
    os.truncate(path, 64 * MIB)
    cluster.resume_processes("server-1")
    cluster.wait_for_problem("the file was truncated")
    assert count_formats(cluster) == format_count

    os.truncate(path, 128 * MIB)
    wait_for_disk_state(cluster, path, "up")
    load.finish_and_verify()


def test_repartitioned_disk_with_old_label_is_left_unchanged(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=16)
    (path,) = cluster.get_disk_paths("server-3")
    cluster.stop_processes("server-3")
    partition_entry = struct.pack("<B3xB3xII", 0, 0x83, 2048, 100_000)
    write_file_range(path, 446, partition_entry.ljust(64, b"\0") + b"\x55\xaa")
    expected = path.read_bytes()

    assert "partition table" in cluster.try_start_processes("server-3")
    assert path.read_bytes() == expected


def test_raid_member_at_path_of_dead_disk_is_not_formatted(start_cluster, start_load):
    cluster = start_cluster(servers=3, disk_size="128M", partitions=16)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    path = cluster.get_disk_paths("server-1")[0]
    cluster.stop_processes("server-1")
    os.truncate(path, 0)
    cluster.start_processes("server-1")
    wait_until(lambda: len(cluster.list_servers()["server-1"]["disks"]) == 1, "it is released")

    member = create_blank_disk(path.with_suffix(".raid"), 64 * MIB)
    write_file_range(member, 64 * MIB - RAID_OFFSET_FROM_END, build_raid_superblock(64 * MIB))
    expected = member.read_bytes()
    member.rename(path)
    cluster.wait_for_problem("linux_raid_member")
    assert "linux_raid_member" in cluster.run_refused("disk", "add", path, "--server", 1)
    assert path.read_bytes() == expected
    load.finish_and_verify()


def test_guest_cannot_put_a_raid_superblock_at_the_end_of_a_disk(start_cluster):
    # At this size, the data area of format 1 ends with the device.
    disk_bytes = 64 * MIB + 136 * KIB
    cluster = start_cluster(servers=3, disks=1, disk_size=str(disk_bytes), partitions=16)
    handle = connect_nbd(cluster.create_and_attach_volume(40 * MIB))
    blocks = build_raid_superblock(disk_bytes) * (MIB // BLOCK_BYTES)
    # Overwrites go to free space, so they reach every block of the data area.
    for offset in [*range(0, 40 * MIB, MIB)] * 4:
        write_range(handle, offset, blocks)
    cluster.wait_until_healthy()

    for name in cluster.get_names("server"):
        probe = run_command("blkid", "--probe", *cluster.get_disk_paths(name), check=False)
        assert probe.stdout == ""
