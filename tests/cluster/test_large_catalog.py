"""A catalog that exceeds the size of one message."""

import contextlib
import random
import struct

from dev_cluster import MIB, wait_until
from wire_client import SUCCESS, WireClient, encode_message, encode_request, read_credential

METHOD_CREATE_SNAPSHOT = 160
METHOD_DELETE_SNAPSHOT = 161
METHOD_ROLL_BACK = 162
METHOD_CLONE = 163
BATCH_SIZE = 300
ROLLBACK_COUNT = 1023
CLONE_COUNT = 8200
VOLUME_NAME = "v" * 60


def encode_snapshot_request(method_id, snapshot_index, clone_name=""):
    fields = {1: f"{VOLUME_NAME}@{snapshot_index:060}", 4: clone_name, 5: 1 << 62}
    # Field 2 is request_token, a fixed64.
    return encode_request(method_id, encode_message(fields) + b"\x11" + random.randbytes(8))


def run_commands(cluster, frames):
    """The wire protocol is faster than the command line. The tokens make a repetition safe."""

    def try_commands():
        address = wait_until(cluster.get_status, "a monitor leads")["leader"]
        with contextlib.suppress(OSError, struct.error), WireClient(address) as client:
            assert client.authenticate_caller(read_credential(cluster, "admin"))
            client.socket.sendall(b"".join(frames))
            return {client.send_request(b"") for _ in frames} == {SUCCESS}
        return False

    wait_until(try_commands, "the commands succeed")


def create_large_catalog(cluster):
    """Returns the names of the clones, whose records exceed 32 MiB."""
    cluster.create_volume(VOLUME_NAME, 4 * MIB)
    frames = [
        encode_snapshot_request(method_id, index)
        for index in range(ROLLBACK_COUNT)
        for method_id in (METHOD_CREATE_SNAPSHOT, METHOD_ROLL_BACK, METHOD_DELETE_SNAPSHOT)
    ]
    frames.append(encode_snapshot_request(METHOD_CREATE_SNAPSHOT, ROLLBACK_COUNT))
    clone_names = [f"{index:060}" for index in range(CLONE_COUNT)]
    frames += [encode_snapshot_request(METHOD_CLONE, ROLLBACK_COUNT, name) for name in clone_names]
    for start in range(0, len(frames), BATCH_SIZE):
        run_commands(cluster, frames[start : start + BATCH_SIZE])
    return clone_names


def test_volume_list_shows_many_clones_of_a_volume_with_many_rollbacks(start_cluster):
    cluster = start_cluster(servers=3, disks=1, partitions=16)
    clone_names = create_large_catalog(cluster)
    rows = cluster.run_kobalt("volume", "list").stdout.splitlines()[1:]
    is_complete = [row.split()[0] for row in rows] == [*clone_names, VOLUME_NAME]
    assert is_complete
