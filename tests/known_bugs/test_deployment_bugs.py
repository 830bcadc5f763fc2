"""Joins of machines, and changes of their credentials."""

import contextlib
import time

import pytest
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until
from known_bug import (
    HANG_SECONDS,
    accepts_connection,
    check_symptom_absent,
    mark_known_bug,
    poll_until,
)
from library_client import LibraryClient
from test_deployment import Deployment
from verified_load import NEW_BLOCK, wait_for_export

# After this time without a report, the leader considers a program down.
SILENCE_SECONDS = 10


@pytest.fixture
def deployment(short_tmp_path):
    """One monitor, which has not started."""
    with contextlib.ExitStack() as stack:
        deployment = Deployment(short_tmp_path, stack)
        deployment.initialize_cluster(1, "--partitions=16")
        yield deployment


def start_storage(deployment, server_count=3):
    """Returns the processes of the servers."""
    deployment.start_monitor(1)
    servers = [deployment.start_server(index + 1).popitem()[1] for index in range(server_count)]
    deployment.wait_until_healthy()
    return servers


@mark_known_bug("HANG-245", is_strict=False)
def test_retirement_spares_an_idle_libkobalt_holder(deployment):
    start_storage(deployment)
    deployment.run_kobalt("admin", "volume", "create", "disk", "--size", MIB)
    deployment.join_machine("application", "client")
    config_path = deployment.directory / "application/kobalt.toml"
    client = deployment.stack.enter_context(LibraryClient(config_path))
    client.submit_attach("disk")
    assert client.wait_for_completion(TIMEOUT_SECONDS) == 0
    time.sleep(SILENCE_SECONDS)
    for command in ("rotate", "distribute", "retire"):
        if deployment.run_kobalt("admin", "credential", command, check=False).returncode != 0:
            return
    time.sleep(SILENCE_SECONDS / 2)
    client.submit_write(0, NEW_BLOCK)
    status = client.wait_for_completion(HANG_SECONDS)
    check_symptom_absent(status == 0, f"the write after `credential retire` has status {status}")


@mark_known_bug("HANG-246", is_strict=False)
def test_conversion_to_the_gateway_role_keeps_an_attached_snapshot(deployment):
    start_storage(deployment)
    (gateway,) = deployment.start_machine("host", "client").values()
    (entry,) = wait_until(lambda: deployment.query_json("gateway", "list"), "the gateway is listed")
    deployment.run_kobalt("admin", "volume", "create", "disk", "--size", MIB)
    deployment.run_kobalt("admin", "snapshot", "create", "disk@base")
    uri = deployment.run_kobalt("host", "volume", "attach", "disk@base").stdout.strip()
    wait_for_export(uri).shutdown()
    volume_uri = deployment.run_kobalt("host", "volume", "attach", "disk").stdout.strip()
    path = deployment.directory / "gateway.invitation"
    deployment.run_kobalt("admin", "cluster", "invite", "gateway", path, "--name", entry["name"])
    deployment.run_kobalt("host", "credential", "install", path)
    (deployment.directory / "host/credentials/client.key").unlink()
    gateway.terminate()
    gateway.wait(TIMEOUT_SECONDS)
    deployment.start_process(gateway.args, deployment.directory / "host/restarted.log")
    wait_for_export(volume_uri).shutdown()
    check_symptom_absent(poll_until(lambda: accepts_connection(uri)), "the snapshot is not served")
