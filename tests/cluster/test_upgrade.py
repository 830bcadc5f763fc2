"""The procedure of docs/operate/upgrading.md, from the real programs of the previous release."""

import contextlib
import functools
import json
import os
import subprocess
from pathlib import Path

import pytest
from api_client import ApiClient
from dev_cluster import (
    BIN_DIRECTORY,
    BLOCK_BYTES,
    MIB,
    REPOSITORY_DIRECTORY,
    get_error,
    run_command,
    wait_until,
)
from disk_steps import get_command_line, run_server
from encryption_steps import check_marked_volume, create_marked_volume, list_revealing_disks
from transfer_support import check_contents, import_contents, write_volume
from verified_load import (
    VerifiedLoad,
    connect_nbd,
    read_range,
)

VOLUME_BYTES = 16 * MIB
CURRENT = BIN_DIRECTORY / "kobalt"


def select_releases(*releases):
    """Returns a mark that runs a test with each of `releases` as `previous`."""
    return pytest.mark.parametrize("previous", releases, indirect=True)


@functools.cache
def build_release(release):
    """Returns the `kobalt` of `release`, whose `dev start` runs the programs beside it."""
    script = REPOSITORY_DIRECTORY / "scripts/build_previous_release.sh"
    return Path(subprocess.check_output([script, release], text=True).strip()) / "kobalt"


@pytest.fixture
def previous(request):
    return build_release(getattr(request, "param", "0.2.0"))


@pytest.fixture
def start_previous_cluster(unstarted_cluster, start_cluster, previous):
    unstarted_cluster.program = [previous]
    return functools.partial(start_cluster, disk_size="256M", partitions=256)


def run_as(program, cluster, *arguments, check=True):
    return run_command(program, "--config", cluster.config_path, *arguments, check=check)


def start_as(program, cluster, *names):
    run_command(program, "dev", "start", "--dir", cluster.directory, *names)
    cluster.expected_exits -= set(names)


def restart_as(program, cluster, *names):
    cluster.stop_processes(*names)
    start_as(program, cluster, *names)


@contextlib.contextmanager
def attach_to_previous_gateway(cluster, previous):
    """Replaces gateway-1 by one of the previous release, and yields the URI of a new `disk`."""

    def try_attach():
        return run_as(previous, cluster, "volume", "attach", "disk", check=False).stdout.strip()

    cluster.create_volume("disk", MIB)
    cluster.stop_processes("gateway-1")
    options = ["--config", cluster.config_path, "--name", "gateway-1", "--http-address", "off"]
    with subprocess.Popen([previous.with_name("kobalt-gateway"), *options]) as gateway:
        try:
            yield wait_until(try_attach, "the previous gateway has the volume")
        finally:
            gateway.terminate()


def get_upgrade_status(cluster):
    return cluster.get_status().get("upgrade") or {}


def wait_until_finalizable(cluster):
    def is_finalizable():
        status = get_upgrade_status(cluster)
        return status.get("remaining_seconds") and not status["down_processes"]

    wait_until(is_finalizable, "every process is up and upgraded")


