"""A confirmed recovery from a state that predates the moves of partitions."""

import contextlib
import fcntl
import shutil

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, MIB, wait_until
from verified_load import NEW_BLOCK, connect_nbd, write_range

OPTIONS = {"disks": 1, "disk_size": "64M", "partitions": 1}
TARGET_NAMES = ("server-5", "server-6")
LATEST_BLOCK = b"l" * BLOCK_BYTES


def drain_servers(cluster, names):
    cluster.run_kobalt("server", "drain", *(name.removeprefix("server-") for name in names))

    def are_copies_deleted():
        servers = cluster.list_servers()
        return not any(
            servers[name]["partition_count"] or servers[name]["retained_copy_count"]
            for name in names
        )

    wait_until(are_copies_deleted, f"{names} have deleted their copies")


def restart_with_wiped_etcd(cluster, server_name, restarts_server):
    """Leaves only one server running."""
    processes = cluster.list_processes()
    names = [name for name in cluster.get_names("server") if restarts_server or name != server_name]
    cluster.kill_processes(
        "etcd-1", "monitor-1", *(name for name in names if processes[name]["pid"])
    )
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1", server_name, "--timeout=3s")
    cluster.wait_for_status_error("cluster recover")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**OPTIONS, servers=4)
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, NEW_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.wait_until_healthy()
    return cluster


@pytest.mark.parametrize("restarts_server", [False, True])
def test_archive_that_predates_a_move_is_refused(cluster, restarts_server):
    # A drained server is no witness, so its archive stays that from before the move.
    former_witness = cluster.locate_replicas(0)[0]
    cluster.stop_processes(former_witness)
    cluster.run_kobalt("server", "drain", former_witness.removeprefix("server-"))
    wait_until(lambda: former_witness not in cluster.locate_replicas(0), "the move is committed")
    cluster.start_processes(former_witness)
    drain_servers(cluster, [former_witness])
    restart_with_wiped_etcd(cluster, former_witness, restarts_server)
    arguments = ("cluster", "recover", "--timeout=4s", "--confirm-data-loss")
    wait_until(lambda: "--from-outdated-archive" in cluster.run_refused(*arguments), "the refusal")

    cluster.try_start_processes(*cluster.get_names("server"), "--timeout=3s")
    cluster.run_kobalt("cluster", "recover")
    assert cluster.export_contents("disk")[:BLOCK_BYTES] == NEW_BLOCK


def stop_witness_and_add_servers(cluster):
    """Returns the witness, which is no replica, and whose archive lacks the two new servers."""
    (former_witness,) = set(cluster.get_names("server")) - set(cluster.locate_replicas(0))
    cluster.stop_processes(former_witness)
    cluster.run_dev("add", "--servers=2")
    return former_witness


def recover_from_witness(cluster, former_witness):
    restart_with_wiped_etcd(cluster, former_witness, restarts_server=False)
    cluster.run_kobalt(
        "cluster", "recover", "--timeout=10s", "--confirm-data-loss", "--from-outdated-archive"
    )
    cluster.run_kobalt("volume", "accept", "--all")


def wait_until_awaited(cluster, *names):
    for name in names:
        cluster.wait_for_problem(f"{name.replace('-', ' ')} has not confirmed 1 partitions")
    assert "is unconfirmed since a recovery" in cluster.run_kobalt("status", check=False).stdout


