"""Lost connectivity, in a network namespace that holds only the test's cluster."""

import os
import subprocess

import nbd
import pytest
from dev_cluster import (
    BLOCK_BYTES,
    MIB,
    STALL_SECONDS,
    TIMEOUT_SECONDS,
    DevCluster,
    run_command,
    wait_until,
)
from verified_load import connect_nbd, is_completed, read_range, start_write, write_range

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and group ids need root")

VOLUME_BYTES = 64 * MIB
FIRST_GROUP_ID = 60000


class NamespacedCluster(DevCluster):
    """nftables recognizes a connection's source by a group id, and its destination by the port."""

    def __init__(self, directory, namespace_pid):
        super().__init__(directory)
        self.enter_namespace = ["nsenter", f"--net=/proc/{namespace_pid}/ns/net"]
        self.program = [*self.enter_namespace, *self.program]
        self.group_ids = {}
        self.ports = {}
        run_command(*self.enter_namespace, "ip", "link", "set", "lo", "up")
        self.run_nft("add table ip faults")
        self.run_nft("add chain ip faults output { type filter hook output priority 0; }")

    def run_nft(self, command):
        run_command(*self.enter_namespace, "nft", command)

    def assign_group_ids(self):
        """Restarts the servers and gateways, each with its own group id."""
        names = self.get_names("server", "gateway")
        self.stop_processes(*names)
        for group_id, name in enumerate(names, FIRST_GROUP_ID):
            self.group_ids[name] = group_id
            set_group = ("setpriv", f"--regid={group_id}", "--clear-groups")
            run_command(*set_group, *self.program, "dev", "start", "--dir", self.directory, name)
        self.expected_exits.clear()
        self.wait_until_healthy()
        self.group_ids["monitor-1"] = os.getegid()
        addresses = {name: server["address"] for name, server in self.list_servers().items()}
        (addresses["monitor-1"],) = self.read_config()["monitor_addresses"]
        self.ports = {name: address.rsplit(":", 1)[1] for name, address in addresses.items()}

    def block_connections(self, source_names, destination_names):
        """Drops what the sources send on the connections that they open to the destinations."""
        group_ids = ",".join(str(self.group_ids[name]) for name in source_names)
        ports = ",".join(self.ports[name] for name in destination_names if name in self.ports)
        destination = f"tcp dport {{ {ports} }}"
        # A closed socket has no group id, yet it still sends its queued bytes.
        self.run_nft(
            f"insert rule ip faults output meta skgid {{ {group_ids} }} {destination} drop;"
            "add rule ip faults output meta skgid >= 0 accept;"
            f"add rule ip faults output {destination} drop"
        )

    def isolate_processes(self, *names):
        other_names = self.group_ids.keys() - set(names)
        self.block_connections(names, other_names)
        self.block_connections(other_names, names)

    def restore_connectivity(self):
        self.run_nft("flush chain ip faults output")


@pytest.fixture
def unstarted_cluster(tmp_path):
    # The process keeps the namespace until its input is closed.
    with subprocess.Popen(
        ["unshare", "--net", "sh", "-c", "echo; exec cat"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as holder:
        assert holder.stdout.readline(), "cannot create a network namespace"
        yield NamespacedCluster(tmp_path / "cluster", holder.pid)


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