class Fleet:
    """A cluster with a loaded volume on gateway-1, its loaded clone on gateway-2, and snapshots."""

    def __init__(self, cluster, start_load):
        self.cluster = cluster
        self.snapshots = {}
        cluster.create_volume("disk", VOLUME_BYTES)
        self.loads = {"gateway-1": start_load(cluster.attach_volume("disk"))}
        cluster.run_kobalt("volume", "clone", self.take_snapshot(), "clone")
        # The clone is not filled, so that it keeps reading from its origin.
        clone = VerifiedLoad(cluster.attach_volume("clone", "--gateway", "gateway-2"))
        clone.contents[:] = self.snapshots["disk@0"]
        clone.start_workers()
        self.loads["gateway-2"] = clone

    def wait_for_progress(self):
        for load in self.loads.values():
            load.wait_for_progress(20)

    def take_snapshot(self):
        load = self.loads["gateway-1"]
        name = f"disk@{len(self.snapshots)}"
        load.stop_workers()
        self.cluster.run_kobalt("snapshot", "create", name)
        self.snapshots[name] = bytes(load.contents)
        load.start_workers()
        return name

    def verify_snapshots(self):
        for name, expected in self.snapshots.items():
            assert self.cluster.export_contents(name) == expected, name

    def switch_monitors(self, program):
        for name in self.cluster.get_names("monitor"):
            restart_as(program, self.cluster, name)
            self.wait_for_progress()

    def switch_rack(self, program, rack):
        cluster = self.cluster
        names = [name for name, server in cluster.list_servers().items() if server["rack"] == rack]
        cluster.wait_until_healthy()
        cluster.run_kobalt("server", "ok-to-stop", "--rack", rack)
        cluster.run_kobalt("server", "maintenance", "on", "--rack", rack)
        cluster.stop_processes(*names)
        # The rack then has to catch up from servers of the other release.
        self.wait_for_progress()
        start_as(program, cluster, *names)
        cluster.run_kobalt("server", "maintenance", "off", "--rack", rack)

    def switch_servers(self, program):
        for rack in ("rack-1", "rack-2", "rack-3"):
            self.switch_rack(program, rack)
        self.cluster.wait_until_healthy()

    def switch_gateway(self, program, name):
        """The load reconnects to the same URI, as a guest does."""
        load = self.loads[name]
        load.stop_workers()
        restart_as(program, self.cluster, name)
        load.verify_volume()
        load.start_workers()

    def finish_and_verify(self):
        for load in self.loads.values():
            load.finish_and_verify()
        self.verify_snapshots()
        self.cluster.check_replicas_identical()


@pytest.fixture
def fleet(start_previous_cluster, start_load):
    cluster = start_previous_cluster(servers=5, racks=3, monitors=3, gateways=2, tls="true")
    fleet = Fleet(cluster, start_load)
    yield fleet
    fleet.loads["gateway-2"].request_stop()


@select_releases("0.2.0", "0.3.0")
def test_upgrade_under_load_keeps_data_uris_and_outdated_gateway(fleet):
    cluster = fleet.cluster
    cluster.program = [CURRENT]
    assert "runs the previous release" in cluster.run_refused("cluster", "finalize-upgrade")
    fleet.switch_monitors(CURRENT)
    fleet.switch_rack(CURRENT, "rack-1")
    fleet.take_snapshot()
    fleet.switch_rack(CURRENT, "rack-2")
    cluster.wait_until_healthy()
    assert get_upgrade_status(cluster)["outdated_processes"] == [
        "server 3",
        "gateway gateway-1",
        "gateway gateway-2",
    ]
    assert "the previous release runs on server 3" in cluster.run_kobalt("status").stdout
    assert "server 3" in cluster.run_refused("cluster", "finalize-upgrade", "--force")
    fleet.switch_rack(CURRENT, "rack-3")
    fleet.switch_gateway(CURRENT, "gateway-1")
    assert "gateway-2" in cluster.run_refused("cluster", "finalize-upgrade")
    fleet.switch_gateway(CURRENT, "gateway-2")
    wait_until_finalizable(cluster)
    assert 23 * 3600 < get_upgrade_status(cluster)["remaining_seconds"] <= 24 * 3600

    # A gateway of release 0.3.0 serves its load across the finalization.
    previous = build_release("0.3.0")
    fleet.switch_gateway(previous, "gateway-2")
    cluster.run_kobalt("cluster", "finalize-upgrade", "--force")
    assert get_upgrade_status(cluster)["is_finalized"]
    wait_until(lambda: cluster.query_json("volume", "info", "disk")["address"], "it has a token")
    fleet.wait_for_progress()
    snapshot_name = fleet.take_snapshot()
    cluster.run_kobalt("snapshot", "delete", "disk@1")
    del fleet.snapshots["disk@1"]
    # Every process reads back what it has stored in the new formats.
    fleet.switch_servers(CURRENT)
    fleet.switch_monitors(CURRENT)
    fleet.switch_gateway(CURRENT, "gateway-1")

    # A hypervisor may keep the previous release for months.
    fleet.switch_gateway(previous, "gateway-2")
    attach = run_as(previous, cluster, "volume", "attach", snapshot_name, "--gateway", "gateway-2")
    handle = connect_nbd(attach.stdout.strip())
    assert read_range(handle, 0, VOLUME_BYTES) == fleet.snapshots[snapshot_name]
    fleet.switch_gateway(CURRENT, "gateway-2")
    fleet.finish_and_verify()


