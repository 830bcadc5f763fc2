"""Wrong content that passes a CRC32C, lost index pages, and blocks without a good copy."""

import errno
import os
import random
import struct
from pathlib import Path

import crc32c
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, MIB, wait_until
from disk_faults import flip_bits
from test_format_fixtures import load_first_release
from test_unsupported_release import previous_cluster  # noqa: F401
from test_upgrade import CURRENT, previous, restart_as  # noqa: F401
from verified_load import connect_nbd, get_errno, read_range, write_range

CLUSTER_OPTIONS = {"servers": 3, "disks": 1, "disk_size": "64M", "partitions": 64}
OFFSET_BYTES = 5 * BLOCK_BYTES
INDEX_ENTRY = struct.Struct("<20xIHHB3x")
DATA_ENTRY_KIND = 2
# Adding it to a block changes no CRC32C.
CRC32C_POLYNOMIAL = 0x105EC76F1


def generate_metadata_block():
    """All results have the same CRC32C, as the metadata blocks of ext4 have."""
    body = random.randbytes(BLOCK_BYTES - 4)
    return body + struct.pack("<I", crc32c.crc32c(body))


def replace_block(cluster, name, block, replacement):
    """Leaves the disk as if the write of `block` had not reached an address with `replacement`."""
    (path,) = (path for path in cluster.get_disk_paths(name) if block in path.read_bytes())
    with path.open("r+b") as disk:
        os.pwrite(disk.fileno(), replacement, disk.read().index(block))
        os.fsync(disk.fileno())


def damage_index_page(cluster, name, first_block):
    """Flips one bit in the page whose first entry is that of the block with this content."""
    expected = (crc32c.crc32c(first_block), 0, 1, DATA_ENTRY_KIND)

    def is_selected(_offset, block):
        return INDEX_ENTRY.unpack_from(block) == expected

    assert flip_bits(cluster.get_disk_paths(name), is_selected) > 0


def write_volume(cluster, offset_bytes, data):
    handle = connect_nbd(cluster.create_and_attach_volume(4 * CHUNK_BYTES))
    write_range(handle, offset_bytes, data)
    cluster.wait_until_healthy()
    return handle


def list_findings(cluster):
    findings = cluster.query_json("damage", "list")
    return [(each["kind"], each["volume"], each["offset_bytes"]) for each in findings]


def damage_other_replicas(cluster, name, block):
    """Makes the copy of that server the only one that passes its checksum."""
    cluster.wait_until_healthy()
    for other_name in set(cluster.get_names("server")) - {name}:
        assert flip_bits(cluster.get_disk_paths(other_name), lambda _, stored: stored == block)


def check_replica_has_block(cluster, handle, name, block):
    damage_other_replicas(cluster, name, block)
    assert read_range(handle, OFFSET_BYTES, BLOCK_BYTES) == block


def count_formats(cluster):
    logs = (cluster.directory / "logs").glob("server-*.log")
    return sum(path.read_text().count("formatting disk") for path in logs)


