"""Signatures that are no evidence of another program, so that the disk must stay in use."""

import random

from dev_cluster import BLOCK_BYTES, MIB, wait_until
from disk_faults import flip_bits
from disk_steps import count_formats, create_blank_disk, list_disks, wait_for_disk_state
from encryption_steps import MARKER, check_marked_volume, create_marked_volume
from test_used_devices import DATA_AREA_OFFSET_BYTES, OPTIONS, create_file_system, read_server_log


def write_bytes_at(path, offset_bytes, contents):
    with path.open("r+b") as disk:
        disk.seek(offset_bytes)
        disk.write(contents)


def import_superblock_volume(cluster):
    """Imports a volume with an ext4 superblock in every block, and returns its contents."""
    path = create_blank_disk(cluster.directory / "guest.raw", 8 * MIB)
    create_file_system(path, 0, "8M")
    block = path.read_bytes()[: BLOCK_BYTES - len(MARKER)] + MARKER
    contents = block * (8 * MIB // BLOCK_BYTES)
    path.write_bytes(contents)
    cluster.run_kobalt("volume", "import", path, "guest")
    cluster.wait_until_healthy()
    return contents


def test_damaged_disk_with_guest_superblocks_is_repaired(start_cluster):
    """HANG-352."""
    cluster = start_cluster(**OPTIONS)
    contents = import_superblock_volume(cluster)
    (path,) = cluster.get_disk_paths("server-3")
    cluster.stop_processes("server-3")
    # One block of each MiB, which leaves the searched superblocks intact.
    assert flip_bits([path], lambda offset, block: offset % MIB == BLOCK_BYTES and MARKER in block)
    cluster.start_processes("server-3")
    wait_for_disk_state(cluster, path, "up")
    cluster.wait_until_healthy()
    is_intact = cluster.export_contents("guest") == contents
    assert is_intact


def test_destroyed_store_with_guest_superblocks_is_formatted(start_cluster):
    """HANG-352."""
    cluster = start_cluster(**OPTIONS)
    import_superblock_volume(cluster)
    (path,) = cluster.get_disk_paths("server-3")
    cluster.stop_processes("server-3")
    flip_bits(
        [path],
        lambda offset, block: (
            offset >= DATA_AREA_OFFSET_BYTES and any(block) and MARKER not in block
        ),
    )
    cluster.try_start_processes("server-3", "--timeout=1s")
    wait_until(lambda: count_formats(cluster) == 4, "the disk is formatted")
    cluster.wait_until_healthy()


def test_freed_guest_superblocks_are_no_file_system_after_a_crash(start_cluster):
    """DATA-235. No index refers to the blocks any more."""
    cluster = start_cluster(**OPTIONS)
    import_superblock_volume(cluster)
    (path,) = cluster.get_disk_paths("server-3")
    contents = path.read_bytes()
    offsets = range(MIB, len(contents), MIB)
    blocks = {offset: contents[offset : offset + BLOCK_BYTES] for offset in offsets}
    superblocks = {offset: block for offset, block in blocks.items() if MARKER in block}
    assert superblocks
    cluster.run_kobalt("volume", "delete", "guest")
    wait_until(lambda: list_disks(cluster)[path]["used_bytes"] < MIB, "the blocks are freed")
    cluster.kill_processes("server-3")
    # As on a device that ignores discards.
    for offset, block in superblocks.items():
        if not any(path.read_bytes()[offset : offset + BLOCK_BYTES]):
            write_bytes_at(path, offset, block)
    cluster.start_processes("server-3")
    cluster.wait_until_healthy()
    assert "ext4" not in read_server_log(cluster, "server-3")


def test_disk_that_has_grown_onto_a_file_system_opens(start_cluster):
    """HANG-353. The added space is protected from the next start on."""
    cluster = start_cluster(**OPTIONS, encrypt=True)
    create_marked_volume(cluster)
    (path,) = cluster.get_disk_paths("server-3")
    extension_path = create_blank_disk(cluster.directory / "extension", 128 * MIB)
    create_file_system(extension_path, 0, "12M")
    write_bytes_at(path, 64 * MIB, extension_path.read_bytes())
    wait_until(lambda: list_disks(cluster)[path]["capacity_bytes"] > 128 * MIB, "the store grows")
    for _ in range(2):
        cluster.stop_processes("server-3")
        cluster.start_processes("server-3")
        cluster.wait_until_healthy()
    check_marked_volume(cluster)
    assert count_formats(cluster) == 3
    cluster.stop_processes("server-3")
    create_file_system(path, 128 * MIB, "12M")
    cluster.try_start_processes("server-3", "--timeout=1s")
    wait_until(
        lambda: f"ext4 at offset_bytes={128 * MIB}" in read_server_log(cluster, "server-3"),
        "the server names the new file system",
    )


def test_torn_ciphertext_with_a_magic_number_is_no_signature(start_cluster):
    """HANG-353."""
    cluster = start_cluster(**OPTIONS, encrypt=True)
    (path,) = cluster.get_disk_paths("server-3")
    cluster.stop_processes("server-3")
    block = bytes(1024) + random.Random(1).randbytes(BLOCK_BYTES - 1034) + b"SWAP-SPACE"
    write_bytes_at(path, 48 * MIB, block)
    cluster.start_processes("server-3")
    cluster.wait_until_healthy()
    assert count_formats(cluster) == 3


def test_conversion_continues_on_a_partly_erased_disk(start_cluster):
    """HANG-354."""
    cluster = start_cluster(**OPTIONS | {"servers": 4})
    contents = import_superblock_volume(cluster)
    (path,) = cluster.get_disk_paths("server-1")
    cluster.stop_processes("server-1")
    # The state after a crash of the erasure, which runs from the disk's end to its start.
    disk_contents = path.read_bytes()
    offset_bytes = disk_contents.rindex(MARKER) // MIB * MIB - MIB
    write_bytes_at(path, offset_bytes, bytes(len(disk_contents) - offset_bytes))
    assert MARKER in disk_contents[:offset_bytes]
    cluster.try_start_processes("server-1", "--timeout=1s")
    cluster.run_kobalt("cluster", "encrypt")
    wait_until(lambda: list_disks(cluster).get(path, {}).get("is_encrypted"), "the conversion")
    has_plaintext = MARKER in path.read_bytes()
    assert not has_plaintext
    is_intact = cluster.export_contents("guest") == contents
    assert is_intact
