"""A forced detach while two replicas of a chunk cannot confirm the fence (DATA-201)."""

import subprocess
from functools import partial

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from gateway_support import SECOND_GATEWAY
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    wait_for_export,
    write_range,
)
from wire_client import (
    SUCCESS,
    WireClient,
    decode_message,
    encode_message,
    encode_request,
    read_credential,
)

CHUNK_COUNT = 64
METHOD_GET_SEQUENCE = 111
METHOD_ATTACH_VOLUME = 124
HAS_UNFENCED_SERVER_FIELD = 6
THIRD_GATEWAY = ("--gateway", "gateway-3")
FORCED_DETACH = ("volume", "detach", "disk", "--gateway", "gateway-1", "--force")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(
        servers=5, disks=1, disk_size="128M", partitions=16, gateways=2, rebuild_delay="1h"
    )


def pause_holder_with_two_replicas(cluster):
    """Returns the holder's NBD handle and the names of the two replicas."""
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    write_range(handle, 0, OLD_BLOCK)
    names = cluster.locate_replicas(0)[:2]
    cluster.pause_processes("gateway-1", *names)
    return handle, names


def check_command_waits(command):
    with pytest.raises(subprocess.TimeoutExpired):
        command.wait(2 * STALL_SECONDS)


@pytest.mark.parametrize("attach_options", [(), ("--migrate",)])
def test_detach_and_next_attach_wait_for_a_fenced_quorum(cluster, attach_options):
    handle, names = pause_holder_with_two_replicas(cluster)
    with cluster.start_kobalt(*FORCED_DETACH) as detach:
        wait_until(
            lambda: not cluster.query_json("volume", "info", "disk")["holder"], "it is released"
        )
        arguments = ("volume", "attach", "disk", *SECOND_GATEWAY, *attach_options)
        with cluster.start_kobalt(*arguments) as attach:
            check_command_waits(attach)
            assert detach.poll() is None
            cluster.resume_processes(names[0])
            assert (detach.wait(TIMEOUT_SECONDS), attach.wait(TIMEOUT_SECONDS)) == (0, 0)
    cluster.resume_processes("gateway-1", names[1])
    with pytest.raises(nbd.Error):
        write_range(handle, 0, NEW_BLOCK)


def test_attach_waits_for_a_fenced_quorum_under_a_new_leader(cluster):
    handle, names = pause_holder_with_two_replicas(cluster)
    with cluster.start_kobalt(*FORCED_DETACH) as detach:
        wait_until(
            lambda: not cluster.query_json("volume", "info", "disk")["holder"], "it is released"
        )
        detach.kill()
    monitor_names = cluster.get_names("monitor")
    cluster.kill_processes(*monitor_names)
    cluster.try_start_processes(*monitor_names, "--timeout=1s")
    cluster.create_volume("proof-of-quorum", CHUNK_BYTES)
    with cluster.start_kobalt("volume", "attach", "disk", *SECOND_GATEWAY) as attach:
        check_command_waits(attach)
        cluster.resume_processes(names[0])
        assert attach.wait(TIMEOUT_SECONDS) == 0
    cluster.resume_processes("gateway-1", names[1])
    with pytest.raises(nbd.Error):
        write_range(handle, 0, NEW_BLOCK)


def test_volume_of_a_machine_that_is_off_is_attached_without_a_fenced_quorum(cluster):
    _, names = pause_holder_with_two_replicas(cluster)
    cluster.kill_processes("gateway-1")
    cluster.run_kobalt(*FORCED_DETACH, "--machine-is-off")
    uri = cluster.attach_volume("disk", *SECOND_GATEWAY)
    cluster.resume_processes(*names)
    assert read_range(connect_nbd(uri), 0, BLOCK_BYTES) == OLD_BLOCK


def test_machine_is_off_must_name_the_last_holder(cluster):
    pause_holder_with_two_replicas(cluster)
    with cluster.start_kobalt(*FORCED_DETACH) as detach:
        wait_until(
            lambda: not cluster.query_json("volume", "info", "disk")["holder"], "it is released"
        )
        arguments = ("volume", "detach", "disk", *SECOND_GATEWAY, "--force", "--machine-is-off")
        process = cluster.run_kobalt(*arguments, check=False)
        assert process.returncode != 0
        assert "last attached to gateway-1, not to gateway-2" in process.stderr
        cluster.kill_processes("gateway-1")
        cluster.run_kobalt(*FORCED_DETACH, "--machine-is-off")
        assert detach.wait(TIMEOUT_SECONDS) == 0


def test_volume_of_a_machine_that_is_off_is_detached_with_two_killed_replicas(cluster):
    write_range(connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES)), 0, OLD_BLOCK)
    names = cluster.locate_replicas(0)[:2]
    cluster.kill_processes("gateway-1", *names)
    cluster.run_kobalt(*FORCED_DETACH, "--machine-is-off")
    uri = cluster.attach_volume("disk", *SECOND_GATEWAY)
    cluster.try_start_processes(*names, "--timeout=1s")
    handle = connect_nbd(uri)
    assert read_range(handle, 0, BLOCK_BYTES) == OLD_BLOCK
    write_range(handle, 0, NEW_BLOCK)
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK


