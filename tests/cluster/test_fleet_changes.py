"""Key rotation and changes of the monitors, with commands on the admin machine only."""

import contextlib
import json
import re
import signal
import subprocess
import time

import pytest
from dev_cluster import BIN_DIRECTORY, MIB, TIMEOUT_SECONDS, get_error, run_command, wait_until
from test_deployment import Deployment
from test_upgrade import previous, select_releases  # noqa: F401
from verified_load import VerifiedLoad, wait_for_export

CREDENTIAL_RELOAD_SECONDS = 2
REJECTED_ANNOUNCEMENT_PATTERN = "others accept it.*replace the older credential"
MACHINE_ROLES = {"hypervisor": "client"} | {
    f"{role}-{number}": role for role in ("monitor", "server") for number in (1, 2, 3)
}


class Fleet(Deployment):
    """Three monitors, three servers and a hypervisor under load."""

    def __init__(self, directory, stack):
        super().__init__(directory, stack)
        self.initialize_cluster(monitor_count=3)
        self.monitors = {number: self.start_monitor(number) for number in (1, 2, 3)}
        self.servers = [self.start_server(number).popitem()[1] for number in (1, 2, 3)]
        (self.gateway,) = self.start_machine("hypervisor", "client").values()
        self.wait_until_healthy()
        self.run_admin("volume", "create", "disk", "--size", 8 * MIB)
        attach = self.run_kobalt("hypervisor", "volume", "attach", "disk")
        self.load = VerifiedLoad(attach.stdout.strip())
        stack.callback(self.load.request_stop)
        self.load.start_workers()

    def run_admin(self, *arguments):
        return self.run_kobalt("admin", *arguments)

    def run_refused(self, *arguments, machine="admin"):
        return get_error(self.run_kobalt(machine, *arguments, check=False))

    def read_credential(self, machine):
        path = self.directory / machine / "credentials" / f"{MACHINE_ROLES[machine]}.key"
        return json.loads(path.read_text())

    def read_key_versions(self, machine):
        return [version for version, _ in self.read_credential(machine)["keys"]]

    def list_monitor_processes(self):
        return [processes["kobalt-monitor"] for processes in self.monitors.values()]

    def stop_monitors(self):
        for process in self.list_monitor_processes():
            process.terminate()
            process.wait(TIMEOUT_SECONDS)

    def restart_monitors(self):
        self.stop_monitors()
        for number, process in enumerate(self.list_monitor_processes(), 1):
            self.start_process(process.args, self.directory / f"monitor-{number}/restarted.log")

    def add_monitor(self, number):
        self.run_admin("monitor", "add", self.get_address(number))
        self.monitors[number] = self.start_monitor(number)
        wait_until(
            lambda: {entry["state"] for entry in self.query_json("monitor", "list")} == {"up"},
            "every monitor is up",
        )


@contextlib.contextmanager
def pause_processes(processes):
    with contextlib.ExitStack() as stack:
        for process in processes:
            process.send_signal(signal.SIGSTOP)
            stack.callback(process.send_signal, signal.SIGCONT)
        yield


