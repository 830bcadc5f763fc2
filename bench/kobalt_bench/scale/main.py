"""Measures how Kobalt scales. Each benchmark prints its figures beside their limits."""

import argparse
import dataclasses
import json
import sys
from pathlib import Path

from kobalt_bench.control import exit_on_error
from kobalt_bench.scale import (
    catalog,
    clients,
    combined,
    connections,
    disks,
    gateways,
    plot,
    restart,
    servers,
)
from kobalt_bench.scale.report import Report, print_figures

BENCHMARKS = {
    "servers": servers,
    "restart": restart,
    "clients": clients,
    "catalog": catalog,
    "combined": combined,
    "connections": connections,
    "disks": disks,
    "gateways": gateways,
    "plot": plot,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(dest="benchmark", required=True)
    for name, module in BENCHMARKS.items():
        description = str(module.__doc__)
        subparser = subparsers.add_parser(
            name, help=description.splitlines()[0], description=description
        )
        subparser.add_argument("--output", type=Path, help="a file for the result, as JSON")
        module.add_arguments(subparser)
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    report = Report()
    try:
        with exit_on_error():
            BENCHMARKS[options.benchmark].run_benchmark(options, report)
    finally:
        if report.figures:
            print_figures(report.figures)
    if options.output:
        options.output.write_text(json.dumps(dataclasses.asdict(report)) + "\n")
    sys.exit(any(figure.is_missed() for figure in report.figures))
