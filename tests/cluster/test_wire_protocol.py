"""Writes that are sent to a server directly, as a client with an old map or generation would."""

from dev_cluster import BLOCK_BYTES, MIB
from monitoring_support import read_memory_bytes
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, read_range, write_range
from wire_client import SUCCESS, call_as_role, encode_request, send_write

METHOD_RENEW_LEASES = 126
INVALID_ARGUMENT = 1
STALE_SENDER_EPOCH = 15
FENCED = 17


def test_write_with_an_older_epoch_or_generation_is_refused_and_changes_nothing(start_cluster):
    cluster = start_cluster(servers=3)
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, OLD_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.attach_volume("disk")
    # A restart starts a new epoch, which also carries the second generation to every server.
    cluster.stop_processes("server-1")
    cluster.start_processes("server-1")
    cluster.wait_until_healthy()
    epoch = cluster.get_status()["epoch"]
    volume = cluster.query_json("volume", "info", "disk")

    def write_to_replicas(**changed_fields):
        fields = {"volume_id": volume["id"], "epoch": epoch, "generation": volume["generation"]}
        servers = cluster.list_servers().values()
        return [send_write(cluster, server, **fields | changed_fields) for server in servers]

    def read_through_new_attachment():
        cluster.run_kobalt("volume", "detach", "disk")
        block = read_range(connect_nbd(cluster.attach_volume("disk")), 0, BLOCK_BYTES)
        volume.update(cluster.query_json("volume", "info", "disk"))
        return block

    assert write_to_replicas(epoch=epoch - 1) == [STALE_SENDER_EPOCH] * 3
    assert write_to_replicas(generation=volume["generation"] - 1) == [FENCED] * 3
    cluster.check_replicas_identical()
    assert read_through_new_attachment() == OLD_BLOCK

    # The same frame takes effect with the current epoch, so it was refused only for its epoch.
    assert write_to_replicas() == [SUCCESS] * 3
    assert read_through_new_attachment() == NEW_BLOCK


def test_oversized_request_of_a_client_is_not_parsed(start_cluster):
    cluster = start_cluster(servers=3)
    monitor = cluster.list_processes()["monitor-1"]
    empty_attachment = b"\x0a\x00"
    # The first request exceeds the limit of 4 MiB by one attachment.
    for attachment_count in (2 * MIB + 1, 4 * MIB):
        frame = encode_request(METHOD_RENEW_LEASES, empty_attachment * attachment_count)
        assert call_as_role(cluster, monitor["address"], "client", frame) == INVALID_ARGUMENT
    assert read_memory_bytes(monitor["pid"], "VmHWM") < 256 * MIB


def test_scrub_counts_the_replicas_that_missed_a_write(start_cluster):
    cluster = start_cluster(servers=3)
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    volume = cluster.query_json("volume", "info", "disk")
    fields = {"volume_id": volume["id"], "generation": volume["generation"]}
    server = cluster.list_servers()["server-1"]
    assert send_write(cluster, server, epoch=cluster.get_status()["epoch"], **fields) == SUCCESS
    assert cluster.query_json("scrub", "--wait")["mismatched_blocks"] == 2
    cluster.check_replicas_identical()
