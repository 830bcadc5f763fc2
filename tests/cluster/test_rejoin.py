"""A second join of a machine."""

import contextlib
import json
import shutil

import pytest
from dev_cluster import wait_until
from test_deployment import Deployment


@pytest.fixture
def deployment(tmp_path):
    with contextlib.ExitStack() as stack:
        deployment = Deployment(tmp_path, stack)
        deployment.initialize_cluster(1, "--partitions=16")
        yield deployment


def test_rejoin_of_a_monitor_keeps_its_added_options(deployment):
    """PROMISE-72."""
    machine_directory = deployment.directory / "monitor-1"
    address = deployment.get_address(1)
    arguments = ("--address", address, "--etcd-directory", machine_directory / "etcd")
    deployment.join_machine("monitor-1", "monitor", *arguments)
    path = machine_directory / "services/kobalt-monitor"
    edited_text = path.read_text().rstrip('"\n') + f'--api-address {address}:8400 "\n'
    path.write_text(edited_text)
    shutil.rmtree(machine_directory / "etcd", ignore_errors=True)
    (deployment.directory / "monitor-1.invitation").unlink()
    process = deployment.join_machine("monitor-1", "monitor", *arguments)
    assert path.read_text() == edited_text
    command = json.loads(process.stdout)["services"][-1]["command"]
    assert command[-2:] == ["--api-address", f"{address}:8400"]


def test_machine_of_a_removed_server_joins_again(deployment):
    """PROMISE-73."""
    deployment.start_monitor(1)
    (server,) = [deployment.start_server(number) for number in (1, 2, 3, 4)][-1].values()
    wait_until(lambda: len(deployment.query_json("server", "list")) == 4, "the servers register")
    deployment.wait_until_healthy()
    deployment.run_kobalt("admin", "server", "remove", 4)
    wait_until(lambda: len(deployment.query_json("server", "list")) == 3, "server 4 is removed")
    server.kill()
    server.wait()
    deployment.run_kobalt("server-4", "disk", "erase", deployment.directory / "disk-4")
    (deployment.directory / "server-4.invitation").unlink()
    deployment.start_machine("server-4", "server", *deployment.get_server_arguments(4))
    services_directory = deployment.directory / "server-4/services"
    assert [path.name for path in services_directory.iterdir()] == ["kobalt-server@5"]
    wait_until(lambda: len(deployment.query_json("server", "list")) == 4, "server 5 registers")
