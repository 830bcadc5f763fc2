"""Contents of a disk that the server should keep or erase, and does not."""

import pytest
from dev_cluster import MIB, wait_until
from encryption_steps import create_marked_volume
from known_bug import check_symptom_absent, mark_known_bug
from test_used_devices import OPTIONS, create_file_system, read_server_log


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
