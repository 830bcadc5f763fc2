"""A barrier over TCP. A participant sends one byte when it arrives, and receives a Unix time."""

import contextlib
import selectors
import socket
import time

from kobalt_bench.control import TIMEOUT_SECONDS, BenchmarkError, report_progress, wait_until

# For the release to reach every participant.
RELEASE_DELAY_SECONDS = 0.5
# Once most have arrived, the longest wait for the next arrival.
LATE_SECONDS = 25


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class BarrierServer:
    """Continues without the participants that disconnect or are late."""

    def __init__(self, address: str, participant_count: int) -> None:
        self.listener = socket.create_server(parse_address(address), backlog=participant_count)
        self.selector = selectors.DefaultSelector()
        self.selector.register(self.listener, selectors.EVENT_READ)
        self.participant_count = participant_count
        self.arrival_counts: dict[socket.socket, int] = {}
        self.release_count = 0

    def count_arrivals(self) -> int:
        return sum(count > self.release_count for count in self.arrival_counts.values())

    def accept_participant(self) -> None:
        connection = self.listener.accept()[0]
        self.arrival_counts[connection] = 0
        self.selector.register(connection, selectors.EVENT_READ, connection)

    def drop_participant(self, connection: socket.socket) -> None:
        self.selector.unregister(connection)
        del self.arrival_counts[connection]
        self.participant_count -= 1
        connection.close()

    def receive_arrival(self, connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            if connection.recv(1):
                self.arrival_counts[connection] += 1
                return
        self.drop_participant(connection)

    def drop_late_participants(self) -> None:
        arrival_count = self.count_arrivals()
        report_progress(f"Continuing with {arrival_count} of {self.participant_count} machines")
        for connection, count in list(self.arrival_counts.items()):
            if count <= self.release_count:
                self.drop_participant(connection)
        self.participant_count = arrival_count

    def release_participants(self) -> float:
        """Waits for their arrival, and returns at the Unix time at which they continue."""
        while (arrival_count := self.count_arrivals()) < self.participant_count:
            has_majority = 2 * arrival_count > self.participant_count
            events = self.selector.select(LATE_SECONDS if has_majority else TIMEOUT_SECONDS)
            if not events:
                self.drop_late_participants()
            for key, _ in events:
                if key.data is None:
                    self.accept_participant()
                else:
                    self.receive_arrival(key.data)
        if self.release_count == 0:
            self.selector.unregister(self.listener)
            self.listener.close()
        self.release_count += 1
        release_time = time.time() + RELEASE_DELAY_SECONDS
        for connection in self.arrival_counts:
            with contextlib.suppress(OSError):
                connection.sendall(f"{release_time}\n".encode())
        sleep_until(release_time)
        return release_time


class BarrierClient:
    def __init__(self, address: str) -> None:
        self.connection = socket.socket()
        wait_until(
            f"the coordinator at {address}",
            lambda: self.connection.connect_ex(parse_address(address)) == 0,
        )
        self.reader = self.connection.makefile()

    def wait_for_release(self) -> None:
        self.connection.sendall(b".")
        if not (line := self.reader.readline()):
            raise BenchmarkError("the coordinator has exited, or has dropped this machine")
        sleep_until(float(line))
