"""The caller's end of docs/reference/wire-protocol.md, for a cluster without TLS."""

import hmac
import io
import json
import os
import socket
import struct

from crc32c import crc32c as compute_crc32c
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, TIMEOUT_SECONDS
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
EXTENDED_FLAG = 0x8000
HEADER_EXTENSION_BYTES = 8
SUCCESS = 0
METHOD_WRITE_BLOCKS = 1
METHOD_READ_BLOCKS = 2
METHOD_NEGOTIATE = 4
METHOD_GET_SERVER_MAP = 10
FOUNDING_ID_FIELD = 400
NEGOTIATION_OF_VERSION_4 = b"\x08\x04"
CONTENT_ZEROS = 0
CONTENT_DATA = 1
# A disk position, a seal, a layer id and the extent count.
BLOCK_REPLY = struct.Struct("<14x12x4xH")
EXTENT = struct.Struct("<HHBIQ")
# Above every sequence number that the gateway has used.
HIGH_SEQUENCE = 1 << 40


def encode_request(method_id, metadata=b"", data=b""):
    header = FRAME_HEADER.pack(FRAME_REQUEST, method_id, 1, len(metadata), len(data))
    return struct.pack("<I", compute_crc32c(header + metadata)) + header + metadata + data


def encode_varint(number):
    low_bits = number & 0x7F
    return (
        bytes([low_bits | 0x80]) + encode_varint(number >> 7) if number > 0x7F else bytes([number])
    )


def encode_message(fields):
    """Encodes a protocol buffer. `fields` maps numbers to integers, texts, bytes or such maps."""
    encoded = b""
    for number, value in fields.items():
        if isinstance(value, int):
            encoded += encode_varint(number << 3) + encode_varint(value)
            continue
        content = encode_message(value) if isinstance(value, dict) else os.fsencode(value)
        encoded += encode_varint(number << 3 | 2) + encode_varint(len(content)) + content
    return encoded


def read_varint(stream):
    byte = stream.read(1)[0]
    return byte & 0x7F | read_varint(stream) << 7 if byte & 0x80 else byte


def decode_message(encoded):
    """Decodes a protocol buffer that has only varints and sized fields."""
    stream, fields = io.BytesIO(encoded), {}
    while stream.tell() < len(encoded):
        tag, value = read_varint(stream), read_varint(stream)
        fields[tag >> 3] = stream.read(value) if tag & 7 else value
    return fields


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

    def authenticate_caller(self, credential, *, negotiates=True):
        """Returns whether the listener's proof is valid."""
        version, keys = credential["keys"][-1]
        role = [*ROLES, "gateway"].index(credential["role"])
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
        if peer_role < role < len(ROLES):
            key = derive_secret(key, b"credential", peer_id)
        handshake = encode_handshake(credential, MODE_NONE)
        self.socket.sendall(derive_secret(key, b"caller", hello + peer_hello) + handshake)
        if self.reader.read(PROOF_BYTES) != derive_secret(key, b"listener", hello + peer_hello):
            return False
        assert self.reader.read(HANDSHAKE.size) == handshake
        if negotiates:
            self.send_request(encode_request(METHOD_NEGOTIATE, NEGOTIATION_OF_VERSION_4))
        return True

    def send_request(self, frame):
        """Returns the error code of the reply."""
        return self.exchange_frames(frame)[0]

    def exchange_frames(self, frame):
        """Returns the error code, the metadata and the data of the reply."""
        self.socket.sendall(frame)
        while True:
            header = FRAME_HEADER.unpack(self.reader.read(4 + FRAME_HEADER.size)[4:])
            frame_type, code, _, metadata_bytes, data_bytes = header
            if frame_type & EXTENDED_FLAG:
                self.reader.read(HEADER_EXTENSION_BYTES)
            metadata, data = self.reader.read(metadata_bytes), self.reader.read(data_bytes)
            if frame_type & ~EXTENDED_FLAG != FRAME_KEEPALIVE:
                return code, metadata, data


def call_as_role(cluster, address, role, frame):
    """Returns the error code of the reply."""
    with WireClient(address) as client:
        assert client.authenticate_caller(read_credential(cluster, role))
        return client.send_request(frame)


def fetch_founding_suffix(cluster, server):
    """Returns the end of a block request's metadata, which is empty before the finalization."""
    with WireClient(server["address"]) as client:
        assert client.authenticate_caller(read_credential(cluster, "client"))
        code, metadata, _ = client.exchange_frames(encode_request(METHOD_GET_SERVER_MAP))
    assert code == SUCCESS, metadata
    founding_id = decode_message(metadata).get(FOUNDING_ID_FIELD)
    return struct.pack("<Q", founding_id) if founding_id else b""


def encode_write(server_id, volume_id, epoch, generation, founding_suffix):
    """Returns the frame that writes NEW_BLOCK to the volume's first block."""
    metadata = (
        # The header: chunk 0, no range to read and no layers to read.
        struct.pack("<QQIIHHHH", epoch, volume_id, 0, generation, server_id, 0, 0, 0)
        # The fragment: no seal, layer 0, and one extent with its checksum.
        + struct.pack("<IQIH", 0, 0, 0, 1)
        + EXTENT.pack(0, 1, CONTENT_DATA, generation, HIGH_SEQUENCE)
        + struct.pack("<I", compute_crc32c(NEW_BLOCK))
        + founding_suffix
    )
    return encode_request(METHOD_WRITE_BLOCKS, metadata, NEW_BLOCK)


def send_write(cluster, server, **header_fields):
    """Returns the error code of the server's reply."""
    founding_suffix = fetch_founding_suffix(cluster, server)
    frame = encode_write(server["id"], founding_suffix=founding_suffix, **header_fields)
    return call_as_role(cluster, server["address"], "client", frame)


def read_replica(cluster, server, name="disk"):
    """Returns one server's copy of a volume that has no snapshots and is wholly on that server."""
    volume = cluster.query_json("volume", "info", name)
    epoch = cluster.get_status()["epoch"]
    image = bytearray(volume["size_bytes"])
    founding_suffix = fetch_founding_suffix(cluster, server)
    with WireClient(server["address"]) as client:
        assert client.authenticate_caller(read_credential(cluster, "client"))
        for chunk_index in range(len(image) // CHUNK_BYTES):
            request = struct.pack(
                # The header, with the whole chunk and layer 0, and an empty fragment.
                "<QQIIHHHHII18x",
                *(epoch, volume["id"], chunk_index, volume["generation"], server["id"]),
                *(0, CHUNK_BYTES // BLOCK_BYTES, 1, 0, 0),
            )
            code, metadata, data = client.exchange_frames(
                encode_request(METHOD_READ_BLOCKS, request + founding_suffix)
            )
            assert code == SUCCESS, metadata
            (extent_count,) = BLOCK_REPLY.unpack_from(metadata)
            extents = metadata[BLOCK_REPLY.size :][: extent_count * EXTENT.size]
            for first_block, block_count, content, *_ in EXTENT.iter_unpack(extents):
                assert content in (CONTENT_ZEROS, CONTENT_DATA)
                if content == CONTENT_DATA:
                    offset = chunk_index * CHUNK_BYTES + first_block * BLOCK_BYTES
                    size_bytes = block_count * BLOCK_BYTES
                    image[offset : offset + size_bytes], data = data[:size_bytes], data[size_bytes:]
    return bytes(image)
