"""Lost connectivity, in a network namespace that holds only the test's cluster."""

import contextlib
import itertools
import os
import re
import subprocess
import time

import nbd
import pytest
from dev_cluster import (
    BLOCK_BYTES,
    MIB,
    STALL_SECONDS,
    TIMEOUT_SECONDS,
    run_command,
    wait_until,
)
from disk_steps import get_command_line, run_server
from namespaced_cluster import create_namespaced_cluster
from verified_load import (
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    wait_for_export,
    write_range,
)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and group ids need root")

VOLUME_BYTES = 64 * MIB
MAX_WAIT_SECONDS = 2.5
# With the timestamp option.
TCP_HEADER_BYTES = 32
RESOLVER_FILES = {
    "nsswitch.conf": "hosts: dns files\n",
    "resolv.conf": "nameserver 127.0.0.1\nsearch .\noptions attempts:1\n",
}


@pytest.fixture
def unstarted_cluster(tmp_path):
    with create_namespaced_cluster(tmp_path / "cluster") as cluster:
        yield cluster


def test_deposed_server_and_client_with_old_map_cause_no_fork(start_cluster):
    cluster = start_cluster(servers=4, gateways=2, rebuild_delay="5s")
    cluster.assign_group_ids()
    old_block, lost_block, new_block = (bytes([value]) * BLOCK_BYTES for value in (1, 2, 3))
    isolated = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    write_range(isolated, 0, old_block * 2)
    cluster.wait_until_healthy()
    assert read_range(isolated, 0, BLOCK_BYTES) == old_block

    deposed_name = cluster.locate_replicas(0)[0]
    cluster.isolate_processes(deposed_name, "gateway-1")
    write_cookie = start_write(isolated, BLOCK_BYTES, lost_block)
    cluster.wait_until_replaced(deposed_name)
    current = connect_nbd(cluster.attach_volume("disk", "--force", "--gateway", "gateway-2"))
    write_range(current, 0, new_block)
    assert read_range(current, 0, 2 * BLOCK_BYTES) == new_block + old_block

    read_cookie = isolated.aio_pread(nbd.Buffer(BLOCK_BYTES), 0)
    assert not is_completed(isolated, read_cookie, STALL_SECONDS)
    assert not is_completed(isolated, write_cookie, 0)
    cluster.restore_connectivity()
    for cookie in (read_cookie, write_cookie):
        with pytest.raises(nbd.Error):
            is_completed(isolated, cookie, TIMEOUT_SECONDS)

    wait_until(lambda: deposed_name in cluster.get_replica_names(), f"{deposed_name} rejoins")
    cluster.check_replicas_identical()
    assert read_range(current, 0, 2 * BLOCK_BYTES) == new_block + old_block


def test_abandoned_forced_attach_does_not_arrive_after_a_partition(start_cluster):
    cluster = start_cluster(servers=3, gateways=2)
    cluster.assign_group_ids()
    cluster.create_volume("disk", VOLUME_BYTES)
    # This leaves gateway-2 with an open connection to the monitor.
    cluster.attach_volume("disk", "--gateway", "gateway-2")
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-2")
    cluster.attach_volume("disk")
    cluster.block_connections(["gateway-2"], ["monitor-1"])
    attach = cluster.start_kobalt("volume", "attach", "disk", "--force", "--gateway", "gateway-2")
    with pytest.raises(subprocess.TimeoutExpired):
        attach.wait(STALL_SECONDS)
    cluster.kill_processes("gateway-2")
    assert attach.wait(TIMEOUT_SECONDS) != 0
    cluster.restore_connectivity()

    def list_closing_connections():
        arguments = ("ss", "-Ht", "state", "fin-wait-1", f"dport = {cluster.ports['monitor-1']}")
        return run_command(*cluster.enter_namespace, *arguments).stdout

    wait_until(lambda: not list_closing_connections(), "the kernel has nothing left to send")
    assert cluster.query_json("volume", "info", "disk")["holder"] == "gateway-1"


def test_forced_attach_of_an_ended_command_does_not_fence_a_later_holder(start_cluster):
    cluster = start_cluster(servers=3, gateways=2)
    cluster.assign_group_ids()
    cluster.create_volume("disk", VOLUME_BYTES)
    cluster.block_connections(["gateway-2"], ["monitor-1"])
    arguments = ("volume", "attach", "disk", "--gateway", "gateway-2")
    attach = cluster.start_kobalt(*arguments, "--force")
    with pytest.raises(subprocess.TimeoutExpired):
        attach.wait(STALL_SECONDS)
    attach.kill()
    attach.wait()
    handle = connect_nbd(cluster.attach_volume("disk"))
    assert "still attaching" in cluster.run_refused(*arguments)
    cluster.restore_connectivity()

    wait_until(
        lambda: "still attaching" not in cluster.run_refused(*arguments), "gateway-2 has a reply"
    )
    assert cluster.query_json("volume", "info", "disk")["holder"] == "gateway-1"
    write_range(handle, 0, b"n" * BLOCK_BYTES)


def test_io_continues_and_epochs_stay_bounded_under_partial_connectivity(start_cluster, start_load):
    cluster = start_cluster(servers=4)
    cluster.assign_group_ids()
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    epoch = cluster.get_status()["epoch"]
    peer_names = ["server-2", "server-3", "server-4"]
    blocked_links = [
        (["server-1"], peer_names),
        (peer_names, ["server-1"]),
        (["gateway-1"], ["server-1"]),
        (["server-1"], ["monitor-1"]),
        (["gateway-1"], ["monitor-1"]),
    ]
    for source_names, destination_names in blocked_links * 2:
        cluster.block_connections(source_names, destination_names)
        load.wait_for_progress(300)
        cluster.restore_connectivity()
        load.wait_for_progress()
    load.finish_and_verify()
    cluster.check_replicas_identical()
    assert cluster.get_status()["epoch"] == epoch