@select_releases("0.2.0", "0.3.0")
def test_every_process_returns_to_previous_release_before_finalization(fleet, previous):
    cluster = fleet.cluster
    cluster.program = [CURRENT]
    fleet.switch_monitors(CURRENT)
    fleet.switch_servers(CURRENT)
    for name in fleet.loads:
        fleet.switch_gateway(CURRENT, name)
    fleet.take_snapshot()
    wait_until_finalizable(cluster)

    # Monitors go back first, so that newer servers and gateways also run under older monitors.
    cluster.program = [previous]
    fleet.switch_monitors(previous)
    fleet.switch_rack(CURRENT, "rack-2")
    fleet.switch_servers(previous)
    fleet.take_snapshot()
    for name in fleet.loads:
        fleet.switch_gateway(previous, name)
    fleet.finish_and_verify()
    # The previous release formats a disk that it cannot parse, and replication would hide that.
    for name in cluster.get_names("server"):
        assert read_log(cluster, name).count("formatting disk") == len(cluster.get_disk_paths(name))


def read_log(cluster, name):
    return Path(cluster.list_processes()[name]["log"]).read_text()


@select_releases("0.2.0", "0.3.0")
def test_outdated_processes_that_return_after_finalization_are_refused(
    start_previous_cluster, previous
):
    cluster = start_previous_cluster(servers=5)
    cluster.program = [CURRENT]
    restart_as(CURRENT, cluster, "monitor-1")
    restart_as(CURRENT, cluster, "server-1", "server-2", "server-3")
    cluster.stop_processes("server-4")
    cluster.pause_processes("server-5")
    wait_until(
        lambda: get_upgrade_status(cluster).get("down_processes") == ["server 4", "server 5"],
        "both outdated servers are down",
    )
    assert "--force" in cluster.run_refused("cluster", "finalize-upgrade")
    cluster.run_kobalt("cluster", "finalize-upgrade", "--force")

    cluster.resume_processes("server-5")
    wait_until(lambda: not cluster.list_processes()["server-5"]["pid"], "server-5 exits")
    assert "install the current release" in read_log(cluster, "server-5")
    start = ("dev", "start", "--dir", cluster.directory)
    assert "install the current release" in get_error(
        run_command(previous, *start, "server-4", check=False)
    )
    # The command line of 0.2.0 is refused too, possibly before its server.
    wait_until(lambda: not cluster.list_processes()["server-4"]["pid"], "server-4 exits")
    assert "install the current release" in read_log(cluster, "server-4")
    start_as(CURRENT, cluster, "server-4", "server-5")
    cluster.wait_until_healthy()
    assert read_log(cluster, "server-4").count("formatting disk") == len(
        cluster.get_disk_paths("server-4")
    )

    cluster.stop_processes("monitor-1")
    with subprocess.Popen([previous, *start, "monitor-1"]) as starter:
        wait_until(
            lambda: "etcd holds schema_version=4" in read_log(cluster, "monitor-1"),
            "the outdated monitor refuses the schema",
        )
        starter.kill()
    restart_as(CURRENT, cluster, "monitor-1")
    cluster.wait_until_healthy()


