"""The end of a gateway's access: detached snapshots, revocations and new credentials."""

import time

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, MIB, TIMEOUT_SECONDS, get_error, run_command, wait_until
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, is_completed, read_range, write_range


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, restricted_gateways=True, partitions=256)


def run_on_gateway(cluster, *arguments, check=True):
    config_path = cluster.directory / "gateway-1/kobalt.toml"
    return run_command(*cluster.program, "--config", config_path, *arguments, check=check)


@pytest.mark.parametrize("ending_command", ["detach", "attach"])
def test_snapshot_grant_ends_while_its_volume_is_in_the_trash(cluster, ending_command):
    def create_snapshot():
        cluster.create_volume("disk", MIB)
        cluster.run_kobalt("snapshot", "create", "disk@first")

    create_snapshot()
    cluster.attach_volume("disk@first")
    cluster.run_kobalt("volume", "rename", "disk", "old")
    cluster.run_kobalt("volume", "trash", "old")
    create_snapshot()
    cluster.run_kobalt("volume", ending_command, "disk@first")
    cluster.run_kobalt("volume", "restore", "old")
    process = run_on_gateway(cluster, "volume", "attach", "old@first", check=False)
    assert "an admin must attach it" in get_error(process)


def test_running_gateway_changes_to_its_installed_credential(cluster, tmp_path):
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(handle, 0, OLD_BLOCK)
    path = tmp_path / "invitation"
    invitation = cluster.query_json("cluster", "invite", "gateway", path, "--name=gateway-1")
    credential_id = invitation["credential_id"]
    run_on_gateway(cluster, "credential", "install", path)
    wait_until(
        lambda: credential_id in cluster.run_kobalt("credential", "list", "--json").stdout,
        "the gateway reports with its new credential",
    )
    # Each thread of the gateway reloads the credential by itself, every 2 s.
    time.sleep(8)
    cluster.run_kobalt("gateway", "revoke", "gateway-1", "--except", credential_id)
    cluster.create_and_attach_volume(MIB, "other")
    write_range(handle, 0, NEW_BLOCK)
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK


def test_revocation_fails_for_a_gateway_of_the_role_client(start_cluster):
    cluster = start_cluster(servers=3)
    wait_until(lambda: cluster.query_json("gateway", "list"), "the gateway reports")
    assert "keeps its access" in cluster.run_refused("gateway", "revoke", "gateway-1")


def test_read_fails_after_the_forced_detach_of_its_snapshot(cluster):
    cluster.create_volume("template", MIB)
    cluster.run_kobalt("snapshot", "create", "template@base")
    handle = connect_nbd(cluster.attach_volume("template@base"))
    cluster.run_kobalt("volume", "detach", "template@base", "--force")

    def has_read_failed():
        try:
            cookie = handle.aio_pread(bytearray(BLOCK_BYTES), 0)
            assert is_completed(handle, cookie, TIMEOUT_SECONDS)
        except nbd.Error:
            return True
        return False

    wait_until(has_read_failed, "the servers have ended the grant")
    handle = connect_nbd(cluster.attach_volume("template@base"))
    assert read_range(handle, 0, BLOCK_BYTES) == bytes(BLOCK_BYTES)


def test_rate_limit_fails_no_read_of_a_trashed_volumes_snapshot(start_cluster):
    cluster = start_cluster(servers=3)
    cluster.create_volume("template", 8 * MIB)
    cluster.run_kobalt("snapshot", "create", "template@base")
    cluster.run_kobalt("volume", "limit", "template", "--bandwidth", "1M")
    handle = connect_nbd(cluster.attach_volume("template@base"))
    cluster.run_kobalt("volume", "trash", "template")
    for _ in range(2):
        assert handle.pread(8 * MIB, 0) == bytes(8 * MIB)
