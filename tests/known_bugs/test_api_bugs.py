"""The management API and libkobalt."""

import ctypes
import os
import time

from api_client import SEQUENCE_HEADER, ApiClient
from dev_cluster import BIN_DIRECTORY, MIB, TIMEOUT_SECONDS
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug

ATTACH_TIMEOUT_SECONDS = 30


class Completion(ctypes.Structure):
    _fields_ = (
        ("user_data", ctypes.c_void_p),
        ("status", ctypes.c_int),
        ("error_message", ctypes.c_char_p),
    )


@mark_known_bug("STATUS-100")
def test_deletion_of_a_clone_is_no_change_of_its_origin(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    api = ApiClient(cluster)
    cluster.create_volume("image", MIB)
    cluster.run_kobalt("snapshot", "create", "image@v1")
    cluster.run_kobalt("volume", "clone", "image@v1", "clone")
    headers = {SEQUENCE_HEADER: api.fetch_sequence()}
    cluster.run_kobalt("volume", "delete", "clone")
    status = api.send_request("DELETE", "/v1/volumes/image/snapshots/v1", None, headers).status
    check_symptom_absent(status == 200, f"the deletion has status {status}")


@mark_known_bug("PROMISE-123")
def test_attach_outlasts_a_pause(start_cluster):
    def wait_for_completion(timeout_seconds):
        completion = Completion()
        timeout = ctypes.c_int64(timeout_seconds * 10**9)
        count = library.kobalt_wait_completions(client, ctypes.byref(completion), 1, timeout)
        return completion.status if count == 1 else None

    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.create_volume("disk", MIB)
    library = ctypes.CDLL(str(BIN_DIRECTORY.parent / "lib/libkobalt.so"))
    client, volume = ctypes.c_void_p(), ctypes.c_void_p()
    config_path = os.fsencode(cluster.config_path)
    assert library.kobalt_create_client(config_path, b"program", ctypes.byref(client)) == 0
    try:
        assert library.kobalt_submit_attach(client, b"disk", 0, ctypes.byref(volume), None) == 0
        assert wait_for_completion(0) is None
        time.sleep(ATTACH_TIMEOUT_SECONDS + 1)
        status = wait_for_completion(TIMEOUT_SECONDS)
    finally:
        library.kobalt_destroy_client(client)
    check_symptom_absent(status == 0, f"the attach has status {status}")
