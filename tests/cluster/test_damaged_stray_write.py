"""A write that was never acknowledged is damaged on the only replica that has stored it."""

import shlex
import time

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS, wait_until
from test_awaited_members import SETTINGS, check_read_waits_until, delete_position_files
from test_damaged_rebuilds import corrupt_block
from test_scrub import list_findings
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    read_range,
    start_write,
    wait_for_export,
    write_range,
)


def damage_stray_write(
    start_cluster, has_power_cut, trusts_flushes=False, offsets=(0,), size_bytes=CHUNK_BYTES
):
    """Returns the cluster and the volume's URI."""
    cluster = start_cluster(servers=3, **SETTINGS)
    if trusts_flushes:
        cluster.config_path.write_text("trust_flushes = true\n" + cluster.config_path.read_text())
    uri = cluster.create_and_attach_volume(size_bytes)
    handle = connect_nbd(uri)
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.kill_processes("server-2", "server-3")
    for offset in offsets:
        start_write(handle, offset, NEW_BLOCK)
    (path,) = cluster.get_disk_paths("server-1")
    wait_until(
        lambda: path.read_bytes().count(NEW_BLOCK) >= len(offsets), "server-1 stores the writes"
    )
    # It confirms its commit meanwhile.
    time.sleep(STALL_SECONDS)
    cluster.kill_processes("gateway-1")
    cluster.stop_processes("server-1")
    corrupt_block(cluster, ["server-1"], NEW_BLOCK)
    if has_power_cut:
        delete_position_files(cluster)
    cluster.try_start_processes("server-1", "server-2", "server-3", "gateway-1")
    return cluster, uri


def wait_for_undecided_write(cluster):
    expected = [("undecided_write", "disk", 0)]
    wait_until(lambda: list_findings(cluster) == expected, "the write is listed as undecided")


@pytest.mark.parametrize("has_power_cut", [False, True])
def test_old_block_survives_if_the_other_replicas_have_lost_nothing(start_cluster, has_power_cut):
    _, uri = damage_stray_write(start_cluster, has_power_cut, trusts_flushes=has_power_cut)
    assert read_range(wait_for_export(uri), 0, BLOCK_BYTES) == OLD_BLOCK


def test_old_block_survives_a_damaged_stray_write_and_a_power_cut(start_cluster):
    cluster, uri = damage_stray_write(start_cluster, has_power_cut=True)

    def run_named_command():
        wait_for_undecided_write(cluster)
        findings = cluster.get_status()["findings"]
        (text,) = (each["text"] for each in findings if each["kind"] == "damaged_blocks")
        assert "volume disk: 4096 bytes at offset 0" in text
        cluster.run_kobalt(*text.split("`")[1].split()[1:])

    check_read_waits_until(uri, run_named_command, OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.check_replicas_identical()


def test_accepted_loss_repairs_the_block_without_a_client(start_cluster):
    cluster, uri = damage_stray_write(start_cluster, has_power_cut=True)
    wait_for_undecided_write(cluster)
    cluster.kill_processes("gateway-1")
    cluster.run_kobalt("damage", "accept-loss", "disk", "--confirm-data-loss")
    wait_until(lambda: list_findings(cluster) == [], "no range is damaged")
    cluster.start_processes("gateway-1")
    assert read_range(wait_for_export(uri), 0, BLOCK_BYTES) == OLD_BLOCK


def test_command_in_the_status_accepts_the_loss_of_a_trashed_volume(start_cluster):
    cluster, _ = damage_stray_write(start_cluster, has_power_cut=True)
    wait_for_undecided_write(cluster)
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.run_kobalt("volume", "trash", "disk")
    findings = cluster.get_status()["findings"]
    (text,) = (each["text"] for each in findings if each["kind"] == "damaged_blocks")
    cluster.run_kobalt(*shlex.split(text.split("`")[1])[1:])
    wait_until(lambda: list_findings(cluster) == [], "no range is damaged")


def test_block_is_usable_once_it_is_overwritten(start_cluster):
    cluster, uri = damage_stray_write(start_cluster, has_power_cut=True)
    handle = wait_for_export(uri)
    wait_for_undecided_write(cluster)
    write_range(handle, 0, NEW_BLOCK)
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK
    cluster.wait_until_healthy()
    assert list_findings(cluster) == []


def test_overwrite_of_one_of_two_undecided_writes_in_a_chunk_completes(start_cluster):
    offsets = (0, 8 * BLOCK_BYTES)
    cluster, uri = damage_stray_write(start_cluster, has_power_cut=True, offsets=offsets)
    expected = [("undecided_write", "disk", offset) for offset in offsets]
    wait_until(lambda: list_findings(cluster) == expected, "both writes are listed as undecided")
    write_range(wait_for_export(uri), 0, NEW_BLOCK)


def test_other_chunks_tolerate_a_failure_beside_an_undecided_write(start_cluster):
    offsets = range(0, 256 * CHUNK_BYTES, CHUNK_BYTES)
    cluster, uri = damage_stray_write(start_cluster, has_power_cut=True, size_bytes=offsets.stop)
    wait_for_undecided_write(cluster)
    handle = connect_nbd(cluster.create_and_attach_volume(offsets.stop, "other"))
    cluster.kill_processes("server-3")
    for offset in offsets:
        write_range(handle, offset, NEW_BLOCK)
    handle = wait_for_export(uri)
    for offset in offsets[1:]:
        assert read_range(handle, offset, BLOCK_BYTES) == bytes(BLOCK_BYTES)
