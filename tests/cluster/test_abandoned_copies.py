"""What `accept-loss` gives up is kept, never merged, and never served together with the rest."""

import subprocess

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from transfer_support import import_contents, start_transfer, wait_for_failure
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    write_range,
)

ACCEPT_LOSS = ("cluster", "accept-loss", "--confirm-data-loss")


def write_old_block(cluster):
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    return handle


def wait_for_up_servers(cluster, count):
    wait_until(lambda: cluster.get_status().get("up_server_count") == count, f"{count} are up")


def test_holder_that_is_cut_off_with_two_replicas_is_fenced(start_cluster):
    cluster = start_cluster(servers=7, disks=1, partitions=1)
    handle = write_old_block(cluster)
    isolated_names = ("gateway-1", *cluster.locate_replicas(0)[:2])
    cluster.pause_processes(*isolated_names)
    wait_for_up_servers(cluster, 5)
    cluster.accept_loss()
    other_names = {*cluster.get_names("server"), *cluster.get_names("monitor")} - {*isolated_names}
    cluster.pause_processes(*other_names)
    cluster.resume_processes(*isolated_names)
    write_range(handle, 0, NEW_BLOCK)
    cluster.resume_processes(*other_names)
    for name in isolated_names[1:]:
        cluster.wait_for_problem(f"{name.replace('-', ' ')} has 1 abandoned copies")
    with pytest.raises(nbd.Error):
        read_range(handle, 0, BLOCK_BYTES)


def test_returned_copies_change_no_snapshot_and_can_be_exported(start_cluster, tmp_path):
    cluster = start_cluster(servers=7, disks=1, partitions=1, rebuild_delay="1h")
    handle = write_old_block(cluster)
    survivor, *lost_names = cluster.locate_replicas(0)
    lost_ids = sorted(name.removeprefix("server-") for name in lost_names)
    cluster.stop_processes(survivor)
    write_range(handle, 0, NEW_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@before")
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.kill_processes(*lost_names)
    cluster.try_start_processes(survivor, "--timeout=3s")
    wait_until(lambda: cluster.list_servers()[survivor]["is_up"], "the survivor is back")
    wait_for_up_servers(cluster, 5)
    error = cluster.run_refused(*ACCEPT_LOSS, "--give-up", lost_ids[0])
    assert f"--give-up {','.join(lost_ids)}" in error
    assert cluster.accept_loss()["altered_snapshot_count"] == 1
    cluster.attach_volume("disk")
    cluster.run_kobalt("snapshot", "create", "disk@after")
    snapshots = cluster.query_json("snapshot", "list", "disk")
    assert [snapshot["is_altered"] for snapshot in snapshots] == [True, False]
    export = cluster.run_kobalt("volume", "export", "disk@before", tmp_path / "before")
    assert "may have altered" in export.stderr

    cluster.try_start_processes(*lost_names, "--timeout=3s")
    cluster.wait_for_problem(f"server {lost_ids[0]} has 1 abandoned copies")
    assert cluster.get_status()["health"] == "degraded"
    assert "no partition" in cluster.run_refused(*ACCEPT_LOSS)
    assert cluster.export_contents("disk@after").startswith(OLD_BLOCK)
    cluster.run_kobalt("damage", "export-abandoned", lost_ids[0], tmp_path)
    (image_path,) = tmp_path.glob("disk.volume-*.raw")
    assert image_path.read_bytes() == NEW_BLOCK
    assert image_path.with_suffix(".ranges").read_text() == f"0 {BLOCK_BYTES} DATA\n"
    assert "exists" in cluster.run_refused("damage", "export-abandoned", lost_ids[0], tmp_path)
    assert "--confirm-data-loss" in cluster.run_refused("damage", "delete-abandoned", lost_ids[0])
    cluster.delete_abandoned_copies(*lost_names)
    cluster.wait_until_healthy()


def test_single_survivor_acknowledges_no_write(start_cluster):
    cluster = start_cluster(servers=3, disks=1, partitions=4)
    handle = write_old_block(cluster)
    cluster.kill_processes("server-2", "server-3")
    wait_for_up_servers(cluster, 1)
    cluster.wait_for_problem("no commit quorum")
    cluster.accept_loss()
    assert read_range(handle, 0, BLOCK_BYTES) == OLD_BLOCK
    cookie = start_write(handle, 0, NEW_BLOCK)
    assert not is_completed(handle, cookie, STALL_SECONDS)
    cluster.wait_for_problem("4 partitions with one member")
    cluster.run_dev("add", "--servers=1")
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)


def test_import_whose_writes_were_given_up_fails(start_cluster):
    def count_used_bytes():
        return sum(volume["used_bytes"] or 0 for volume in cluster.query_json("volume", "list"))

    cluster = start_cluster(servers=7, disks=1, partitions=1)
    with start_transfer(cluster, "import", "-", "disk", stdin=subprocess.PIPE) as process:
        process.stdin.write(b"\1" * 4 * CHUNK_BYTES)
        process.stdin.flush()
        wait_until(count_used_bytes, "the import's first write")
        cluster.kill_processes(*cluster.locate_replicas(0))
        wait_for_up_servers(cluster, 4)
        cluster.accept_loss()
        process.stdin.close()
        wait_for_failure(process)
    assert cluster.run_refused("volume", "attach", "disk")


def test_export_that_outlasts_an_accepted_loss_warns(start_cluster, tmp_path):
    cluster = start_cluster(servers=7, disks=1, partitions=1)
    import_contents(cluster, "disk", OLD_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@daily")
    cluster.kill_processes(*cluster.locate_replicas(0))
    with start_transfer(cluster, "export", "disk@daily", tmp_path / "image") as process:
        wait_until(lambda: cluster.get_status().get("stalled_volumes"), "the export waits")
        wait_for_up_servers(cluster, 4)
        cluster.accept_loss()
        assert process.wait(TIMEOUT_SECONDS) == 0
        assert b"may have altered" in process.stderr.read()
