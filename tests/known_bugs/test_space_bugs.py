"""Full replicas and full clusters."""

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, MIB, TIB, TIMEOUT_SECONDS
from known_bug import (
    SMALL_CLUSTER,
    check_symptom_absent,
    create_written_volume,
    mark_known_bug,
    poll_until,
    run_process,
    try_read,
    wait_for_request,
)
from test_stray_write_on_full_replicas import restart_machines, store_stray_write
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    start_write,
    wait_for_export,
    write_range,
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


def fill_cluster(cluster):
    """Writes to a new volume until a write fails with ENOSPC."""
    size_bytes = 256 * MIB
    handle = connect_nbd(cluster.create_and_attach_volume(size_bytes, "filler"))
    data = OLD_BLOCK * 16
    for offset in range(0, size_bytes, len(data)):
        outcome = wait_for_request(handle, start_write(handle, offset, data), TIMEOUT_SECONDS)
        if outcome != "ok":
            break
    assert outcome == "ENOSPC"


@mark_known_bug("HANG-150", is_strict=False)
def test_chunk_with_a_stray_write_serves_after_its_full_replicas_have_rebooted(start_cluster):
    cluster, uri = store_stray_write(start_cluster)
    restart_machines(cluster)
    outcome = try_read(wait_for_export(uri), 0)
    check_symptom_absent(outcome == "ok", f"the read of an unwritten block is {outcome}")


@mark_known_bug("HANG-18")
def test_discards_of_parts_of_shared_blocks_succeed_beyond_their_reserve(cluster):
    handle = create_written_volume(cluster, CHUNK_BYTES, written_bytes=CHUNK_BYTES)
    cluster.run_kobalt("snapshot", "create", "disk@base")
    fill_cluster(cluster)
    for offset in range(0, CHUNK_BYTES, BLOCK_BYTES):
        outcome = wait_for_request(handle, handle.aio_trim(512, offset), TIMEOUT_SECONDS)
        check_symptom_absent(outcome != "ENOSPC", f"ENOSPC at offset={offset}")


@mark_known_bug("HANG-24", is_strict=False)
def test_block_status_after_a_crash_stores_nothing_for_empty_chunks(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"servers": 4})
    uri = cluster.create_and_attach_volume(2 * TIB)
    write_range(connect_nbd(uri), 0, OLD_BLOCK)
    cluster.kill_processes("server-1", "gateway-1")
    cluster.start_processes("gateway-1")
    wait_for_export(uri).shutdown()

    def get_used_bytes():
        servers = cluster.list_servers().values()
        return sum(disk["used_bytes"] for server in servers for disk in server["disks"])

    max_used_bytes = get_used_bytes() + MIB
    with run_process("nbdinfo", "--map", "--totals", uri):
        has_grown = poll_until(lambda: get_used_bytes() > max_used_bytes, 60)
    check_symptom_absent(not has_grown, "the block status of an empty volume takes space")


@mark_known_bug("HANG-77", is_strict=False)
def test_server_with_two_disks_catches_up_on_a_full_cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"disks": 2, "partitions": 1024})
    size_bytes = 256 * CHUNK_BYTES
    shared_bytes = 16 * BLOCK_BYTES
    handle = create_written_volume(cluster, size_bytes, written_bytes=shared_bytes)
    cluster.run_kobalt("snapshot", "create", "disk@base")
    cluster.wait_until_healthy()
    cluster.stop_processes("server-3")

    def repeat_until_refused(start_request, offsets_in_chunk):
        """Ends at the first offset that fails with ENOSPC in every chunk."""
        for first_offset in offsets_in_chunk:
            offsets = range(first_offset, size_bytes, CHUNK_BYTES)
            cookies = [start_request(offset) for offset in offsets]
            outcomes = {wait_for_request(handle, cookie, TIMEOUT_SECONDS) for cookie in cookies}
            assert outcomes <= {"ok", "ENOSPC"}
            if outcomes == {"ENOSPC"}:
                return

    fill_cluster(cluster)
    repeat_until_refused(
        lambda offset: start_write(handle, offset, NEW_BLOCK * 16),
        range(shared_bytes, CHUNK_BYTES, 16 * BLOCK_BYTES),
    )
    repeat_until_refused(
        lambda offset: handle.aio_trim(512, offset), range(0, shared_bytes, BLOCK_BYTES)
    )
    cluster.start_processes("server-3")
    process = cluster.run_kobalt("wait", "--healthy", "--timeout=30s", check=False)
    check_symptom_absent(process.returncode == 0, "server-3 does not catch up")
