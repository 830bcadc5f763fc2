"""docs/operate/encryption.md: encrypted disks and the custody of their keys."""

import os
import shutil

from dev_cluster import BLOCK_BYTES, MIB, TIMEOUT_SECONDS, wait_until
from disk_steps import count_formats, create_blank_disk, list_disks, wait_for_disk_state
from encryption_steps import (
    MARKER,
    check_marked_volume,
    create_marked_volume,
    get_key_directory,
    list_revealing_disks,
)
from format_fixture import ALL_KEYS, call_etcd

OPTIONS = {"servers": 4, "disk_size": "64M", "partitions": 64}


def list_key_files(cluster, disk_id):
    """Returns the files that have a copy of the disk's key."""
    paths = cluster.credential_directory.glob(f"disk-keys-*/{disk_id}*")
    return [path for path in paths if path.read_bytes() != b"erased\n"]


def list_destructions(cluster):
    return cluster.query_json("log", "--action", "disk.key_destroyed")


def list_findings(cluster, kind):
    return [each for each in cluster.get_status().get("findings", []) if each["kind"] == kind]


def get_restore_arguments(cluster, server_id, key_path=None):
    key_path = key_path or cluster.credential_directory / "disk-recovery.key"
    return ("disk", "key", "restore", "--server", server_id, "--recovery-key", key_path)


def test_no_disk_or_etcd_shows_data_or_keys(start_cluster):
    cluster = start_cluster(encrypt=True, **OPTIONS)
    create_marked_volume(cluster, MARKER.decode())
    disks = list_disks(cluster)
    assert all(disk["is_encrypted"] and disk["serial"] for disk in disks.values())
    assert list_revealing_disks(cluster) == []

    stored = b"".join(path.read_bytes() for path in disks)
    stored += b"".join(path.read_bytes() for path in cluster.directory.glob("etcd-1/member/*/*"))
    assert call_etcd(cluster, "range", ALL_KEYS)["kvs"]
    for disk_path, disk in disks.items():
        key_files = list_key_files(cluster, disk["id"])
        assert len(key_files) == 4
        # A file ends with the key itself, or else with its sealed form, which only the two key
        # slots of the disk itself have.
        own_file = get_key_directory(cluster, disk["server_id"]) / disk["id"]
        for path in key_files:
            ending = path.read_bytes()[-32:]
            expected_count = 0 if path == own_file else 2
            assert stored.count(ending) == disk_path.read_bytes().count(ending) == expected_count


def test_cluster_recovers_from_lost_etcd_and_a_lost_boot_device(start_cluster, tmp_path):
    cluster = start_cluster(encrypt=True, **OPTIONS)
    create_marked_volume(cluster)
    keys = cluster.query_json("disk", "key", "list")
    cluster.kill_processes(*cluster.get_names())
    shutil.rmtree(cluster.directory / "etcd-1")
    shutil.rmtree(get_key_directory(cluster, 1))
    shutil.copytree(get_key_directory(cluster, 2), tmp_path / "copy")
    restored = cluster.query_json(*get_restore_arguments(cluster, 1), "--from", tmp_path / "copy")
    assert len(restored["disk_ids"]) == 2

    cluster.try_start_processes("etcd-1", "monitor-1", *cluster.get_names("server"), "--timeout=1s")
    cluster.wait_for_status_error("cluster recover")
    wait_until(
        lambda: cluster.run_kobalt("cluster", "recover", check=False).returncode == 0,
        "enough servers have reported",
    )
    cluster.start_processes()
    check_marked_volume(cluster)
    assert count_formats(cluster) == 8
    recovered_keys = cluster.query_json("disk", "key", "list")
    assert [key["disk_id"] for key in recovered_keys] == [key["disk_id"] for key in keys]


def test_lost_keys_are_restored_only_with_the_present_recovery_key(start_cluster, tmp_path):
    cluster = start_cluster(encrypt=True, **OPTIONS)
    create_marked_volume(cluster)
    new_key = tmp_path / "new.key"
    assert "cannot read" in cluster.run_refused("cluster", "encrypt", "--recovery-key", new_key)
    cluster.run_kobalt(
        "cluster", "encrypt", "--recovery-key", new_key, "--replace-recovery-key", "--wait"
    )
    cluster.kill_processes("server-1")
    shutil.rmtree(get_key_directory(cluster, 1))
    assert "lacks its key" in cluster.try_start_processes("server-1")

    assert "opens no key" in cluster.run_refused(*get_restore_arguments(cluster, 1))
    mistyped = tmp_path / "mistyped.key"
    mistyped.touch(0o600)
    mistyped.write_text(new_key.read_text()[:-12] + "0000000000\n")
    assert "checksum" in cluster.run_refused(*get_restore_arguments(cluster, 1, mistyped))
    cluster.run_kobalt(*get_restore_arguments(cluster, 1, new_key))
    cluster.start_processes("server-1")
    check_marked_volume(cluster)
    assert count_formats(cluster) == 8


def test_running_server_rewrites_its_deleted_and_damaged_key_files(start_cluster):
    cluster = start_cluster(encrypt=True, **OPTIONS)
    directory = get_key_directory(cluster, 1)
    expected = {path: path.read_bytes() for path in directory.iterdir()}
    for index, path in enumerate(expected):
        path.unlink() if index % 3 == 0 else path.write_bytes(os.urandom(100 * (index % 3 - 1)))
    wait_until(
        lambda: all(path.exists() and path.read_bytes() == expected[path] for path in expected),
        "every file is written again",
    )


