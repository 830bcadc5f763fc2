"""The role gateway: a hypervisor reaches only the volumes that an admin has attached to it."""

import errno
import functools
import json
import shutil
import struct
import time

import pytest
from crc32c import crc32c as compute_crc32c
from dev_cluster import BLOCK_BYTES, MIB, get_error, run_command, wait_until
from gateway_support import SECOND_GATEWAY
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    VerifiedLoad,
    connect_nbd,
    get_errno,
    read_range,
    wait_for_export,
    write_range,
)
from wire_client import (
    CONTENT_DATA,
    EXTENT,
    HIGH_SEQUENCE,
    SUCCESS,
    WireClient,
    call_as_role,
    encode_message,
    encode_request,
    fetch_founding_suffix,
    read_credential,
)

NOT_FOUND, CONFLICT, PERMISSION_DENIED, FENCED = 2, 5, 13, 17
MAX_SEQUENCE = (1 << 63) - 1
WRITE_BLOCKS, READ_BLOCKS, READ_VERSIONS, GET_CHUNK_DIGESTS = 1, 2, 3, 11
MERGE_CHUNK, SEAL_CHUNK, RELAY_WRITE, AWAIT_WRITE = 12, 13, 50, 51
CHECK_FENCE = 16
DELIVER_WRITE_DATA, LIST_CHUNKS, SEAL_CHUNKS, GET_VOLUME = 52, 55, 56, 121
LIST_VOLUMES, ATTACH_VOLUME, DETACH_VOLUME, RENEW_LEASES = 122, 124, 125, 126
JOIN_VOLUME, LEAVE_VOLUME, WATCH_VOLUME, OPEN_EXPORT = 127, 128, 129, 130
CLOSE_EXPORT, POLL_GATEWAY, LIST_SNAPSHOTS, AWAIT_SNAPSHOT_GROUP = 131, 133, 164, 178
REPORT_MACHINE, REPORT_LINKS, PERMIT_ATTACH, END_SNAPSHOT_ACCESS = 114, 182, 195, 196
OPEN_SNAPSHOT, CLOSE_SNAPSHOT, LIST_ATTACHMENTS, REPORT_SNAPSHOT_WAIT = 137, 138, 139, 149
ATTACH_FORCE, ATTACH_HANDOVER = 1, 3
# The XXH3-64 of NEW_BLOCK.
NEW_BLOCK_HASH = 0xA693900D94A3D3D6
FIRST_MONITOR_METHOD, FIRST_GATEWAY_METHOD = 100, 200
# They concern the negotiation, the map, disk positions, repair hints, probes, the upgrade and keys.
METHODS_WITHOUT_VOLUME = {4, 10, 14, 15, 45, 110, 111, 112, 114, 117, 183}


