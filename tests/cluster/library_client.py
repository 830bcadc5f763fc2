"""A client of libkobalt, for one volume."""

import ctypes
import os

from dev_cluster import BIN_DIRECTORY


class Completion(ctypes.Structure):
    _fields_ = (
        ("user_data", ctypes.c_void_p),
        ("status", ctypes.c_int),
        ("error_message", ctypes.c_char_p),
    )


class LibraryClient:
    def __init__(self, config_path):
        self.library = ctypes.CDLL(str(BIN_DIRECTORY.parent / "lib/libkobalt.so"))
        self.client, self.volume = ctypes.c_void_p(), ctypes.c_void_p()
        path = os.fsencode(config_path)
        assert self.library.kobalt_create_client(path, b"program", ctypes.byref(self.client)) == 0

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.library.kobalt_destroy_client(self.client)

    def submit_attach(self, name, flags=0):
        volume = ctypes.byref(self.volume)
        assert (
            self.library.kobalt_submit_attach(self.client, name.encode(), flags, volume, None) == 0
        )

    def submit_write(self, offset_bytes, data):
        offset, size = ctypes.c_uint64(offset_bytes), ctypes.c_size_t(len(data))
        assert self.library.kobalt_submit_write(self.volume, offset, data, size, None) == 0

    def wait_for_completion(self, timeout_seconds):
        """Returns the status of one operation, or None after `timeout_seconds`."""
        completion = Completion()
        timeout = ctypes.c_int64(timeout_seconds * 10**9)
        pointer = ctypes.byref(completion)
        count = self.library.kobalt_wait_completions(self.client, pointer, 1, timeout)
        return completion.status if count == 1 else None