@select_releases("0.2.0", "0.3.0")
def test_chain_of_delta_files_spans_the_upgrade(start_previous_cluster, tmp_path):
    cluster = start_previous_cluster(servers=3)
    contents = bytearray(MIB)
    for name in ("disk", "standby"):
        cluster.create_volume(name, len(contents))
    cluster.run_kobalt("snapshot", "create", "disk@0")

    def transfer_delta(number):
        offset, path = number * BLOCK_BYTES, tmp_path / f"{number}.delta"
        contents[offset : offset + BLOCK_BYTES] = data = os.urandom(BLOCK_BYTES)
        write_volume(cluster, "disk", offset, data)
        cluster.run_kobalt("snapshot", "create", f"disk@{number}")
        cluster.run_kobalt("volume", "export", f"disk@{number}", path, "--since", number - 1)
        run_as(CURRENT, cluster, "volume", "import", path, "standby")
        check_contents(cluster, f"standby@{number}", contents)

    transfer_delta(1)
    cluster.program = [CURRENT]
    transfer_delta(2)
    restart_as(CURRENT, cluster, "monitor-1")
    transfer_delta(3)
    restart_as(CURRENT, cluster, *cluster.get_names("server", "gateway"))
    wait_until_finalizable(cluster)
    cluster.run_kobalt("cluster", "finalize-upgrade")
    transfer_delta(4)
    transfer_delta(5)


def test_absent_disk_of_a_replaced_server_prevents_no_stop(start_previous_cluster):
    cluster = start_previous_cluster(servers=5, disks=2, monitors=1, rebuild_delay="10s")
    cluster.create_volume("disk", VOLUME_BYTES)
    cluster.program = [CURRENT]
    restart_as(CURRENT, cluster, "monitor-1", "server-1")
    cluster.wait_until_healthy()
    command_line = get_command_line(cluster, "server-1")
    cluster.stop_processes("server-1")
    cluster.get_disk_paths("server-1")[0].unlink()
    with run_server(command_line, cluster.directory / "logs/server-1.log"):
        cluster.wait_for_problem("server 1: .*disk .* is offline")
    cluster.wait_until_healthy()
    cluster.run_kobalt("server", "ok-to-stop", 1)


@pytest.fixture
def upgraded_cluster(unstarted_cluster, start_cluster):
    """A cluster of release 0.3.0 whose processes are upgraded, and which is not finalized."""
    unstarted_cluster.program = [build_release("0.3.0")]
    cluster = start_cluster(servers=4, racks=4, disks=1, monitors=1, partitions=64)
    cluster.program = [CURRENT]
    restart_as(CURRENT, cluster, *cluster.get_names("monitor", "server", "gateway"))
    cluster.wait_until_healthy()
    return cluster


def test_previous_gateway_is_not_asked_for_a_device(upgraded_cluster, previous):
    cluster = upgraded_cluster
    cluster.create_volume("data", MIB)
    with attach_to_previous_gateway(cluster, previous):
        message = cluster.run_refused("volume", "attach", "data", "--protocol", "device")
        assert "runs the previous release" in message
        body = {"gateway": "gateway-1", "protocol": "device"}
        reply = ApiClient(cluster).send_request("POST", "/v1/volumes/data/attach", body)
        assert "runs the previous release" in reply.json["error"]["message"]
        assert not cluster.query_json("volume", "info", "data")["holder"]


def test_gateway_that_returned_to_the_previous_release_is_up(upgraded_cluster, previous):
    def get_gateway_states():
        return [
            (entry["state"], entry["version"]) for entry in cluster.query_json("gateway", "list")
        ]

    cluster = upgraded_cluster
    wait_until(get_gateway_states, "the gateway has reported")
    with attach_to_previous_gateway(cluster, previous):
        wait_until(lambda: get_gateway_states() == [("up", "0.2.0")], "it has reported")