class GatewayHost:
    """Sends its own requests with the credential of one of the cluster's gateways."""

    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.directory = cluster.directory / name
        self.credential = json.loads((self.directory / "credentials/gateway.key").read_text())
        self.server = cluster.list_servers()["server-1"]
        self.epoch = cluster.get_status()["epoch"]

    @functools.cached_property
    def founding_suffix(self):
        return fetch_founding_suffix(self.cluster, self.server)

    def run_kobalt(self, *arguments, check=True):
        config_path = self.directory / "kobalt.toml"
        return run_command(*self.cluster.program, "--config", config_path, *arguments, check=check)

    def call_method(self, method_id, metadata, data=b""):
        """Returns the error code, the metadata and the data of the reply."""
        (monitor_address,) = self.cluster.read_config()["monitor_addresses"]
        address = self.server["address"] if method_id < FIRST_MONITOR_METHOD else monitor_address
        encoded = encode_message(metadata) if isinstance(metadata, dict) else metadata
        with WireClient(address) as client:
            assert client.authenticate_caller(self.credential)
            return client.exchange_frames(encode_request(method_id, encoded, data))

    def build_read(self, volume_id, generation, last_layer=0):
        header = (self.epoch, volume_id, 0, generation, self.server["id"])
        return struct.pack("<QQIIHHHHII18x", *header, 0, 1, 1, 0, last_layer) + self.founding_suffix

    def build_write(self, volume_id, generation, layer=0):
        header = (self.epoch, volume_id, 0, generation, self.server["id"])
        return (
            struct.pack("<QQIIH18xIH", *header, layer, 1)
            + EXTENT.pack(0, 1, CONTENT_DATA, generation, HIGH_SEQUENCE)
            + struct.pack("<I", compute_crc32c(NEW_BLOCK))
            + self.founding_suffix
        )

    def read_block(self, volume_id, generation=0, last_layer=0):
        """Returns the error code."""
        return self.call_method(READ_BLOCKS, self.build_read(volume_id, generation, last_layer))[0]

    def wait_for_access(self, volume_id, is_expected):
        wait_until(
            lambda: (self.read_block(volume_id) == SUCCESS) == is_expected,
            f"the server's grant of volume_id={volume_id} is {is_expected}",
        )

    def list_server_requests(self, volume_id, generation):
        read, write = (
            self.build_read(volume_id, generation),
            self.build_write(volume_id, generation),
        )
        header = {1: self.epoch, 2: volume_id, 3: generation, 4: self.server["id"]}
        return [
            (WRITE_BLOCKS, write, NEW_BLOCK),
            (READ_BLOCKS, read),
            (READ_VERSIONS, read),
            (GET_CHUNK_DIGESTS, {1: header, 2: 0}),
            (CHECK_FENCE, {1: volume_id, 2: generation}),
            (MERGE_CHUNK, {1: header}),
            (SEAL_CHUNK, {1: header, 3: 1}),
            (RELAY_WRITE, {2: write}, NEW_BLOCK),
            (LIST_CHUNKS, {1: header, 3: 1}),
            (SEAL_CHUNKS, {1: header, 2: 1, 3: 0, 4: bytes(8)}),
        ]

    def list_monitor_requests(self, volume, sender):
        name, volume_id, generation = volume["name"], volume["id"], volume["generation"]
        attach = {1: name, 2: sender, 7: 1, 9: generation, 11: MAX_SEQUENCE}
        sharing = {1: name, 2: sender, 4: MAX_SEQUENCE}
        return [
            (GET_VOLUME, {1: name}),
            (GET_VOLUME, {1: "own", 40: volume_id}),
            (LIST_SNAPSHOTS, {1: name}),
            *((ATTACH_VOLUME, attach | {3: mode}) for mode in range(4)),
            (ATTACH_VOLUME, attach | {1: "own", 3: ATTACH_FORCE, 50: volume_id}),
            (ATTACH_VOLUME, attach | {1: f"{name}@first"}),
            (ATTACH_VOLUME, attach | {6: "first"}),
            (DETACH_VOLUME, {1: volume_id, 2: generation}),
            (JOIN_VOLUME, sharing),
            (LEAVE_VOLUME, sharing),
            (WATCH_VOLUME, {1: volume_id, 4: generation}),
            (OPEN_EXPORT, {1: volume_id, 2: {1: sender}, 7: MAX_SEQUENCE}),
            (CLOSE_EXPORT, {1: volume_id, 2: {1: sender}, 4: MAX_SEQUENCE}),
            (AWAIT_SNAPSHOT_GROUP, {1: volume_id, 2: generation, 3: 1, 4: 1}),
        ]

    def send_forwarded_write(self, volume_id, generation):
        """Returns the error code of a write whose data a server delivers."""
        transfer_id = b"\x09" + bytes(8)
        data_hash = b"\x19" + struct.pack("<Q", NEW_BLOCK_HASH)
        write = encode_message({2: self.build_write(volume_id, generation)})

        def try_write():
            with WireClient(self.server["address"]) as relay:
                assert relay.authenticate_caller(read_credential(self.cluster, "server"))
                relay.socket.sendall(encode_request(DELIVER_WRITE_DATA, transfer_id, NEW_BLOCK))
                code = self.call_method(AWAIT_WRITE, transfer_id + write + data_hash)[0]
            return None if code == NOT_FOUND else [code]

        return wait_until(try_write, "both halves arrive in time")[0]

    def check_refusals(self, name):
        """Sends each request about a volume, and returns the ids of their methods."""
        volume = self.cluster.query_json("volume", "info", name)
        volume_id, generation = volume["id"], volume["generation"]
        method_ids = {AWAIT_WRITE, RENEW_LEASES}
        for claimed in range(generation + 2):
            for request in self.list_server_requests(volume_id, claimed):
                code, message, _ = self.call_method(*request)
                assert code in (PERMISSION_DENIED, FENCED), (request, message)
                assert self.credential["id"].encode() in message
                method_ids.add(request[0])
            assert self.send_forwarded_write(volume_id, claimed) in (PERMISSION_DENIED, FENCED)
        for sender in (self.name, "gateway-2"):
            for request in self.list_monitor_requests(volume, sender):
                code, message, _ = self.call_method(*request)
                assert code in (NOT_FOUND, PERMISSION_DENIED), (request, message)
                assert b"another gateway" in message or b"no such volume" in message
                method_ids.add(request[0])
        attachment = {1: volume_id, 2: generation}
        code, reply, _ = self.call_method(RENEW_LEASES, {1: attachment})
        is_fenced = reply.endswith(encode_message({2: attachment}))
        assert code == NOT_FOUND or is_fenced, reply
        # After a restore of etcd, NOT_FOUND would fence the holder of a later generation.
        assert self.call_method(WATCH_VOLUME, {1: volume_id, 4: generation + 1})[0] == CONFLICT
        unchanged = self.cluster.query_json("volume", "info", name)
        assert unchanged | {"used_bytes": 0} == volume | {"used_bytes": 0}
        return method_ids


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, gateways=2, restricted_gateways=True, partitions=256)