def test_client_without_monitors_follows_map_changes(start_cluster, start_load):
    cluster = start_cluster(servers=4, rebuild_delay="5s")
    cluster.assign_group_ids()
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.block_connections(["gateway-1"], ["monitor-1"])
    cluster.isolate_processes("server-1")
    cluster.wait_until_replaced("server-1")
    cluster.wait_until_healthy()
    cluster.isolate_processes("server-2")
    load.finish_and_verify()


def require_no_stall(handle, request_count):
    """Writes and reads back blocks. No request may wait until the client's timeout of 3 s."""
    for index in range(request_count):
        offset_bytes, block = index * 67 * BLOCK_BYTES % VOLUME_BYTES, os.urandom(BLOCK_BYTES)
        assert is_completed(handle, start_write(handle, offset_bytes, block), MAX_WAIT_SECONDS)
        buffer = nbd.Buffer(BLOCK_BYTES)
        assert is_completed(handle, handle.aio_pread(buffer, offset_bytes), MAX_WAIT_SECONDS)
        assert buffer.to_bytearray() == block


def get_server_ports(cluster):
    return [server["address"].rsplit(":", 1)[1] for server in cluster.list_servers().values()]


def test_connections_that_a_firewall_forgets_are_replaced(start_cluster):
    cluster = start_cluster(servers=3, partitions=64, tls="true")
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    require_no_stall(handle, 20)
    for port in get_server_ports(cluster):
        sockets = run_command(*cluster.enter_namespace, "ss", "-Htn", f"dport = {port}").stdout
        caller_ports = [line.split()[3].rsplit(":", 1)[1] for line in sockets.splitlines()]
        for field in ("sport", "dport"):
            cluster.run_nft(
                f"add rule ip faults output tcp {field} {{ {','.join(caller_ports)} }} drop"
            )
    require_no_stall(handle, 20)


@pytest.mark.parametrize("tls", ["true", pytest.param("false", marks=pytest.mark.full)])
def test_corrupted_connections_are_replaced_while_another_server_is_dead(start_cluster, tls):
    cluster = start_cluster(servers=3, partitions=64, tls=tls)
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    port = get_server_ports(cluster)[0]
    cluster.kill_processes("server-2")
    # These payload offsets hold the sizes of TLS records and frames, and parts of the handshakes.
    # Loopback verifies no TCP checksum.
    for field, offset_bytes in itertools.product(("sport", "dport"), (3, 17, 22, 300)):
        cluster.run_nft(
            f"add rule ip faults output tcp {field} {port} numgen random mod 200 0 "
            f"@th,{8 * (TCP_HEADER_BYTES + offset_bytes)},8 set 0x35 counter"
        )
    require_no_stall(handle, 1000)
    rules = run_command(*cluster.enter_namespace, "nft", "list", "ruleset").stdout
    assert sum(map(int, re.findall(r"packets (\d+)", rules))) > 10


def test_corrupted_handshakes_with_the_monitors_do_not_fence_a_standby(start_cluster):
    cluster = start_cluster(servers=3, disks=1, partitions=16, gateways=2)
    source = connect_nbd(cluster.create_and_attach_volume(MIB))
    destination = connect_nbd(cluster.attach_volume("disk", "--migrate", "--gateway", "gateway-2"))
    read_range(destination, 0, BLOCK_BYTES)
    port = cluster.read_config()["monitor_addresses"][0].rsplit(":", 1)[1]
    cluster.run_nft(
        f"add rule ip faults output tcp sport {port} tcp flags & psh == psh "
        f"@th,{8 * (TCP_HEADER_BYTES + 3)},8 set 0x35"
    )
    time.sleep(6)
    cluster.restore_connectivity()
    write_range(source, 0, b"s" * BLOCK_BYTES)
    assert read_range(destination, 0, BLOCK_BYTES) == b"s" * BLOCK_BYTES


def test_reads_complete_when_each_name_lookup_takes_five_seconds(start_cluster):
    cluster = start_cluster(servers=3, disks=1, partitions=16)
    uri = cluster.create_and_attach_volume(MIB)
    with contextlib.ExitStack() as stack:
        for name in cluster.get_names("server"):
            command_line = [*cluster.enter_namespace, *get_command_line(cluster, name)]
            index = command_line.index("--address") + 1
            command_line[index] = "localhost:" + command_line[index].rsplit(":", 1)[1]
            cluster.stop_processes(name)
            stack.enter_context(run_server(command_line, cluster.directory / f"named-{name}.log"))
        cluster.wait_until_healthy()

        # Only the gateway asks a name server, which is silent, before it reads /etc/hosts.
        cluster.run_nft("add rule ip faults input udp dport 53 drop")
        script = ""
        for file_name, text in RESOLVER_FILES.items():
            (cluster.directory / file_name).write_text(text)
            script += f"mount --bind {cluster.directory / file_name} /etc/{file_name}; "
        cluster.stop_processes("gateway-1")
        start = (*cluster.program, "dev", "start", "--dir", cluster.directory, "gateway-1")
        run_command("unshare", "--mount", "sh", "-ec", script + 'exec "$@"', "sh", *start)
        assert read_range(wait_for_export(uri), 0, BLOCK_BYTES) == bytes(BLOCK_BYTES)
