"""A recovery from an archive that lacks later changes of the catalog."""

import shutil
import signal
import subprocess
import time
from functools import partial

import pytest
from dev_cluster import BLOCK_BYTES, MIB, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from transfer_support import (
    check_contents,
    import_contents,
    start_transfer,
    wait_until_attached,
    write_volume,
)
from verified_load import OLD_BLOCK, connect_nbd, read_range, write_range

CONFIRMED_RECOVERY = ("cluster", "recover", "--timeout=5s", "--confirm-data-loss")
SETTINGS = {"servers": 4, "disks": 1, "disk_size": "64M", "partitions": 1}


def write_blocks(cluster, name, values_by_index):
    handle = connect_nbd(cluster.attach_volume(name))
    for index, value in values_by_index.items():
        write_range(handle, index * BLOCK_BYTES, bytes([value]) * BLOCK_BYTES)
    handle.shutdown()
    cluster.run_kobalt("volume", "detach", name)


def export_values(cluster, name):
    return list(cluster.export_contents(name)[: 2 * BLOCK_BYTES : BLOCK_BYTES])


def list_finding_kinds(cluster):
    return {finding["kind"] for finding in cluster.get_status().get("findings", [])}


def stop_server_without_data(cluster):
    """Returns its name. It keeps the present state as its archive."""
    (name,) = set(cluster.get_names("server")) - cluster.get_replica_names()
    time.sleep(STALL_SECONDS)
    cluster.stop_processes(name)
    return name


def recover_from_server(cluster, outdated_name):
    """Returns the other servers, which are stopped, and have the data and later archives."""
    replica_names = set(cluster.get_names("server")) - {outdated_name}
    cluster.kill_processes("etcd-1", "monitor-1", *replica_names)
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1", outdated_name, "--timeout=2s")
    cluster.wait_for_status_error("cluster recover")
    assert "--from-outdated-archive" in cluster.run_refused(*CONFIRMED_RECOVERY)
    assert cluster.query_json(*CONFIRMED_RECOVERY, "--from-outdated-archive")["may_be_outdated"]
    return replica_names


def accept_later_archive(cluster, replica_names):
    """Requires a volume named `later` that only the later archive has."""
    cluster.try_start_processes(*replica_names, "--timeout=2s")
    wait_until(lambda: "later" in cluster.run_kobalt("volume", "list").stdout, "it is adopted")
    cluster.run_kobalt("volume", "accept", "--all")
    cluster.wait_until_healthy()


@pytest.fixture
def recovered(start_cluster):
    """Returns the cluster and its stopped servers. It has lost a rollback, a volume and a clone."""
    cluster = start_cluster(**SETTINGS)
    cluster.create_volume("disk", MIB)
    for value, name in enumerate(("disk@first", "disk@second"), start=1):
        write_blocks(cluster, "disk", {0: value, 1: value})
        cluster.run_kobalt("snapshot", "create", name)
    cluster.wait_until_healthy()
    outdated_name = stop_server_without_data(cluster)
    cluster.run_kobalt("snapshot", "rollback", "disk@first")
    write_blocks(cluster, "disk", {1: 3})
    cluster.create_volume("later", MIB)
    write_blocks(cluster, "later", {0: 4})
    cluster.run_kobalt("volume", "clone", "disk@second", "clone")
    return cluster, recover_from_server(cluster, outdated_name)


def test_later_archive_restores_the_lost_records(recovered):
    cluster, replica_names = recovered
    for arguments in (
        ("volume", "attach", "disk"),
        ("volume", "attach", "disk@first"),
        ("volume", "clone", "disk@first", "other"),
        ("snapshot", "delete", "disk@first"),
    ):
        assert "volume accept" in cluster.run_refused(*arguments)
    cluster.try_start_processes(*replica_names, "--timeout=2s")
    wait_until(lambda: len(cluster.query_json("volume", "list")) == 3, "the volumes return")
    assert "unverified_volumes" in list_finding_kinds(cluster)
    assert "volume accept disk" in cluster.run_refused("volume", "accept", "clone")
    assert cluster.query_json("volume", "accept", "disk")["accepted_count"] == 1
    assert cluster.query_json("volume", "accept", "--all")["accepted_count"] == 2
    assert export_values(cluster, "disk") == [1, 3]
    assert export_values(cluster, "later") == [4, 0]
    assert export_values(cluster, "clone") == [2, 2]
    assert "1 clone" in cluster.run_refused("snapshot", "delete", "disk@second")
    cluster.wait_until_healthy()


def test_later_volume_is_renamed_if_its_name_was_reused(recovered):
    cluster, replica_names = recovered
    cluster.create_volume("later", MIB)
    cluster.try_start_processes(*replica_names, "--timeout=2s")
    wait_until(lambda: len(cluster.query_json("volume", "list")) == 4, "the volumes return")
    cluster.run_kobalt("volume", "accept", "--all")
    assert export_values(cluster, "recovered-2-0") == [4, 0]
    assert export_values(cluster, "later") == [0, 0]


