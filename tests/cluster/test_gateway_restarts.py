"""A gateway that restarts beside failing monitors, or with a full runtime directory."""

import os
import time
from pathlib import Path

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS, run_command, wait_until
from disk_steps import get_command_line, run_server
from test_resumption import SMALL_CLUSTER, get_generation
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    wait_for_export,
    write_range,
)

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def get_state_directory(cluster):
    return Path(cluster.read_config()["runtime_directory"], "gateway-1/state")


def overwrite_blocks(handles, previous_block, block):
    for handle in handles:
        assert read_range(handle, 0, BLOCK_BYTES) == previous_block
        write_range(handle, 0, block)


def test_volumes_keep_serving_if_the_monitor_returns_and_fails_again(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uris = [cluster.create_and_attach_volume(CHUNK_BYTES, f"disk-{index}") for index in range(50)]
    monitor_command = get_command_line(cluster, "monitor-1")
    cluster.kill_processes("monitor-1")
    blocks = [bytes([index]) * BLOCK_BYTES for index in range(7)]
    for attempt_index in range(3):
        cluster.kill_processes("gateway-1")
        cluster.try_start_processes("gateway-1")
        handles = [wait_for_export(uri) for uri in uris]
        overwrite_blocks(handles, blocks[2 * attempt_index], blocks[2 * attempt_index + 1])
        with (cluster.directory / "logs/gateway-1.log").open() as log:
            log.seek(0, os.SEEK_END)
            with run_server(monitor_command, cluster.directory / "monitor.log"):
                # The gateway opens all exports within milliseconds.
                opened_count, deadline = 0, time.monotonic() + 30
                while opened_count < len(uris) // 2 and time.monotonic() < deadline:
                    opened_count += log.read().count(": serving")
                    time.sleep(0.0005)
                time.sleep(0.002 * attempt_index)
        time.sleep(1)
        overwrite_blocks(handles, blocks[2 * attempt_index + 1], blocks[2 * attempt_index + 2])


def test_volume_serves_while_its_next_generation_waits_for_a_commit(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"servers": 5, "partitions": 1})
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    cluster.wait_until_healthy()
    generation = get_generation(cluster)
    names = set(cluster.get_names("server")) - set(cluster.locate_replicas(0)[:2])
    cluster.kill_processes("monitor-1", "gateway-1")
    cluster.try_start_processes("gateway-1")
    handle = wait_for_export(uri)
    write_range(handle, 0, OLD_BLOCK)
    with (cluster.directory / "logs/gateway-1.log").open() as log:
        log.seek(0, os.SEEK_END)
        cluster.try_start_processes("monitor-1", "--timeout=1ms")
        wait_until(lambda: ": serving" in log.read(), "the monitor has opened the export")
    cluster.pause_processes(*names)
    time.sleep(STALL_SECONDS)
    overwrite_blocks([handle], OLD_BLOCK, NEW_BLOCK)
    cluster.resume_processes(*names)
    wait_until(lambda: get_generation(cluster) > generation, "the gateway has attached again")
    overwrite_blocks([handle], NEW_BLOCK, OLD_BLOCK)


def test_volume_that_was_resized_without_its_gateway_serves_without_a_commit_quorum(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"servers": 5, "partitions": 1})
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    write_range(connect_nbd(uri), 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.kill_processes("gateway-1")
    size_bytes = 2 * CHUNK_BYTES
    with cluster.start_kobalt("volume", "resize", "disk", f"--size={size_bytes}") as resize:
        wait_until(
            lambda: cluster.query_json("volume", "info", "disk")["size_bytes"] == size_bytes,
            f"the volume has size_bytes={size_bytes}",
        )
        resize.kill()
    names = set(cluster.get_names("server")) - set(cluster.locate_replicas(0)[:2])
    cluster.kill_processes(*names)
    cluster.try_start_processes("gateway-1", "--timeout=3s")
    handle = wait_for_export(uri)
    # A monitor that answers late counts as down, and the volume then has its earlier size.
    last_offset = handle.get_size() - BLOCK_BYTES
    cookie = start_write(handle, last_offset, NEW_BLOCK)
    overwrite_blocks([handle], OLD_BLOCK, NEW_BLOCK)
    cluster.start_processes(*names)
    assert is_completed(handle, cookie, 60)
    assert read_range(handle, last_offset, BLOCK_BYTES) == NEW_BLOCK


def restart_on_full_tmpfs(cluster, copy_path, removed_pattern="none"):
    """Moves the gateway's state to a full tmpfs, which only the gateway sees. Returns its path."""
    cluster.stop_processes("gateway-1")
    directory = get_state_directory(cluster)
    script = f"""
        cp -a {directory} {copy_path}
        rm -f {copy_path}/{removed_pattern}
        mount -t tmpfs -o size=1m tmpfs {directory}
        cp -a {copy_path}/. {directory}
        head -c 1M /dev/zero >{directory}/filler || true
        "$@" || true"""
    start = (*cluster.program, "dev", "start", "--dir", cluster.directory, "--timeout=2s")
    run_command("unshare", "--mount", "sh", "-ec", script, "sh", *start)
    return Path(f"/proc/{cluster.list_processes()['gateway-1']['pid']}/root{directory.resolve()}")


@needs_root
def test_gateway_with_a_full_runtime_directory_serves(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    restart_on_full_tmpfs(cluster, tmp_path / "state")
    overwrite_blocks([wait_for_export(uri)], bytes(BLOCK_BYTES), NEW_BLOCK)


@needs_root
def test_gateway_that_cannot_save_an_export_is_reported(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    # Release 0.3.0 keeps no spare files.
    directory = restart_on_full_tmpfs(cluster, tmp_path / "state", "*.tmp")
    cluster.wait_for_problem("gateway gateway-1 cannot serve 1 volume.*No space left")
    assert cluster.get_status()["health"] == "degraded"
    (directory / "filler").unlink()
    wait_for_export(uri)
    cluster.wait_for_health("ok")


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_only_a_deleted_volume_loses_its_state_file(start_cluster, is_restarted):
    cluster = start_cluster(**SMALL_CLUSTER)
    handles = [connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES, name)) for name in "ab"]
    for name in "ab":
        cluster.run_kobalt("volume", "detach", name)
    del handles
    if is_restarted:
        cluster.stop_processes("gateway-1")
    cluster.run_kobalt("volume", "delete", "a")
    cluster.start_processes()
    expected_suffixes = [".tmp", ".volume"]
    directory = get_state_directory(cluster)
    wait_until(
        lambda: sorted(path.suffix for path in directory.glob("*.volume*")) == expected_suffixes,
        "the deleted volume's files are removed",
    )
