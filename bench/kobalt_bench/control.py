"""What every benchmark needs to run programs, wait for conditions and report its state."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

TIMEOUT_SECONDS = 240
POLL_SECONDS = 0.2


class BenchmarkError(Exception):
    """A command failed, so the benchmark has no result."""


def report_progress(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def check_process(process: subprocess.Popen[str]) -> str:
    """Waits for `process` and returns its standard output."""
    output, errors = process.communicate()
    if process.returncode != 0:
        raise BenchmarkError(f"{process.args!r} exited with {process.returncode}:\n{errors}")
    return output


@contextlib.contextmanager
def exit_on_error() -> Iterator[None]:
    """Prints a BenchmarkError or a missing file without a traceback, and exits with status 1."""
    try:
        yield
    except (BenchmarkError, FileNotFoundError) as error:
        sys.exit(f"error: {error}")


def start_program(
    *arguments: object, environment: Mapping[str, str] | None = None, directory: Path | None = None
) -> subprocess.Popen[str]:
    """Captures the output. `environment` adds to that of this process."""
    return subprocess.Popen(
        [str(argument) for argument in arguments],
        cwd=directory,
        env={**os.environ, **(environment or {})},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )


def run_program(
    *arguments: object, environment: Mapping[str, str] | None = None, directory: Path | None = None
) -> str:
    return check_process(start_program(*arguments, environment=environment, directory=directory))


def wait_until(
    description: str, condition: Callable[[], object], poll_seconds: float = POLL_SECONDS
) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timeout after {TIMEOUT_SECONDS} s waiting for {description}")
        time.sleep(poll_seconds)
