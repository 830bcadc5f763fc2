"""Runs commands while faults make them fail."""

import contextlib
import json
import shlex
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from .record import Observation, Promise, RecordWriter

# Faults last seconds, so a step that takes this long has failed to make progress.
PROGRESS_TIMEOUT_SECONDS = 300
RETRY_INTERVAL_SECONDS = 0.3


class ProgressError(Exception):
    """A command or a load did not finish within PROGRESS_TIMEOUT_SECONDS."""


def wait_before_retry(deadline: float, command: str, error_text: str) -> None:
    if time.monotonic() > deadline:
        raise ProgressError(f"`{command}` keeps failing: {error_text[-500:]}")
    time.sleep(RETRY_INTERVAL_SECONDS)


@contextlib.contextmanager
def record_progress(record: RecordWriter, description: str) -> Iterator[None]:
    """Records whether the block finishes without a ProgressError, which it suppresses."""
    try:
        yield
    except ProgressError as error:
        record.write_event(Observation(Promise.CONVERGENCE, False, f"{description}: {error}"))
    else:
        record.write_event(Observation(Promise.CONVERGENCE, True, description))


class CommandLine:
    """Runs `prefix` with further arguments, and notes each attempt in `record`."""

    def __init__(self, prefix: Sequence[str], record: RecordWriter) -> None:
        self._prefix = prefix
        self._record = record

    def try_command(self, command: str) -> subprocess.CompletedProcess[str]:
        """Runs `command`, whose arguments are separated by spaces, once."""
        self._record.write_note(f"run `{command}`")
        try:
            result = subprocess.run(
                [*self._prefix, *shlex.split(command)],
                capture_output=True,
                text=True,
                timeout=PROGRESS_TIMEOUT_SECONDS,
                check=False,
            )
        except subprocess.TimeoutExpired as error:
            raise ProgressError(f"`{command}` did not return") from error
        if result.returncode != 0:
            self._record.write_note(f"`{command}` failed: {result.stderr.strip()[-500:]}")
        return result

    def run_command(self, command: str, has_succeeded: Callable[[], bool] = lambda: False) -> str:
        """Repeats `command` until it succeeds, and returns its output.

        `has_succeeded` tells whether a failed attempt took effect nevertheless.
        """
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while (result := self.try_command(command)).returncode != 0 and not has_succeeded():
            wait_before_retry(deadline, command, result.stderr)
        return result.stdout.strip()

    def run_until_confirmed(self, command: str) -> None:
        """Repeats `command` until it succeeds without warning that the holder has not answered."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while (result := self.try_command(command)).returncode != 0 or result.stderr:
            wait_before_retry(deadline, command, result.stderr)

    def query_json(self, command: str) -> Any:
        return json.loads(self.run_command(f"{command} --json"))
