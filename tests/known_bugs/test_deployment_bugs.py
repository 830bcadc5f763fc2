"""Joins of machines, and changes of their credentials."""

import contextlib
import shutil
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


@mark_known_bug("PROMISE-72")
def test_rejoin_of_a_monitor_keeps_its_api_address(deployment):
    machine_directory = deployment.directory / "monitor-1"
    address = deployment.get_address(1)
    arguments = ("--address", address, "--etcd-directory", machine_directory / "etcd")
    deployment.join_machine("monitor-1", "monitor", *arguments)
    path = machine_directory / "services/kobalt-monitor"
    path.write_text(path.read_text().rstrip('"\n') + f'--api-address={address}:8400 "\n')
    shutil.rmtree(machine_directory / "etcd", ignore_errors=True)
    (deployment.directory / "monitor-1.invitation").unlink(missing_ok=True)
    process = deployment.join_machine("monitor-1", "monitor", *arguments)
    is_mentioned = "--api-address" in path.read_text() + process.stderr
    check_symptom_absent(is_mentioned, "the join has removed --api-address without a message")


@mark_known_bug("PROMISE-73")
def test_machine_of_a_removed_server_joins_again(deployment):
    server = start_storage(deployment, server_count=4)[-1]
    deployment.run_kobalt("admin", "server", "remove", 4)
    wait_until(lambda: len(deployment.query_json("server", "list")) == 3, "server 4 is removed")
    server.kill()
    server.wait()
    deployment.run_kobalt("server-4", "disk", "erase", deployment.directory / "disk-4")
    (deployment.directory / "server-4.invitation").unlink(missing_ok=True)
    arguments = deployment.get_server_arguments(4)
    process = deployment.join_machine("server-4", "server", *arguments, check=False)
    check_symptom_absent("already in use by the service" not in process.stdout, process.stdout)
    assert process.returncode == 0, process.stderr
