"""Devices whose contents are not what their header or path suggests."""

import shutil

import pytest
from dev_cluster import BLOCK_BYTES, MIB, run_command, wait_until
from disk_faults import flip_bits
from disk_steps import create_blank_disk, list_disks, wait_for_disk_state
from encryption_steps import MARKER, create_marked_volume
from test_recovery_with_blank_server import found_second_cluster

OPTIONS = {"servers": 3, "disks": 1, "disk_size": "64M", "partitions": 16}
# The header, and the log of a 64 MiB disk.
DATA_AREA_OFFSET_BYTES = 32 * BLOCK_BYTES + 4 * MIB


def read_server_log(cluster, name):
    return "".join(path.read_text() for path in cluster.directory.rglob(f"{name}.log"))


def create_file_system(path, offset_bytes, size):
    run_command("mke2fs", "-q", "-F", "-t", "ext4", "-E", f"offset={offset_bytes}", path, size)


@pytest.mark.parametrize(
    ("is_encrypted", "offset_bytes"),
    [(True, 48 * MIB), (True, 2 * MIB), (False, 48 * MIB), (False, 7 * MIB)],
)
def test_file_system_behind_the_header_is_left_unchanged(start_cluster, is_encrypted, offset_bytes):
    """DATA-235. It overwrites free space at 48 MiB, guests' blocks at 7, and the log at 2."""
    cluster = start_cluster(**OPTIONS, **({"encrypt": True} if is_encrypted else {}))
    create_marked_volume(cluster)
    (path,) = cluster.get_disk_paths("server-3")
    cluster.stop_processes("server-3")
    create_file_system(path, offset_bytes, "12M")
    expected_contents = path.read_bytes()
    cluster.try_start_processes("server-3", "--timeout=1s")
    wait_until(
        lambda: f"ext4 at offset_bytes={offset_bytes}" in read_server_log(cluster, "server-3"),
        "the server names the file system",
    )
    wait_until(lambda: list_disks(cluster)[path]["state"] in ("offline", "failed"), "a report")
    is_unchanged = path.read_bytes() == expected_contents
    assert is_unchanged


def test_disk_without_a_record_is_kept_after_a_second_founding(start_cluster):
    """DATA-230."""
    cluster = start_cluster(**OPTIONS | {"servers": 4})
    create_marked_volume(cluster)
    (path,) = cluster.get_disk_paths("server-1")
    found_second_cluster(cluster, "server-4")
    # The owner record is one of these blocks.
    flip_bits([path], lambda offset, block: offset >= DATA_AREA_OFFSET_BYTES and any(block))
    expected_contents = path.read_bytes()
    cluster.try_start_processes("server-1", "--timeout=1s")
    wait_until(
        lambda: "no record of this server" in read_server_log(cluster, "server-1"), "a refusal"
    )
    is_unchanged = path.read_bytes() == expected_contents
    assert is_unchanged


@pytest.mark.parametrize(
    ("is_damaged", "is_encrypting"),
    [(True, False), (False, False), (True, True)],
    ids=["damaged", "intact", "damaged_and_encrypting"],
)
def test_disk_that_appears_after_a_second_founding_is_kept(
    start_cluster, is_damaged, is_encrypting
):
    """DATA-351."""
    cluster = start_cluster(**OPTIONS)
    create_marked_volume(cluster)
    path = cluster.directory / "unplugged"
    path.hardlink_to(*cluster.get_disk_paths("server-1"))
    found_second_cluster(cluster, *cluster.get_names("server"))
    cluster.wait_until_healthy()
    if is_encrypting:
        cluster.run_kobalt("cluster", "encrypt")
        encrypted_path = create_blank_disk(cluster.directory / "encrypted", 64 * MIB)
        cluster.run_kobalt("disk", "add", encrypted_path, "--server", 1)
        wait_until(
            lambda: list_disks(cluster).get(encrypted_path, {}).get("is_encrypted"),
            "server-1 encrypts",
        )
    if is_damaged:
        flip_bits([path], lambda offset, block: offset >= DATA_AREA_OFFSET_BYTES and any(block))
    # Opening an intact store writes a block of its log.
    start_bytes = 0 if is_damaged else DATA_AREA_OFFSET_BYTES
    expected_data = path.read_bytes()[start_bytes:]
    assert "no record of it" in cluster.run_refused("disk", "add", path, "--server", 1)
    if is_damaged and not is_encrypting:
        # The disk appears at a path that the server already lists, in place of a blank one.
        listed_path = create_blank_disk(cluster.directory / "listed", 64 * MIB)
        cluster.run_kobalt("disk", "add", listed_path, "--server", 1)
        cluster.stop_processes("server-1")
        listed_path.unlink()
        listed_path.hardlink_to(path)
        cluster.start_processes("server-1")
        wait_until(
            lambda: "no record of it" in cluster.run_kobalt("disk", "list").stdout, "a refusal"
        )
    is_unchanged = path.read_bytes()[start_bytes:] == expected_data
    assert is_unchanged


@pytest.mark.parametrize("marked_bytes", [BLOCK_BYTES, 40 * MIB], ids=["discarded", "erased"])
def test_added_device_loses_its_earlier_plaintext(start_cluster, marked_bytes):
    """SEC-34."""
    cluster = start_cluster(**OPTIONS, encrypt=True)
    path = cluster.directory / "used"
    with path.open("wb") as device:
        device.truncate(64 * MIB)
        device.seek(20 * MIB + BLOCK_BYTES)
        device.write(MARKER * (marked_bytes // len(MARKER)))
    cluster.run_kobalt("disk", "add", path, "--server", 1)
    wait_for_disk_state(cluster, path, "up")
    assert list_disks(cluster)[path]["is_encrypted"]
    has_plaintext = MARKER in path.read_bytes()
    assert not has_plaintext


def test_disk_at_a_removed_path_is_converted(start_cluster):
    """SEC-31."""
    cluster = start_cluster(**OPTIONS | {"servers": 4})
    create_marked_volume(cluster)
    (removed_path,) = cluster.get_disk_paths("server-1")
    other_path = create_blank_disk(cluster.directory / "added", 64 * MIB)
    cluster.run_kobalt("disk", "add", other_path, "--server", 1)
    cluster.run_kobalt("disk", "remove", list_disks(cluster)[removed_path]["id"])
    wait_until(lambda: removed_path not in list_disks(cluster), "the disk has left")
    cluster.wait_until_healthy()
    cluster.stop_processes("server-1")
    shutil.move(other_path, removed_path)
    cluster.start_processes("server-1")
    wait_for_disk_state(cluster, removed_path, "up")
    cluster.run_kobalt("cluster", "encrypt")
    wait_until(
        lambda: list_disks(cluster).get(removed_path, {}).get("is_encrypted"), "the conversion"
    )
    has_plaintext = MARKER in removed_path.read_bytes()
    assert not has_plaintext


def test_server_starts_beside_a_disk_of_another_server(start_cluster):
    """HANG-351."""
    cluster = start_cluster(**OPTIONS | {"disks": 2})
    cluster.wait_until_healthy()
    path = cluster.get_disk_paths("server-1")[1]
    cluster.stop_processes("server-1")
    shutil.copyfile(cluster.get_disk_paths("server-2")[0], path)
    expected_contents = path.read_bytes()
    cluster.try_start_processes("server-1", "--timeout=1s")
    cluster.wait_for_problem("belongs to server 2")
    wait_for_disk_state(cluster, cluster.get_disk_paths("server-1")[0], "up")
    is_unchanged = path.read_bytes() == expected_contents
    assert is_unchanged
