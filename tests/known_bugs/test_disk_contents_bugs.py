"""Contents of a disk that the server should keep or erase, and does not."""

import pytest
from dev_cluster import BLOCK_BYTES, MIB, wait_until
from disk_steps import create_blank_disk, list_disks, wait_for_disk_state
from encryption_steps import create_marked_volume
from known_bug import check_symptom_absent, mark_known_bug
from test_used_devices import OPTIONS, create_file_system, read_server_log


def count_key_slots(path):
    with path.open("rb") as disk:
        return disk.read(32 * BLOCK_BYTES).count(b"KOBALTSK")


@mark_known_bug("DATA-235")
@pytest.mark.parametrize(("is_encrypted", "offset_bytes"), [(False, 7 * MIB), (True, 2 * MIB)])
def test_file_system_over_the_store_is_left_unchanged(start_cluster, is_encrypted, offset_bytes):
    """At 7 MiB it overwrites guests' blocks, and at 2 MiB the store's record."""
    cluster = start_cluster(**OPTIONS, **({"encrypt": True} if is_encrypted else {}))
    create_marked_volume(cluster)
    (path,) = cluster.get_disk_paths("server-3")
    cluster.stop_processes("server-3")
    create_file_system(path, offset_bytes, "12M")
    expected_contents = path.read_bytes()
    cluster.try_start_processes("server-3", "--timeout=1s")
    wait_until(
        lambda: (
            f"ext4 at offset_bytes={offset_bytes}" in read_server_log(cluster, "server-3")
            or path.read_bytes() != expected_contents
        ),
        "a refusal or a write",
    )
    check_symptom_absent(path.read_bytes() == expected_contents, "the disk was written")


@mark_known_bug("SEC-57")
def test_removed_disk_loses_its_key_slots_after_a_restart(start_cluster):
    cluster = start_cluster(**OPTIONS | {"servers": 5}, encrypt=True)
    path = create_blank_disk(cluster.directory / "added", 64 * MIB)
    cluster.run_kobalt("disk", "add", path, "--server", 1)
    wait_for_disk_state(cluster, path, "up")
    wait_until(lambda: count_key_slots(path) == 2, "the key slots are written")
    disk_id = list_disks(cluster)[path]["id"]
    cluster.run_kobalt("server", "drain", 1)
    wait_until(
        lambda: all(1 not in row for row in cluster.query_json("map", "show")["partitions"]),
        "server 1 is drained",
    )
    cluster.wait_until_healthy()
    # The destruction of the key waits for server 3.
    cluster.stop_processes("server-3")
    wait_until(lambda: not cluster.list_servers()["server-3"]["is_up"], "server 3 is down")
    cluster.run_kobalt("disk", "remove", disk_id)
    wait_until(lambda: path not in list_disks(cluster), "the disk has left")
    cluster.stop_processes("server-1")
    cluster.start_processes("server-1", "server-3")
    wait_until(
        lambda: disk_id in cluster.run_kobalt("log", "--action", "disk.key_destroyed").stdout,
        "the key is destroyed",
    )
    check_symptom_absent(count_key_slots(path) == 0, "the key slots remain")
