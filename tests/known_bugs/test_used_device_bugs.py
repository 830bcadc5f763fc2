"""Contents of a device that the server does not notice."""

from dev_cluster import BLOCK_BYTES, MIB, wait_until
from disk_steps import create_blank_disk, list_disks, wait_for_disk_state
from encryption_steps import MARKER
from known_bug import check_symptom_absent, mark_known_bug
from test_used_devices import OPTIONS, create_file_system


@mark_known_bug("DATA-350")
def test_file_system_at_an_unsearched_offset_is_refused(start_cluster):
    cluster = start_cluster(**OPTIONS, encrypt=True)
    (path,) = cluster.get_disk_paths("server-3")
    cluster.stop_processes("server-3")
    create_file_system(path, 48 * MIB + MIB // 2, "12M")
    expected_contents = path.read_bytes()
    cluster.try_start_processes("server-3", "--timeout=1s")
    wait_until(lambda: list_disks(cluster)[path]["state"] in ("up", "offline"), "a report")
    check_symptom_absent(path.read_bytes() == expected_contents, "the disk was written")


@mark_known_bug("SEC-56")
def test_device_without_discard_loses_one_block_of_plaintext(start_cluster):
    cluster = start_cluster(**OPTIONS, encrypt=True)
    path = create_blank_disk(cluster.directory / "used", 64 * MIB)
    # A file without holes is not discarded.
    path.write_bytes((bytes(60 * MIB + BLOCK_BYTES) + MARKER).ljust(64 * MIB, b"\0"))
    cluster.run_kobalt("disk", "add", path, "--server", 1)
    wait_for_disk_state(cluster, path, "up")
    check_symptom_absent(MARKER not in path.read_bytes(), "the plaintext remains")
