"""Measures the network alone, with ICMP echoes. Kernels answer them and time their arrival."""

import contextlib
import itertools
import random
import socket
import struct
import threading
import time
from collections.abc import Sequence

ECHOES_PER_SECOND = 40
ECHO_REQUEST = 8
ECHO_REPLY = 0
IP_HEADER_BYTES = 20
SO_TIMESTAMPNS = 35
# The type, the code, the checksum, an unused identifier and sequence number, and the send time.
ECHO = struct.Struct("!BBH4xQ")
TIMESPEC = struct.Struct("qq")


def build_echo_request() -> bytes:
    send_time_ns = time.time_ns()
    # The ones' complement sum of 16-bit words is the remainder by 0xFFFF.
    checksum = -int.from_bytes(ECHO.pack(ECHO_REQUEST, 0, 0, send_time_ns)) % 0xFFFF
    return ECHO.pack(ECHO_REQUEST, 0, checksum, send_time_ns)


class EchoProbe:
    def __init__(self, addresses: Sequence[str]) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setblocking(False)
        self.addresses = random.sample(addresses, len(addresses))
        threading.Thread(target=self.send_requests, daemon=True).start()

    def send_requests(self) -> None:
        for address in itertools.cycle(self.addresses):
            with contextlib.suppress(OSError):
                self.socket.sendto(build_echo_request(), (address, 0))
            time.sleep(1 / ECHOES_PER_SECOND)

    def receive_round_trips(self) -> list[int]:
        """Returns those since the last call, in microseconds, to two significant digits."""
        round_trips = []
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, ancillary, *_ = self.socket.recvmsg(256, socket.CMSG_SPACE(TIMESPEC.size))
                message = packet[IP_HEADER_BYTES:]
                if len(message) == ECHO.size and message[0] == ECHO_REPLY:
                    seconds, nanoseconds = TIMESPEC.unpack(ancillary[0][2])
                    elapsed_ns = seconds * 10**9 + nanoseconds - ECHO.unpack(message)[-1]
                    round_trips.append(int(float(f"{elapsed_ns / 1000:.2g}")))
        return sorted(round_trips)