def create_written_volume(cluster, name, *attach_options):
    """Returns the volume's id. It has the snapshot `first`."""
    cluster.create_volume(name, 4 * MIB)
    write_range(connect_nbd(cluster.attach_volume(name, *attach_options)), 0, OLD_BLOCK)
    cluster.run_kobalt("snapshot", "create", f"{name}@first")
    return cluster.query_json("volume", "info", name)["id"]


def test_each_request_is_refused_for_foreign_and_former_volumes(cluster):
    own_id = create_written_volume(cluster, "own")
    create_written_volume(cluster, "foreign", *SECOND_GATEWAY)
    former_ids = [
        create_written_volume(cluster, name) for name in ("detached", "taken", "migrated")
    ]
    cluster.run_kobalt("volume", "detach", "detached")
    cluster.attach_volume("taken", "--force", *SECOND_GATEWAY)
    cluster.attach_volume("migrated", "--migrate", *SECOND_GATEWAY)
    cluster.run_kobalt("volume", "detach", "migrated")
    host = GatewayHost(cluster, "gateway-1")
    for volume_id in former_ids:
        host.wait_for_access(volume_id, False)

    tested_ids = set()
    for name in ("foreign", "detached", "taken", "migrated"):
        tested_ids |= host.check_refusals(name)
        assert cluster.export_contents(f"{name}@first").startswith(OLD_BLOCK)
    for request in (
        (LIST_VOLUMES, {}),
        (LIST_VOLUMES, {1: "gateway-2"}),
        (POLL_GATEWAY, {1: {1: "gateway-2"}}),
        (OPEN_SNAPSHOT, {1: {1: "gateway-2"}}),
        (CLOSE_SNAPSHOT, {1: {1: "gateway-2"}}),
        (LIST_ATTACHMENTS, {1: {1: "gateway-2"}}),
        (REPORT_SNAPSHOT_WAIT, {3: "gateway-2"}),
        (REPORT_LINKS, {1: 1}),
        (REPORT_LINKS, {2: "gateway-2"}),
        (END_SNAPSHOT_ACCESS, {1: "foreign@first", 2: "gateway-2"}),
    ):
        assert host.call_method(*request)[0] == PERMISSION_DENIED, request
        tested_ids.add(request[0])
    # A lone field tag is malformed for every method, so a permitted request has no effect either.
    permitted_ids = {
        method_id
        for method_id in range(FIRST_GATEWAY_METHOD)
        if host.call_method(method_id, b"\x08")[0] != PERMISSION_DENIED
    }
    assert permitted_ids == tested_ids | METHODS_WITHOUT_VOLUME

    # The refused generations have not fenced the holder.
    address = cluster.query_json("volume", "info", "foreign")["address"]
    cluster.kill_processes("server-2")
    write_range(connect_nbd(address), 0, NEW_BLOCK)
    assert host.read_block(own_id, generation=1) == SUCCESS
    assert host.read_block(own_id, generation=2) == PERMISSION_DENIED

    for forged in ({"role": "client"}, {"id": GatewayHost(cluster, "gateway-2").credential["id"]}):
        with WireClient(host.server["address"]) as client:
            assert not client.authenticate_caller(host.credential | forged)


