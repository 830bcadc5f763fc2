"""Network faults that quorums hide from the guests, and that status must name."""

import os
import subprocess
import time

import pytest
from dev_cluster import MIB, run_command, wait_until
from namespaced_cluster import create_namespaced_cluster

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and group ids need root")

VOLUME_BYTES = 32 * MIB
# Work that follows from a fault or from a new server, and names no cause.
WORK_KINDS = {
    "disks_moving",
    "partitions_degraded",
    "partitions_moving",
    "placement_pending",
    "probing_servers",
}


@pytest.fixture
def unstarted_cluster(tmp_path):
    with create_namespaced_cluster(tmp_path / "cluster") as cluster:
        yield cluster


def list_findings(cluster):
    findings = cluster.get_status()["findings"]
    return [finding["text"] for finding in findings if finding["kind"] not in WORK_KINDS]


def wait_for_findings(cluster, *expected):
    wait_until(lambda: list_findings(cluster) == list(expected), f"the findings are {expected}")


def check_server_is_named(cluster, kind, text):
    """Server 1 has the fault, which then ends."""
    wait_for_findings(cluster, text)
    assert cluster.get_status()["health"] == "degraded"
    assert "would stall" in cluster.run_refused("server", "ok-to-stop", "3")
    url = f"http://{cluster.list_processes()['monitor-1']['http_address']}/metrics"
    series = f'kobalt_cluster_findings{{kind="{kind}",subject="server 1"}} 1'
    wait_until(
        lambda: (
            series in run_command(*cluster.enter_namespace, "curl", "--noproxy", "*", url).stdout
        ),
        "the metrics name the server",
    )

    cluster.restore_connectivity()
    wait_for_findings(cluster)
    cluster.wait_until_healthy()
    cluster.run_kobalt("server", "ok-to-stop", "3")


@pytest.mark.parametrize(
    ("sources", "kind", "text"),
    [
        (["gateway-1", "gateway-2"], "unreachable", "server 1 cannot be reached from the gateways"),
        (["server-2"], "link_down", "server 1 cannot be reached from server 2"),
    ],
    ids=["gateways", "peer"],
)
def test_server_that_is_cut_off_is_named(start_cluster, sources, kind, text):
    cluster = start_cluster(servers=4, gateways=2, partitions=64)
    cluster.assign_group_ids()
    cluster.block_connections(sources, ["server-1"])
    check_server_is_named(cluster, kind, text)


def test_server_that_loses_packets_is_named(start_cluster):
    cluster = start_cluster(servers=4, gateways=2, partitions=64)
    port = cluster.list_servers()["server-1"]["address"].rsplit(":", 1)[1]
    for direction in ("sport", "dport"):
        cluster.run_nft(
            f"add rule ip faults input tcp {direction} {port} numgen random mod 100 < 5 drop"
        )
    check_server_is_named(cluster, "lossy", "server 1 loses packets")


def test_server_that_answers_late_is_named(start_cluster):
    cluster = start_cluster(servers=4, gateways=2, partitions=64)
    with cluster.delay_replies("server-1", 0.1):
        check_server_is_named(cluster, "late", "server 1 has a network round trip of over 50 ms")


@pytest.mark.full
@pytest.mark.parametrize(
    ("sources", "server_ids", "text"),
    [
        (["gateway-1", "gateway-2"], [1, 4], "rack rack-1 cannot be reached from the gateways"),
        (["gateway-1"], range(1, 7), "gateway gateway-1 is cut off from most servers"),
    ],
    ids=["rack", "hypervisor"],
)
def test_common_cause_is_named(start_cluster, sources, server_ids, text):
    cluster = start_cluster(servers=6, racks=3, gateways=2, partitions=64)
    cluster.assign_group_ids()
    cluster.block_connections(sources, [f"server-{server_id}" for server_id in server_ids])
    wait_for_findings(cluster, text)


def test_server_whose_link_is_mostly_down_is_replaced(start_cluster, start_load):
    cluster = start_cluster(servers=4, partitions=64, rebuild_delay="10s")
    cluster.assign_group_ids()
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))

    def is_replaced_after_outage():
        # No single outage lasts for the rebuild delay.
        cluster.isolate_processes("server-1")
        time.sleep(6)
        cluster.restore_connectivity()
        time.sleep(1.5)
        return "server-1" not in cluster.get_replica_names()

    wait_until(is_replaced_after_outage, "server 1 is replaced")
    load.finish_and_verify()


@pytest.mark.exclusive
def test_healthy_cluster_under_full_load_has_no_findings(start_cluster):
    cluster = start_cluster(servers=4, gateways=2, partitions=64)
    cluster.create_volume("disk", VOLUME_BYTES)
    arguments = ("bench", "disk", "--depth=256", "--sizes=mixed", "--duration=10s")
    with cluster.start_kobalt(*arguments, stdout=subprocess.DEVNULL) as load:
        while load.poll() is None:
            assert list_findings(cluster) == []
    assert load.returncode == 0


def test_new_server_behind_a_firewall_gets_no_data(start_cluster, start_load):
    cluster = start_cluster(servers=3, partitions=64)
    cluster.assign_group_ids()
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    known_ports = ",".join(cluster.ports.values())
    cluster.run_nft(
        f"add rule ip faults output meta skgid {cluster.group_ids['gateway-1']} "
        f"tcp dport != {{ {known_ports} }} drop"
    )
    cluster.run_dev("add", "--servers=1")
    wait_for_findings(cluster, "server 4 cannot be reached from gateway gateway-1")
    assert cluster.list_servers()["server-4"]["partition_count"] == 0

    cluster.restore_connectivity()
    wait_until(lambda: "server-4" in cluster.get_replica_names(), "server 4 gets its share")
    load.finish_and_verify()


def test_leader_that_loses_large_packets_gives_way(start_cluster):
    cluster = start_cluster(servers=3, monitors=3)
    leader = cluster.get_status()["leader"]
    cluster.run_nft(
        f"add rule ip faults input tcp sport {leader.rsplit(':', 1)[1]} meta length > 1500 drop"
    )
    wait_until(
        lambda: cluster.get_status().get("leader", leader) != leader, "another monitor leads"
    )
    cluster.create_and_attach_volume(VOLUME_BYTES)


def test_leader_that_only_servers_reach_gives_way(start_cluster):
    cluster = start_cluster(servers=3, monitors=3)
    group_id = 4242
    cluster.stop_processes("gateway-1")
    set_group = ("setpriv", f"--regid={group_id}", "--clear-groups")
    run_command(
        *set_group, *cluster.program, "dev", "start", "--dir", cluster.directory, "gateway-1"
    )
    leader = cluster.get_status()["leader"]
    port = leader.rsplit(":", 1)[1]
    cluster.run_nft(f"add rule ip faults output meta skgid {group_id} tcp dport {port} drop")
    wait_until(
        lambda: cluster.get_status().get("leader", leader) != leader, "another monitor leads"
    )
    cluster.create_and_attach_volume(VOLUME_BYTES)
