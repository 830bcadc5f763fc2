"""The caller's end of docs/wire-protocol.md, for a cluster without TLS."""

import hmac
import json
import os
import socket
import struct

from dev_cluster import TIMEOUT_SECONDS
from verified_load import NEW_BLOCK

ROLES = ["client", "server", "admin", "monitor"]
HANDSHAKE = struct.Struct("<4sHHQ")
HELLO = struct.Struct("<16sI8sII28s")
PROOF_BYTES = 32
MODE_NONE = 0
MODE_AUTHENTICATED = 1

FRAME_HEADER = struct.Struct("<HHQII")
FRAME_REQUEST = 1
FRAME_KEEPALIVE = 4
SUCCESS = 0
METHOD_WRITE_BLOCKS = 1
CONTENT_DATA = 1
# Above every sequence number that the gateway has used.
HIGH_SEQUENCE = 1 << 40


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def encode_request(method_id, metadata=b"", data=b""):
    header = FRAME_HEADER.pack(FRAME_REQUEST, method_id, 1, len(metadata), len(data))
    return struct.pack("<I", compute_crc32c(header + metadata)) + header + metadata + data


def encode_handshake(credential, mode):
    return HANDSHAKE.pack(b"KBLT", 1, mode, int(credential["cluster_id"], 16))


def read_credential(cluster, role):
    return json.loads((cluster.credential_directory / f"{role}.key").read_text())


def derive_secret(key, label, context):
    return hmac.digest(key, label + b"\0" + context, "sha256")


class WireClient:
    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), TIMEOUT_SECONDS)
        self.reader = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.reader.close()
        self.socket.close()

    def authenticate_caller(self, credential):
        """Returns whether the listener's proof is valid."""
        version, keys = credential["keys"][-1]
        role = ROLES.index(credential["role"])
        hello = HELLO.pack(
            encode_handshake(credential, MODE_AUTHENTICATED),
            role,
            bytes.fromhex(credential["id"]),
            version,
            version,
            os.urandom(28),
        )
        self.socket.sendall(hello)
        peer_hello = self.reader.read(HELLO.size)
        _, peer_role, peer_id, *_ = HELLO.unpack(peer_hello)
        key = bytes.fromhex(keys[peer_role])
        if peer_role < role:
            key = derive_secret(key, b"credential", peer_id)
        handshake = encode_handshake(credential, MODE_NONE)
        self.socket.sendall(derive_secret(key, b"caller", hello + peer_hello) + handshake)
        if self.reader.read(PROOF_BYTES) != derive_secret(key, b"listener", hello + peer_hello):
            return False
        assert self.reader.read(HANDSHAKE.size) == handshake
        return True

    def send_request(self, frame):
        """Returns the error code of the reply."""
        self.socket.sendall(frame)
        while True:
            header = FRAME_HEADER.unpack(self.reader.read(4 + FRAME_HEADER.size)[4:])
            frame_type, code, _, metadata_bytes, data_bytes = header
            self.reader.read(metadata_bytes + data_bytes)
            if frame_type != FRAME_KEEPALIVE:
                return code


def call_as_role(cluster, address, role, frame):
    """Returns the error code of the reply."""
    with WireClient(address) as client:
        assert client.authenticate_caller(read_credential(cluster, role))
        return client.send_request(frame)


def encode_write(server_id, volume_id, epoch, generation):
    """Returns the frame that writes NEW_BLOCK to the volume's first block."""
    metadata = (
        # The header: chunk 0, no range to read and no layers to read.
        struct.pack("<QQIIHHHH", epoch, volume_id, 0, generation, server_id, 0, 0, 0)
        # The fragment: no seal, layer 0, and one extent with its checksum.
        + struct.pack("<IQIH", 0, 0, 0, 1)
        + struct.pack("<HHBIQ", 0, 1, CONTENT_DATA, generation, HIGH_SEQUENCE)
        + struct.pack("<I", compute_crc32c(NEW_BLOCK))
    )
    return encode_request(METHOD_WRITE_BLOCKS, metadata, NEW_BLOCK)


def send_write(cluster, server, **header_fields):
    """Returns the error code of the server's reply."""
    frame = encode_write(server["id"], **header_fields)
    return call_as_role(cluster, server["address"], "client", frame)