def test_dropped_write_does_not_expose_a_block_with_the_same_checksum(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    block = generate_metadata_block()
    handle = write_volume(cluster, OFFSET_BYTES, block)
    replace_block(cluster, "server-1", block, generate_metadata_block())
    scrub = cluster.query_json("scrub", "--wait")
    assert scrub["corrupt_blocks"] + scrub["mismatched_blocks"] == 1
    check_replica_has_block(cluster, handle, "server-1", block)


def test_power_loss_does_not_revert_a_block_to_a_version_with_the_same_checksum(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    old_block, block = generate_metadata_block(), generate_metadata_block()
    handle = write_volume(cluster, OFFSET_BYTES, old_block)
    write_range(handle, OFFSET_BYTES, block)
    (path,) = cluster.get_disk_paths("server-1")
    wait_until(lambda: block in path.read_bytes(), "server-1 has written the block")
    cluster.kill_processes("server-1")
    replace_block(cluster, "server-1", block, old_block)
    cluster.start_processes("server-1")
    cluster.wait_until_healthy()
    cluster.run_kobalt("scrub", "--wait")
    check_replica_has_block(cluster, handle, "server-1", block)


def test_scrub_repairs_and_keeps_the_wrong_block_of_the_first_release(previous_cluster, tmp_path):  # noqa: F811
    cluster = previous_cluster
    load_first_release(cluster)
    cluster.start_processes()
    cluster.check_replicas_identical()
    cluster.run_kobalt("volume", "detach", "base")
    contents = cluster.export_contents("base")
    offset_bytes = (len(contents) - len(contents.lstrip(b"\0"))) // BLOCK_BYTES * BLOCK_BYTES
    block = contents[offset_bytes:][:BLOCK_BYTES]
    wrong_block = (int.from_bytes(block, "little") ^ CRC32C_POLYNOMIAL).to_bytes(
        BLOCK_BYTES, "little"
    )
    replace_block(cluster, "server-2", block, wrong_block)
    cluster.program = [CURRENT]
    restart_as(CURRENT, cluster, *cluster.get_names("monitor", "server"))
    cluster.wait_until_healthy()

    scrub = cluster.query_json("scrub", "--wait")
    assert (scrub["mismatched_blocks"], scrub["uncompared_blocks"]) == (1, 0), scrub
    damage_other_replicas(cluster, "server-2", block)
    assert cluster.export_contents("base")[offset_bytes:][:BLOCK_BYTES] == block

    cluster.stop_processes("server-2")
    cluster.start_processes("server-2")
    cluster.wait_for_problem(f"volume base: .* at offset {offset_bytes} differed on server 2")
    assert "kept 1 blocks" in cluster.run_refused("damage", "clear-quarantine", tmp_path)
    (path,) = cluster.query_json("damage", "export-quarantine", tmp_path)["paths"]
    assert Path(path).read_bytes() == wrong_block
    cluster.stop_processes("server-3")
    cluster.wait_for_problem("server 3 is")
    assert "server 3 is down" in cluster.run_refused("damage", "export-quarantine", tmp_path)
    assert "server 3 is down" in cluster.run_refused("damage", "clear-quarantine", tmp_path)
    wait_until(lambda: list_findings(cluster) == [], "no finding remains")
    cluster.start_processes("server-3")
    cluster.wait_until_healthy()
    cluster.run_kobalt("damage", "clear-quarantine", tmp_path)


@pytest.mark.parametrize("damaged_chunks", [[0], [0, 1], [0, 0]], ids=["one", "two", "same_slot"])
def test_lost_index_pages_are_restored_without_erasing_a_disk(start_cluster, damaged_chunks):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    data = random.randbytes(4 * CHUNK_BYTES)
    handle = write_volume(cluster, 0, data)
    format_count = count_formats(cluster)
    for name, chunk_index in zip(cluster.get_names("server"), damaged_chunks, strict=False):
        damage_index_page(cluster, name, data[chunk_index * CHUNK_BYTES :][:BLOCK_BYTES])
    assert cluster.query_json("scrub", "--wait")["corrupt_blocks"] > 0
    cluster.check_replicas_identical()
    assert count_formats(cluster) == format_count
    cluster.kill_processes("server-3")
    assert read_range(handle, 0, len(data)) == data


def test_lost_index_page_is_restored_after_its_blocks_were_overwritten(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    data = bytearray(random.randbytes(CHUNK_BYTES))
    handle = write_volume(cluster, 0, data)
    cluster.stop_processes("server-1")
    damage_index_page(cluster, "server-1", data[:BLOCK_BYTES])
    data[:BLOCK_BYTES] = random.randbytes(BLOCK_BYTES)
    write_range(handle, 0, data[:BLOCK_BYTES])
    cluster.start_processes("server-1")
    cluster.check_replicas_identical()
    cluster.kill_processes("server-3")
    assert read_range(handle, 0, len(data)) == data


def test_slot_that_every_replica_lost_waits_for_an_operator(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    data = random.randbytes(2 * CHUNK_BYTES)
    handle = write_volume(cluster, 0, data)
    # A running server would still have the page in its cache.
    cluster.stop_processes(*cluster.get_names("server"))
    for name in cluster.get_names("server"):
        damage_index_page(cluster, name, data[:BLOCK_BYTES])
    cluster.start_processes()
    cluster.run_kobalt("scrub", "--wait")
    wait_until(lambda: list_findings(cluster) == [("index_lost", "disk", 0)], "the loss is listed")
    assert read_range(handle, CHUNK_BYTES, CHUNK_BYTES) == data[CHUNK_BYTES:]

    assert "--confirm-data-loss" in cluster.run_refused("damage", "accept-loss", "disk")
    cluster.run_kobalt("damage", "accept-loss", "disk", "--confirm-data-loss")
    assert cluster.query_json("log", "--action", "damage.accept-loss")[0]["target"] == "disk"
    slot_bytes = MIB // 2
    assert read_range(handle, 0, len(data)) == bytes(slot_bytes) + data[slot_bytes:]
    cluster.check_replicas_identical()


def test_block_without_a_good_copy_is_reported_until_it_is_overwritten(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    block = random.randbytes(BLOCK_BYTES)
    handle = write_volume(cluster, OFFSET_BYTES, block)
    for name in cluster.get_names("server"):
        replace_block(cluster, name, block, random.randbytes(BLOCK_BYTES))
    assert get_errno(read_range, handle, OFFSET_BYTES, BLOCK_BYTES) == errno.EIO
    cluster.wait_for_problem(f"volume disk: 4096 bytes at offset {OFFSET_BYTES} have no good copy")
    assert cluster.get_status()["health"] == "degraded"
    assert "no good copy" in cluster.run_refused("server", "ok-to-stop", 1)

    write_range(handle, OFFSET_BYTES, block)
    cluster.wait_until_healthy()
    assert list_findings(cluster) == []


def test_clone_that_overwrote_a_lost_block_is_flattened(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    blocks = [random.randbytes(BLOCK_BYTES) for _ in range(3)]
    write_volume(cluster, 0, b"".join(blocks))
    cluster.run_kobalt("snapshot", "create", "disk@base")
    cluster.run_kobalt("volume", "clone", "disk@base", "clone")
    for name in cluster.get_names("server"):
        replace_block(cluster, name, blocks[1], random.randbytes(BLOCK_BYTES))
    handle = connect_nbd(cluster.attach_volume("clone"))
    assert get_errno(read_range, handle, BLOCK_BYTES, BLOCK_BYTES) == errno.EIO

    blocks[1] = random.randbytes(BLOCK_BYTES)
    write_range(handle, BLOCK_BYTES, blocks[1])
    cluster.run_kobalt("volume", "flatten", "clone")
    assert read_range(handle, 0, len(blocks) * BLOCK_BYTES) == b"".join(blocks)


def test_rebuild_repairs_the_bad_block_that_it_reads(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    blocks = [random.randbytes(BLOCK_BYTES) for _ in range(2)]
    handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    cluster.kill_processes("server-3")
    write_range(handle, 0, b"".join(blocks))
    cluster.run_kobalt("scrub", "--wait")
    # Whichever source the rebuild reads first has one bad block.
    for name, block in zip(("server-1", "server-2"), blocks, strict=True):
        replace_block(cluster, name, block, random.randbytes(BLOCK_BYTES))
    cluster.start_processes("server-3")
    cluster.wait_until_healthy()
    assert cluster.query_json("scrub", "--wait")["corrupt_blocks"] < len(blocks)


def test_status_has_the_age_of_the_last_complete_scrub(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    assert cluster.get_status()["scrub_age_seconds"] is None
    assert cluster.query_json("scrub", "--wait")["skipped_server_count"] == 0
    assert cluster.get_status()["scrub_age_seconds"] < 60
