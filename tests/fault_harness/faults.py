"""The faults. Each is a generator that injects the fault, yields, and then ends it.

Any of them may overlap, except that the fault model allows only one of DAMAGING_FAULTS until the
cluster is healthy again.
"""

import errno
import itertools
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from .cluster import KOBALT_PORT, ROLES, Cluster, Daemon, erase_disk
from .network import Link

Fault = Callable[[Cluster, random.Random], Iterator[None]]

FLIPPED_BIT_COUNT = 40


def choose_daemons(cluster: Cluster, generator: random.Random) -> list[Daemon]:
    """Returns some daemons of one role; most often a single server."""
    (role,) = generator.choices(ROLES, weights=[1, 2, 6, 3])
    (count,) = generator.choices([1, 2, 3], weights=[6, 2, 1])
    return generator.sample(cluster.get_daemons(role), count)


def choose_server(cluster: Cluster, generator: random.Random) -> Daemon:
    return generator.choice(cluster.get_daemons("server"))


def note_fault(cluster: Cluster, action: str, daemons: Iterable[Daemon]) -> None:
    cluster.record.write_note(f"{action} {' '.join(daemon.name for daemon in daemons)}")


def start_daemons(cluster: Cluster, daemons: Sequence[Daemon]) -> None:
    note_fault(cluster, "start", daemons)
    for daemon in daemons:
        if daemon in cluster.daemons:
            daemon.start_process()


def kill_daemons(cluster: Cluster, daemons: Sequence[Daemon]) -> Iterator[None]:
    note_fault(cluster, "kill", daemons)
    # Stopping all of them first makes the crash simultaneous.
    for daemon in daemons:
        daemon.send_signal(signal.SIGSTOP)
    for daemon in daemons:
        daemon.kill_process()
    yield
    start_daemons(cluster, daemons)


def pause_daemons(cluster: Cluster, daemons: Sequence[Daemon]) -> Iterator[None]:
    note_fault(cluster, "pause", daemons)
    for daemon in daemons:
        daemon.send_signal(signal.SIGSTOP)
    yield
    note_fault(cluster, "resume", daemons)
    for daemon in daemons:
        daemon.send_signal(signal.SIGCONT)


def cut_links(
    cluster: Cluster,
    side: Sequence[Daemon],
    others: Iterable[Daemon],
    direction: str = "both",
    loss_percent: int = 100,
) -> Iterator[None]:
    """Drops the packets between `side` and `others`. `direction` is "both", "from" or "to"."""
    others = [daemon for daemon in others if daemon not in side]
    links = []
    for inside, outside in itertools.product(side, others):
        if direction != "to":
            links.append(Link(inside.name, outside.name))
        if direction != "from":
            links.append(Link(outside.name, inside.name))
    names = " ".join(daemon.name for daemon in side)
    note_fault(cluster, f"drop {loss_percent}% of packets ({direction}) {names} against", others)
    key = cluster.network.drop_packets(links, loss_percent)
    yield
    note_fault(cluster, "restore the links of", side)
    cluster.network.restore_links(key)