def test_origins_and_snapshots_are_readable_only_while_attached(cluster):
    template_id = create_written_volume(cluster, "template", *SECOND_GATEWAY)
    cluster.run_kobalt("volume", "detach", "template", *SECOND_GATEWAY)
    host = GatewayHost(cluster, "gateway-1")
    cluster.run_kobalt("volume", "clone", "template@first", "clone")
    for name in ("clone", "template@first"):
        assert host.read_block(template_id) == PERMISSION_DENIED
        address = cluster.attach_volume(name)
        host.wait_for_access(template_id, True)
        assert host.read_block(template_id, last_layer=1) == PERMISSION_DENIED
        assert (
            host.call_method(WRITE_BLOCKS, host.build_write(template_id, 1), NEW_BLOCK)[0] == FENCED
        )
        cluster.kill_processes("gateway-1")
        cluster.start_processes("gateway-1")
        assert read_range(wait_for_export(address), 0, BLOCK_BYTES) == OLD_BLOCK
        host.run_kobalt("volume", "detach", name)
        host.wait_for_access(template_id, False)

    cluster.attach_volume("template@first")
    host.wait_for_access(template_id, True)
    cluster.kill_processes("gateway-1")
    cluster.run_kobalt("volume", "detach", "template@first", "--force")
    host.wait_for_access(template_id, False)
    assert "is not attached" in cluster.run_refused("volume", "detach", "template@first", "--force")
    cluster.start_processes("gateway-1")

    # The template's next holder cannot alter the snapshot under its clones, or a future layer.
    cluster.attach_volume("template")
    host.wait_for_access(template_id, True)
    for layer, expected_code in ((0, PERMISSION_DENIED), (1, SUCCESS), (2, PERMISSION_DENIED)):
        write = host.build_write(template_id, 2, layer)
        assert host.call_method(WRITE_BLOCKS, write, NEW_BLOCK)[0] == expected_code
    assert cluster.export_contents("clone").startswith(OLD_BLOCK)


def test_command_line_on_a_hypervisor_sees_only_its_own_volumes(cluster):
    cluster.create_volume("other", MIB)
    cluster.create_and_attach_volume(MIB, "own")
    host = GatewayHost(cluster, "gateway-1")
    listed = json.loads(host.run_kobalt("volume", "list", "--json").stdout)
    assert [volume["name"] for volume in listed] == ["own"]
    host.run_kobalt("volume", "detach", "own")
    for command in ("attach own", "attach other", "attach other --force", "info other"):
        process = host.run_kobalt("volume", *command.split(), check=False)
        assert "an admin must attach it" in get_error(process), command
    assert "needs --name" in cluster.run_refused(
        "cluster", "invite", "gateway", host.directory / "x"
    )


def test_permit_allows_one_attach_in_its_own_mode(cluster):
    volume_id = create_written_volume(cluster, "disk", *SECOND_GATEWAY)
    host = GatewayHost(cluster, "gateway-1")
    (monitor_address,) = cluster.read_config()["monitor_addresses"]
    permit = encode_message({1: "disk", 2: host.name, 3: ATTACH_HANDOVER, 4: MAX_SEQUENCE})
    assert (
        call_as_role(cluster, monitor_address, "admin", encode_request(PERMIT_ATTACH, permit))
        == SUCCESS
    )
    forced_attach = {1: "disk", 2: host.name, 3: ATTACH_FORCE, 11: MAX_SEQUENCE}
    assert host.call_method(ATTACH_VOLUME, forced_attach)[0] == NOT_FOUND
    assert host.read_block(volume_id) == PERMISSION_DENIED
    sharing = {1: "disk", 2: host.name, 4: MAX_SEQUENCE}
    method_ids = (JOIN_VOLUME, LEAVE_VOLUME, JOIN_VOLUME)
    assert [host.call_method(each, sharing)[0] for each in method_ids] == [
        SUCCESS,
        SUCCESS,
        NOT_FOUND,
    ]


def test_writes_continue_after_a_snapshot(cluster):
    load = VerifiedLoad(cluster.create_and_attach_volume(8 * MIB, "disk"))
    load.fill_volume()
    cluster.run_kobalt("snapshot", "create", "disk@first")
    load.overwrite_blocks([0])
    load.verify_volume()


def test_new_keys_reach_each_gateway(start_cluster):
    cluster = start_cluster(servers=3, gateways=2, restricted_gateways=True, tls=True)
    hosts = [GatewayHost(cluster, name) for name in ("gateway-1", "gateway-2")]
    for step in ("rotate", "distribute", "retire"):
        cluster.run_kobalt("credential", step)
    for host in hosts:
        assert GatewayHost(cluster, host.name).credential != host.credential


