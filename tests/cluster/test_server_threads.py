"""Servers that run their disks and connections on several threads, or all on one."""

import contextlib
import os
from pathlib import Path

import pytest
from dev_cluster import MIB, get_error, run_command, wait_until
from disk_steps import cover_first_disks, get_command_line, wait_for_disk_state
from wire_client import METHOD_GET_SERVER_MAP, SUCCESS, WireClient, encode_request, read_credential


def count_helper_threads(cluster, name):
    pid = cluster.list_processes()[name]["pid"]
    names = [path.read_text().strip() for path in Path(f"/proc/{pid}/task").glob("*/comm")]
    return names.count("kobalt-loop")


@pytest.mark.parametrize("thread_count", [1, 2])
def test_busy_server_uses_its_threads_and_stops_cleanly(start_cluster, thread_count):
    cluster = start_cluster(
        servers=3, disks=4, gateways=0, tls=True, server_argument=f"--threads={thread_count}"
    )
    names = ["first", "second"]
    for name in names:
        cluster.create_volume(name, 64 * MIB)
    bench = ("bench", *names, "--state-directory", cluster.directory)
    cluster.run_kobalt(*bench, "--prefill", "--duration", "0s")

    def run_load():
        cluster.run_kobalt(*bench, "--sizes", "mixed", "--duration", "2s")
        return count_helper_threads(cluster, "server-1") >= thread_count - 1

    wait_until(run_load, "a saturated server starts a thread")
    assert count_helper_threads(cluster, "server-1") == thread_count - 1

    cluster.stop_processes("server-1", "server-2")
    cluster.start_processes("server-1", "server-2")
    cluster.check_replicas_identical()
    cluster.run_kobalt(*bench, "--verify-all", "--duration", "0s")
    program = get_command_line(cluster, "server-1")[0]
    assert "--threads" in get_error(run_command(program, "--threads=0", check=False))


def test_pinned_server_serves_and_keeps_its_workers_unpinned(start_cluster):
    cluster = start_cluster(servers=3, gateways=0, tls=True, server_argument="--pin-threads")
    cluster.create_volume("first", 16 * MIB)
    bench = ("bench", "first", "--state-directory", cluster.directory)
    cluster.run_kobalt(*bench, "--prefill", "--duration", "0s")
    cores = os.sched_getaffinity(0)
    pid = cluster.list_processes()["server-1"]["pid"]
    assert os.sched_getaffinity(pid) == {min(cores)}
    workers = [
        int(path.parent.name)
        for path in Path(f"/proc/{pid}/task").glob("*/comm")
        if path.read_text().strip() == "kobalt-worker"
    ]
    assert workers
    assert all(os.sched_getaffinity(worker) == cores for worker in workers)


def test_polling_server_serves_and_stops_cleanly(start_cluster):
    cluster = start_cluster(servers=3, gateways=0, server_argument="--busy-poll=1ms")
    cluster.create_volume("first", 16 * MIB)
    bench = ("bench", "first", "--state-directory", cluster.directory)
    cluster.run_kobalt(*bench, "--prefill", "--verify-all", "--duration", "0s")
    command_line = get_command_line(cluster, "server-1")
    cluster.stop_processes("server-1")
    command_line[command_line.index("--busy-poll=1ms")] = "--busy-poll=1h"
    assert "--busy-poll 1h is not" in get_error(run_command(*command_line, check=False))


def test_gateway_refuses_an_invalid_polling_duration(start_cluster):
    cluster = start_cluster(servers=3)
    command_line = [*get_command_line(cluster, "gateway-1"), "--busy-poll=1h"]
    assert "--busy-poll 1h is not" in get_error(run_command(*command_line, check=False))


def test_failure_and_return_of_a_disk_close_no_connection(start_cluster, start_load):
    cluster = start_cluster(servers=3, partitions=256, server_argument="--threads=4")
    with cover_first_disks(cluster, "server-1") as (disk,), contextlib.ExitStack() as stack:
        load = start_load(cluster.create_and_attach_volume(32 * MIB))
        address = cluster.list_servers()["server-1"]["address"]
        clients = [stack.enter_context(WireClient(address)) for _ in range(8)]
        assert all(each.authenticate_caller(read_credential(cluster, "client")) for each in clients)
        for error_probability, state in ((1, "offline"), (0, "up")):
            disk.set_faults(write_error_probability=error_probability)
            wait_for_disk_state(cluster, cluster.get_disk_paths("server-1")[0], state)
            for client in clients:
                assert client.send_request(encode_request(METHOD_GET_SERVER_MAP)) == SUCCESS
        load.finish_and_verify()
        cluster.check_replicas_identical()
