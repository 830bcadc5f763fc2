"""A cluster of real processes, each on its own host of a Network."""

import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from .command_line import CommandLine
from .network import Network
from .record import Observation, Promise, RecordWriter

ROLES = ("etcd", "monitor", "server", "gateway")
CONTROL_PLANE_SIZE = 3
GATEWAY_COUNT = 3
INITIAL_SERVER_COUNT = 6
DISK_COUNT = 2
DISK_BYTES = 2**30
STOP_TIMEOUT_SECONDS = 60
KOBALT_PORT = 7400
ETCD_CLIENT_PORT = 2379
ETCD_PEER_PORT = 2380
OPERATOR_HOST = "operator"


class Daemon:
    """A process that faults stop and start. Each method is valid in every state."""

    def __init__(self, role: str, number: int, network: Network, directory: Path) -> None:
        self.role = role
        self.number = number
        self.name = f"{role}-{number}"
        self.address = network.add_host(self.name)
        self.disks: list[Path] = []
        self.arguments = network.get_command_prefix(self.name)
        self._log_path = directory / "logs" / f"{self.name}.log"
        self._process: subprocess.Popen[bytes] | None = None
        # The exit status of each process that ended by itself or failed to stop cleanly.
        self.unexpected_exits: list[int] = []

    def install_release(self, bin_directory: Path) -> None:
        """Takes effect at the next start."""
        program = f"kobalt-{self.role}"
        self.arguments = [
            str(bin_directory / program) if Path(argument).name == program else argument
            for argument in self.arguments
        ]

    def start_process(self) -> None:
        self.detect_exit()
        if self._process is None:
            with self._log_path.open("ab") as log:
                self._process = subprocess.Popen(
                    self.arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )

    def is_running(self) -> bool:
        self.detect_exit()
        return self._process is not None

    def send_signal(self, number: signal.Signals) -> None:
        if self._process:
            self._process.send_signal(number)

    def kill_process(self) -> None:
        self.detect_exit()
        if self._process:
            self._process.kill()
            self._process.wait()
            self._process = None

    def terminate_process(self) -> None:
        self.detect_exit()
        if self._process:
            self._process.terminate()
            self._process.send_signal(signal.SIGCONT)
            try:
                status = self._process.wait(STOP_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                self._process.kill()
                status = self._process.wait()
            if status not in (0, -signal.SIGTERM):
                self.unexpected_exits.append(status)
            self._process = None

    def detect_exit(self) -> None:
        if self._process and self._process.poll() is not None:
            self.unexpected_exits.append(self._process.returncode)
            self._process = None


class Cluster:
    def __init__(
        self, bin_directory: Path, directory: Path, record: RecordWriter, has_tls: bool
    ) -> None:
        self.directory = directory
        self._has_tls = has_tls
        self.starts_encrypted = False
        self.record = record
        self.network = Network()
        self.daemons: list[Daemon] = []
        self._bin_directory = bin_directory
        self._config_path = directory / "kobalt.toml"
        # A restart without monitors trusts only files on tmpfs.
        self._runtime_directory = tempfile.mkdtemp(prefix="kobalt-faults-", dir="/dev/shm")
        self._last_server_id = 0
        self._executor = ThreadPoolExecutor(max_workers=1)
        self._deferred_commands: list[Future[str]] = []
        self._removed_servers: list[Daemon] = []
        self.network.add_host(OPERATOR_HOST)
        self.command_prefix = [
            *self.network.get_command_prefix(OPERATOR_HOST),
            *self._get_program_arguments("kobalt"),
        ]
        self.command_line = CommandLine(self.command_prefix, record)

    def start_cluster(self, initial_bin_directory: Path | None = None) -> None:
        """`initial_bin_directory` has the programs of the first daemons, if they are older."""
        (self.directory / "logs").mkdir()
        members = [self._add_daemon("etcd", index + 1) for index in range(CONTROL_PLANE_SIZE)]
        for member in members:
            member.arguments += self._get_etcd_arguments(member, members)
        for index in range(CONTROL_PLANE_SIZE):
            monitor = self._add_daemon("monitor", index + 1)
            # The placement depends on the volume ids.
            monitor.arguments += ["env", "KOBALT_FIXED_VOLUME_IDS=1"]
            monitor.arguments += self._get_program_arguments("kobalt-monitor")
            monitor.arguments.append(f"--address={monitor.address}:{KOBALT_PORT}")
        for index in range(GATEWAY_COUNT):
            gateway = self._add_daemon("gateway", index + 1)
            # Unlike options, these variables are ignored by the previous release.
            gateway.arguments += ["env", "KOBALT_SPREAD=rotate"] if index > 0 else []
            gateway.arguments += ["KOBALT_FORWARD_EVERY_WRITE=1"] if index == 2 else []
            gateway.arguments += self._get_program_arguments("kobalt-gateway")
            gateway.arguments += [f"--name={gateway.name}", "--threads=3"]
        self._write_config()
        for daemon in self.daemons:
            daemon.install_release(initial_bin_directory or self._bin_directory)
            daemon.start_process()
        for _ in range(INITIAL_SERVER_COUNT):
            self.add_server(initial_bin_directory)
        self.wait_until_healthy()

    def stop_cluster(self) -> None:
        """Stops every daemon in the documented order, and records their exit statuses."""
        for role in reversed(ROLES):
            for daemon in self.get_daemons(role):
                # An etcd member without a quorum delays its exit, and is not under test.
                if role == "etcd":
                    daemon.kill_process()
                else:
                    daemon.terminate_process()
        self.record_exits()
        self.network.delete_namespaces()
        shutil.rmtree(self._runtime_directory)

    def get_daemons(self, *roles: str) -> list[Daemon]:
        return [daemon for daemon in self.daemons if daemon.role in roles]

    def get_etcd_url(self, member: Daemon) -> str:
        return f"{'https' if self._has_tls else 'http'}://{member.address}:{ETCD_CLIENT_PORT}"

    def get_etcd_tls_options(self, certificate: str, key: str, authority: str) -> list[str]:
        """Returns the three options of these names with their files, or none without TLS."""
        files = {certificate: "etcd.pem", key: "etcd.pem", authority: "etcd-ca.pem"}
        directory = self.directory / "credentials"
        return [f"{option}={directory / name}" for option, name in files.items() if self._has_tls]

    def install_credentials(self) -> None:
        invitation = self.directory / "invitation"
        for role in ("monitor", "server", "client"):
            self.command_line.run_command(f"cluster invite {role} {invitation}")
            self.command_line.run_command(f"credential install {invitation}")

    def add_server(self, bin_directory: Path | None = None) -> Daemon:
        self._last_server_id += 1
        server = self._add_daemon("server", self._last_server_id)
        server.arguments += self._get_program_arguments("kobalt-server")
        server.arguments += [
            f"--id={server.number}",
            f"--address={server.address}:{KOBALT_PORT}",
            f"--host={server.name}",
            "--index-cache=2M",
        ]
        (self.directory / server.name).mkdir()
        for index in range(DISK_COUNT):
            disk = self.directory / server.name / f"disk-{index + 1}"
            erase_disk(disk)
            server.disks.append(disk)
            server.arguments.append(f"--disk={disk}")
        server.install_release(bin_directory or self._bin_directory)
        server.start_process()
        return server

    def destroy_server(self, server: Daemon) -> None:
        server.kill_process()
        self.record_exits()
        self.daemons.remove(server)
        shutil.rmtree(self.directory / server.name)

    def defer_command(
        self, command: str, has_succeeded: Callable[[], bool] = lambda: False
    ) -> None:
        """Runs `command` in the background, since a fault may keep it from succeeding for now."""
        self._deferred_commands.append(
            self._executor.submit(self.command_line.run_command, command, has_succeeded)
        )

    def defer_removal(self, server: Daemon) -> None:
        """Removes `server` from the map. `wait_until_healthy` then destroys it."""
        self.defer_command(
            f"server remove {server.number}", lambda: server.number not in self._list_server_ids()
        )
        if server in self.daemons:
            self._removed_servers.append(server)

    def wait_until_healthy(self) -> None:
        while self._deferred_commands:
            self._deferred_commands.pop(0).result()
        self.command_line.run_command("wait --healthy --timeout 60s")
        while self._removed_servers:
            server = self._removed_servers.pop()
            server.kill_process()
            # A removed server exits with an error that says so.
            server.unexpected_exits = [status for status in server.unexpected_exits if status != 1]
            self.destroy_server(server)

    def _list_server_ids(self) -> list[int]:
        return [server["id"] for server in self.command_line.query_json("server list")]

    def record_exits(self) -> None:
        for daemon in self.daemons:
            daemon.detect_exit()
            description = f"{daemon.name} has no unexpected exit; found {daemon.unexpected_exits}"
            is_kept = not daemon.unexpected_exits
            self.record.write_event(Observation(Promise.NO_CRASHES, is_kept, description))
            daemon.unexpected_exits.clear()

    def _add_daemon(self, role: str, number: int) -> Daemon:
        self.daemons.append(Daemon(role, number, self.network, self.directory))
        return self.daemons[-1]

    def _get_program_arguments(self, program: str) -> list[str]:
        return [str(self._bin_directory / program), f"--config={self._config_path}"]

    def _get_etcd_arguments(self, member: Daemon, members: Sequence[Daemon]) -> list[str]:
        peers = ",".join(f"{each.name}=http://{each.address}:{ETCD_PEER_PORT}" for each in members)
        return [
            "etcd",
            f"--name={member.name}",
            f"--data-dir={self.directory / member.name}",
            f"--listen-client-urls={self.get_etcd_url(member)}",
            f"--advertise-client-urls={self.get_etcd_url(member)}",
            f"--listen-peer-urls=http://{member.address}:{ETCD_PEER_PORT}",
            f"--initial-advertise-peer-urls=http://{member.address}:{ETCD_PEER_PORT}",
            f"--initial-cluster={peers}",
            "--logger=zap",
            "--log-level=error",
            *self.get_etcd_tls_options("--cert-file", "--key-file", "--trusted-ca-file"),
        ]

    def _write_config(self) -> None:
        run_command = self.command_line.run_command
        etcd_hosts = " ".join(f"--monitor={each.address}" for each in self.get_daemons("etcd"))
        # The short rebuild delay lets faults of a few seconds start rebuilds.
        run_command(
            f"cluster init {etcd_hosts} --etcd-port={ETCD_CLIENT_PORT} --partitions=1024 "
            f"--rebuild-delay=5s --runtime-directory={self._runtime_directory} "
            + ("" if self._has_tls else "--no-tls ")
            + ("" if self.starts_encrypted else "--no-encrypt")
        )
        # `cluster init` puts each monitor on the host of an etcd member; here it has its own.
        monitors = [f"{each.address}:{KOBALT_PORT}" for each in self.get_daemons("monitor")]
        text = self._config_path.read_text()
        self._config_path.write_text(
            re.sub(r"(?s)(monitor_addresses = )\[.*?\]", rf"\1{monitors}", text)
        )
        self.install_credentials()


def erase_disk(disk: Path) -> None:
    with disk.open("wb") as file:
        file.truncate(DISK_BYTES)
