"""The ways in which fio can be a vhost-user-blk front end. Debian 12's fio has none built in."""

import argparse
import dataclasses
from pathlib import Path


@dataclasses.dataclass(frozen=True)
class VhostUserFio:
    program: Path | str
    engine_arguments: tuple[str, ...]
    # The option that takes the socket's path.
    socket_option: str
    # Whether the threads of one fio process can use different devices.
    supports_several_devices: bool

    def format_socket_argument(self, socket_path: str) -> str:
        return f"{self.socket_option}={socket_path}"


def parse_libblkio_fio(program: str) -> VhostUserFio:
    arguments = ("--ioengine=libblkio", "--libblkio_driver=virtio-blk-vhost-user")
    return VhostUserFio(program, arguments, "--libblkio_path", supports_several_devices=False)


def parse_external_engine(path: str) -> VhostUserFio:
    arguments = (f"--ioengine=external:{Path(path).resolve()}",)
    return VhostUserFio("fio", arguments, "--filename", supports_several_devices=True)


def add_vhost_user_arguments(parser: argparse.ArgumentParser, *, is_required: bool) -> None:
    """Adds the options that set `vhost_user_fio`, which is otherwise None."""
    group = parser.add_mutually_exclusive_group(required=is_required)
    for option, parse_value, help_text in (
        ("--libblkio-fio", parse_libblkio_fio, "a fio that was built with libblkio"),
        ("--vhost-user-engine", parse_external_engine, "a build of experiments/fio_vhost_user"),
    ):
        group.add_argument(
            option, dest="vhost_user_fio", type=parse_value, metavar="PATH", help=help_text
        )
