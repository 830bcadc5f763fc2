"""Clients of each protocol with one interface, which record their requests for one checker."""

import select
import socket
import time
from dataclasses import dataclass

import nbd
from dev_cluster import TIMEOUT_SECONDS, wait_until
from fault_harness.record import GARBAGE, SECTOR_BYTES, Command, Request, encode_runs
from fault_harness.vhost_disk import VhostDisk
from gateway_support import get_socket_path
from verified_load import is_completed, wait_for_export

# The error of a write whose client has closed the connection without waiting.
CLOSED = "closed"


@dataclass(eq=False)
class PendingRequest:
    command: Command
    offset_bytes: int
    size_bytes: int
    # Every byte of a write, or 0.
    value: int
    start_ns: int
    buffer: bytearray
    # Identifies the request to the protocol's client.
    token: object = None


def decode_sectors(data):
    sectors = (data[start : start + SECTOR_BYTES] for start in range(0, len(data), SECTOR_BYTES))
    return [sector[0] if len(set(sector)) == 1 else GARBAGE for sector in sectors]


class RecordedDisk:
    """A subclass has submit_request, and wait_for_reply, which returns the error or ""."""

    def __init__(self, history):
        self.history = history

    def start_request(self, command, offset_bytes, size_bytes, value=0):
        has_data = command in (Command.READ, Command.WRITE)
        buffer = bytearray([value]) * (size_bytes if has_data else 0)
        request = PendingRequest(
            command, offset_bytes, size_bytes, value, time.monotonic_ns(), buffer
        )
        request.token = self.submit_request(request)
        return request

    def finish_request(self, request):
        return self.record_request(request, self.wait_for_reply(request))

    def run_request(self, *arguments):
        return self.finish_request(self.start_request(*arguments))

    def record_request(self, request, error):
        """A failed write may take effect only before the requests that start from now on."""
        sector_count = request.size_bytes // SECTOR_BYTES
        if request.command == Command.READ:
            content = encode_runs(decode_sectors(request.buffer))
        else:
            content = [(request.value, sector_count)]
        extent = (request.offset_bytes // SECTOR_BYTES, sector_count)
        times = (request.start_ns, time.monotonic_ns())
        self.history.append(
            Request("disk", 1, "", 0, request.command, *extent, *times, error, content)
        )
        return self.history[-1]

    def reconnect_disk(self):
        """Follows a restart of the gateway."""


def submit_to_handle(handle, request, *completion):
    buffer, extent = request.buffer, (request.size_bytes, request.offset_bytes)
    if request.command == Command.TRIM:
        return handle.aio_trim(*extent, *completion)
    if request.command == Command.WRITE_ZEROES:
        return handle.aio_zero(*extent, *(completion or [None]), nbd.CMD_FLAG_NO_HOLE)
    function = handle.aio_pread if request.command == Command.READ else handle.aio_pwrite
    return function(buffer, request.offset_bytes, *completion)


class NbdDisk(RecordedDisk):
    """Each request has its own connection."""

    def __init__(self, history, uri):
        super().__init__(history)
        self.uri = uri

    def submit_request(self, request):
        handle = wait_for_export(self.uri)
        return handle, submit_to_handle(handle, request)

    def wait_for_reply(self, request):
        handle, cookie = request.token
        try:
            assert is_completed(handle, cookie, TIMEOUT_SECONDS), f"{request.command} hangs"
        except nbd.Error as error:
            return error.errno or "disconnected"
        handle.shutdown()
        return ""

    def close_after_write(self, handle, offset_bytes, size_bytes, value):
        """Sends a write and NBD_CMD_DISC on `handle`, and closes it without waiting."""
        buffer = bytearray([value]) * size_bytes
        request = PendingRequest(
            Command.WRITE, offset_bytes, size_bytes, value, time.monotonic_ns(), buffer
        )
        submit_to_handle(handle, request)
        handle.aio_disconnect(0)
        with socket.fromfd(handle.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
            connection.shutdown(socket.SHUT_RDWR)
        self.record_request(request, CLOSED)


class VhostUserDisk(RecordedDisk):
    def __init__(self, history, address):
        super().__init__(history)
        self.path = str(get_socket_path(address))
        self.disk = VhostDisk(self.open_socket())

    def open_socket(self):
        with socket.socket(socket.AF_UNIX) as connection:
            wait_until(lambda: connection.connect_ex(self.path) == 0, "the socket listens")
            return connection.detach()

    def reconnect_disk(self):
        self.disk.socket.close()
        self.disk.start_device(self.open_socket())

    def submit_request(self, request):
        results = []
        submit_to_handle(self.disk, request, results.append)
        return results

    def wait_for_reply(self, request):
        while not request.token:
            is_ready = select.select([self.disk.aio_get_fd()], [], [], TIMEOUT_SECONDS)[0]
            assert is_ready, f"{request.command} hangs"
            self.disk.aio_notify_read()
        return "EIO" if request.token[0].value else ""


class KernelDisk(RecordedDisk):
    """Each request is a process of a DeviceHost. Only reads need the gateway to start."""

    def __init__(self, history, host, path):
        super().__init__(history)
        self.host, self.path = host, path
        # The first open of a device reads its partition table.
        host.run_command(f"exec 4<{path}")

    def submit_request(self, request):
        offset, size = request.offset_bytes, request.size_bytes
        transfer = f"dd bs={size} count=1 status=none"
        if request.command == Command.READ:
            command = f"{transfer} if={self.path} iflag=direct,skip_bytes skip={offset} of=/read"
        elif request.command == Command.TRIM:
            command = f"blkdiscard -o {offset} -l {size} {self.path}"
        else:
            source = f"/data-{request.value}-{size}"
            fill = rf"tr '\0' '\{request.value:03o}'"
            self.host.run_command(f"head -c {size} /dev/zero | {fill} >{source}")
            flags = "oflag=direct,seek_bytes conv=notrunc"
            command = f"{transfer} if={source} of={self.path} {flags} seek={offset}"
        return self.host.run_command(f"{command} 2>/dev/null & echo $!")

    def wait_for_reply(self, request):
        if self.host.try_command(f"wait {request.token}")[0] != 0:
            return "EIO"
        if request.command == Command.READ:
            # The gateway writes each sector atomically, and this kernel's port is slow.
            first_bytes = self.host.run_command("od -An -v -tu1 -w512 /read | cut -c 1-4").split()
            request.buffer[:] = b"".join(bytes([int(each)]) * SECTOR_BYTES for each in first_bytes)
        return ""
