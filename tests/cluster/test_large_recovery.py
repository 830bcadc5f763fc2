"""A recovery whose steps take longer than the election timeout, or than a command waits."""

import os
import shutil
import time

from dev_cluster import MIB, wait_until
from test_large_catalog import CLONE_COUNT, create_large_catalog
from wire_client import (
    WireClient,
    decode_message,
    encode_request,
    encode_varint,
    read_credential,
)

METHOD_RECOVER_CLUSTER = 159
TOKEN_TAG = encode_varint(56 << 3 | 1)
WAS_RECOVERED_FIELD = 3
# Over twice the election timeout.
STEP_SECONDS = 4


def erase_etcd(cluster):
    names = cluster.get_names("etcd", "monitor")
    cluster.kill_processes(*names)
    for name in cluster.get_names("etcd"):
        shutil.rmtree(cluster.directory / name)
    cluster.try_start_processes(*names)
    cluster.wait_for_status_error("cluster recover")


def list_terms(cluster):
    """Returns the name of the leader of each term."""
    return [
        name
        for name in cluster.get_names("monitor")
        for line in (cluster.directory / f"logs/{name}.log").read_text().splitlines()
        if "leads term=" in line and "volume_count=0" in line
    ]


def test_leader_outlasts_a_long_step_of_a_recovery(start_cluster):
    """HANG-401. A pause stands for the parsing of a full catalog."""
    cluster = start_cluster(servers=3, disks=1, partitions=16, monitors=3)
    create_large_catalog(cluster)
    earlier_terms = list_terms(cluster)
    erase_etcd(cluster)
    wait_until(lambda: is_timeout_extended(cluster), "the leader announces a longer timeout")
    terms = list_terms(cluster)
    leader_names = {name for name in terms if terms.count(name) > earlier_terms.count(name)}
    cluster.pause_processes(*leader_names)
    time.sleep(STEP_SECONDS)
    cluster.resume_processes(*leader_names)
    assert list_terms(cluster) == terms
    outcome = cluster.query_json("cluster", "recover", "--timeout=60s")
    assert (outcome["was_recovered"], outcome["volume_count"]) == (True, CLONE_COUNT + 1)


def is_timeout_extended(cluster):
    return any(
        "extends the election timeout" in (cluster.directory / f"logs/{name}.log").read_text()
        for name in cluster.get_names("monitor")
    )


def test_repetition_reports_the_recovery_of_its_first_copy(start_cluster):
    """STATUS-121."""

    def send_request(token):
        (address,) = cluster.read_config()["monitor_addresses"]
        with WireClient(address) as client:
            assert client.authenticate_caller(read_credential(cluster, "admin"))
            frame = encode_request(METHOD_RECOVER_CLUSTER, TOKEN_TAG + token)
            code, metadata, _ = client.exchange_frames(frame)
        return code == 0 and decode_message(metadata).get(WAS_RECOVERED_FIELD) == 1

    cluster = start_cluster(servers=3, disks=1, partitions=16)
    cluster.create_volume("disk", MIB)
    erase_etcd(cluster)
    token = os.urandom(8)
    wait_until(lambda: send_request(token), "the state is recovered")
    cluster.create_volume("later", MIB)
    assert send_request(token)
    assert not send_request(os.urandom(8))
