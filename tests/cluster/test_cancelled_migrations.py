"""The addresses and the detaches of migrations that repeat or are cancelled."""

import os
import signal
import time
from concurrent import futures

import nbd
from api_client import SEQUENCE_HEADER, ApiClient
from dev_cluster import MIB, wait_until
from gateway_support import get_socket_path
from test_resumption import SMALL_CLUSTER
from verified_load import NEW_BLOCK, connect_nbd, wait_for_export, write_range

MIGRATION_COUNT = 24
DETACH_INTERVAL_SECONDS = 0.002


def get_members(cluster, name):
    volume = cluster.query_json("volume", "info", name)
    return volume["holder"], volume["sharer"]


def test_paused_detach_spares_the_source_of_a_cancelled_migration(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=2)
    api = ApiClient(cluster)
    names = [f"disk-{index}" for index in range(MIGRATION_COUNT)]
    uris = {name: cluster.create_and_attach_volume(MIB, name) for name in names}
    handles = [connect_nbd(uri) for uri in uris.values()]
    for name, handle in zip(names, handles, strict=True):
        write_range(handle, 0, NEW_BLOCK)
        cluster.attach_volume(name, "--gateway=gateway-2", "--migrate")
    headers = {SEQUENCE_HEADER: api.fetch_sequence()}
    source_pid = cluster.list_processes()["gateway-1"]["pid"]

    def send_detach(name, gateway_name, headers=None):
        body = {"gateway": gateway_name}
        return api.send_request("POST", f"/v1/volumes/{name}/detach", body, headers).status

    with futures.ThreadPoolExecutor(MIGRATION_COUNT) as executor:
        detaches = {}
        for name in names:
            detaches[name] = executor.submit(send_detach, name, "gateway-1", headers)
            time.sleep(DETACH_INTERVAL_SECONDS)
        futures.wait(detaches.values(), return_when=futures.FIRST_COMPLETED)
        # pause_processes would return after the remaining detaches have completed.
        os.kill(source_pid, signal.SIGSTOP)
    cancelled_names = [
        name
        for name in names
        if detaches[name].result() == 503
        and get_members(cluster, name) == ("gateway-1", "gateway-2")
        and send_detach(name, "gateway-2") == 200
    ]
    os.kill(source_pid, signal.SIGCONT)
    # The gateway has then handled what it had received before the pause.
    cluster.create_and_attach_volume(MIB, "probe")
    for name in cancelled_names:
        wait_until(lambda name=name: try_write(uris[name]), f"the source serves {name}")
    assert all(get_members(cluster, name)[0] for name in names)


def try_write(uri):
    """The gateway closes its connections once before it learns that the detach is refused."""
    try:
        write_range(wait_for_export(uri), 0, NEW_BLOCK)
    except nbd.Error:
        return False
    return True


def test_concurrent_detaches_of_both_sides_succeed(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=2)
    cluster.create_volume("disk", MIB)
    for _ in range(3):
        cluster.attach_volume("disk")
        cluster.attach_volume("disk", "--gateway=gateway-2", "--migrate")
        with futures.ThreadPoolExecutor() as executor:
            list(
                executor.map(
                    lambda name: cluster.run_kobalt("volume", "detach", "disk", "--gateway", name),
                    ("gateway-1", "gateway-2"),
                )
            )
        assert not any(get_members(cluster, "disk"))


def test_migration_keeps_an_address_that_has_changed_before(start_cluster):
    def share_volume(gateway_name):
        uri = cluster.attach_volume("disk", "--gateway", gateway_name, "--migrate")
        return uri, get_socket_path(uri).name

    def migrate_volume(source_name, destination_name):
        """Returns the name of the destination's socket."""
        _, socket_name = share_volume(destination_name)
        cluster.run_kobalt("volume", "detach", "disk", "--gateway", source_name)
        return socket_name

    cluster = start_cluster(**SMALL_CLUSTER, gateways=3)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(handle, 0, NEW_BLOCK)
    first_name = migrate_volume("gateway-1", "gateway-2")
    second_name = migrate_volume("gateway-2", "gateway-1")
    assert second_name != first_name
    assert migrate_volume("gateway-1", "gateway-3") == second_name
    assert migrate_volume("gateway-3", "gateway-1") == second_name
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-1")
    assert get_socket_path(cluster.attach_volume("disk")).name == second_name

    # A cancelled migration leaves a client of the present address.
    handle = connect_nbd(share_volume("gateway-2")[0])
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-2")
    for _ in range(2):
        assert share_volume("gateway-2")[1] not in (first_name, second_name)
        cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-2")