def kill_random_daemons(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    return kill_daemons(cluster, choose_daemons(cluster, generator))


def kill_whole_roles(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    roles = generator.choice([ROLES, ("server",), ("server", "monitor", "etcd")])
    return kill_daemons(cluster, cluster.get_daemons(*roles))


def terminate_random_daemon(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    daemon = generator.choice(cluster.get_daemons("monitor", "server", "gateway"))
    note_fault(cluster, "terminate", [daemon])
    daemon.terminate_process()
    yield
    start_daemons(cluster, [daemon])


def restart_daemons(cluster: Cluster, generator: random.Random, daemons: Sequence[Daemon]) -> None:
    if generator.random() < 0.3:
        note_fault(cluster, "terminate", daemons)
        for daemon in daemons:
            daemon.terminate_process()
        start_daemons(cluster, daemons)
    else:
        for _ in kill_daemons(cluster, daemons):
            pass


def restart_without_monitors(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    """Restarts gateways and servers during an outage of all monitors, some of them twice."""
    for _ in kill_daemons(cluster, cluster.get_daemons("monitor")):
        for _ in range(generator.randint(1, 3)):
            daemons = cluster.get_daemons(generator.choice(["gateway", "server"]))
            # Another fault may have stopped a daemon, to work on its disks.
            running = [daemon for daemon in daemons if daemon.is_running()]
            count = min(len(running), generator.randint(1, 3))
            restart_daemons(cluster, generator, generator.sample(running, count))
            time.sleep(generator.uniform(0.5, 5))
        yield


def pause_random_daemons(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    return pause_daemons(cluster, choose_daemons(cluster, generator))


def isolate_random_daemons(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    """Cuts daemons off from all others or from one role, possibly one way or only partly."""
    roles = generator.choice([ROLES, ROLES, ("monitor",), ("server",), ("gateway", "etcd")])
    return cut_links(
        cluster,
        choose_daemons(cluster, generator),
        cluster.get_daemons(*roles),
        direction=generator.choice(["both", "both", "from", "to"]),
        loss_percent=generator.choice([100, 100, 100, 20]),
    )


def isolate_gateway_with_servers(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    """Leaves a gateway with an outdated map and generation, and servers that share them."""
    side = generator.sample(cluster.get_daemons("server"), generator.randint(1, 4))
    side.append(generator.choice(cluster.get_daemons("gateway")))
    return cut_links(cluster, side, cluster.daemons)


def split_network(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    side = generator.sample(cluster.daemons, len(cluster.daemons) // 2)
    return cut_links(cluster, side, cluster.daemons)


def flap_link(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    server = choose_server(cluster, generator)
    for _ in range(4):
        for _ in cut_links(cluster, [server], cluster.daemons):
            time.sleep(generator.uniform(0.1, 0.6))
        time.sleep(generator.uniform(0.05, 0.3))
    yield


def drain_server_temporarily(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    server_id = choose_server(cluster, generator).number
    cluster.defer_command(f"server drain {server_id}")
    yield
    cluster.defer_command(f"server undrain {server_id}")


def erase_disks(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    server = choose_server(cluster, generator)
    for _ in kill_daemons(cluster, [server]):
        for disk in generator.sample(server.disks, generator.randint(1, len(server.disks))):
            cluster.record.write_note(f"erase {disk}")
            erase_disk(disk)
        yield


def start_before_disk(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    """Restarts a server with its disks under each other's names, and one of them late."""
    server = choose_server(cluster, generator)
    first, second = generator.sample(server.disks, 2)
    for _ in kill_daemons(cluster, [server]):
        cluster.record.write_note(f"rename {second} to {first}, which is late")
        late_disk = first.rename(first.with_suffix(".late"))
        second.rename(first)
    yield
    late_disk.rename(second)


def start_cloned_server(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    """Runs a second process with a server's id, from the copies that `save_disks` took."""
    server = generator.choice([each for each in cluster.get_daemons("server") if has_copies(each)])
    note_fault(cluster, "start a clone of", [server])
    changes = {f"--disk={disk}": f"--disk={disk.with_suffix('.old')}" for disk in server.disks}
    address = f"--address={server.address}"
    changes[f"{address}:{KOBALT_PORT}"] = f"{address}:{KOBALT_PORT + 1}"
    arguments = [changes.get(argument, argument) for argument in server.arguments]
    with subprocess.Popen([*arguments, "--http-address=off"], stderr=subprocess.DEVNULL) as clone:
        try:
            yield
        finally:
            clone.kill()


def restore_old_disks(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    """Restarts a server with the copies that `save_disks` took."""
    server = generator.choice([each for each in cluster.get_daemons("server") if has_copies(each)])
    for _ in kill_daemons(cluster, [server]):
        for disk in generator.sample(server.disks, generator.randint(1, len(server.disks))):
            cluster.record.write_note(f"restore the old copy of {disk}")
            disk.with_suffix(".old").replace(disk)
        for disk in server.disks:
            disk.with_suffix(".old").unlink(missing_ok=True)
        yield


def has_copies(server: Daemon) -> bool:
    return server.disks[0].with_suffix(".old").exists()


def save_disks(cluster: Cluster, server: Daemon) -> None:
    note_fault(cluster, "copy the disks of", [server])
    for _ in pause_daemons(cluster, [server]):
        for disk in server.disks:
            subprocess.run(["cp", "--sparse=always", disk, disk.with_suffix(".old")], check=True)


def list_allocated_ranges(descriptor: int) -> list[range]:
    ranges = [range(0)]
    while True:
        try:
            start = os.lseek(descriptor, ranges[-1].stop, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return ranges[1:]
            raise
        ranges.append(range(start, os.lseek(descriptor, start, os.SEEK_HOLE)))


def invert_bit(descriptor: int, offset: int, generator: random.Random) -> None:
    (byte,) = os.pread(descriptor, 1, offset)
    os.pwrite(descriptor, bytes([byte ^ 1 << generator.randrange(8)]), offset)


def flip_bits(disk: Path, count: int, generator: random.Random) -> None:
    with disk.open("r+b", buffering=0) as file:
        ranges = list_allocated_ranges(file.fileno())
        for byte_range in generator.choices(ranges, [len(each) for each in ranges], k=count):
            invert_bit(file.fileno(), generator.choice(byte_range), generator)
        os.fsync(file.fileno())


def corrupt_disks(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    """Flips bits in the data and metadata of a running server."""
    server = choose_server(cluster, generator)
    note_fault(cluster, "flip bits on", [server])
    for _ in pause_daemons(cluster, [server]):
        for disk in server.disks:
            flip_bits(disk, generator.randint(1, FLIPPED_BIT_COUNT), generator)
    yield
    # Only a start reads the log, so damage there would otherwise outlast the scrub.
    for _ in kill_daemons(cluster, [server]):
        pass


def replace_server(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    server = choose_server(cluster, generator)
    note_fault(cluster, "destroy", [server])
    cluster.destroy_server(server)
    yield
    note_fault(cluster, "add", [cluster.add_server()])
    cluster.defer_removal(server)


def exchange_server(cluster: Cluster, generator: random.Random) -> Iterator[None]:
    """Adds a server, and removes a running one."""
    server = choose_server(cluster, generator)
    note_fault(cluster, "add", [cluster.add_server()])
    yield
    cluster.defer_removal(server)


# The values are relative frequencies.
TRANSIENT_FAULTS: dict[Fault, int] = {
    kill_random_daemons: 8,
    kill_whole_roles: 1,
    terminate_random_daemon: 2,
    restart_without_monitors: 3,
    pause_random_daemons: 6,
    isolate_random_daemons: 6,
    isolate_gateway_with_servers: 3,
    split_network: 1,
    flap_link: 1,
}
MEMBERSHIP_FAULTS: list[Fault] = [drain_server_temporarily, exchange_server]
DAMAGING_FAULTS: list[Fault] = [
    erase_disks,
    restore_old_disks,
    start_before_disk,
    start_cloned_server,
    corrupt_disks,
    replace_server,
]
