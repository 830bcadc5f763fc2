"""Crashes and restarts of servers and of the control plane, under verified load."""

import nbd
from dev_cluster import BLOCK_BYTES, GIB, MIB, STALL_SECONDS, TIB, TIMEOUT_SECONDS
from disk_faults import wipe_disks
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    wait_for_export,
    write_range,
)

VOLUME_BYTES = 64 * MIB


def check_read_stalls_until_started(cluster, handle, server_name):
    buffer = nbd.Buffer(BLOCK_BYTES)
    cookie = handle.aio_pread(buffer, 0)
    assert not is_completed(handle, cookie, STALL_SECONDS)
    cluster.wait_for_health("unavailable")
    cluster.start_processes(server_name)
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    assert buffer.to_bytearray() == NEW_BLOCK


def write_block_that_third_server_misses(cluster):
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.stop_processes("server-3")
    write_range(handle, 0, NEW_BLOCK)
    # A new attachment has no write left to retry.
    cluster.run_kobalt("volume", "detach", "disk")
    return connect_nbd(cluster.attach_volume("disk"))


def test_acknowledged_writes_survive_killing_every_process(start_cluster, start_load):
    cluster = start_cluster(monitors=3)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    for _ in range(2):
        cluster.kill_processes(*cluster.get_names())
        load.stop_workers(allows_io_errors=True)
        cluster.start_processes()
        load.verify_volume()
        load.start_workers()
    load.finish_and_verify()
    cluster.check_replicas_identical()


def test_data_survives_a_clean_stop_of_the_cluster(start_cluster, start_load):
    cluster = start_cluster()
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.stop_cluster()
    load.stop_workers(allows_io_errors=True)
    cluster.start_processes()
    load.verify_volume()


def test_io_continues_while_each_server_is_paused(start_cluster, start_load):
    cluster = start_cluster(servers=4)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    for name in cluster.get_names("server"):
        cluster.pause_processes(name)
        load.wait_for_progress(300)
        cluster.resume_processes(name)
    load.finish_and_verify()
    cluster.check_replicas_identical()


def test_io_continues_without_monitors_through_the_loss_of_a_server(start_cluster, start_load):
    cluster = start_cluster(monitors=3)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.kill_processes(*cluster.get_names("monitor", "etcd"))
    load.wait_for_progress()
    cluster.kill_processes("server-2")
    load.wait_for_progress()
    # The command gives up after its timeout, by which time the attachment's lease has expired.
    assert cluster.run_refused("volume", "list")
    load.finish_and_verify()

    load.start_workers()
    cluster.start_processes()
    cluster.wait_until_healthy()
    load.finish_and_verify()


def test_volume_commands_succeed_after_each_monitor_is_killed(start_cluster, start_load):
    cluster = start_cluster(servers=3, monitors=3)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    for index in (1, 2, 3):
        names = (f"monitor-{index}", f"etcd-{index}")
        cluster.kill_processes(*names)
        uri = cluster.create_and_attach_volume(MIB, f"new-{index}")
        write_range(connect_nbd(uri), 0, NEW_BLOCK)
        cluster.start_processes(*names)
    load.finish_and_verify()


def test_volume_commands_succeed_throughout_a_rolling_restart(start_cluster, start_load):
    cluster = start_cluster(servers=4)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    for name in cluster.get_names("server"):
        cluster.stop_processes(name)
        write_range(connect_nbd(cluster.create_and_attach_volume(MIB, name)), 0, NEW_BLOCK)
        cluster.run_kobalt("snapshot", "create", f"{name}@first")
        cluster.run_kobalt("volume", "resize", name, "--size", 2 * MIB)
        cluster.run_kobalt("volume", "detach", name)
        for export in (name, f"{name}@first"):
            handle = connect_nbd(cluster.attach_volume(export))
            assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK
            cluster.run_kobalt("volume", "detach", export)
        cluster.run_kobalt("snapshot", "delete", f"{name}@first")
        cluster.run_kobalt("volume", "delete", name)
        cluster.start_processes(name)
    load.finish_and_verify()
    cluster.check_replicas_identical()


def test_stale_replica_alone_answers_no_read(start_cluster):
    cluster = start_cluster(servers=3)
    handle = write_block_that_third_server_misses(cluster)
    cluster.stop_processes("server-1", "server-2")
    cluster.start_processes("server-3")
    check_read_stalls_until_started(cluster, handle, "server-1")


def test_wiped_and_stale_replicas_form_no_quorum(start_cluster):
    cluster = start_cluster(servers=3)
    handle = write_block_that_third_server_misses(cluster)
    cluster.stop_processes("server-1", "server-2")
    wipe_disks(cluster.get_disk_paths("server-2"))
    cluster.start_processes("server-2", "server-3")
    check_read_stalls_until_started(cluster, handle, "server-1")


def test_unaffected_partitions_serve_while_two_servers_are_down(start_cluster):
    cluster = start_cluster()
    uri = cluster.create_and_attach_volume(GIB)
    handle = connect_nbd(uri)
    write_range(handle, 0, NEW_BLOCK)
    stopped_names = cluster.locate_replicas(0)[:2]
    unaffected_offset = next(
        offset
        for offset in range(0, GIB, 4 * MIB)
        if not set(stopped_names) <= set(cluster.locate_replicas(offset))
    )
    cluster.kill_processes(*stopped_names)
    stalled_cookie = handle.aio_zero(BLOCK_BYTES, BLOCK_BYTES)
    write_range(handle, unaffected_offset, NEW_BLOCK)
    assert read_range(handle, unaffected_offset, BLOCK_BYTES) == NEW_BLOCK
    assert not is_completed(handle, stalled_cookie, STALL_SECONDS)
    cluster.start_processes(*stopped_names)
    assert is_completed(handle, stalled_cookie, TIMEOUT_SECONDS)


def test_offsets_and_disks_beyond_two_tebibytes_survive_a_restart(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="3T")
    uri = cluster.create_and_attach_volume(3 * TIB)
    offsets = [0, 4 * GIB - 2048, 2 * TIB - 2048, 2 * TIB + 4 * GIB, 3 * TIB - BLOCK_BYTES]
    blocks = {offset: bytes([index + 1]) * BLOCK_BYTES for index, offset in enumerate(offsets)}
    handle = connect_nbd(uri)
    for offset, block in blocks.items():
        write_range(handle, offset, block)
    cluster.kill_processes(*cluster.get_names("server", "gateway"))
    cluster.start_processes()
    handle = wait_for_export(uri)
    assert {offset: read_range(handle, offset, BLOCK_BYTES) for offset in offsets} == blocks
