"""Checks that I/O completes during the faults that it must tolerate, while they last."""

import dataclasses
import itertools
import random
from collections.abc import Iterator, Sequence

from .cluster import Cluster, Daemon
from .faults import choose_server, cut_links, kill_daemons, pause_daemons, restart_daemons
from .guest_process import GuestProcess
from .load import Load, Target
from .record import SECTOR_BYTES, SECTORS_PER_CHUNK, Observation, Promise
from .volume_commands import VolumeCommands
from .workload import FixedWorkload, generate_probe

VOLUME_NAME = "probe"
CHUNK_COUNT = 32
CHUNK_BYTES = SECTORS_PER_CHUNK * SECTOR_BYTES
PROBE_RATE = 1000
PROBE_TIMEOUT_SECONDS = 30
# The bound of the no-stall rule, with a margin for busy machines and sanitizers.
MAX_WAIT_SECONDS = 2


class AvailabilityProbe:
    """Uses a volume of its own, because a stalled request would block the queue of another load."""

    def __init__(self, cluster: Cluster, generator: random.Random) -> None:
        self._cluster = cluster
        self._random = generator
        gateway = cluster.get_daemons("gateway")[0].name
        self._commands = VolumeCommands(cluster.command_line, gateway)
        self._commands.create_volume(VOLUME_NAME, CHUNK_COUNT * CHUNK_BYTES)
        uri = self._commands.attach_volume(VOLUME_NAME, gateway)
        sector_count = CHUNK_COUNT * SECTORS_PER_CHUNK
        self._target = Target(uri, gateway, sector_count, VOLUME_NAME, attachment=0)
        self._scenarios = itertools.cycle(
            [
                self._lose_server,
                self._lose_server_and_restart_gateway,
                self._lose_control_plane,
                self._lose_two_servers,
                self._lose_migration_holder,
                self._lose_server_during_commands,
                lambda: self._restart_without_control_plane(generator),
            ]
        )

    def run_next_scenario(self) -> None:
        """Requires a healthy cluster."""
        self._start_probe(self._target, range(CHUNK_COUNT)).wait_until_finished()
        next(self._scenarios)()

    def run_restart_scenario(self, generator: random.Random) -> None:
        """Requires a healthy cluster."""
        self._start_probe(self._target, range(CHUNK_COUNT)).wait_until_finished()
        self._restart_without_control_plane(generator)

    def _lose_server(self) -> None:
        fault = self._choose_fault(choose_server(self._cluster, self._random))
        self._probe_during(fault, range(CHUNK_COUNT), "without one server")

    def _lose_server_and_restart_gateway(self) -> None:
        cluster = self._cluster
        for _ in self._choose_fault(choose_server(cluster, self._random)):
            for _ in kill_daemons(cluster, cluster.get_daemons("gateway")[:1]):
                pass
            self._probe_during(
                iter([None]), range(CHUNK_COUNT), "without one server, after a gateway's crash"
            )

    def _lose_control_plane(self) -> None:
        daemons = self._cluster.get_daemons("monitor", "etcd")
        daemons.append(choose_server(self._cluster, self._random))
        self._probe_during(
            kill_daemons(self._cluster, daemons),
            range(CHUNK_COUNT),
            "without the monitors, etcd and one server",
        )

    def _restart_without_control_plane(self, generator: random.Random) -> None:
        cluster = self._cluster
        daemons = generator.sample(cluster.get_daemons("server"), 4)
        daemons.append(cluster.get_daemons("gateway")[0])
        for _ in kill_daemons(cluster, cluster.get_daemons("monitor", "etcd")):
            restart_daemons(cluster, generator, daemons)
            # A process waits a few seconds for the monitors before it resumes without them.
            self._probe_during(
                iter([None]),
                range(CHUNK_COUNT),
                "without the monitors, after a restart of its gateway and four servers",
                PROBE_TIMEOUT_SECONDS,
            )

    def _lose_two_servers(self) -> None:
        servers = self._random.sample(self._cluster.get_daemons("server"), 2)
        server_ids = {server.number for server in servers}
        unaffected_chunks = [
            index for index in range(CHUNK_COUNT) if not server_ids <= self._locate_chunk(index)
        ]
        self._probe_during(
            pause_daemons(self._cluster, servers),
            unaffected_chunks,
            "in the partitions that keep a quorum without two servers",
        )

    def _lose_migration_holder(self) -> None:
        cluster = self._cluster
        holder = self._random.choice(cluster.get_daemons("gateway")[1:])
        command = f"volume attach {VOLUME_NAME} --gateway {holder.name} --migrate"
        cluster.command_line.run_until_confirmed(command)
        uri = cluster.command_line.run_command(command)
        target = dataclasses.replace(
            self._target, uri=uri, gateway=holder.name, guest=GuestProcess()
        )
        self._start_probe(target, range(CHUNK_COUNT)).wait_until_finished()
        # The wait for the holder's lease is an exception to the no-stall rule.
        self._probe_during(
            self._choose_fault(holder),
            range(CHUNK_COUNT),
            "without the holder of a migration",
            PROBE_TIMEOUT_SECONDS,
        )
        self._commands.detach_volume(VOLUME_NAME, holder.name)

    def _lose_server_during_commands(self) -> None:
        """Each command raises ProgressError unless it finishes while the server is down."""
        snapshot, clone = f"{VOLUME_NAME}@snapshot", f"{VOLUME_NAME}-clone"
        for _ in self._choose_fault(choose_server(self._cluster, self._random)):
            self._commands.create_snapshot(snapshot)
            self._commands.clone_snapshot(snapshot, clone)
            self._commands.flatten_volume(clone)
            self._commands.delete_snapshot(snapshot)
            self._commands.delete_volume(clone)

    def _choose_fault(self, daemon: Daemon) -> Iterator[None]:
        cluster = self._cluster
        direction = self._random.choice(["both", "from", "to"])
        faults = [
            kill_daemons(cluster, [daemon]),
            pause_daemons(cluster, [daemon]),
            cut_links(cluster, [daemon], cluster.daemons, direction),
        ]
        return self._random.choice(faults)

    def _locate_chunk(self, chunk_index: int) -> set[int]:
        command = f"map locate {VOLUME_NAME} {chunk_index * CHUNK_BYTES}"
        return set(self._cluster.command_line.query_json(command)["replicas"])

    def _start_probe(self, target: Target, chunk_indexes: Sequence[int]) -> Load:
        workload = FixedWorkload(generate_probe(chunk_indexes))
        return Load(target, workload, self._cluster.record, PROBE_RATE)

    def _probe_during(
        self,
        fault: Iterator[None],
        chunk_indexes: Sequence[int],
        condition: str,
        max_wait_seconds: int = MAX_WAIT_SECONDS,
    ) -> None:
        next(fault)
        probe = self._start_probe(self._target, chunk_indexes)
        is_served = probe.is_finished_within(PROBE_TIMEOUT_SECONDS)
        wait_seconds = probe.longest_wait_ns / 1e9
        self._cluster.record.write_event(
            Observation(
                Promise.AVAILABILITY,
                is_served and wait_seconds <= max_wait_seconds,
                f"I/O completes within {max_wait_seconds} s {condition}; "
                f"the longest wait was {wait_seconds:.2f} s",
            )
        )
        next(fault, None)
        probe.wait_until_finished()