def test_sites_wait_for_finalization_and_keep_previous_gateway(start_previous_cluster):
    cluster = start_previous_cluster(servers=6, disks=1)
    cluster.program = [CURRENT]
    cluster.set_dev_setting("site_count", 3)
    restart_as(CURRENT, cluster, *cluster.get_names("monitor", "server", "gateway"))
    cluster.wait_until_healthy()
    assert {server["site"] for server in cluster.list_servers().values()} == {""}

    wait_until_finalizable(cluster)
    cluster.run_kobalt("cluster", "finalize-upgrade")
    wait_until(
        lambda: all(server["site"] for server in cluster.list_servers().values()),
        "the servers have their sites without another restart",
    )
    with attach_to_previous_gateway(cluster, build_release("0.3.0")) as uri:
        load = VerifiedLoad(uri)
        load.fill_volume()
        load.verify_volume()


def test_majority_that_is_lost_before_finalization_is_given_up_by_the_previous_release(
    start_previous_cluster, previous
):
    cluster = start_previous_cluster(servers=3, disks=1)
    contents = os.urandom(MIB)
    import_contents(cluster, "disk", contents)
    cluster.program = [CURRENT]
    restart_as(CURRENT, cluster, "monitor-1", "server-1")
    cluster.wait_until_healthy()
    cluster.kill_processes("server-2", "server-3")
    cluster.wait_for_problem("no commit quorum")
    command = ("cluster", "accept-loss", "--confirm-data-loss")
    assert "go back to the previous release" in cluster.run_refused(*command, "--give-up=2,3")
    assert "no commit quorum" in str(cluster.get_status())

    cluster.stop_processes("monitor-1", "server-1")
    cluster.program = [previous]
    cluster.try_start_processes("monitor-1", "server-1", "--timeout=2s")
    cluster.wait_for_problem("no commit quorum")
    cluster.run_kobalt(*command)
    check_contents(cluster, "disk", contents)


def test_upgraded_cluster_is_encrypted_under_load_after_the_finalization(
    start_previous_cluster, start_load
):
    cluster = start_previous_cluster(servers=4, disks=1)
    create_marked_volume(cluster)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.program = [CURRENT]
    for name in cluster.get_names("monitor", "server"):
        restart_as(CURRENT, cluster, name)
        cluster.wait_until_healthy()
    assert "finalize-upgrade" in cluster.run_refused("cluster", "encrypt")
    assert list_revealing_disks(cluster)

    load.stop_workers()
    restart_as(CURRENT, cluster, "gateway-1")
    load.verify_volume()
    load.start_workers()
    wait_until_finalizable(cluster)
    cluster.run_kobalt("cluster", "finalize-upgrade")
    cluster.run_kobalt("cluster", "encrypt", "--wait")
    load.finish_and_verify()
    assert list_revealing_disks(cluster) == []
    check_marked_volume(cluster)


def test_status_crosses_releases_in_both_directions(start_previous_cluster, previous):
    cluster = start_previous_cluster(servers=4)
    cluster.create_and_attach_volume(MIB)
    cluster.kill_processes("gateway-1", "server-4")

    def get_findings(program):
        status = json.loads(run_as(program, cluster, "status", "--json").stdout)
        findings = {finding["kind"]: finding for finding in status["findings"]}
        has_outage = any("server 4 is down" in text for text in status["problems"])
        return findings if has_outage and "gateway_down" in findings else None

    findings = wait_until(lambda: get_findings(CURRENT), "the previous leader names both")
    assert findings["gateway_down"]["severity"] == "notice"
    assert "Start the gateway" in findings["gateway_down"]["remedy"]

    restart_as(CURRENT, cluster, "monitor-1")
    findings = wait_until(lambda: get_findings(previous), "the current leader names both")
    assert findings["server_down"]["subject"] == "server 4"
