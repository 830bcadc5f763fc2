"""A vhost-user front end with a virtio-blk driver, behind the libnbd calls that the load makes."""

import errno
import mmap
import os
import select
import socket
import struct
from collections.abc import Callable, Sequence
from types import SimpleNamespace
from typing import Any

GET_FEATURES, SET_FEATURES, SET_MEMORY_TABLE, GET_CONFIG = 1, 2, 5, 24
SET_QUEUE_SIZE, SET_QUEUE_ADDRESSES, SET_QUEUE_KICK, SET_QUEUE_CALL = 8, 9, 12, 13
READ, WRITE, FLUSH, DISCARD, WRITE_ZEROES = 0, 1, 4, 11, 13
HAS_NEXT, IS_WRITABLE = 1, 2
VERSION_1_FEATURE = 1 << 32

# Guest addresses equal the front end's. A request has two descriptors, and a slot of memory.
QUEUE_SIZE = 1024
AVAILABLE_ADDRESS, USED_ADDRESS, FIRST_SLOT_ADDRESS = 0x4000, 0x5000, 0x8000
SLOT_BYTES = 33 << 20
MEMORY_BYTES = FIRST_SLOT_ADDRESS + QUEUE_SIZE // 2 * SLOT_BYTES

Completion = Callable[[Any], object]


class VhostDisk:
    """Raises ConnectionError once the gateway has closed the connection."""

    def __init__(self, descriptor: int) -> None:
        self._kick, self._call = (os.fdopen(os.eventfd(0, os.EFD_NONBLOCK), "r+b", 0) for _ in "kc")
        self._poller = select.epoll()
        self._poller.register(self._call, select.EPOLLIN)
        self._free_slots = list(range(QUEUE_SIZE // 2))
        self._pending: dict[int, tuple[int, bytearray, Completion]] = {}
        self._available_index = self._used_index = 0
        self._memory_file = os.fdopen(os.memfd_create("guest"), "r+b")
        self._memory_file.truncate(MEMORY_BYTES)
        self._memory = mmap.mmap(self._memory_file.fileno(), MEMORY_BYTES)
        # Unlike the struct module, this view accesses an index with one instruction.
        self._fields = memoryview(self._memory).cast("H")
        self.start_device(descriptor)

    def start_device(self, descriptor: int) -> None:
        """On a later connection, the gateway repeats the pending requests."""
        self.socket = socket.socket(fileno=descriptor)
        self._poller.register(self.socket, select.EPOLLIN)
        self._config = self._query(GET_CONFIG, struct.pack("<III8x", 0, 8, 0))[12:]
        self._send(SET_FEATURES, struct.pack("<Q", VERSION_1_FEATURE))
        table = struct.pack("<5Q", 1, 0, MEMORY_BYTES, 0, 0)
        self._send(SET_MEMORY_TABLE, table, [self._memory_file.fileno()])
        self._send(SET_QUEUE_SIZE, struct.pack("<II", 0, QUEUE_SIZE))
        self._send(
            SET_QUEUE_ADDRESSES, struct.pack("<5Q", 0, 0, USED_ADDRESS, AVAILABLE_ADDRESS, 0)
        )
        self._send(SET_QUEUE_CALL, bytes(8), [self._call.fileno()])
        self._send(SET_QUEUE_KICK, bytes(8), [self._kick.fileno()])
        self._query(GET_FEATURES, b"")

    def get_size(self) -> int:
        return int.from_bytes(self._config, "little") * 512

    def aio_pread(self, buffer: bytearray, offset: int, completion: Completion) -> None:
        self._submit(READ, offset, b"", buffer, completion)

    def aio_pwrite(self, payload: bytearray, offset: int, completion: Completion) -> None:
        self._submit(WRITE, offset, payload, bytearray(), completion)

    def aio_trim(self, size: int, offset: int, completion: Completion) -> None:
        self._submit(DISCARD, 0, encode_range(offset, size), bytearray(), completion)

    def aio_zero(self, size: int, offset: int, completion: Completion, _flags: int) -> None:
        self._submit(WRITE_ZEROES, 0, encode_range(offset, size), bytearray(), completion)

    def aio_block_status(self, _size: int, _offset: int, _add: Any, completion: Completion) -> None:
        """virtio-blk has no block status, so this is a flush that reports no extent."""
        self._submit(FLUSH, 0, b"", bytearray(), completion)

    def pread(self, size: int, offset: int) -> bytearray:
        buffer = bytearray(size)
        results: list[Any] = []
        self.aio_pread(buffer, offset, results.append)
        while not results:
            self._poller.poll()
            self.aio_notify_read()
        if results[0].value:
            raise ConnectionError(f"the read at offset={offset} failed")
        return buffer

    def aio_get_fd(self) -> int:
        return self._poller.fileno()

    def aio_get_direction(self) -> int:
        return 0

    def aio_notify_read(self) -> None:
        self._call.read(8)
        while self._used_index != self._fields[USED_ADDRESS // 2 + 1]:
            slot = self._fields[USED_ADDRESS // 2 + 2 + self._used_index % QUEUE_SIZE * 4] // 2
            self._used_index = (self._used_index + 1) % 2**16
            address, buffer, completion = self._pending.pop(slot)
            buffer[:] = self._memory[address : address + len(buffer)]
            self._free_slots.append(slot)
            completion(SimpleNamespace(value=errno.EIO * bool(self._memory[address + len(buffer)])))
        if select.select([self.socket], [], [], 0)[0]:
            raise ConnectionResetError

    def _submit(
        self, command: int, offset: int, payload: bytes, buffer: bytearray, completion: Completion
    ) -> None:
        slot = self._free_slots.pop()
        request = struct.pack("<IIQ", command, 0, offset // 512) + payload
        address = FIRST_SLOT_ADDRESS + slot * SLOT_BYTES
        reply_address = address + len(request)
        # If the device omits the data or the status, the filler reads as garbage or as an error.
        filler = b"\xff" * (len(buffer) + 1)
        self._memory[address : reply_address + len(filler)] = request + filler
        self._memory[32 * slot : 32 * (slot + 1)] = struct.pack(
            "<QIHHQIHH",
            *(address, len(request), HAS_NEXT, 2 * slot + 1),
            *(reply_address, len(buffer) + 1, IS_WRITABLE, 0),
        )
        self._pending[slot] = (reply_address, buffer, completion)
        self._fields[AVAILABLE_ADDRESS // 2 + 2 + self._available_index % QUEUE_SIZE] = 2 * slot
        self._available_index = (self._available_index + 1) % 2**16
        self._fields[AVAILABLE_ADDRESS // 2 + 1] = self._available_index
        os.eventfd_write(self._kick.fileno(), 1)

    def _send(self, request_type: int, payload: bytes, descriptors: Sequence[int] = ()) -> None:
        header = struct.pack("<III", request_type, 1, len(payload))
        socket.send_fds(self.socket, [header + payload], descriptors)

    def _query(self, request_type: int, payload: bytes) -> bytes:
        self._send(request_type, payload)
        if not (reply := self.socket.recv(4096)):
            raise ConnectionResetError
        return reply[12:]


def encode_range(offset: int, size: int) -> bytes:
    return struct.pack("<QII", offset // 512, size // 512, 0)
