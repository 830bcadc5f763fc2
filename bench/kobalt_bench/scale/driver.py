"""The processes of bench/scale_driver, which hold the clients."""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterator, Sequence

from kobalt_bench.cluster import Cluster, JsonObject
from kobalt_bench.control import BenchmarkError


class Driver:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdin is not None
        assert process.stdout is not None
        self.pid = process.pid
        self.commands = process.stdin
        self.replies = process.stdout

    def send_command(self, command: str, **arguments: object) -> None:
        print(json.dumps({"command": command, **arguments}), file=self.commands, flush=True)

    def receive_reply(self) -> JsonObject:
        """The key "seconds" has the duration of the command."""
        reply: JsonObject = json.loads(self.replies.readline() or '{"error": "it exited"}')
        if "error" in reply:
            raise BenchmarkError(f"scale-driver with pid={self.pid} failed: {reply['error']}")
        return reply

    def run_command(self, command: str, **arguments: object) -> JsonObject:
        self.send_command(command, **arguments)
        return self.receive_reply()


def run_on_all(drivers: Sequence[Driver], command: str, **arguments: object) -> list[JsonObject]:
    for driver in drivers:
        driver.send_command(command, **arguments)
    return [driver.receive_reply() for driver in drivers]


@contextlib.contextmanager
def start_driver(cluster: Cluster, group_id: int | None = None) -> Iterator[Driver]:
    """Finally kills the process, which is a crash of the clients that are still attached."""
    with subprocess.Popen(
        [*cluster.launcher, cluster.program.parents[1] / "bench/scale-driver"],
        env={**os.environ, **cluster.environment},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        group=group_id,
    ) as process:
        try:
            yield Driver(process)
        finally:
            process.kill()
