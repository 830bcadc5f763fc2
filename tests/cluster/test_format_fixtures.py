"""The present programs open the disks and etcd state of each release, and no unknown format."""

import contextlib
import hashlib
import json
import os
import shutil
import struct
from concurrent.futures import ProcessPoolExecutor

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, MIB, run_command
from disk_steps import count_formats, get_command_line, get_takeover_option, run_server
from encryption_steps import FIXTURE_CONTENTS, get_key_directory
from format_fixture import (
    CLUSTER_OPTIONS,
    FIXTURE_DIRECTORY,
    SERVER_NAMES,
    STOPPED_SERVER_NAMES,
    call_etcd,
    load_fixture,
    read_catalog,
)
from verified_load import connect_nbd, read_range, write_range
from wire_client import compute_crc32c

RELEASES = ["0.1.0", "0.2.0", "0.3.0"]


def run_in_new_process(function, *arguments):
    """A fixture's gateway crashed under a client, so the next one refuses older processes."""
    with ProcessPoolExecutor(1) as executor:
        return executor.submit(function, *arguments).result()


def read_export(uri, offset_bytes, size_bytes):
    return read_range(connect_nbd(uri), offset_bytes, size_bytes)


def write_export(uri, data):
    write_range(connect_nbd(uri), 0, data)


def check_contents(cluster, contents):
    for name, expected in contents.items():
        uri = cluster.attach_volume(name)
        offset_bytes, size_bytes = expected["offset_bytes"], expected["size_bytes"]
        data = run_in_new_process(read_export, uri, offset_bytes, size_bytes)
        assert hashlib.sha256(data).hexdigest() == expected["sha256"], name
        for extent in json.loads(run_command("nbdinfo", "--map", "--json", uri).stdout):
            is_inside = 0 <= extent["offset"] - offset_bytes <= size_bytes - extent["length"]
            assert is_inside or extent["type"] & nbd.STATE_ZERO, f"{name} has data in {extent}"
        cluster.run_kobalt("volume", "detach", name)


def check_delta_file(cluster, contents, release):
    image_path = cluster.directory / "first.raw"
    cluster.run_kobalt("volume", "export", "base@first", image_path)
    cluster.run_kobalt("volume", "import", image_path, "restored")
    import_delta = ("volume", "import", cluster.directory / "changes.delta")
    if release == "0.1.0":
        assert "--unverified-base" in cluster.run_refused(*import_delta, "restored")
    cluster.create_volume("empty", image_path.stat().st_size)
    assert "differs" in cluster.run_refused(*import_delta, "empty", "--unverified-base")
    cluster.run_kobalt(*import_delta, "restored", "--unverified-base")
    check_contents(cluster, {"restored": contents["base@second"]})


def check_writes(cluster, contents):
    """New data replaces the old, and leaves the snapshots unchanged."""
    uri = cluster.attach_volume("base")
    data = os.urandom(CHUNK_BYTES + MIB)
    run_in_new_process(write_export, uri, data)
    assert run_in_new_process(read_export, uri, 0, len(data)) == data
    check_contents(cluster, {name: contents[name] for name in ("base@first", "base@second")})


def load_first_release(cluster):
    """Leaves `cluster` stopped, with the disks and the etcd state of release 0.1.0."""
    manifest = load_fixture(cluster, FIXTURE_DIRECTORY / "0.1.0.tar.xz")
    for entry in manifest["etcd"]:
        call_etcd(cluster, "put", entry)
    return manifest


@pytest.fixture
def take_over_server():
    """Returns a function that runs a crashed server at another address until the test ends."""
    with contextlib.ExitStack() as stack:

        def start_server(cluster, name, command_line):
            arguments = [*command_line, get_takeover_option(cluster, name)]
            stack.enter_context(run_server(arguments, cluster.directory / "logs" / f"{name}.log"))

        yield start_server


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("catalog_source", ["etcd", "archive"])
def test_cluster_of_a_release_opens_with_all_data(
    start_cluster, take_over_server, release, catalog_source
):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    # These need no takeover option. From 0.3.0 on, a new leader trusts no earlier clean stop.
    stopped_names = STOPPED_SERVER_NAMES if release in ("0.1.0", "0.2.0") else []
    command_lines = {
        name: get_command_line(cluster, name) for name in SERVER_NAMES if name not in stopped_names
    }
    manifest = load_fixture(cluster, FIXTURE_DIRECTORY / f"{release}.tar.xz")
    if catalog_source == "etcd":
        for entry in manifest["etcd"]:
            call_etcd(cluster, "put", entry)
        # Every server has moved to another address.
        cluster.try_start_processes("monitor-1", *stopped_names, "gateway-1", "--timeout=1s")
        for name, command_line in command_lines.items():
            take_over_server(cluster, name, command_line)
    else:
        cluster.start_processes(*SERVER_NAMES)
        cluster.try_start_processes("monitor-1")
        cluster.wait_for_status_error("cluster recover")
        cluster.run_kobalt("cluster", "recover")
        cluster.start_processes()
    cluster.check_replicas_identical()

    assert read_catalog(cluster) == manifest["catalog"]
    cluster.run_kobalt("volume", "detach", "base")
    check_contents(cluster, manifest["contents"])
    check_delta_file(cluster, manifest["contents"], release)
    check_writes(cluster, manifest["contents"])
    cluster.check_replicas_identical()
    # Repair would hide a disk that could not be opened.
    for name in SERVER_NAMES:
        assert "formatting disk" not in (cluster.directory / "logs" / f"{name}.log").read_text()


def test_encrypted_disks_open_with_their_key_files_or_their_sealed_keys(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    load_fixture(cluster, FIXTURE_DIRECTORY / "encrypted-1.tar.xz")
    shutil.rmtree(get_key_directory(cluster, 1))
    cluster.run_kobalt(
        *("disk", "key", "restore", "--server", 1, "--from", get_key_directory(cluster, 2)),
        *("--recovery-key", cluster.credential_directory / "disk-recovery.key"),
    )
    cluster.start_processes(*SERVER_NAMES)
    cluster.try_start_processes("monitor-1")
    cluster.wait_for_status_error("cluster recover")
    cluster.run_kobalt("cluster", "recover")
    cluster.start_processes()
    cluster.check_replicas_identical()
    assert cluster.export_contents("base") == FIXTURE_CONTENTS
    assert [disk["is_encrypted"] for disk in cluster.query_json("disk", "list")] == [True] * 8
    assert count_formats(cluster) == 0


def test_disk_of_an_unknown_format_version_is_refused_and_left_unchanged(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M")
    cluster.stop_processes("server-1")
    (path,) = cluster.get_disk_paths("server-1")
    contents = bytearray(path.read_bytes())
    for offset in (0, 31 * BLOCK_BYTES):
        struct.pack_into("<I", contents, offset + 8, 99)
        struct.pack_into(
            "<I", contents, offset + 30, compute_crc32c(contents[offset : offset + 30])
        )
    path.write_bytes(contents)
    assert "format_version=99" in cluster.try_start_processes("server-1")
    is_unchanged = path.read_bytes() == contents
    assert is_unchanged
