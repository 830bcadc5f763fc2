"""What a recovery from an outdated state must not bring back, issue again or destroy."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import BLOCK_BYTES, MIB, run_command, wait_until
from test_outdated_archive import (
    SETTINGS,
    export_values,
    recover_from_server,
    stop_server_without_data,
    write_blocks,
)
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, read_range, write_range

ACCEPT_LOSS = ("cluster", "accept-loss", "--confirm-data-loss")
# Their deletions exceed the 2 KiB of recent ones that a disk's record has.
OTHER_VOLUME_COUNT = 200


def list_names(cluster, *arguments):
    return [entry["name"] for entry in cluster.query_json(*arguments)]


def run_as_gateway(cluster, name, *arguments):
    config_path = cluster.directory / name / "kobalt.toml"
    return run_command(*cluster.program, "--config", config_path, *arguments, check=False)


def run_for_other_volumes(cluster, *arguments):
    def run_kobalt(index):
        cluster.run_kobalt(*(argument.format(f"other-{index}") for argument in arguments))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(run_kobalt, range(OTHER_VOLUME_COUNT)))


def lose_deletion_of_origin_snapshot(cluster):
    """Returns the stopped replicas. The blocks of `clone` are [1, 0], and of `origin` [2, 2]."""
    cluster.create_volume("origin", MIB)
    write_blocks(cluster, "origin", {0: 1})
    cluster.run_kobalt("snapshot", "create", "origin@first")
    cluster.run_kobalt("volume", "clone", "origin@first", "clone")
    cluster.wait_until_healthy()
    outdated_name = stop_server_without_data(cluster)
    cluster.run_kobalt("volume", "flatten", "clone")
    cluster.run_kobalt("snapshot", "delete", "origin@first")
    write_blocks(cluster, "origin", {0: 2, 1: 2})
    cluster.wait_until_healthy()
    return recover_from_server(cluster, outdated_name)


def test_revocations_outlast_the_recovery(start_cluster):
    """SEC-30 and SEC-60."""
    cluster = start_cluster(**SETTINGS, gateways=2, restricted_gateways=True)
    cluster.create_volume("disk", MIB)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    cluster.attach_volume("disk@first", "--gateway", "gateway-2")
    cluster.run_kobalt("token", "create", "panel")
    cluster.wait_until_healthy()
    outdated_name = stop_server_without_data(cluster)
    cluster.run_kobalt("token", "revoke", "panel")
    cluster.run_kobalt("gateway", "revoke", "gateway-2")
    cluster.kill_processes("gateway-2")
    replica_names = recover_from_server(cluster, outdated_name)
    assert list_names(cluster, "token", "list") == []
    assert not any(entry["snapshot_count"] for entry in cluster.query_json("gateway", "list"))

    cluster.try_start_processes(*replica_names, "--timeout=2s")
    wait_until(
        lambda: "is revoked" in run_as_gateway(cluster, "gateway-2", "volume", "list").stderr,
        "the later archive's revocation applies",
    )
    assert run_as_gateway(cluster, "gateway-1", "volume", "list").returncode == 0
    assert list_names(cluster, "token", "list") == []


def test_disk_is_not_erased_before_its_server_has_listed_its_copies(start_cluster):
    """DATA-227."""
    cluster = start_cluster(**SETTINGS | {"servers": 5})
    cluster.create_volume("disk", MIB)
    write_blocks(cluster, "disk", {0: 1})
    cluster.wait_until_healthy()
    leaving_name = min(cluster.get_replica_names())
    outdated_name, joining_name = set(cluster.get_names("server")) - cluster.get_replica_names()
    cluster.stop_processes(outdated_name)
    for name in (outdated_name, leaving_name):
        cluster.run_kobalt("server", "drain", name.removeprefix("server-"))
    wait_until(lambda: joining_name in cluster.get_replica_names(), "the partition has moved")
    recover_from_server(cluster, outdated_name)
    (path,) = cluster.get_disk_paths(joining_name)
    assert "since a recovery" in cluster.run_refused("disk", "erase", path)


@pytest.mark.parametrize("is_accepted_early", [False, True])
def test_deletions_outlast_any_number_of_later_ones(start_cluster, is_accepted_early):
    """DATA-228. The servers with the data have lost their archives, and start late."""
    cluster = start_cluster(**SETTINGS | {"disks": 2})
    for name in ("disk", "deleted"):
        cluster.create_volume(name, MIB)
    for value, name in enumerate(("disk@deleted", "disk@kept"), start=1):
        write_blocks(cluster, "disk", {0: value})
        cluster.run_kobalt("snapshot", "create", name)
    run_for_other_volumes(cluster, "volume", "create", "{}", "--size=1M")
    run_for_other_volumes(cluster, "snapshot", "create", "{}@first")
    cluster.wait_until_healthy()
    outdated_name = stop_server_without_data(cluster)
    cluster.run_kobalt("snapshot", "delete", "disk@deleted")
    cluster.run_kobalt("volume", "delete", "deleted")
    run_for_other_volumes(cluster, "snapshot", "delete", "{}@first")
    cluster.wait_until_healthy()
    replica_names = recover_from_server(cluster, outdated_name)
    if is_accepted_early:
        cluster.run_kobalt("volume", "accept", "disk")
    for name in replica_names:
        # The first disk has the archive.
        cluster.get_disk_paths(name)[0].unlink()
    cluster.try_start_processes(*replica_names, "--timeout=2s")
    wait_until(
        lambda: (
            list_names(cluster, "snapshot", "list", "disk") == ["kept"]
            and "deleted" not in list_names(cluster, "volume", "list")
        ),
        "the deletions are repeated",
    )
    cluster.run_kobalt("volume", "accept", "--all")
    assert list_names(cluster, "snapshot", "list", "other-0") == []


def test_deletion_log_is_not_in_the_quarantine(start_cluster, tmp_path):
    """DATA-450."""
    cluster = start_cluster(**SETTINGS | {"disks": 2})
    cluster.create_volume("disk", MIB)
    write_blocks(cluster, "disk", {0: 1})
    cluster.run_kobalt("snapshot", "create", "disk@deleted")
    run_for_other_volumes(cluster, "volume", "create", "{}", "--size=1M")
    run_for_other_volumes(cluster, "snapshot", "create", "{}@first")
    cluster.wait_until_healthy()
    outdated_name = stop_server_without_data(cluster)
    cluster.run_kobalt("snapshot", "delete", "disk@deleted")
    # These displace the first deletion from the disks' records, so only the log has it.
    run_for_other_volumes(cluster, "snapshot", "delete", "{}@first")
    cluster.wait_until_healthy()
    (tmp_path / "blocks").mkdir()
    for command in ("export-quarantine", "clear-quarantine"):
        assert "is down" in cluster.run_refused("damage", command, tmp_path / "blocks")
    assert not any((tmp_path / "blocks").iterdir())
    replica_names = recover_from_server(cluster, outdated_name)
    for name in replica_names:
        # The first disk has the archive.
        cluster.get_disk_paths(name)[0].unlink()
    cluster.try_start_processes(*replica_names, "--timeout=2s")
    wait_until(
        lambda: list_names(cluster, "snapshot", "list", "disk") == [], "the deletion is repeated"
    )


def test_deleted_snapshot_of_an_accepted_clone_does_not_return(start_cluster):
    """DATA-228."""
    cluster = start_cluster(**SETTINGS)
    replica_names = lose_deletion_of_origin_snapshot(cluster)
    cluster.run_kobalt("volume", "accept", "--all")
    # After any command the clone may have new data, so it keeps its origin.
    cluster.run_kobalt("volume", "resize", "clone", "--size=2M")
    cluster.try_start_processes(*replica_names, "--timeout=2s")
    wait_until(
        lambda: "first" not in list_names(cluster, "snapshot", "list", "origin"),
        "the deletion is repeated",
    )
    cluster.wait_until_healthy()
    assert "first" in cluster.run_refused("volume", "clone", "origin@first", "other")
    assert export_values(cluster, "origin") == [2, 2]
    assert export_values(cluster, "clone")[0] == 1
    for name in ("clone", "origin"):
        cluster.run_kobalt("volume", "delete", name)


def test_flatten_of_a_clone_that_is_accepted_early_is_repeated(start_cluster):
    """DATA-228."""
    cluster = start_cluster(**SETTINGS)
    replica_names = lose_deletion_of_origin_snapshot(cluster)
    cluster.run_kobalt("volume", "accept", "--all")
    cluster.try_start_processes(*replica_names, "--timeout=2s")
    wait_until(
        lambda: "first" not in list_names(cluster, "snapshot", "list", "origin"),
        "the deletion is repeated",
    )
    assert export_values(cluster, "clone") == [1, 0]
    assert export_values(cluster, "origin") == [2, 2]


def test_deletions_of_volumes_that_are_accepted_early_are_repeated(start_cluster):
    """DATA-228. `image` remains as the hidden origin of `kept`."""
    cluster = start_cluster(**SETTINGS)
    for name in ("disk", "image"):
        cluster.create_volume(name, MIB)
        write_blocks(cluster, name, {0: 1})
        cluster.run_kobalt("snapshot", "create", f"{name}@first")
    cluster.run_kobalt("volume", "clone", "disk@first", "clone")
    cluster.run_kobalt("volume", "clone", "image@first", "kept")
    write_blocks(cluster, "image", {1: 2})
    cluster.wait_until_healthy()
    outdated_name = stop_server_without_data(cluster)
    cluster.run_kobalt("volume", "delete", "clone")
    cluster.run_kobalt("snapshot", "delete", "disk@first")
    cluster.run_kobalt("volume", "delete", "disk")
    cluster.run_kobalt("volume", "delete", "image", "--defer")
    cluster.wait_until_healthy()
    replica_names = recover_from_server(cluster, outdated_name)
    cluster.run_kobalt("volume", "accept", "--all")
    cluster.try_start_processes(*replica_names, "--timeout=2s")
    wait_until(
        lambda: list_names(cluster, "volume", "list") == ["kept"], "the deletions are repeated"
    )
    assert export_values(cluster, "kept") == [1, 0]


def test_override_that_would_fence_running_guests_needs_its_own_option(start_cluster):
    """PROMISE-70."""
    cluster = start_cluster(servers=6, disks=1, disk_size="64M", partitions=1)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    lost_names = set(cluster.get_names("server")) - cluster.get_replica_names()
    cluster.kill_processes("monitor-1", *lost_names)
    cluster.try_start_processes("monitor-1", "--timeout=1s")
    cluster.wait_for_problem("no commit quorum.*fences every guest")
    assert "fences every guest" in cluster.run_refused("cluster", "accept-loss")
    assert "--from-outdated-archive" in cluster.run_refused(*ACCEPT_LOSS)
    write_range(handle, 0, NEW_BLOCK)
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK

    assert "unverified" in cluster.run_kobalt(*ACCEPT_LOSS, "--from-outdated-archive").stderr
    cluster.run_kobalt("volume", "accept", "--all")
    assert export_values(cluster, "disk")[0] == NEW_BLOCK[0]