@pytest.mark.parametrize("is_accepted_early", [False, True])
def test_import_that_is_open_in_the_archive_loses_no_later_write(start_cluster, is_accepted_early):
    cluster = start_cluster(**SETTINGS)
    monday, tuesday = (bytes([value]) * 4 * MIB for value in (1, 2))
    for name in ("source", "disk"):
        import_contents(cluster, name, monday)
        cluster.run_kobalt("snapshot", "create", f"{name}@monday")
    write_volume(cluster, "source", 0, tuesday)
    cluster.run_kobalt("snapshot", "create", "source@tuesday")
    path = cluster.directory / "tuesday.delta"
    cluster.run_kobalt("volume", "export", "source@tuesday", path, "--since", "monday")
    cluster.run_kobalt("volume", "limit", "disk", "--bandwidth", "1M")
    with start_transfer(cluster, "import", path, "disk") as process:
        wait_until(
            lambda: "incomplete" in cluster.run_refused("snapshot", "create", "disk@monday"),
            "the import has begun",
        )
        process.send_signal(signal.SIGSTOP)
        cluster.run_kobalt("volume", "limit", "disk", "--bandwidth", 0, "--timeout=1s", check=False)
        outdated_name = stop_server_without_data(cluster)
        process.send_signal(signal.SIGCONT)
        assert process.wait(TIMEOUT_SECONDS) == 0
    write_blocks(cluster, "disk", {1: 3})
    cluster.create_volume("later", MIB)
    replica_names = recover_from_server(cluster, outdated_name)
    if is_accepted_early:
        cluster.run_kobalt("volume", "accept", "--all")
    accept_later_archive(cluster, replica_names)
    if is_accepted_early:
        # Nothing shows whether the import has completed, so the operator selects the content.
        assert "is incomplete" in cluster.run_refused("volume", "attach", "disk")
        check_contents(cluster, "disk@kobalt-incomplete-import", monday)
        cluster.run_kobalt("snapshot", "delete", "disk@kobalt-incomplete-import")
    else:
        check_contents(cluster, "disk@tuesday", tuesday)
    assert export_values(cluster, "disk") == [2, 3]


def test_pending_import_marker_can_be_used(start_cluster):
    """A recovery leaves one if the archive ends before the importer has settled the base."""
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=1)
    names = ("exported", "restored", "cloned", "attached")
    markers = [f"{name}@kobalt-incomplete-import" for name in names]
    for name in names:
        write_range(connect_nbd(cluster.create_and_attach_volume(MIB, name)), 0, OLD_BLOCK)
    cluster.kill_processes("gateway-1")
    for name, marker in zip(names, markers, strict=True):
        with cluster.start_kobalt("snapshot", "create", marker) as process:
            wait_until(partial(cluster.query_json, "snapshot", "list", name), "it is pending")
            process.kill()
        cluster.run_kobalt("volume", "detach", name, "--force")
        assert not cluster.query_json("snapshot", "list", name)[0]["is_ready"]
    cluster.start_processes("gateway-1")
    assert "is incomplete" in cluster.run_refused("volume", "attach", "exported")
    cluster.run_kobalt("snapshot", "rollback", markers[1])
    cluster.run_kobalt("snapshot", "delete", markers[1])
    cluster.run_kobalt("volume", "clone", markers[2], "clone")
    for name in (markers[0], "restored", "clone"):
        assert cluster.export_contents(name)[:BLOCK_BYTES] == OLD_BLOCK
    assert read_range(connect_nbd(cluster.attach_volume(markers[3])), 0, BLOCK_BYTES) == OLD_BLOCK


@pytest.mark.parametrize("keeps_content", [False, True])
def test_volume_whose_first_import_is_open_in_the_archive_can_be_kept(start_cluster, keeps_content):
    cluster = start_cluster(**SETTINGS)
    with start_transfer(cluster, "import", "-", "disk", stdin=subprocess.PIPE) as process:
        process.stdin.write(b"\1" * 8 * MIB)
        process.stdin.flush()
        wait_until_attached(cluster, "disk")
        outdated_name = stop_server_without_data(cluster)
        process.stdin.close()
        assert process.wait(TIMEOUT_SECONDS) == 0
    cluster.run_kobalt("snapshot", "create", "disk@imported")
    write_blocks(cluster, "disk", {1: 2})
    cluster.create_volume("later", MIB)
    replica_names = recover_from_server(cluster, outdated_name)
    cluster.run_kobalt("volume", "accept", "--all")
    accept_later_archive(cluster, replica_names)
    assert "is incomplete" in cluster.run_refused("volume", "attach", "disk")
    if not keeps_content:
        cluster.run_kobalt("snapshot", "rollback", "disk@kobalt-incomplete-import")
    cluster.run_kobalt("snapshot", "delete", "disk@kobalt-incomplete-import")
    write_blocks(cluster, "disk", {0: 3})
    assert export_values(cluster, "disk") == [3, 2 if keeps_content else 0]


def test_snapshot_group_that_is_open_in_the_archive_changes_no_later_snapshot(start_cluster):
    cluster = start_cluster(**SETTINGS)
    for name in ("disk", "other"):
        cluster.create_volume(name, MIB)
    write_blocks(cluster, "disk", {0: 1, 1: 1})
    cluster.attach_volume("disk")
    cluster.pause_processes("gateway-1")
    with cluster.start_kobalt("snapshot", "create", "disk@group", "other@group") as process:
        wait_until(lambda: cluster.query_json("snapshot", "list", "disk"), "the group is open")
        outdated_name = stop_server_without_data(cluster)
        cluster.resume_processes("gateway-1")
        assert process.wait(TIMEOUT_SECONDS) == 0
    cluster.run_kobalt("volume", "detach", "disk")
    write_blocks(cluster, "disk", {0: 2})
    cluster.run_kobalt("snapshot", "create", "disk@second")
    write_blocks(cluster, "disk", {1: 3})
    cluster.create_volume("later", MIB)
    accept_later_archive(cluster, recover_from_server(cluster, outdated_name))
    contents = [export_values(cluster, name) for name in ("disk@group", "disk@second", "disk")]
    assert contents == [[1, 1], [2, 1], [2, 3]]
