"""Runs a cluster under recorded load and random faults, then checks the records. Needs root."""

import argparse
import copy
import itertools
import random
import signal
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from . import faults
from .availability import AvailabilityProbe
from .checker import check_records
from .cluster import Cluster
from .command_line import record_progress
from .device_faults import inject_transient_errors, lose_writes
from .disk_procedures import add_and_remove_disk, rebuild_disk
from .driver_pool import add_driver_options, run_drivers
from .empty_discards import discard_empty_chunks
from .etcd_faults import ETCD_FAULTS
from .final_checks import check_deletion, check_encryption, check_replicas
from .gateway_faults import start_duplicate_gateway
from .key_rotation import rotate_keys
from .name_reuse import reuse_volume_name
from .record import Observation, Promise, RecordWriter
from .structure_faults import corrupt_structures
from .upgrade import upgrade_cluster

# Twice the interval at which the monitors save log positions. A disk copy of this age is outside
# the boundary of the fault model, within which a rollback of a disk is undetectable.
MIN_DISK_COPY_AGE_SECONDS = 6
ROUNDS_PER_PROCEDURE = 3
# What an operator does between rounds, under load.
PROCEDURES = [*ETCD_FAULTS, reuse_volume_name, rotate_keys, start_duplicate_gateway]
PROCEDURES += [add_and_remove_disk, rebuild_disk, discard_empty_chunks]


def overlap_faults(
    cluster: Cluster, generator: random.Random, required: Sequence[faults.Fault]
) -> None:
    """Injects the `required` faults and some transient ones, and ends them in a random order."""
    transient = faults.TRANSIENT_FAULTS
    chosen = generator.choices(list(transient), list(transient.values()), k=generator.randint(1, 3))
    chosen += required
    generator.shuffle(chosen)
    active = []
    for fault in chosen:
        active.append(fault(cluster, generator))
        next(active[-1])
        time.sleep(generator.uniform(0, 1.5))
    time.sleep(generator.choice([0, 1, 3, 7]))
    generator.shuffle(active)
    for injected in active:
        next(injected, None)
        time.sleep(generator.uniform(0, 1.5))


def run_round(cluster: Cluster, generator: random.Random, major_fault: faults.Fault) -> None:
    """Takes a healthy cluster through `major_fault` and other faults, and back to health."""
    if major_fault in (faults.restore_old_disks, faults.start_cloned_server):
        faults.save_disks(cluster, faults.choose_server(cluster, generator))
        cluster.wait_until_healthy()
        time.sleep(MIN_DISK_COPY_AGE_SECONDS)
    group_count = generator.randint(1, 3)
    major_index = generator.randrange(group_count)
    for index in range(group_count):
        overlap_faults(cluster, generator, [major_fault] if index == major_index else [])
    cluster.wait_until_healthy()
    if major_fault in (faults.corrupt_disks, corrupt_structures, lose_writes):
        cluster.command_line.run_command("scrub --wait")
        cluster.wait_until_healthy()
    cluster.record_exits()
    # A crash has failed the run by now; a restart lets the other checks continue.
    for daemon in cluster.daemons:
        daemon.start_process()
    cluster.record.write_event(Observation(Promise.CONVERGENCE, True, "the cluster is healthy"))


def inject_faults(cluster: Cluster, generator: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    probe = AvailabilityProbe(cluster, generator)
    # A short run ends before the probe's cycle reaches this scenario.
    cluster.wait_until_healthy()
    probe.run_restart_scenario(copy.copy(generator))
    cluster.wait_until_healthy()
    major_faults = [*faults.DAMAGING_FAULTS, corrupt_structures, *faults.MEMBERSHIP_FAULTS]
    major_faults += [inject_transient_errors, lose_writes]
    generator.shuffle(major_faults)
    procedures = itertools.cycle(generator.sample(PROCEDURES, len(PROCEDURES)))
    for round_index, major_fault in enumerate(itertools.cycle(major_faults)):
        if round_index % ROUNDS_PER_PROCEDURE == 1:
            next(procedures)(cluster, generator)
        probe.run_next_scenario()
        cluster.wait_until_healthy()
        run_round(cluster, generator, major_fault)
        if time.monotonic() > deadline:
            return


def run_cluster(cluster: Cluster, arguments: argparse.Namespace) -> None:
    previous_directory = arguments.previous_bin_directory
    cluster.starts_encrypted = arguments.encrypt and not previous_directory
    cluster.start_cluster(previous_directory)
    gateways = [gateway.name for gateway in cluster.get_daemons("gateway")]
    with run_drivers(arguments, cluster.command_prefix, gateways):
        generator = random.Random(arguments.seed)
        if previous_directory:
            upgrade_cluster(
                cluster, generator, overlap_faults, previous_directory, arguments.bin_directory
            )
        if previous_directory and arguments.encrypt:
            cluster.command_line.run_command("cluster encrypt")
            overlap_faults(cluster, generator, [])
            cluster.command_line.run_command("cluster encrypt --wait")
        inject_faults(cluster, generator, arguments.seconds)
    check_replicas(cluster.command_line, cluster.record)
    if arguments.encrypt:
        check_encryption(cluster.command_line, cluster.record)
    check_deletion(cluster.command_line, gateways[0])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument(
        "--previous-bin-directory", type=Path, help="begin with an upgrade from this release"
    )
    add_driver_options(parser)
    parser.add_argument("--tls", action="store_true", help="encrypt the connections")
    parser.add_argument(
        "--encrypt",
        action="store_true",
        help="encrypt the disks, after the upgrade if there is one",
    )
    arguments = parser.parse_args()
    arguments.directory = arguments.directory.resolve()
    arguments.directory.mkdir(parents=True)
    print(f"seed {arguments.seed}; the records and logs are in {arguments.directory}", flush=True)

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    record = RecordWriter(arguments.directory / "cluster.jsonl")
    cluster = Cluster(arguments.bin_directory.resolve(), arguments.directory, record, arguments.tls)
    try:
        with record_progress(record, "the cluster recovers from every fault"):
            run_cluster(cluster, arguments)
    finally:
        cluster.stop_cluster()
    return 0 if check_records(sorted(arguments.directory.glob("*.jsonl"))) else 1


if __name__ == "__main__":
    sys.exit(main())
