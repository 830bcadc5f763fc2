"""Attaches and detaches in migrations and evacuations."""

import os
import signal
import subprocess
import tempfile
import time
from concurrent import futures
from pathlib import Path

from api_client import SEQUENCE_HEADER, ApiClient
from dev_cluster import MIB
from gateway_support import get_socket_path
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug, poll_until
from paused_guest import resume_until_io_error, start_paused_guest
from transfer_support import start_transfer, wait_until_attached
from verified_load import NEW_BLOCK, connect_nbd, write_range

MIGRATION_COUNT = 24
DETACH_INTERVAL_SECONDS = 0.002


@mark_known_bug("HANG-244")
def test_migrating_attach_refuses_an_incomplete_import(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    arguments = ("import", "-", "image", "--size=32M")
    with start_transfer(cluster, *arguments, stdin=subprocess.PIPE) as importer:
        importer.stdin.write(os.urandom(8 * MIB))
        importer.stdin.flush()
        wait_until_attached(cluster, "image")
    holder = cluster.query_json("volume", "info", "image")["holder"]
    cluster.run_kobalt("volume", "detach", "image", "--force", "--gateway", holder)
    process = cluster.run_kobalt("volume", "attach", "image", "--migrate", check=False)
    check_symptom_absent(process.returncode != 0, "the incomplete import was attached")


@mark_known_bug("HANG-302", is_strict=False)
def test_paused_detach_spares_the_source_of_a_cancelled_migration(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=2)
    api = ApiClient(cluster)
    names = [f"disk-{index}" for index in range(MIGRATION_COUNT)]
    handles = []
    for name in names:
        handles.append(connect_nbd(cluster.create_and_attach_volume(MIB, name)))
        write_range(handles[-1], 0, NEW_BLOCK)
        cluster.attach_volume(name, "--gateway=gateway-2", "--migrate")
    headers = {SEQUENCE_HEADER: api.fetch_sequence()}
    source_pid = cluster.list_processes()["gateway-1"]["pid"]

    def send_detach(name, gateway_name, headers=None):
        body = {"gateway": gateway_name}
        return api.send_request("POST", f"/v1/volumes/{name}/detach", body, headers).status

    def get_attachments(name):
        volume = cluster.query_json("volume", "info", name)
        return volume["holder"], volume["sharer"]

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
        and get_attachments(name) == ("gateway-1", "gateway-2")
        and send_detach(name, "gateway-2") == 200
    ]
    os.kill(source_pid, signal.SIGCONT)
    is_lost = poll_until(lambda: any(not get_attachments(name)[0] for name in cancelled_names))
    check_symptom_absent(not is_lost, "a volume has no holder after its migration was cancelled")


@mark_known_bug("PROMISE-74", is_strict=False)
def test_fenced_guest_stays_paused_without_monitors(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    # A gateway restarts without monitors only if its runtime directory is on tmpfs.
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        start_paused_guest(cluster, Path(directory)) as host,
    ):
        host.stop_gateway(signal.SIGKILL)
        resume_until_io_error(host)
        for name in ("vda", "vdb"):
            cluster.run_kobalt("volume", "detach", name, "--gateway=host-1", "--force")
        cluster.kill_processes("monitor-1")
        # Unlike start_gateway, this does not require that the gateway becomes ready.
        host.start_process("kobalt-gateway", "--http-address=off")
        log_path = cluster.directory / "host-1.log"
        has_resumed = poll_until(lambda: "resuming domain" in log_path.read_text())
        check_symptom_absent(not has_resumed, "the gateway has resumed the guest")


@mark_known_bug("PROMISE-76")
def test_migration_keeps_an_address_that_has_changed_before(start_cluster):
    def migrate_volume(source_name, destination_name):
        """Returns the name of the destination's socket."""
        uri = cluster.attach_volume("disk", "--gateway", destination_name, "--migrate")
        cluster.run_kobalt("volume", "detach", "disk", "--gateway", source_name)
        return get_socket_path(uri).name

    cluster = start_cluster(**SMALL_CLUSTER, gateways=3)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(handle, 0, NEW_BLOCK)
    migrate_volume("gateway-1", "gateway-2")
    source_socket = migrate_volume("gateway-2", "gateway-1")
    destination_socket = migrate_volume("gateway-1", "gateway-3")
    check_symptom_absent(
        source_socket == destination_socket, f"{source_socket} became {destination_socket}"
    )
