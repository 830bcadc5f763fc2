"""A server's memory under more writes than its disk takes, from emulated gateways."""

import collections
import contextlib
import os
import resource
import struct
from pathlib import Path

from crc32c import crc32c
from dev_cluster import BLOCK_BYTES, GIB, MIB
from monitoring_support import read_memory_bytes
from verified_load import NEW_BLOCK, connect_nbd, read_range, write_range
from wire_client import (
    CONTENT_DATA,
    METHOD_WRITE_BLOCKS,
    SUCCESS,
    WireClient,
    encode_request,
    fetch_founding_suffix,
    read_credential,
)

GATEWAY_COUNT = 1000
WRITE_BLOCK_COUNT = 2 * MIB // BLOCK_BYTES
# For chunk 0, with no range or layers to read.
REQUEST_HEADER = struct.Struct("<QQ4xIH6x")
OVERLOADED = 8
DEFAULT_BUDGET_BYTES = 256 * MIB


def encode_large_write(header, sequence, data, trailer):
    """The fragment has no seal, layer 0, and one extent of generation 1."""
    fragment = struct.pack("<16xHHHBIQ", 1, 0, WRITE_BLOCK_COUNT, CONTENT_DATA, 1, sequence)
    return encode_request(METHOD_WRITE_BLOCKS, header + fragment + trailer, data)


def test_thousand_gateways_stay_within_one_budget_and_every_request_is_answered(start_cluster):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster = start_cluster(servers=3, disks=1, partitions=64, server_argument="--throttle-disks")
    cluster.create_and_attach_volume(4 * MIB, "busy")
    quiet = connect_nbd(cluster.create_and_attach_volume(MIB, "quiet"))
    volume = cluster.query_json("volume", "info", "busy")
    server = cluster.list_servers()["server-1"]
    header = REQUEST_HEADER.pack(
        cluster.get_status()["epoch"], volume["id"], volume["generation"], server["id"]
    )
    pid = cluster.list_processes()["server-1"]["pid"]
    idle_bytes = read_memory_bytes(pid, "VmHWM")
    resource.prlimit(pid, resource.RLIMIT_DATA, (read_memory_bytes(pid, "VmData") + GIB // 2,) * 2)
    throttle_path = Path(f"{cluster.get_disk_paths('server-1')[0]}.throttle")
    throttle_path.write_text(f"{20 * MIB} 0")

    block = os.urandom(BLOCK_BYTES)
    data = block * WRITE_BLOCK_COUNT
    checksums = struct.pack("<I", crc32c(block)) * WRITE_BLOCK_COUNT
    trailer = checksums + fetch_founding_suffix(cluster, server)
    with contextlib.ExitStack() as stack:
        gateways = []
        for index in range(GATEWAY_COUNT):
            gateway = stack.enter_context(WireClient(server["address"]))
            assert gateway.authenticate_caller(read_credential(cluster, "client"))
            gateway.socket.sendall(encode_large_write(header, index + 1, data, trailer))
            gateways.append(gateway)
        throttle_path.unlink()
        codes = collections.Counter(gateway.send_request(b"") for gateway in gateways)

    assert codes.keys() == {SUCCESS, OVERLOADED}
    growth_bytes = read_memory_bytes(pid, "VmHWM") - idle_bytes
    print(f"growth_mib={growth_bytes // MIB} reply_codes={codes}")
    assert growth_bytes < DEFAULT_BUDGET_BYTES
    cluster.kill_processes("server-2")
    write_range(quiet, 0, NEW_BLOCK)
    assert read_range(quiet, 0, BLOCK_BYTES) == NEW_BLOCK
