"""Attach commands that overlap a restart of their gateway."""

import contextlib
import copy
import subprocess
import time

import pytest
from api_client import ApiClient
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until
from gateway_support import (
    SECOND_GATEWAY,
    accepts_commands,
    choose_tcp_address,
    write_machine_config,
)
from verified_load import NEW_BLOCK, connect_nbd, wait_for_export, write_range


def get_volume(cluster):
    return cluster.query_json("volume", "info", "disk")


def test_attach_before_the_restoration_changes_no_export(start_cluster):
    cluster = start_cluster(servers=3, partitions=256)
    names = [f"disk-{index}" for index in range(8)]
    for name in names:
        cluster.create_volume(name, MIB)
    names.append("disk-0@base")
    cluster.run_kobalt("snapshot", "create", names[-1])
    uris = [cluster.attach_volume(name, "--tcp", choose_tcp_address(cluster)) for name in names]
    # The attaches and the restoration both wait for the monitor, and either can be first.
    for _ in range(3):
        cluster.stop_processes("gateway-1")
        cluster.stop_processes("monitor-1")
        cluster.try_start_processes("gateway-1", "--timeout=1s")
        wait_until(lambda: accepts_commands(cluster), "the gateway listens")
        attaches = [cluster.start_kobalt("volume", "attach", name) for name in names]
        cluster.start_processes("monitor-1")
        *volume_statuses, _ = [attach.wait(TIMEOUT_SECONDS) for attach in attaches]
        assert 0 not in volume_statuses
        for uri in uris:
            wait_for_export(uri).shutdown()


@pytest.mark.parametrize("protocol", ["nbd", "vhost-user"])
def test_repeated_attach_gets_its_protocol_and_tcp_address(start_cluster, protocol):
    def try_attach():
        response = api.send_request(*request)
        assert response.status in (200, 503), response.json
        return response.json.get("address")

    cluster = start_cluster(servers=3, gateways=2, partitions=256)
    api = ApiClient(cluster)
    body = {"gateway": "gateway-2", "force": True, "protocol": protocol}
    if protocol == "nbd":
        body["tcp"] = choose_tcp_address(cluster)
    request = ("POST", "/v1/volumes/disk/attach", body, {"Idempotency-Key": "1"})
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, NEW_BLOCK)
    cluster.kill_processes("gateway-1")
    with contextlib.closing(api.start_request(*request)):
        # The attach then waits for the lease of gateway-1.
        wait_until(lambda: get_volume(cluster)["holder"] == "gateway-2", "the takeover")
        cluster.kill_processes("gateway-2")
    cluster.start_processes("gateway-2")
    wait_until(lambda: get_volume(cluster)["address"], "the restoration")

    address = wait_until(try_attach, "the repetition succeeds")
    if protocol == "nbd":
        assert body["tcp"] in address
        write_range(connect_nbd(address), 0, NEW_BLOCK)
    else:
        assert address.endswith(".blk")
    assert "gateway-2" in cluster.run_refused("volume", "attach", "disk", *SECOND_GATEWAY)


def test_remote_attach_is_not_refused_because_of_its_own_attachment(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, partitions=256)
    admin = copy.copy(cluster)
    admin.config_path = write_machine_config(cluster, "admin", tmp_path)
    cluster.create_volume("disk", MIB)
    server_names = cluster.get_names("server")
    # A commit needs the servers, so the attach stops between etcd and its reply.
    cluster.pause_processes(*server_names)
    command = ("volume", "attach", "disk", "--gateway", "gateway-1")
    with admin.start_kobalt(*command, stderr=subprocess.PIPE, text=True) as attach:
        # Only varies how far the command has come.
        time.sleep(0.2)
        cluster.kill_processes("gateway-1")
        cluster.resume_processes(*server_names)
        cluster.start_processes("gateway-1")
        _, error_text = attach.communicate(timeout=TIMEOUT_SECONDS)
        assert attach.returncode == 0, error_text