def fail_forced_attach(cluster):
    with cluster.start_kobalt("volume", "attach", "disk", *SECOND_GATEWAY, "--force") as forced:
        wait_until(
            lambda: cluster.query_json("volume", "info", "disk")["holder"] == "gateway-2",
            "the forced attach is committed",
        )
        # The restart ends the forced attach before its timeout.
        forced.kill()
        cluster.kill_processes("gateway-2")
    cluster.start_processes("gateway-2")


def wait_for_address(cluster):
    return wait_until(
        lambda: cluster.query_json("volume", "info", "disk")["address"], "the export is resumed"
    )


@pytest.mark.parametrize("attach_options", [SECOND_GATEWAY, (*THIRD_GATEWAY, "--migrate")])
def test_attach_after_a_failed_forced_attach_waits_for_a_fenced_quorum(
    start_cluster, attach_options
):
    cluster = start_cluster(
        servers=5, disks=1, disk_size="128M", partitions=16, gateways=3, rebuild_delay="1h"
    )
    handle, names = pause_holder_with_two_replicas(cluster)
    fail_forced_attach(cluster)
    with cluster.start_kobalt("volume", "attach", "disk", *attach_options) as attach:
        check_command_waits(attach)
        cluster.resume_processes(names[0])
        assert attach.wait(TIMEOUT_SECONDS) == 0
    cluster.resume_processes("gateway-1", names[1])
    with pytest.raises(nbd.Error):
        write_range(handle, 0, NEW_BLOCK)


def test_export_of_a_failed_forced_attach_serves_only_with_a_fenced_quorum(cluster):
    cluster.create_volume("disk", CHUNK_COUNT * CHUNK_BYTES)
    paused_names = cluster.locate_replicas(0)[:2]
    # The offset of a chunk that keeps its quorum.
    offset = next(
        offset
        for offset in range(0, CHUNK_COUNT * CHUNK_BYTES, CHUNK_BYTES)
        if not set(paused_names) <= set(cluster.locate_replicas(offset))
    )
    write_range(connect_nbd(cluster.attach_volume("disk")), offset, OLD_BLOCK)
    cluster.pause_processes("gateway-1", *paused_names)
    fail_forced_attach(cluster)
    handle = wait_for_export(wait_for_address(cluster))
    cookie = start_write(handle, offset, NEW_BLOCK)
    assert not is_completed(handle, cookie, 2 * STALL_SECONDS)
    cluster.resume_processes(paused_names[0])
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    assert read_range(handle, offset, BLOCK_BYTES) == NEW_BLOCK


@pytest.mark.parametrize("detach_options", [(), ("--force", "--machine-is-off")])
def test_gateway_of_a_failed_forced_attach_detaches_without_a_fenced_quorum(
    cluster, detach_options
):
    pause_holder_with_two_replicas(cluster)
    fail_forced_attach(cluster)
    wait_for_address(cluster)
    cluster.run_kobalt("volume", "detach", "disk", *SECOND_GATEWAY, *detach_options)
    assert not cluster.query_json("volume", "info", "disk")["holder"]


def test_new_leader_counts_silent_servers_as_unfenced_in_a_repeated_forced_attach(cluster):
    """DATA-400. libkobalt sends this request, and repeats it after kUnavailable."""
    _, names = pause_holder_with_two_replicas(cluster)

    def call_monitor(method_id, metadata=b""):
        """Returns the reply, or None after an error."""
        with WireClient(cluster.read_config()["monitor_addresses"][0]) as client:
            assert client.authenticate_caller(read_credential(cluster, "client"))
            code, reply, _ = client.exchange_frames(encode_request(method_id, metadata))
        return decode_message(reply) if code == SUCCESS else None

    # The name, the holder, ATTACH_FORCE and known_sequence, and then the fixed64 request_token.
    fields = {1: "disk", 2: "program", 3: 1, 11: call_monitor(METHOD_GET_SEQUENCE)[1]}
    request = encode_message(fields) + b"\x21" + b"\x01" * 8
    try_forced_attach = partial(call_monitor, METHOD_ATTACH_VOLUME, request)
    assert try_forced_attach() is None
    assert cluster.query_json("volume", "info", "disk")["holder"] == "program"
    cluster.kill_processes("monitor-1")
    cluster.try_start_processes("monitor-1", "--timeout=1s")
    cluster.create_volume("proof-of-quorum", CHUNK_BYTES)
    is_attached_early = try_forced_attach() is not None
    cluster.resume_processes(names[0])
    reply = wait_until(try_forced_attach, "the attach succeeds")
    assert (is_attached_early, reply.get(HAS_UNFENCED_SERVER_FIELD)) == (False, 1)
