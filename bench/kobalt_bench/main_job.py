"""Measures peak throughput, and then latency while one server is killed and rebuilt.

Every read is verified. Needs 24 GiB in --directory.
"""

import argparse
import json

from kobalt_bench import fresh_job, production_job
from kobalt_bench.cluster import add_cluster_arguments
from kobalt_bench.control import exit_on_error
from kobalt_bench.guest_fleet import add_driver_argument
from kobalt_bench.guest_mix import WORKLOADS

PROFILES = {
    "production": (production_job.run_job, production_job.list_rows),
    "fresh": (fresh_job.run_job, fresh_job.list_rows),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    add_driver_argument(parser)
    add_option = parser.add_argument
    add_option("--profile", choices=PROFILES, default="production")
    add_option("--workload", choices=WORKLOADS, default="mixed")
    add_option(
        "--servers", type=int, choices=(6, 40), default=6, help="with the same guests and data"
    )
    add_option("--rate", type=int, help="IOPS during the loss (default: a share of the peak)")
    add_option("--json", action="store_true", help="print both reports, with timelines")
    options = parser.parse_args()
    if options.profile == "fresh" and options.servers != parser.get_default("servers"):
        parser.error("--servers needs --profile production")
    run_job, list_rows = PROFILES[options.profile]
    with exit_on_error():
        result = run_job(options)
    if options.json:
        print(json.dumps(result))
    else:
        for label, value in list_rows(result).items():
            print(f"{label:<34}{value}")
