"""The life cycle of a development cluster."""

import os
import signal

import pytest
from dev_cluster import BIN_DIRECTORY, MIB, DevCluster, get_error, run_command, wait_until

SMALL_CLUSTER_OPTIONS = ("--servers=3", "--monitors=1", "--disk-size=64M", "--partitions=64")


def get_field(cluster, field):
    return {name: entry[field] for name, entry in cluster.list_processes().items()}


def test_killed_processes_stay_stopped_until_started(start_cluster):
    cluster = start_cluster(servers=3, partitions=64)
    addresses = get_field(cluster, "address")
    old_pids = get_field(cluster, "pid")
    cluster.kill_processes("server-1", "server-2")
    cluster.start_processes("server-1")

    pids = get_field(cluster, "pid")
    assert pids["server-1"] not in (None, old_pids["server-1"])
    assert pids["server-2"] is None
    assert pids["server-3"] == old_pids["server-3"]
    assert get_field(cluster, "address") == addresses


def test_start_immediately_after_kill_restarts_everything(start_cluster):
    cluster = start_cluster(servers=3, partitions=64)
    old_pids = set(get_field(cluster, "pid").values())
    for pid in old_pids:
        os.kill(pid, signal.SIGKILL)
    cluster.run_dev("start")
    assert not set(get_field(cluster, "pid").values()) & {None, *old_pids}
    cluster.wait_until_healthy()


def test_down_stops_paused_processes_and_up_keeps_the_data(start_cluster):
    cluster = start_cluster(servers=3, partitions=64)
    cluster.create_volume("disk", "1G")
    cluster.pause_processes("server-1", "monitor-1")
    cluster.run_dev("down")
    assert set(get_field(cluster, "pid").values()) == {None}

    with pytest.raises(AssertionError, match="other options"):
        cluster.run_dev("up", "--servers=4")
    cluster.run_dev("up")
    assert cluster.query_json("volume", "info", "disk")["name"] == "disk"


def test_restart_skips_a_removed_server(start_cluster):
    cluster = start_cluster(servers=4, partitions=64)
    cluster.run_kobalt("server", "remove", 4)
    wait_until(lambda: len(cluster.query_json("server", "list")) == 3, "server 4 is removed")
    cluster.run_dev("down")
    cluster.run_dev("up")
    cluster.expected_exits.add("server-4")
    assert [name for name, pid in get_field(cluster, "pid").items() if not pid] == ["server-4"]


def test_start_recreates_a_missing_disk(start_cluster):
    cluster = start_cluster(servers=3, partitions=64, disk_size="64M")
    cluster.kill_processes("server-1")
    disk_path = cluster.get_disk_paths("server-1")[0]
    disk_path.unlink()
    cluster.start_processes("server-1")
    assert disk_path.stat().st_size == 64 * MIB
    cluster.wait_until_healthy()


def test_added_servers_are_in_the_map_on_return(start_cluster):
    cluster = start_cluster(servers=3, partitions=64)
    cluster.run_dev("add", "--servers", 2)
    servers = cluster.query_json("map", "show")["servers"]
    assert [server["id"] for server in servers] == [1, 2, 3, 4, 5]
    assert len({server["host"] for server in servers}) == 5


def test_second_cluster_runs_preallocated_in_a_long_non_ascii_path(start_cluster, tmp_path):
    sparse_cluster = start_cluster(servers=3, partitions=64)
    sparse_disk = sparse_cluster.get_disk_paths("server-1")[0].stat()
    assert sparse_disk.st_blocks * 512 < sparse_disk.st_size / 2

    cluster = DevCluster(tmp_path / ("größe 容量 " * 8))
    try:
        cluster.run_dev("up", *SMALL_CLUSTER_OPTIONS)
        assert cluster.get_disk_paths("server-1")[0].stat().st_blocks * 512 >= 64 * MIB
        uri = cluster.create_and_attach_volume(MIB)
        assert run_command("nbdinfo", "--size", uri).stdout == f"{MIB}\n"
        assert sparse_cluster.query_json("volume", "list") == []
    finally:
        cluster.destroy_cluster()


def test_failed_start_shows_the_log(start_cluster, unstarted_cluster):
    unstarted_cluster.expected_exits.update(("server-1", "server-2", "server-3"))
    with pytest.raises(AssertionError, match=r"server-\d exited(.|\n)*--misspelled"):
        start_cluster(servers=3, server_argument="--misspelled")


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (("up", "--servers=2"), "from 3"),
        (("up", "--disk-size=1M"), "64 MiB"),
        (("up", "--disk-size=1P"), "--sparse"),
        (("list",), "kobalt dev up"),
        (("start",), "kobalt dev up"),
    ],
)
def test_refused_command_creates_nothing(tmp_path, arguments, expected):
    process = run_command(
        BIN_DIRECTORY / "kobalt", "dev", *arguments, "--dir", tmp_path, check=False
    )
    assert expected in get_error(process)
    assert list(tmp_path.iterdir()) == []
