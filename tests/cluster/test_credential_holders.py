"""Changes of credentials on machines that hold a volume or a snapshot."""

import contextlib
from concurrent import futures

import pytest
from dev_cluster import BLOCK_BYTES, MIB, TIMEOUT_SECONDS, get_error, wait_until
from library_client import LibraryClient
from test_deployment import Deployment
from verified_load import NEW_BLOCK, read_range, wait_for_export


@pytest.fixture
def deployment(short_tmp_path):
    with contextlib.ExitStack() as stack:
        deployment = Deployment(short_tmp_path, stack)
        deployment.initialize_cluster(1, "--partitions=16")
        deployment.start_monitor(1)
        for number in (1, 2, 3):
            deployment.start_server(number)
        deployment.wait_until_healthy()
        deployment.run_kobalt("admin", "volume", "create", "disk", "--size", MIB)
        yield deployment


def test_retirement_spares_an_idle_libkobalt_holder(deployment):
    def run_step(name):
        return deployment.run_kobalt("admin", "credential", name, check=False)

    def try_step(name):
        """Lets the program run while the command does."""
        with futures.ThreadPoolExecutor(1) as executor:
            process = executor.submit(run_step, name)
            while not process.done():
                assert client.wait_for_completion(1) is None
        return process.result().returncode == 0

    deployment.join_machine("application", "client")
    config_path = deployment.directory / "application/kobalt.toml"
    client = deployment.stack.enter_context(LibraryClient(config_path))
    client.submit_attach("disk")
    assert client.wait_for_completion(TIMEOUT_SECONDS) == 0
    assert run_step("rotate").returncode == 0
    # This waits until the leader considers the program down.
    assert run_step("distribute").returncode == 0
    assert "would lock out program, which is silent" in get_error(run_step("retire"))

    wait_until(lambda: try_step("distribute") and try_step("retire"), "the retirement")
    client.submit_write(0, NEW_BLOCK)
    assert client.wait_for_completion(TIMEOUT_SECONDS) == 0


def test_conversion_to_the_gateway_role_keeps_an_attached_snapshot(deployment):
    (gateway,) = deployment.start_machine("host", "client").values()
    (entry,) = wait_until(lambda: deployment.query_json("gateway", "list"), "the gateway is listed")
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
    assert read_range(wait_for_export(uri), 0, BLOCK_BYTES) == bytes(BLOCK_BYTES)

    deployment.run_kobalt("admin", "volume", "detach", "disk@base", "--gateway", entry["name"])
    assert deployment.run_kobalt("host", "volume", "attach", "disk@base", check=False).returncode
