"""A disk with a volatile write cache and injectable faults, for real server processes.

A child process covers the disk's file with a FUSE file of the same path, which needs root. Stop the
server before covering its disk, and again before uncovering it.
"""

import dataclasses
import errno
import json
import os
import random
import subprocess
import sys
import threading

import fusepy

BLOCK_BYTES = 4096


@dataclasses.dataclass(frozen=True)
class DiskFaults:
    read_error_probability: float = 0
    # Applies to flushes too.
    write_error_probability: float = 0
    # The next three report success.
    zeroed_read_probability: float = 0
    dropped_write_probability: float = 0
    # The write lands where the previous one that matched `lost_write_marker` did.
    misdirected_write_probability: float = 0
    # Only writes that contain these bytes, in hexadecimal, are dropped or misdirected.
    lost_write_marker: str = ""
    # A read fails if it includes one of these byte offsets.
    unreadable_offsets: tuple[int, ...] = ()
    is_hung: bool = False
    # Writes that contain these bytes, in hexadecimal, hang until the faults are replaced.
    hung_write_marker: str = ""
    # Bounds each operation's hang. Killing a process waits for its pending operations.
    max_hang_seconds: float | None = None
    # Each operation waits for a random time of up to this, concurrently with the others.
    max_delay_seconds: float = 0


class FaultyDisk:
    """A context manager. The file at `path` is covered from construction until exit."""

    def __init__(self, path, seed=1):
        self.path = path
        self.process = subprocess.Popen(
            [sys.executable, "-B", __file__, path, str(seed)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.set_faults()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.communicate()

    def set_faults(self, **faults):
        """Replaces all faults. The keywords are the fields of DiskFaults."""
        self.call_method("set_faults", **dataclasses.asdict(DiskFaults(**faults)))

    def get_fault_count(self):
        """Returns how many operations a fault has affected so far."""
        return self.call_method("get_fault_count")

    def cut_power(self):
        """Keeps or drops each unflushed block, and fails all I/O until restore_power.

        The cut waits up to a second for a flush, which is when most blocks are unflushed. Returns
        the number of dropped blocks.
        """
        return self.call_method("cut_power")

    def restore_power(self):
        """Requires that the server was killed."""
        self.call_method("restore_power")

    def call_method(self, name, **arguments):
        print(json.dumps([name, arguments]), file=self.process.stdin, flush=True)
        reply = self.process.stdout.readline()
        assert reply, f"the FUSE process of {self.path} exited"
        return json.loads(reply)


class DiskFileSystem(fusepy.Operations):
    """Writes through to the covered file, and keeps the old content of each unflushed block."""

    use_ns = True

    def __init__(self, path, seed):
        self.path = path
        self.descriptor = os.open(path, os.O_RDWR)
        self.random = random.Random(seed)
        self.condition = threading.Condition()
        self.faults = DiskFaults()
        self.fault_count = 0
        self.flushed_blocks = {}
        self.previous_write = (0, 0)
        self.is_powered = True
        self.is_cut_pending = False

    def init(self, _path):
        threading.Thread(target=self.serve_commands, daemon=True).start()

    def serve_commands(self):
        try:
            for name, arguments in map(json.loads, sys.stdin):
                with self.condition:
                    print(json.dumps(getattr(self, name)(**arguments)), flush=True)
        finally:
            subprocess.run(["umount", "--lazy", self.path], check=False)
            os._exit(0)

    def set_faults(self, **faults):
        self.faults = DiskFaults(**faults)
        self.condition.notify_all()

    def get_fault_count(self):
        return self.fault_count

    def cut_power(self):
        self.is_cut_pending = True
        self.condition.wait_for(lambda: not self.is_powered, timeout=1)
        self.is_cut_pending = self.is_powered = False
        dropped_offsets = [offset for offset in self.flushed_blocks if self.random.random() < 0.5]
        for offset in dropped_offsets:
            os.pwrite(self.descriptor, self.flushed_blocks[offset], offset)
        self.flushed_blocks.clear()
        return len(dropped_offsets)

    def restore_power(self):
        self.is_powered = True

    def draw_fault(self, probability):
        is_drawn = self.random.random() < probability
        self.fault_count += is_drawn
        return is_drawn

    def begin_operation(self, error_probability):
        self.condition.wait_for(lambda: not self.faults.is_hung, self.faults.max_hang_seconds)
        if self.faults.max_delay_seconds:
            self.condition.wait(self.random.uniform(0, self.faults.max_delay_seconds))
        if not self.is_powered or self.draw_fault(error_probability):
            raise fusepy.FuseOSError(errno.EIO)

    def getattr(self, _path, _handle=None):
        status = os.fstat(self.descriptor)
        return {"st_mode": status.st_mode, "st_nlink": 1, "st_size": status.st_size}

    def read(self, _path, size_bytes, offset, _handle):
        with self.condition:
            is_unreadable = any(
                offset <= bad_offset < offset + size_bytes
                for bad_offset in self.faults.unreadable_offsets
            )
            self.begin_operation(1 if is_unreadable else self.faults.read_error_probability)
            data = os.pread(self.descriptor, size_bytes, offset)
            is_zeroed = self.draw_fault(self.faults.zeroed_read_probability)
            return bytes(len(data)) if is_zeroed else data

    def write(self, _path, data, offset, _handle):
        with self.condition:
            if (marker := self.faults.hung_write_marker) and bytes.fromhex(marker) in data:
                self.fault_count += 1
                self.condition.wait_for(lambda: self.faults.hung_write_marker != marker)
            self.begin_operation(self.faults.write_error_probability)
            if bytes.fromhex(self.faults.lost_write_marker) not in data:
                self.cache_write(offset, data)
            elif self.draw_fault(self.faults.misdirected_write_probability):
                previous_offset, previous_size_bytes = self.previous_write
                self.cache_write(previous_offset, data[:previous_size_bytes])
            elif not self.draw_fault(self.faults.dropped_write_probability):
                self.cache_write(offset, data)
                self.previous_write = (offset, len(data))
            return len(data)

    def cache_write(self, offset, data):
        for block_offset in range(offset - offset % BLOCK_BYTES, offset + len(data), BLOCK_BYTES):
            if block_offset not in self.flushed_blocks:
                block = os.pread(self.descriptor, BLOCK_BYTES, block_offset)
                self.flushed_blocks[block_offset] = block
        os.pwrite(self.descriptor, data, offset)

    def fsync(self, _path, _is_data_only, _handle):
        with self.condition:
            if self.is_cut_pending and self.flushed_blocks:
                self.is_powered = False
                self.condition.notify_all()
            self.begin_operation(self.faults.write_error_probability)
            self.flushed_blocks.clear()


if __name__ == "__main__":
    file_system = DiskFileSystem(sys.argv[1], int(sys.argv[2]))
    fusepy.FUSE(
        file_system,
        file_system.path,
        foreground=True,
        nonempty=True,
        direct_io=True,
        big_writes=True,
    )
