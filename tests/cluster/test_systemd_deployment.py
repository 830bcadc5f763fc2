"""docs/operate/deployment.md under a real systemd, on one machine that has every role."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from dev_cluster import (
    BIN_DIRECTORY,
    REPOSITORY_DIRECTORY,
    TIMEOUT_SECONDS,
    run_command,
    wait_until,
)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

PROGRAMS = ("kobalt", "kobalt-gateway", "kobalt-monitor", "kobalt-server")
ADMIN_COMMAND = ("kobalt", "--config=/srv/admin/kobalt.toml")


class Container:
    """Has the host's /usr with the packaged files, an empty /etc and /var, and its own network."""

    def __init__(self, directory):
        unit_directory = directory / "usr/lib/systemd/system"
        shutil.copytree(REPOSITORY_DIRECTORY / "packaging/systemd", unit_directory)
        (directory / "usr/bin").mkdir()
        for program in PROGRAMS:
            (directory / "usr/bin" / program).symlink_to(f"/opt/kobalt/{program}")
        (directory / "srv").mkdir()
        # An existing machine-id keeps systemd from enabling every installed unit.
        (directory / "etc").mkdir()
        (directory / "etc/machine-id").write_text(os.urandom(16).hex() + "\n")
        for name in ("passwd", "group", "os-release"):
            shutil.copy(f"/etc/{name}", directory / "etc")
        command = [
            "systemd-nspawn",
            "--directory=/",
            "--volatile=yes",
            "--private-network",
            "--register=no",
            "--keep-unit",
            "--console=pipe",
            "--link-journal=no",
            "--hostname=host-1",
            "--system-call-filter=io_uring_setup io_uring_enter io_uring_register",
            "--capability=CAP_IPC_LOCK",
            f"--overlay-ro=/usr:{directory}/usr:/usr",
            f"--bind-ro={BIN_DIRECTORY.resolve()}:/opt/kobalt",
            f"--bind={directory}/etc:/etc",
            f"--bind={directory}/srv:/srv",
            "--boot",
            "--",
            "--unit=basic.target",
        ]
        with (directory / "console.log").open("w") as log:
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def find_init_pid(self):
        assert self.process.poll() is None, "systemd-nspawn has exited"
        pid = self.process.pid
        return Path(f"/proc/{pid}/task/{pid}/children").read_text().split()[-1:]

    def run_command(self, *command, check=True):
        (pid,) = wait_until(self.find_init_pid, "the container starts")
        return run_command("nsenter", "--all", f"--target={pid}", *command, check=check)

    def query_unit(self, unit, name):
        process = self.run_command("systemctl", "show", "--value", "-p", name, unit, check=False)
        return process.stdout.strip()

    def count_servers(self):
        return len(json.loads(self.run_command(*ADMIN_COMMAND, "server", "list", "--json").stdout))

    def join_cluster(self, role, *arguments):
        return self.run_command("kobalt", "cluster", "join", f"/srv/{role}", *arguments)

    def join_server(self, number):
        self.run_command("truncate", "--size=128M", f"/srv/disk-{number}")
        arguments = (f"--port={7400 + number}", f"--host=host-{number}")
        self.join_cluster("server", "--address=127.0.0.1", f"--disk=/srv/disk-{number}", *arguments)

    def wait_until_healthy(self):
        self.run_command(*ADMIN_COMMAND, "wait", "--healthy", f"--timeout={TIMEOUT_SECONDS}s")


@pytest.fixture
def container(tmp_path):
    container = Container(tmp_path)
    try:
        wait_until(
            lambda: container.query_unit("basic.target", "ActiveState") == "active", "systemd boots"
        )
        container.run_command("groupadd", "--system", "--force", "kobalt")
        yield container
    finally:
        if container.process.poll() is None:
            run_command("kill", "-KILL", *container.find_init_pid(), check=False)
        container.process.wait(TIMEOUT_SECONDS)


def test_documented_deployment_serves_a_volume(container):
    """HANG-251 and PROMISE-73."""
    run = container.run_command
    run(*ADMIN_COMMAND, "cluster", "init", "--monitor=127.0.0.1", "--partitions=16")
    for role in ("monitor", "server"):
        run(*ADMIN_COMMAND, "cluster", "invite", role, f"/srv/{role}")
    run(*ADMIN_COMMAND, "cluster", "invite", "gateway", "/srv/gateway", "--name=host-1")
    container.join_cluster("monitor", "--address=127.0.0.1")
    for number in (1, 2, 3, 4):
        container.join_server(number)
    assert "once it can list its volumes" in container.join_cluster("gateway").stderr

    wait_until(lambda: container.count_servers() == 4, "the servers register")
    container.wait_until_healthy()
    wait_until(
        lambda: container.query_unit("kobalt-gateway", "ActiveState") == "active",
        "the gateway is ready",
    )
    run(*ADMIN_COMMAND, "volume", "create", "vm-1", "--size=8M")
    uri = run(*ADMIN_COMMAND, "volume", "attach", "vm-1", "--gateway=host-1").stdout.strip()
    run("qemu-io", "--format=raw", "--cmd=write -P 7 0 1M", uri)
    run("systemctl", "restart", "kobalt-gateway", "kobalt-monitor", "kobalt-server@1")
    run("qemu-io", "--format=raw", "--cmd=read -P 7 0 1M", uri)

    container.wait_until_healthy()
    run(*ADMIN_COMMAND, "server", "remove", 4)
    wait_until(lambda: container.count_servers() == 3, "server 4 is removed")
    run("systemctl", "stop", "kobalt-server@4")
    run("kobalt", "disk", "erase", "/srv/disk-4")
    container.join_server(4)
    assert run("systemctl", "is-enabled", "kobalt-server@4", check=False).stdout == "disabled\n"
    wait_until(lambda: container.count_servers() == 4, "server 5 registers")
