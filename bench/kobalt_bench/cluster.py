"""A temporary development cluster, driven through the `kobalt` command line."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from kobalt_bench.control import BenchmarkError, check_process, start_program, wait_until
from kobalt_bench.process_usage import read_cpu_seconds

JsonObject = dict[str, Any]

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
# They transfer no data, and start no process that would inherit their priority.
CONTROL_COMMANDS = ("map", "server", "snapshot", "status", "wait")


class Cluster:
    def __init__(self, bin_directory: Path, directory: Path, launcher: Sequence[str] = ()) -> None:
        """`launcher` precedes every command line, for example to enter a namespace."""
        self.launcher = launcher
        self.program = bin_directory / "kobalt"
        self.directory = directory
        self.environment = {"KOBALT_CONFIG": str(directory / "kobalt.toml")}

    def start_command(self, *arguments: object) -> subprocess.Popen[str]:
        # An operator's commands run on another machine, so they must not delay the guests here.
        is_control_command = arguments[0] in CONTROL_COMMANDS
        launcher = (*(("chrt", "--idle", "0") if is_control_command else ()), *self.launcher)
        return start_program(*launcher, self.program, *arguments, environment=self.environment)

    def run_command(self, *arguments: object) -> str:
        return check_process(self.start_command(*arguments))

    def run_dev_command(self, command: str, *arguments: object) -> str:
        return self.run_command("dev", command, "--dir", self.directory, *arguments)

    def query_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def create_volume(self, name: str, size: str) -> None:
        self.run_command("volume", "create", name, "--size", size)

    def create_volumes(self, volume_count: int, size: str) -> list[str]:
        names = [f"bench-{index + 1}" for index in range(volume_count)]
        for name in names:
            self.create_volume(name, size)
        return names

    def attach_volume(self, name: str, *options: str) -> str:
        """Returns the NBD URI."""
        return self.run_command("volume", "attach", name, *options).strip()

    def get_status(self) -> JsonObject:
        return dict(self.query_json("status"))

    def is_healthy(self) -> bool:
        """Unlike wait_until_healthy, it does not make every server contact all of its peers."""
        return bool(self.get_status()["health"] == "ok")

    def list_servers(self) -> dict[int, JsonObject]:
        """Returns the monitors' view of the servers by server id."""
        return {server["id"]: server for server in self.query_json("server", "list")}

    def list_processes(self, role: str) -> list[JsonObject]:
        """Returns the running processes of a role, as `kobalt dev list` describes them."""
        processes = json.loads(self.run_dev_command("list", "--json"))
        return [process for process in processes if process["role"] == role and process["pid"]]

    def find_leader(self) -> JsonObject:
        address = self.get_status()["leader"]
        return next(item for item in self.list_processes("monitor") if item["address"] == address)

    def get_server_pids(self) -> dict[int, int]:
        """Returns the pids of the running servers by server id."""
        return {process["id"]: process["pid"] for process in self.list_processes("server")}

    def get_server_cpu_seconds(self) -> float:
        return read_cpu_seconds(*self.get_server_pids().values())

    def signal_server(self, server_id: int, signal_number: signal.Signals) -> None:
        os.kill(self.get_server_pids()[server_id], signal_number)

    def kill_server_and_wait(self, server_id: int) -> None:
        self.signal_server(server_id, signal.SIGKILL)
        wait_until(
            f"the exit of server {server_id}", lambda: server_id not in self.get_server_pids()
        )

    def wait_until_healthy(self) -> None:
        self.run_command("wait", "--healthy", "--timeout", "10m")


def add_bin_directory_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--bin-directory",
        type=Path,
        default=REPOSITORY_DIRECTORY / "build/release/bin",
        help="where Kobalt's programs are (default: %(default)s)",
    )


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds the options that start_cluster reads."""
    parser.add_argument(
        "--directory",
        type=Path,
        default=Path("/dev/shm"),
        help="where to create the cluster's temporary directory (default: %(default)s)",
    )
    parser.add_argument(
        "--no-read-index",
        action="store_true",
        help="give the servers no memory for the index beyond their index cache",
    )
    add_bin_directory_argument(parser)


@contextlib.contextmanager
def start_cluster(
    options: argparse.Namespace, up_arguments: Sequence[object], launcher: Sequence[str] = ()
) -> Iterator[Cluster]:
    """Starts a cluster with the given arguments of `dev up`, and finally stops and deletes it."""
    if not (options.bin_directory / "kobalt").is_file():
        raise BenchmarkError(f"{options.bin_directory} has no kobalt; run scripts/build.sh first")
    if not options.directory.is_dir():
        raise BenchmarkError(f"--directory {options.directory} is not a directory")
    if getattr(options, "no_read_index", False):
        up_arguments = (*up_arguments, "--server-argument=--read-index=0")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="kobalt-bench-", dir=options.directory) as directory:
        cluster_directory = Path(directory).resolve() / "cluster"
        cluster = Cluster(options.bin_directory.resolve(), cluster_directory, launcher)
        try:
            cluster.run_dev_command("up", *up_arguments)
            yield cluster
        finally:
            # It fails if `dev up` created nothing, which must not hide the error of `dev up`.
            cluster.start_command("dev", "down", "--dir", cluster.directory).communicate()