def test_servers_that_missed_a_lost_move_return_no_older_data(cluster):
    *replaced_names, remaining = cluster.locate_replicas(0)
    former_witness = stop_witness_and_add_servers(cluster)
    for name in replaced_names:
        cluster.kill_processes(name)
        cluster.run_kobalt("server", "drain", name.removeprefix("server-"))
        cluster.wait_until_replaced(name)
    write_range(connect_nbd(cluster.attach_volume("disk")), 0, LATEST_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")
    recover_from_witness(cluster, former_witness)
    cluster.try_start_processes(*replaced_names, "--timeout=3s")
    wait_until_awaited(cluster, remaining)
    cluster.try_start_processes("server-5", "server-6", "--timeout=3s")
    assert cluster.export_contents("disk")[:BLOCK_BYTES] == LATEST_BLOCK


def test_copy_that_was_retained_after_a_lost_move_does_not_vote(cluster):
    retaining, outdated, current = cluster.locate_replicas(0)
    former_witness = stop_witness_and_add_servers(cluster)
    # After a clean stop and a start, its disk would fail the recovered state's rollback check.
    cluster.kill_processes(retaining)
    cluster.run_kobalt("server", "drain", retaining.removeprefix("server-"))
    cluster.wait_until_replaced(retaining)
    # A retained copy is not deleted while a replica is down.
    cluster.stop_processes(outdated)
    cluster.try_start_processes(retaining, "--timeout=3s")
    wait_until(lambda: cluster.get_status().get("up_server_count") == 4, f"{retaining} is up")
    write_range(connect_nbd(cluster.attach_volume("disk")), 0, LATEST_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.stop_processes(retaining)
    recover_from_witness(cluster, former_witness)

    cluster.try_start_processes(retaining, outdated, "--timeout=3s")
    wait_until_awaited(cluster, current)
    cluster.try_start_processes(current, "--timeout=3s")
    assert cluster.export_contents("disk")[:BLOCK_BYTES] == LATEST_BLOCK


def lose_move_to_new_servers(cluster):
    """Leaves LATEST_BLOCK only on servers 5 and 6, which are down and not in the archive."""
    *drained_names, outdated = cluster.locate_replicas(0)
    former_witness = stop_witness_and_add_servers(cluster)
    drain_servers(cluster, drained_names)
    handle = connect_nbd(cluster.attach_volume("disk"))
    cluster.stop_processes(outdated)
    write_range(handle, 0, LATEST_BLOCK)
    recover_from_witness(cluster, former_witness)

    cluster.try_start_processes(*drained_names, outdated, "--timeout=3s")
    wait_until_awaited(cluster, *TARGET_NAMES)


def test_lost_move_is_restored_when_its_targets_return(cluster):
    lose_move_to_new_servers(cluster)
    cluster.try_start_processes(*TARGET_NAMES, "--timeout=3s")
    assert cluster.export_contents("disk")[:BLOCK_BYTES] == LATEST_BLOCK
    cluster.check_replicas_identical()


def test_removal_preserves_the_copies_of_a_lost_move(cluster):
    lose_move_to_new_servers(cluster)
    cluster.try_start_processes(*TARGET_NAMES, "--timeout=3s")
    for server_id in (5, 6):
        cluster.run_kobalt("server", "remove", server_id)
    wait_until(
        lambda: not any(cluster.list_processes()[name]["pid"] for name in TARGET_NAMES),
        "the removed servers have exited",
    )
    assert cluster.export_contents("disk")[:BLOCK_BYTES] == LATEST_BLOCK


@contextlib.contextmanager
def interrupt_targets(cluster, outage):
    names = TARGET_NAMES
    with contextlib.ExitStack() as stack:
        if outage == "offline_disk":
            cluster.kill_processes(*names)
            paths = [cluster.get_disk_paths(name)[0] for name in names]
            for path in paths:
                fcntl.flock(stack.enter_context(path.open()), fcntl.LOCK_EX)
            cluster.try_start_processes(*names, "--timeout=3s")
            for path in paths:
                cluster.wait_for_problem(f"disk {path} is offline")
        else:
            is_paused = outage == "pause"
            (cluster.pause_processes if is_paused else cluster.stop_processes)(*names)
            stack.callback(
                cluster.resume_processes if is_paused else cluster.start_processes, *names
            )
            wait_until(lambda: cluster.get_status().get("up_server_count") == 4, "both are down")
        yield
    wait_until(lambda: cluster.get_status().get("up_server_count") == 6, "all servers are up")
    wait_until(lambda: "is offline" not in str(cluster.get_status()), "all disks are online")


@pytest.mark.parametrize("outage", ["stop", "pause", "offline_disk"])
def test_accept_loss_retains_an_unreadable_lost_move(start_cluster, outage):
    cluster = start_cluster(**(OPTIONS | {"disks": 2}), servers=4)
    write_range(connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES)), 0, NEW_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.wait_until_healthy()
    lose_move_to_new_servers(cluster)
    cluster.try_start_processes(*TARGET_NAMES, "--timeout=3s")
    wait_until(lambda: cluster.get_status().get("up_server_count") == 6, "all servers are up")
    with interrupt_targets(cluster, outage):
        error = cluster.run_refused("cluster", "accept-loss", "--confirm-data-loss")
        assert "--give-up 5,6" in error
    assert cluster.export_contents("disk")[:BLOCK_BYTES] == LATEST_BLOCK


def test_lost_move_that_was_given_up_changes_no_snapshot(cluster):
    lose_move_to_new_servers(cluster)
    assert "--give-up 5,6" in cluster.run_refused("cluster", "accept-loss", "--confirm-data-loss")
    cluster.accept_loss()
    cluster.run_kobalt("volume", "detach", "disk", check=False)
    cluster.attach_volume("disk")
    cluster.run_kobalt("snapshot", "create", "disk@daily")
    expected = cluster.export_contents("disk@daily")
    cluster.start_processes(*TARGET_NAMES)
    cluster.wait_for_problem("server 5 has 1 abandoned copies")
    assert "no partition" in cluster.run_refused("cluster", "accept-loss", "--confirm-data-loss")
    assert cluster.export_contents("disk@daily") == expected


def test_volume_of_a_wiped_etcd_leaves_no_copy_to_merge(start_cluster, monkeypatch):
    monkeypatch.delenv("KOBALT_FIXED_VOLUME_IDS")
    cluster = start_cluster(servers=4, disks=1, disk_size="128M", partitions=64)
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, NEW_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")
    old_names = cluster.get_names("server")
    cluster.kill_processes(*cluster.get_names())
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1", "gateway-1", "--timeout=3s")
    (cluster.directory / "credentials" / "founding-permit").touch(mode=0o600)
    cluster.run_dev("add", "--servers=3")
    cluster.wait_until_healthy()
    handle = connect_nbd(cluster.create_and_attach_volume(128 * CHUNK_BYTES, "other"))
    for index in range(128):
        write_range(handle, index * CHUNK_BYTES, LATEST_BLOCK)
    cluster.run_kobalt("volume", "detach", "other")
    new_names = set(cluster.get_names("server")) - set(old_names)
    cluster.kill_processes(*new_names)
    cluster.try_start_processes(*old_names, "--timeout=3s")
    cluster.wait_for_status_error("cluster recover")
    cluster.run_kobalt("cluster", "recover")
    cluster.start_processes(*new_names)
    wait_until(lambda: cluster.get_status().get("up_server_count") == 7, "all servers are up")
    cluster.wait_until_healthy()


def test_late_first_disks_fail_no_copy_after_a_recovery(start_cluster):
    late_names = ("server-1", "server-2")
    cluster = start_cluster(servers=3, disks=2, disk_size="64M", partitions=64)
    cluster.run_dev("add", "--servers=4")
    # Drained servers are no witnesses, which would save the archive on every disk.
    cluster.run_kobalt("server", "drain", 1, 2)
    cluster.wait_until_healthy()
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, NEW_BLOCK)
    cluster.kill_processes("etcd-1", "monitor-1")
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1", "--timeout=3s")
    cluster.wait_for_status_error("cluster recover")
    cluster.run_kobalt("cluster", "recover")
    cluster.wait_until_healthy()
    cluster.run_kobalt("server", "undrain", 1, 2)
    cluster.wait_until_healthy()

    cluster.kill_processes(*late_names)
    with contextlib.ExitStack() as locks:
        paths = [cluster.get_disk_paths(name)[0] for name in late_names]
        for path in paths:
            fcntl.flock(locks.enter_context(path.open()), fcntl.LOCK_EX)
        cluster.start_processes(*late_names)
        for path in paths:
            cluster.wait_for_problem(f"disk {path} is offline")
    cluster.check_replicas_identical()
