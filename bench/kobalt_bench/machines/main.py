"""Runs the main job on a cluster of separate machines, and shows where the time goes."""

import argparse

from kobalt_bench.control import exit_on_error
from kobalt_bench.machines import coordinator, load, sampler, summary

COMMANDS = {"sample": sampler, "coordinate": coordinator, "load": load, "summarize": summary}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(dest="command", required=True)
    for name, module in COMMANDS.items():
        description = str(module.__doc__)
        module.add_arguments(
            subparsers.add_parser(name, help=description.splitlines()[0], description=description)
        )
    options = parser.parse_args()
    with exit_on_error():
        COMMANDS[options.command].run_command(options)
