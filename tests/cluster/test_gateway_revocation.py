"""SEC-33: `kobalt gateway revoke` under a leader that has not heard from the gateway."""

import pytest
from dev_cluster import MIB

OPTIONS = {"servers": 3, "disks": 1, "disk_size": "64M", "partitions": 16}


def restart_monitor_without_gateway(cluster):
    cluster.kill_processes("gateway-1", "monitor-1")
    cluster.try_start_processes("monitor-1", "--timeout=1s")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("has_volume", [False, True])
def test_revocation_fails_for_a_silent_gateway_of_the_role_client(start_cluster, has_volume):
    cluster = start_cluster(**OPTIONS)
    if has_volume:
        cluster.create_and_attach_volume(MIB)
    restart_monitor_without_gateway(cluster)
    assert "keeps its access" in cluster.run_refused("gateway", "revoke", "gateway-1")


def test_revocation_succeeds_for_a_silent_restricted_gateway(start_cluster):
    cluster = start_cluster(**OPTIONS, restricted_gateways=True)
    cluster.create_and_attach_volume(MIB)
    restart_monitor_without_gateway(cluster)
    cluster.run_kobalt("gateway", "revoke", "gateway-1")
