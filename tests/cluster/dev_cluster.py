"""A development cluster, driven through the `kobalt` command line."""

import contextlib
import json
import os
import re
import select
import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30
TIB = 1 << 40
SECTOR_BYTES = 512
BLOCK_BYTES = 4 * KIB
CHUNK_BYTES = 4 * MIB

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(
    os.environ.get("KOBALT_BIN_DIRECTORY", REPOSITORY_DIRECTORY / "build/release/bin")
).resolve()
# Timeouts only end a test that hangs. Speed targets belong to the benchmarks.
TIMEOUT_SECONDS = 120
POLL_INTERVAL_SECONDS = 0.05
# How long a request must remain unanswered to count as stalled.
STALL_SECONDS = 3

# The placement depends on the volume ids, and must repeat also after a restart of a monitor.
os.environ.setdefault("KOBALT_FIXED_VOLUME_IDS", "1")

DEFAULT_OPTIONS = {"servers": 6, "monitors": 1, "disk_size": "512M", "rebuild_delay": "10m"}


def wait_until(predicate, description, timeout_seconds=TIMEOUT_SECONDS):
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout of {timeout_seconds} s: {description}"
        time.sleep(POLL_INTERVAL_SECONDS)
    return result


def run_command(*arguments, check=True):
    command = [str(argument) for argument in arguments]
    process = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=2 * TIMEOUT_SECONDS,
        check=False,
    )
    assert not check or process.returncode == 0, (
        f"{command} exited with {process.returncode}:\n{process.stdout}\n{process.stderr}"
    )
    return process


def get_error(process):
    """Returns the message of a command that must have failed without printing a result."""
    assert process.returncode != 0, process.stdout
    assert process.stdout == ""
    return process.stderr


def is_paused(pid):
    try:
        states = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")]
    except (FileNotFoundError, ProcessLookupError):
        return False  # A thread has just exited.
    return all("State:\tT" in state for state in states)


def get_server_name(server_id):
    return f"server-{server_id}"


