"""Runs each VolumeDriver in a process of its own, with its own record."""

import argparse
import contextlib
import multiprocessing
import secrets
from collections.abc import Iterator, Sequence
from multiprocessing.synchronize import Event
from pathlib import Path

from .command_line import PROGRESS_TIMEOUT_SECONDS, CommandLine, ProgressError, record_progress
from .record import RecordWriter
from .volume_driver import VolumeDriver


def add_driver_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--directory", type=Path, required=True, help="a new directory for the output"
    )
    parser.add_argument("--seconds", type=float, default=1800, help="the duration of the faults")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--volumes", type=int, default=4)
    parser.add_argument("--rate", type=float, default=600, help="requests per second and volume")


def drive_volume(
    arguments: argparse.Namespace,
    command_prefix: Sequence[str],
    gateways: Sequence[str],
    index: int,
    ready_event: Event,
    stop_event: Event,
) -> None:
    """The main function of one volume's process."""
    name = f"volume-{arguments.seed}-{index}"
    record = RecordWriter(arguments.directory / f"{name}.jsonl")
    with record_progress(record, f"every operation on {name} finishes"):
        command_line = CommandLine(command_prefix, record)
        seed = arguments.seed + index + 1
        protocol = "vhost-user" if index % 2 == 1 else "nbd"
        driver = VolumeDriver(
            name,
            gateways,
            command_line,
            record,
            seed,
            arguments.rate,
            protocol,
        )
        ready_event.set()
        driver.run_until(stop_event)


@contextlib.contextmanager
def run_drivers(
    arguments: argparse.Namespace, command_prefix: Sequence[str], gateways: Sequence[str]
) -> Iterator[None]:
    """Keeps the volumes under load during the block, and then waits for their final reads."""
    context = multiprocessing.get_context("spawn")
    stop_event = context.Event()
    drivers = []
    try:
        for index in range(arguments.volumes):
            ready_event = context.Event()
            parameters = (arguments, command_prefix, gateways, index, ready_event, stop_event)
            drivers.append(context.Process(target=drive_volume, args=parameters, daemon=True))
            drivers[-1].start()
            if not ready_event.wait(PROGRESS_TIMEOUT_SECONDS):
                raise ProgressError(f"the load on volume {index} did not start")
        yield
        stop_event.set()
        for driver in drivers:
            driver.join()
            if driver.exitcode != 0:
                raise RuntimeError(f"a volume's process exited with status {driver.exitcode}")
    finally:
        for driver in drivers:
            driver.terminate()
