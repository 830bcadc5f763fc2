"""`server ok-to-stop` while a replica catches up."""

import time

from dev_cluster import MIB, TIMEOUT_SECONDS
from wire_client import SUCCESS, call_as_role, encode_message, encode_request

METHOD_HINT_REPAIR = 15
PARTITION_COUNT = 4096


def test_ok_to_stop_waits_for_a_replica_that_has_just_missed_writes(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=PARTITION_COUNT)
    cluster.create_volume("disk", MIB)
    cluster.wait_until_healthy()
    address = cluster.list_servers()["server-2"]["address"]
    # A client sends this after writes that the server has not acknowledged in time.
    hint = b"".join(encode_message({1: partition_id}) for partition_id in range(PARTITION_COUNT))
    frame = encode_request(METHOD_HINT_REPAIR, hint)
    command = cluster.start_kobalt("server", "ok-to-stop", "1")
    end_time = time.monotonic() + 2
    while time.monotonic() < end_time:
        assert call_as_role(cluster, address, "client", frame) == SUCCESS
    assert command.wait(TIMEOUT_SECONDS) == 0
