"""Records once a second what this machine's cores, network, disks and daemons have done.

Start it as root before the daemons. It runs until it is killed. All counters are cumulative.
"""

import argparse
import collections
import contextlib
import http.client
import math
import os
import time
from pathlib import Path

from kobalt_bench.cluster import JsonObject
from kobalt_bench.machines.barrier import sleep_until
from kobalt_bench.machines.echo_probe import EchoProbe
from kobalt_bench.machines.records import append_record

PROCESS_NAMES = ["kobalt-server", "kobalt-gateway", "kobalt-monitor", "etcd", "guest-driver"]
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TCP_COUNTERS = ("ActiveOpens", "CurrEstab", "InSegs", "OutSegs", "RetransSegs")
# The columns of /proc/diskstats.
DISK_COLUMNS = {
    "reads": 3,
    "read_ms": 6,
    "writes": 7,
    "written_sectors": 9,
    "write_ms": 10,
    "busy_ms": 12,
    "flushes": 18,
    "flush_ms": 19,
}
METRIC_PREFIXES = ("kobalt_server_", "kobalt_client_")
SCRAPE_TIMEOUT_SECONDS = 0.4


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--output", type=Path, required=True, help="the file to append to")
    parser.add_argument(
        "--processes", nargs="+", default=[], metavar="NAME", help=f"besides {PROCESS_NAMES}"
    )
    parser.add_argument(
        "--metrics", nargs="+", default=[], metavar="HOST:PORT", help="of the server and gateway"
    )
    parser.add_argument("--disk-directory", type=Path, help="a directory on the server's device")
    parser.add_argument(
        "--peers", nargs="+", default=[], metavar="IP", help="for ICMP round trips, in rotation"
    )


def read_cpu_milliseconds() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split("\n", 1)[0].split()[1:]
    milliseconds = (1000 * int(count) // os.sysconf("SC_CLK_TCK") for count in ticks)
    return {f"cpu/{state}": value for state, value in zip(CPU_STATES, milliseconds, strict=False)}


def read_network_counters() -> dict[str, int]:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return {f"tcp/{name}": int(values[names.index(name)]) for name in TCP_COUNTERS}


def read_disk_counters(directory: Path | None) -> dict[str, int]:
    device = directory.stat().st_dev if directory else 0
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.makedev(int(fields[0]), int(fields[1])) == device:
            return {f"disk/{name}": int(fields[index]) for name, index in DISK_COLUMNS.items()}
    return {}


def scrape_metrics(address: str) -> dict[str, float]:
    """Returns nothing while the daemon does not answer."""
    with (
        contextlib.suppress(OSError, http.client.HTTPException),
        contextlib.closing(
            http.client.HTTPConnection(address, timeout=SCRAPE_TIMEOUT_SECONDS)
        ) as connection,
    ):
        connection.request("GET", "/metrics")
        return {
            line.split()[0].removeprefix("kobalt_"): round(float(line.split()[1]), 3)
            for line in connection.getresponse().read().decode().splitlines()
            if line.startswith(METRIC_PREFIXES) and "_bucket" not in line
        }
    return {}


class SchedulerCounters:
    """The time that the threads of named processes ran, and that they waited for a core."""

    def __init__(self, names: list[str]) -> None:
        self.names = names
        # Keeps the threads that have exited, so that no sum decreases.
        self.nanoseconds: dict[tuple[str, str, Path], int] = {}

    def update_process(self, directory: Path) -> None:
        if (name := (directory / "comm").read_text().strip()) in self.names:
            for thread in (directory / "task").iterdir():
                run_time, queue_time, _ = map(int, (thread / "schedstat").read_text().split())
                self.nanoseconds["run", name, thread] = run_time
                self.nanoseconds["queue", name, thread] = queue_time
                if thread.name == directory.name:
                    self.nanoseconds["main", name, thread] = run_time

    def read_milliseconds(self) -> dict[str, int]:
        for directory in Path("/proc").iterdir():
            if directory.name.isdigit():
                with contextlib.suppress(OSError):
                    self.update_process(directory)
        sums: collections.Counter[str] = collections.Counter()
        for (kind, name, _), nanoseconds in self.nanoseconds.items():
            sums[f"{kind}/{name}"] += nanoseconds
        return {key: nanoseconds // 1_000_000 for key, nanoseconds in sums.items()}


def run_command(options: argparse.Namespace) -> None:
    scheduler = SchedulerCounters(PROCESS_NAMES + options.processes)
    probe = EchoProbe(options.peers)
    while True:
        sample: JsonObject = {
            "time": round(time.time(), 3),
            **read_cpu_milliseconds(),
            **scheduler.read_milliseconds(),
            **read_network_counters(),
            **read_disk_counters(options.disk_directory),
            "round_trips_us": probe.receive_round_trips(),
        }
        for address in options.metrics:
            sample |= scrape_metrics(address)
        append_record(options.output, sample)
        sleep_until(math.floor(time.time()) + 1)