class DevCluster:
    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "kobalt.toml"
        self.credential_directory = directory / "credentials"
        self.paused_pids = {}
        self.expected_exits = set()
        # The command line, with any program that must wrap it.
        self.program = [BIN_DIRECTORY / "kobalt"]

    def run_dev(self, command, *arguments):
        return run_command(*self.program, "dev", command, "--dir", self.directory, *arguments)

    def run_kobalt(self, *arguments, check=True):
        return run_command(*self.program, "--config", self.config_path, *arguments, check=check)

    def run_refused(self, *arguments):
        """Returns the error message."""
        return get_error(self.run_kobalt(*arguments, check=False))

    def start_kobalt(self, *arguments, **popen_options):
        return subprocess.Popen(
            [*self.program, "--config", self.config_path, *arguments], **popen_options
        )

    def create_cluster(self, **options):
        """The keywords are the options of `dev up`."""
        flags = [
            f"--{key.replace('_', '-')}={value}"
            for key, value in (DEFAULT_OPTIONS | options).items()
        ]
        self.run_dev("up", "--sparse", *flags)

    def set_dev_setting(self, key, value):
        """Changes an option of `dev up` for the processes that start from now on."""
        path = self.directory / "dev.json"
        layout = json.loads(path.read_text())
        layout["settings"][key] = value
        path.write_text(json.dumps(layout))

    def read_config(self):
        return tomllib.loads(self.config_path.read_text())

    def query_json(self, *arguments):
        return json.loads(self.run_kobalt(*arguments, "--json").stdout)

    def get_status(self):
        """Returns an empty dictionary if no monitor answers."""
        process = self.run_kobalt("status", "--json", check=False)
        return json.loads(process.stdout) if process.returncode == 0 else {}

    def list_servers(self):
        return {get_server_name(entry["id"]): entry for entry in self.query_json("server", "list")}

    def accept_loss(self, *partition_ids):
        """Gives up every copy that is unreadable, and returns the report."""
        server_ids = ",".join(name.removeprefix("server-") for name in self.get_names("server"))
        return self.query_json(
            "cluster", "accept-loss", *partition_ids, "--give-up", server_ids, "--confirm-data-loss"
        )

    def delete_abandoned_copies(self, *names):
        for name in names:
            server_id = name.removeprefix("server-")
            self.run_kobalt("damage", "delete-abandoned", server_id, "--confirm-data-loss")

    def wait_until_replaced(self, name):
        wait_until(lambda: name not in self.get_replica_names(), f"{name} holds no partition")

    def wait_until_healthy(self):
        self.run_kobalt("wait", "--healthy", "--timeout", f"{TIMEOUT_SECONDS}s")

    def wait_for_health(self, expected):
        wait_until(lambda: self.get_status().get("health") == expected, f"health={expected}")

    def wait_for_problem(self, pattern):
        wait_until(
            lambda: re.search(pattern, "\n".join(self.get_status().get("problems", []))),
            f"status reports '{pattern}'",
        )

    def wait_for_status_error(self, text):
        wait_until(
            lambda: text in self.run_kobalt("status", check=False).stderr,
            f"status fails with '{text}'",
        )

    def create_volume(self, name, size_bytes):
        self.run_kobalt("volume", "create", name, "--size", size_bytes)

    def attach_volume(self, name, *options):
        """Returns the NBD URI."""
        return self.run_kobalt("volume", "attach", name, *options).stdout.strip()

    def create_and_attach_volume(self, size_bytes, name="disk"):
        self.create_volume(name, size_bytes)
        return self.attach_volume(name)

    def export_contents(self, name):
        path = self.directory / "export.raw"
        self.run_kobalt("volume", "export", name, path)
        contents = path.read_bytes()
        path.unlink()
        return contents

    def locate_replicas(self, offset_bytes, name="disk"):
        """Returns the names of the servers that hold one offset of a volume."""
        replicas = self.query_json("map", "locate", name, offset_bytes)["replicas"]
        return [get_server_name(server_id) for server_id in replicas]

    def get_replica_names(self):
        """Returns the names of the servers that hold any partition."""
        partitions = self.query_json("map", "show")["partitions"]
        return {get_server_name(server_id) for server_id in set().union(*partitions)}

    def check_replicas_identical(self):
        self.wait_until_healthy()
        scrub = self.query_json("scrub", "--wait")
        assert scrub["checked_blocks"] > 0
        assert (scrub["corrupt_blocks"], scrub["mismatched_blocks"]) == (0, 0), scrub

    def list_processes(self):
        return {entry["name"]: entry for entry in json.loads(self.run_dev("list", "--json").stdout)}

    def get_names(self, *roles):
        """Returns the names of the processes with one of `roles`, or of all processes."""
        processes = self.list_processes()
        return [name for name, entry in processes.items() if not roles or entry["role"] in roles]

    def find_leader_name(self):
        address = self.query_json("status")["leader"]
        return next(
            name for name, entry in self.list_processes().items() if entry["address"] == address
        )

    def get_disk_paths(self, name):
        return [Path(path) for path in self.list_processes()[name]["disks"]]

    def start_processes(self, *names):
        self.check_no_crash()
        self.run_dev("start", *names)
        self.expected_exits -= set(names or self.expected_exits)

    def try_start_processes(self, *names):
        """`dev start` starts the processes even if it then reports an error, which is returned."""
        return self.run_kobalt("dev", "start", "--dir", self.directory, *names, check=False).stderr

    def stop_cluster(self):
        self.check_no_crash()
        self.run_dev("down")
        self.expected_exits = set(self.get_names())

    def check_no_crash(self):
        """Replication hides the crash of one process from the clients."""
        exited_names = {name for name, entry in self.list_processes().items() if not entry["pid"]}
        assert exited_names <= self.expected_exits, "a process exited by itself"

    def kill_processes(self, *names, signal_number=signal.SIGKILL):
        """Signals the processes at the same time, and returns when they have exited."""
        processes = self.list_processes()
        descriptors = []
        for name in names:
            assert processes[name]["pid"] is not None, f"{name} is not running"
            descriptors.append(os.pidfd_open(processes[name]["pid"]))
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal_number)
        self.wait_for_exits(dict(zip(names, descriptors, strict=True)))

    def wait_for_exits(self, descriptors):
        """Closes the pidfd of each process name in `descriptors`."""
        for name, descriptor in descriptors.items():
            assert select.select([descriptor], [], [], TIMEOUT_SECONDS)[0], f"{name} did not exit"
            os.close(descriptor)
            self.expected_exits.add(name)

    def stop_processes(self, *names):
        self.kill_processes(*names, signal_number=signal.SIGTERM)

    def pause_processes(self, *names):
        processes = self.list_processes()
        for name in names:
            self.paused_pids[name] = processes[name]["pid"]
            os.kill(self.paused_pids[name], signal.SIGSTOP)
        # The other threads keep running until one thread has been scheduled to take the signal.
        wait_until(lambda: all(map(is_paused, self.paused_pids.values())), f"{names} are paused")

    def resume_processes(self, *names):
        for name in names:
            os.kill(self.paused_pids.pop(name), signal.SIGCONT)

    def destroy_cluster(self):
        """Kills every process and deletes everything but the logs."""
        if not self.config_path.exists():
            return
        descriptors = {}
        for name, entry in self.list_processes().items():
            # A process may exit by itself after the listing, which check_no_crash judges.
            with contextlib.suppress(ProcessLookupError):
                if entry["pid"]:
                    descriptors[name] = os.pidfd_open(entry["pid"])
                    signal.pidfd_send_signal(descriptors[name], signal.SIGKILL)
        self.wait_for_exits(descriptors)
        shutil.rmtree(self.read_config()["runtime_directory"], ignore_errors=True)
        for path in self.directory.rglob("*"):
            if path.is_file() and path.suffix != ".log":
                path.unlink()
