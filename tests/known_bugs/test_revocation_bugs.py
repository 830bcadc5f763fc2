"""A revocation that does not reach a server."""

import ctypes
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import MIB, STALL_SECONDS
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug, needs_root, poll_until
from namespaced_cluster import create_namespaced_cluster
from test_restricted_gateways import GatewayHost
from test_server_identity import CLONE_NEWNET
from wire_client import SUCCESS


@pytest.fixture
def unstarted_cluster(tmp_path):
    with create_namespaced_cluster(tmp_path / "cluster") as cluster:
        yield cluster


def join_network_of_process(cluster, name):
    """Gives the calling thread's sockets the namespace and the group id of the process."""
    libc = ctypes.CDLL(None)
    with open(f"/proc/{cluster.list_processes()[name]['pid']}/ns/net", "rb") as namespace:
        assert libc.setns(namespace.fileno(), CLONE_NEWNET) == 0
    libc.setfsgid(cluster.group_ids[name])


@needs_root
@mark_known_bug("SEC-39")
def test_isolated_server_refuses_a_revoked_gateway(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, restricted_gateways=True)
    cluster.assign_group_ids()
    cluster.create_and_attach_volume(MIB)
    cluster.wait_until_healthy()
    volume_id = cluster.query_json("volume", "info", "disk")["id"]
    gateway = GatewayHost(cluster, "gateway-1")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(join_network_of_process, cluster, "gateway-1").result()
        executor.submit(gateway.wait_for_access, volume_id, True).result()
        cluster.isolate_processes("gateway-1", "server-1")
        cluster.run_kobalt("gateway", "revoke", "gateway-1")

        def is_read_refused():
            return executor.submit(gateway.read_block, volume_id).result() != SUCCESS

        is_refused = poll_until(is_read_refused, STALL_SECONDS)
    check_symptom_absent(is_refused, "server 1 serves the revoked gateway")