def test_running_server_adopts_a_key_despite_damaged_copies(start_cluster):
    cluster = start_cluster(encrypt=True, **OPTIONS)
    create_marked_volume(cluster)
    path = cluster.get_disk_paths("server-1")[0]
    disk_id = list_disks(cluster)[path]["id"]
    # Otherwise the disk is rebuilt 30 s after its server's start.
    cluster.run_kobalt("server", "maintenance", "on", 1)
    cluster.stop_cluster()
    (get_key_directory(cluster, 1) / disk_id).write_bytes(b"")
    for server_id in (2, 3):
        copy = get_key_directory(cluster, server_id) / disk_id
        copy.write_bytes(copy.read_bytes()[:-8] + bytes(8))
    cluster.try_start_processes(*cluster.get_names(), "--timeout=1s")
    cluster.wait_for_problem("lacks its key")

    def try_restore():
        return disk_id in cluster.run_kobalt(*get_restore_arguments(cluster, 1), check=False).stdout

    wait_until(try_restore, "the server with the intact copy has reported")
    wait_for_disk_state(cluster, path, "up")
    cluster.run_kobalt("server", "maintenance", "off", 1)
    copies = [get_key_directory(cluster, server_id) / disk_id for server_id in (2, 3, 4)]
    wait_until(
        lambda: len({each.read_bytes() for each in copies}) == 1, "the sealed copies are equal"
    )
    check_marked_volume(cluster)
    assert len({each.read_bytes() for each in list_key_files(cluster, disk_id)}) == 2
    assert count_formats(cluster) == 8


def test_removal_of_a_dead_disk_is_logged_once_every_copy_is_erased(start_cluster):
    cluster = start_cluster(encrypt=True, **OPTIONS | {"servers": 5})
    create_marked_volume(cluster)
    path = cluster.get_disk_paths("server-1")[0]
    disk = list_disks(cluster)[path]
    (key,) = (
        each for each in cluster.query_json("disk", "key", "list") if each["disk_id"] == disk["id"]
    )
    holder_id = key["copies"][-1]["server_id"]
    cluster.run_kobalt("server", "drain", holder_id)
    cluster.wait_until_replaced(f"server-{holder_id}")
    cluster.wait_until_healthy()
    cluster.kill_processes(f"server-{holder_id}")
    cluster.stop_processes("server-1")
    path.rename(path.with_name("dead"))
    path.mkdir()
    cluster.try_start_processes("server-1", "--timeout=1s")
    wait_for_disk_state(cluster, path, "offline")
    assert list_disks(cluster)[path]["serial"] == disk["serial"]
    cluster.run_kobalt("disk", "remove", disk["id"])

    def is_only_holder_named():
        findings = list_findings(cluster, "key_remains")
        return (
            findings
            and f"remains on server {holder_id} " in findings[0]["text"]
            and (findings[0]["text"].count("(host-") == 1)
        )

    wait_until(is_only_holder_named, "status names the last copy")
    assert [each.parent for each in list_key_files(cluster, disk["id"])] == [
        get_key_directory(cluster, holder_id)
    ]
    assert list_destructions(cluster) == []

    cluster.start_processes(f"server-{holder_id}")
    (entry,) = wait_until(lambda: list_destructions(cluster), "the destruction is logged")
    assert disk["id"] in entry["target"]
    assert disk["serial"] in entry["detail"]
    assert list_key_files(cluster, disk["id"]) == []
    assert list_findings(cluster, "key_remains") == []

    # The removed disk is unreadable, and can be used again.
    path.rmdir()
    path.with_name("dead").rename(path)
    cluster.run_kobalt("disk", "add", path, "--server", 1)
    assert list_disks(cluster)[path]["id"] != disk["id"]
    check_marked_volume(cluster)


def test_keys_of_a_removed_server_wait_for_its_boot_device(start_cluster):
    cluster = start_cluster(encrypt=True, **OPTIONS)
    create_marked_volume(cluster)
    cluster.kill_processes("server-4")
    cluster.run_kobalt("server", "remove", 4)
    wait_until(lambda: len(list_findings(cluster, "key_remains")) == 2, "status names both disks")
    cluster.wait_until_healthy()
    assert list_destructions(cluster) == []
    assert "--confirm-erased" in cluster.run_refused("disk", "key", "forget", "--server", 4)
    forget = ("disk", "key", "forget", "--confirm-erased", "--server")
    assert cluster.query_json(*forget, 1) == {"copy_count": 0}
    assert cluster.query_json(*forget, 4) == {"copy_count": 8}
    wait_until(lambda: len(list_destructions(cluster)) == 2, "both destructions are logged")
    assert all("operator's statement" in each["detail"] for each in list_destructions(cluster))


def test_cluster_converts_under_load_and_leaves_no_unencrypted_data(start_cluster, start_load):
    cluster = start_cluster(**OPTIONS | {"servers": 3, "disk_size": "128M"})
    create_marked_volume(cluster)
    # Free space keeps old data.
    for path in list_disks(cluster):
        with path.open("r+b") as file:
            file.seek(126 * MIB - BLOCK_BYTES)
            file.write(MARKER)
    assert len(list_revealing_disks(cluster)) == 6
    assert not any(disk["is_encrypted"] for disk in list_disks(cluster).values())
    load = start_load(cluster.create_and_attach_volume(8 * MIB))

    cluster.run_kobalt("cluster", "encrypt", "--wait", f"--timeout={2 * TIMEOUT_SECONDS - 10}s")
    load.finish_and_verify()
    assert list_revealing_disks(cluster) == []
    assert cluster.get_status()["problems"] == []
    path = create_blank_disk(cluster.directory / "added", 64 * MIB)
    assert cluster.query_json("disk", "add", path, "--server", 1)["is_encrypted"]
    check_marked_volume(cluster)