@pytest.fixture
def fleet(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        yield Fleet(tmp_path_factory.mktemp("fleet"), stack)


def test_keys_rotate_twice_under_load_without_a_restart(fleet):
    invitation = fleet.directory / "hypervisor.invitation"
    for version in (2, 3):
        fleet.run_admin("credential", "rotate")
        assert "would lock out" in fleet.run_refused("credential", "retire")
        fleet.run_admin("credential", "distribute")
        machines = fleet.query_json("credential", "list")
        assert [entry["newest_key_version"] for entry in machines] == [version] * len(MACHINE_ROLES)
        fleet.run_admin("credential", "retire")
        for machine in MACHINE_ROLES:
            assert fleet.read_key_versions(machine) == [version], machine
        fleet.run_admin("snapshot", "create", f"disk@{version}")
    error = fleet.run_refused("credential", "install", invitation, machine="hypervisor")
    assert "this machine already has 3 to 3" in error

    # Two etcd members now trust only the newest authority, and the third only the first.
    for number in (1, 2):
        process = fleet.monitors[number]["kobalt-etcd"]
        process.kill()
        process.wait()
    fleet.start_process(process.args, fleet.directory / "restarted-etcd.log")
    fleet.run_admin("volume", "create", "other", "--size", MIB)
    fleet.load.finish_and_verify()


def test_import_on_another_machine_outlasts_a_rotation(fleet):
    def is_command_listed():
        return "kobalt command" in fleet.run_admin("credential", "list").stdout

    fleet.load.finish_and_verify()
    fleet.join_machine("operator", "admin")
    command = [BIN_DIRECTORY / "kobalt", "--config", fleet.directory / "operator/kobalt.toml"]
    command += ["volume", "import", "-", "imported", "--size=2M"]
    process = subprocess.Popen(command, stdin=subprocess.PIPE)
    fleet.stack.callback(process.kill)
    process.stdin.write(b"a" * MIB)
    process.stdin.flush()
    wait_until(is_command_listed, "the import reports its key versions")
    for step in ("rotate", "distribute", "retire"):
        fleet.run_admin("credential", step)
    process.communicate(b"b" * MIB, timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0
    wait_until(lambda: not is_command_listed(), "the import leaves the list")


def test_excluded_credential_gets_no_key_and_is_locked_out_only_by_force(fleet):
    fleet.load.finish_and_verify()
    fleet.run_admin("credential", "rotate")
    assert "16 hexadecimal digits" in fleet.run_refused("credential", "distribute", "--exclude=x")
    fleet.run_admin(
        "credential", "distribute", "--exclude", fleet.read_credential("hypervisor")["id"]
    )
    fleet.run_admin("credential", "distribute")
    assert "would lock out gateway" in fleet.run_refused("credential", "retire")
    fleet.run_admin("credential", "retire", "--force")
    assert fleet.read_key_versions("hypervisor") == [1]
    assert "replace the older credential" in fleet.run_refused("status", machine="hypervisor")

    invitation = fleet.directory / "new.invitation"
    fleet.run_admin("cluster", "invite", "client", invitation)
    fleet.run_kobalt("hypervisor", "credential", "install", invitation)
    fleet.load.verify_volume()

    # This invitation has only a key version that no monitor has.
    fleet.run_admin("credential", "rotate")
    reload_time = time.monotonic() + CREDENTIAL_RELOAD_SECONDS
    retirement = fleet.run_kobalt("admin", "credential", "retire", "--force", check=False)
    if retirement.returncode != 0:
        # The monitors reject the command once it has reloaded its credential.
        assert time.monotonic() >= reload_time, retirement.stderr
        assert re.search(REJECTED_ANNOUNCEMENT_PATTERN, retirement.stderr)
    assert re.search(REJECTED_ANNOUNCEMENT_PATTERN, fleet.run_refused("credential", "retire"))
    fleet.run_admin("cluster", "invite", "client", invitation)
    error = fleet.run_refused("credential", "install", invitation, machine="hypervisor")
    assert "the monitors reject" in error


@select_releases("0.3.0")
def test_previous_gateway_may_get_its_key_before_the_monitors(fleet, previous):  # noqa: F811
    def is_gateway_listed():
        """The terminated gateway stays listed for a while, with only the first key version."""
        return any(
            entry["credential_id"] == fleet.read_credential("hypervisor")["id"]
            and (entry["state"], entry["newest_key_version"]) == ("up", 2)
            for entry in json.loads(fleet.run_admin("credential", "list", "--json").stdout)
        )

    fleet.load.finish_and_verify()
    fleet.run_kobalt("hypervisor", "volume", "detach", "disk")
    fleet.gateway.terminate()
    fleet.gateway.wait(TIMEOUT_SECONDS)
    fleet.run_admin("credential", "rotate")
    invitation = fleet.directory / "new.invitation"
    fleet.run_admin("cluster", "invite", "client", invitation)
    fleet.run_kobalt("hypervisor", "credential", "install", invitation)
    options = ["--config", fleet.directory / "hypervisor/kobalt.toml"]
    command = [previous.with_name("kobalt-gateway"), *options, "--http-address", "off"]
    fleet.start_process(command, fleet.directory / "previous-gateway.log")
    attach = (previous, *options, "volume", "attach", "disk")
    fleet.load.uri = wait_until(
        lambda: run_command(*attach, check=False).stdout.strip(), "the gateway has the volume"
    )
    wait_until(is_gateway_listed, "the gateway is connected to the leader")

    fleet.run_admin("credential", "distribute")
    fleet.run_admin("credential", "retire")
    wait_for_export(fleet.load.uri).shutdown()
    fleet.load.verify_volume()


def test_interrupted_retirement_is_repeated(fleet):
    fleet.load.finish_and_verify()
    authority_path = fleet.directory / "admin" / "credentials" / "authority.key"
    leaked_id = fleet.read_credential("hypervisor")["id"]
    fleet.run_admin("credential", "rotate")
    fleet.run_admin("credential", "distribute", "--exclude", leaked_id)
    fleet.stop_monitors()
    assert "others accept it" in fleet.run_refused("credential", "retire", "--force")
    fleet.restart_monitors()
    fleet.run_admin("credential", "retire")
    assert "replace the older credential" in fleet.run_refused("status", machine="hypervisor")
    fleet.run_admin("credential", "rotate")
    assert json.loads(authority_path.read_text())["excluded_ids"] == [int(leaked_id, 16)]


def test_retirement_spares_a_holder_that_the_leader_has_not_heard(fleet):
    with pause_processes([fleet.gateway]):
        fleet.restart_monitors()
        fleet.run_admin("credential", "rotate")
        fleet.run_admin("credential", "distribute")
        assert "is silent and holds 1 volume" in fleet.run_refused("credential", "retire")
    fleet.load.finish_and_verify()


def test_outdated_authority_is_refused(fleet):
    directory = fleet.directory / "admin" / "credentials"
    backup = (directory / "authority.key").read_bytes()
    fleet.run_admin("credential", "rotate")
    (directory / "authority.key").write_bytes(backup)
    credential = (directory / "admin.key").read_bytes()
    assert "lacks key version 2" in fleet.run_refused("credential", "rotate")
    assert "lacks key version 2" in fleet.run_refused(
        "cluster", "invite", "server", directory / "x"
    )
    assert (directory / "admin.key").read_bytes() == credential
    fleet.load.finish_and_verify()


def test_daemons_follow_when_every_monitor_moves(fleet):
    for process in (*fleet.servers, fleet.gateway, fleet.monitors[1]["kobalt-monitor"]):
        process.send_signal(signal.SIGHUP)
    assert "is not a machine's IP address" in fleet.run_refused("monitor", "add", "0.0.0.0")
    assert "is not one of the monitors" in fleet.run_refused(
        "monitor", "remove", fleet.get_address(9)
    )
    fleet.run_admin("monitor", "add", fleet.get_address(4))
    assert "has not joined" in fleet.run_refused("monitor", "add", fleet.get_address(5))
    fleet.add_monitor(4)
    fleet.add_monitor(5)
    assert len(fleet.query_json("monitor", "list")) == 5

    fleet.destroy_monitor(3, fleet.monitors[3])
    for number in (3, 1, 2):
        fleet.run_admin("monitor", "remove", fleet.get_address(number))
    for number in (1, 2):
        assert fleet.monitors[number]["kobalt-monitor"].wait(TIMEOUT_SECONDS) == 0
    # The gateway has to reach the monitors for a snapshot.
    fleet.run_admin("snapshot", "create", "disk@moved")

    # The server's kobalt.toml still names only the first three monitors.
    server = fleet.servers[0]
    server.terminate()
    assert server.wait() == 0
    fleet.start_process(server.args, fleet.directory / "restarted-server.log")
    fleet.wait_until_healthy()
    fleet.run_kobalt("hypervisor", "status")
    fleet.load.finish_and_verify()