def test_io_needs_no_monitor(cluster):
    load = VerifiedLoad(cluster.create_and_attach_volume(8 * MIB))
    GatewayHost(cluster, "gateway-1").wait_for_access(1, True)
    cluster.kill_processes("monitor-1", "server-2")
    load.fill_volume()
    load.verify_volume()


@pytest.mark.parametrize("is_shared", [False, True], ids=["holder", "standby"])
def test_requests_of_a_revoked_gateway_fail_after_its_lease(cluster, is_shared):
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(handle, 0, OLD_BLOCK)
    if is_shared:
        destination = connect_nbd(cluster.attach_volume("disk", "--migrate", *SECOND_GATEWAY))
        write_range(destination, 0, OLD_BLOCK)
    cluster.run_kobalt("gateway", "revoke", "gateway-1")
    # A lease lasts for 4 s at most.
    time.sleep(5)
    cluster.attach_volume("disk", "--force", *SECOND_GATEWAY)
    assert get_errno(write_range, handle, 0, NEW_BLOCK) == errno.EIO


def test_revocation_ends_one_credential_and_admits_its_replacement(cluster, tmp_path):
    volume_id = create_written_volume(cluster, "disk")
    address = cluster.query_json("volume", "info", "disk")["address"]
    cluster.create_volume("other", MIB)
    other = connect_nbd(cluster.attach_volume("other", *SECOND_GATEWAY))
    handle = connect_nbd(address)
    host = GatewayHost(cluster, "gateway-1")

    cluster.run_kobalt("gateway", "revoke", "gateway-1")
    host.wait_for_access(volume_id, False)
    cluster.kill_processes("server-2")
    assert get_errno(write_range, handle, BLOCK_BYTES, NEW_BLOCK) != 0
    write_range(other, 0, NEW_BLOCK)

    invitation_path = tmp_path / "invitation"
    invitation = cluster.query_json(
        "cluster", "invite", "gateway", invitation_path, "--name=gateway-1"
    )
    cluster.kill_processes("gateway-1", "monitor-1")
    host.run_kobalt("credential", "install", invitation_path, "--force")
    cluster.start_processes("monitor-1", "server-2")
    cluster.run_kobalt("gateway", "revoke", "gateway-1", "--except", invitation["credential_id"])
    cluster.start_processes("gateway-1")
    assert read_range(wait_for_export(address), 0, BLOCK_BYTES) == OLD_BLOCK
    assert host.read_block(volume_id) == PERMISSION_DENIED
    assert b"is revoked" in host.call_method(GET_VOLUME, {1: "disk"})[1]
    assert b"is revoked" in host.call_method(REPORT_MACHINE, {})[1]


def test_gateway_keeps_its_volumes_when_it_changes_from_the_role_client(cluster):
    directory = cluster.directory / "gateway-1/credentials"
    shutil.copy(cluster.credential_directory / "client.key", directory)
    cluster.stop_processes("gateway-1")
    (directory / "gateway.key").rename(directory / "unused")
    cluster.start_processes("gateway-1")
    load = VerifiedLoad(cluster.create_and_attach_volume(8 * MIB))
    load.fill_volume()

    cluster.stop_processes("gateway-1")
    (directory / "unused").rename(directory / "gateway.key")
    (directory / "client.key").unlink()
    cluster.start_processes("gateway-1")
    load.verify_volume()
    load.overwrite_blocks([0])


def test_gateway_exposes_a_disk_that_lost_its_write(start_cluster):
    options = {"servers": 3, "disks": 1, "disk_size": "64M", "partitions": 16, "monitors": 1}
    cluster = start_cluster(**options, restricted_gateways=True)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    # Server 1 must acknowledge the next write, and only the gateway learns of its position.
    cluster.kill_processes("monitor-1")
    cluster.pause_processes("server-1", "server-3")
    (path,) = cluster.get_disk_paths("server-1")
    previous_contents = path.read_bytes()
    cluster.resume_processes("server-1")
    write_range(handle, 0, NEW_BLOCK)
    cluster.kill_processes("server-1")
    cluster.resume_processes("server-3")
    path.write_bytes(previous_contents)
    cluster.start_processes("monitor-1", "server-1")

    def is_disk_failed():
        write_range(handle, BLOCK_BYTES, NEW_BLOCK)
        return "it has lost writes" in (cluster.directory / "logs/server-1.log").read_text()

    wait_until(is_disk_failed, "the disk has failed")
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK
