"""The packaged Cinder driver, on Debian's python3-cinder and a real cluster."""

import contextlib
import functools
import json
import os
import random
import subprocess
import sys
import uuid
from pathlib import Path

import pytest
from dev_cluster import GIB, MIB, REPOSITORY_DIRECTORY, run_command, wait_until
from device_host import GATEWAY_NAME, start_device_host
from gateway_support import get_examples
from verified_load import connect_nbd, read_range, write_range

MODULE_DIRECTORY = "usr/lib/python3/dist-packages"
CONNECTOR = {"host": "compute-1", "mountpoint": "/dev/vda"}


class DriverProcess:
    def __init__(self, process):
        self.process = process

    def try_method(self, method_name, *arguments):
        print(json.dumps([method_name, arguments]), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def call_method(self, method_name, *arguments):
        outcome = self.try_method(method_name, *arguments)
        assert "result" in outcome, outcome
        return outcome["result"]


def make_volume(size_gib=1, extra_specs=None):
    return {
        "class": "Volume",
        "id": str(uuid.uuid4()),
        "_name_id": None,
        "encryption_key_id": None,
        "size": size_gib,
        "volume_type": {"class": "VolumeType", "extra_specs": extra_specs or {}},
    } | make_attachments()


def make_attachments(*connectors):
    attachments = [{"class": "VolumeAttachment", "connector": item} for item in connectors]
    return {"volume_attachment": {"class": "VolumeAttachmentList", "objects": attachments}}


def make_snapshot(volume):
    return {"class": "Snapshot", "id": str(uuid.uuid4()), "volume": volume}


def get_name(volume):
    return f"volume-{volume['id']}"


def run_on_volume(cluster, volume, function, *arguments):
    """Calls `function` at offset 0 of an NBD attachment."""
    handle = connect_nbd(cluster.attach_volume(get_name(volume), "--protocol", "nbd"))
    result = function(handle, 0, *arguments)
    handle.shutdown()
    cluster.run_kobalt("volume", "detach", get_name(volume))
    return result


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, disks=1, monitors=3, partitions=256)


@pytest.fixture
def start_driver(cluster, tmp_path):
    """Returns a context manager that runs one process of the driver."""
    run_command(REPOSITORY_DIRECTORY / "scripts/fetch_cinder.sh")
    package = run_command(REPOSITORY_DIRECTORY / "integrations/cinder/package.sh", tmp_path)
    run_command("dpkg-deb", "--extract", package.stdout.strip(), tmp_path / "package")
    settings_path = tmp_path / "kobalt.json"
    settings_path.write_text(json.dumps(cluster.query_json("token", "create", "cinder")))
    config_path = tmp_path / "cinder.conf"
    config_path.write_text(
        get_examples("openstack.md", "Setting up", "ini")[0]
        + f"kobalt_api_settings_file = {settings_path}\n"
        + f"kobalt_gateway_names = {CONNECTOR['host']}:{GATEWAY_NAME}\n"
        + "kobalt_api_timeout = 120\n"
        + f"[DEFAULT]\nstate_path = {tmp_path}\n"
    )
    roots = (REPOSITORY_DIRECTORY / "build/cinder", tmp_path / "package")
    return functools.partial(run_driver, config_path, roots)


@pytest.fixture
def driver(start_driver):
    with start_driver() as driver_process:
        yield driver_process


@contextlib.contextmanager
def run_driver(config_path, roots):
    with subprocess.Popen(
        [sys.executable, Path(__file__).with_name("cinder_driver_process.py"), config_path],
        env=os.environ | {"PYTHONPATH": ":".join(str(root / MODULE_DIRECTORY) for root in roots)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            driver_process = DriverProcess(process)
            driver_process.call_method("do_setup", None)
            driver_process.call_method("check_for_setup_error")
            yield driver_process
        finally:
            process.kill()


def test_volumes_snapshots_and_clones_are_independent(cluster, driver):
    volume = make_volume()
    snapshot = make_snapshot(volume)
    old_data, new_data = random.randbytes(MIB), random.randbytes(MIB)
    driver.call_method("create_volume", volume)
    run_on_volume(cluster, volume, write_range, old_data)
    driver.call_method("create_snapshot", snapshot)
    run_on_volume(cluster, volume, write_range, new_data)
    restored, clone = make_volume(size_gib=2), make_volume()
    driver.call_method("create_volume_from_snapshot", restored, snapshot)
    driver.call_method("create_cloned_volume", clone, volume)
    driver.call_method("revert_to_snapshot", None, volume, snapshot)
    assert run_on_volume(cluster, volume, read_range, MIB) == old_data
    driver.call_method("extend_volume", clone, 3)
    assert driver.call_method("get_volume_stats", True)["provisioned_capacity_gb"] == 6
    refused = driver.try_method("create_volume", make_volume(extra_specs={"kobalt:pool": "absent"}))
    assert "absent" in refused["error"]

    for _ in range(2):
        driver.call_method("delete_snapshot", snapshot)
        driver.call_method("delete_volume", volume)
    assert run_on_volume(cluster, restored, read_range, MIB) == old_data
    assert cluster.query_json("volume", "info", get_name(restored))["size_bytes"] == 2 * GIB
    driver.call_method("delete_volume", restored)

    # This chain exceeds the depth at which the driver flattens.
    for _ in range(8):
        source, clone = clone, make_volume(size_gib=3)
        driver.call_method("create_cloned_volume", clone, source)
        driver.call_method("delete_volume", source)
    assert cluster.query_json("volume", "info", get_name(clone))["clone_depth"] == 1
    assert run_on_volume(cluster, clone, read_range, MIB) == new_data

    cluster.kill_processes("monitor-1")
    driver.call_method("delete_volume", clone)
    wait_until(lambda: not cluster.query_json("volume", "list", "--hidden"), "the release")
    assert cluster.query_json("volume", "list") == []


def test_kernel_device_is_attached_migrated_and_evacuated(cluster, driver, tmp_path):
    def get_gateway_names():
        state = cluster.query_json("volume", "info", get_name(volume))
        return {state["holder"], state["sharer"]} - {None}

    volume = make_volume()
    driver.call_method("create_volume", volume)
    # The test machine may have no NBD driver, so the source of the migration is an NBD export.
    cluster.attach_volume(get_name(volume))
    with start_device_host(cluster, tmp_path) as host:
        host.run_command("start_gateway")
        wait_until(lambda: len(cluster.query_json("gateway", "list")) == 2, "the gateway connects")
        # After `reset-state`, Cinder has no record of the first guest's attachment.
        reserved = volume | make_attachments(None)
        refused = driver.try_method("initialize_connection", reserved, CONNECTOR)
        assert "is attached to gateway-1" in refused["error"]
        migrating = volume | make_attachments({"host": "gateway-1"}, None)
        connection = driver.call_method("initialize_connection", migrating, CONNECTOR)
        assert connection["driver_volume_type"] == "local"
        assert get_gateway_names() == {"gateway-1", GATEWAY_NAME}
        device_path = connection["data"]["device_path"]
        host.run_command(f"dd if=/init of={device_path} bs=4k conv=sync oflag=direct")
        driver.call_method("terminate_connection", volume, {"host": "gateway-1"})
        assert driver.call_method("initialize_connection", volume, CONNECTOR) == connection

        assert "detach the volume" in driver.try_method("extend_volume", volume, 2)["error"]
        assert cluster.query_json("volume", "info", get_name(volume))["size_bytes"] == GIB
        assert "is attached" in driver.try_method("delete_volume", volume)["error"]
        # The ends of a resize on one host, and of a copy by Cinder, leave the guest its device.
        resized = volume | make_attachments(CONNECTOR, CONNECTOR)
        assert driver.call_method("terminate_connection", resized, CONNECTOR)
        attached = volume | make_attachments(CONNECTOR, None)
        assert driver.call_method("terminate_connection", attached, {"host": CONNECTOR["host"]})
        assert get_gateway_names() == {GATEWAY_NAME}

        assert not driver.call_method("terminate_connection", attached, CONNECTOR)
        host.run_command(f"test ! -L {device_path}")
        driver.call_method("initialize_connection", volume, CONNECTOR)
    assert not driver.call_method("terminate_connection", attached, CONNECTOR)
    assert get_gateway_names() == set()
    assert run_on_volume(cluster, volume, read_range, MIB).startswith(b"#!/bin/busybox sh")


def test_device_that_two_concurrent_detaches_have_kept_is_detached(cluster, start_driver):
    connector = {"host": "gateway-1"}
    deleted, extended, reverted, used = volumes = [make_volume() for _ in range(4)]
    snapshot = make_snapshot(reverted)
    with start_driver() as driver:
        for volume in volumes:
            driver.call_method("create_volume", volume)
        driver.call_method("create_snapshot", snapshot)
        for volume in volumes:
            cluster.attach_volume(get_name(volume))
            # Cinder has loaded the volume for both calls before either has deleted its attachment.
            attached = volume | make_attachments(connector, connector)
            for _ in range(2):
                assert driver.call_method("terminate_connection", attached, connector)

    with start_driver() as driver:
        driver.call_method("delete_volume", deleted)
        driver.call_method("extend_volume", extended, 2)
        driver.call_method("revert_to_snapshot", None, reverted, snapshot)
        # These two calls were repetitions of one detach, so an attachment remains.
        refused = driver.try_method("extend_volume", used | make_attachments(connector), 2)
        assert "detach the volume" in refused["error"]
        # A later attachment is not Cinder's.
        cluster.attach_volume(get_name(extended))
        assert "is attached" in driver.try_method("delete_volume", extended)["error"]


def test_attachment_that_cinder_has_no_record_of_gets_no_second_user(cluster, driver):
    volume = make_volume()
    driver.call_method("create_volume", volume)
    # `reset-state` has deleted the record of this attachment, and a second guest has reserved one.
    cluster.attach_volume(get_name(volume))
    reserved = volume | make_attachments(None)
    refused = driver.try_method("initialize_connection", reserved, {"host": "gateway-1"})
    assert "no record" in refused["error"]
    # An encryptor that a crashed copy has left open would be formatted by the next one.
    encrypted = volume | {"encryption_key_id": str(uuid.uuid4())}
    refused = driver.try_method("initialize_connection", encrypted, {"host": "gateway-1"})
    assert "is encrypted" in refused["error"]
    driver.call_method("clear_download", None, volume)
    driver.call_method("delete_volume", volume)


def test_upload_during_a_migration_gets_no_encrypted_device(cluster, driver):
    """DATA-209."""
    volume = make_volume() | {"encryption_key_id": str(uuid.uuid4())}
    driver.call_method("create_volume", volume)
    cluster.attach_volume(get_name(volume))
    migrating = volume | make_attachments({"host": "gateway-1", "mountpoint": "/dev/vdb"}, None)
    refused = driver.try_method("_attach_volume", None, migrating, {"host": "gateway-1"})
    assert "is encrypted" in refused["error"]


def test_kept_device_with_remaining_attachment_gets_no_second_user(cluster, driver):
    copy_connector = {"host": "gateway-1"}
    guest_connector = copy_connector | {"mountpoint": "/dev/vdb"}
    volume = make_volume() | {"encryption_key_id": str(uuid.uuid4())}
    driver.call_method("create_volume", volume)
    cluster.attach_volume(get_name(volume))
    attached = volume | make_attachments(guest_connector)
    resized = volume | make_attachments(guest_connector, guest_connector)
    # `reset-state` has deleted the guest's attachment, and a second guest has reserved one.
    reserved = volume | make_attachments(None)
    for state, connector in ((attached, copy_connector), (resized, guest_connector)):
        assert driver.call_method("terminate_connection", state, connector)
        refused = driver.try_method("initialize_connection", reserved, guest_connector)
        assert "no record" in refused["error"]
        refused = driver.try_method("initialize_connection", attached, copy_connector)
        assert "is encrypted" in refused["error"]
        assert "is attached" in driver.try_method("delete_volume", volume)["error"]
    # A repetition of the detach reduces the recorded attachment count to 0.
    assert driver.call_method("terminate_connection", resized, guest_connector)
    refused = driver.try_method("initialize_connection", attached, copy_connector)
    assert "is encrypted" in refused["error"]
