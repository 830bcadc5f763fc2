"""Snapshots, clones, import and export."""

import os
import random
import shutil

import pytest
from dev_cluster import BLOCK_BYTES, GIB, MIB, TIB, run_command, wait_until
from transfer_support import check_contents, import_contents, start_transfer, wait_for_failure
from verified_load import VerifiedLoad, connect_nbd, read_range, write_range

VOLUME_BYTES = 32 * MIB


def take_snapshot(cluster, load, name):
    """Returns the contents that the snapshot must have."""
    load.wait_for_progress()
    load.stop_workers()
    cluster.run_kobalt("snapshot", "create", name)
    contents = bytes(load.contents)
    load.start_workers()
    return contents


def wait_for_used_bytes(cluster, predicate):
    wait_until(lambda: predicate(cluster.get_status()["used_bytes"]), "the used space changes")


def import_random_volume(cluster, name):
    contents = random.randbytes(VOLUME_BYTES)
    import_contents(cluster, name, contents)
    return contents


def test_snapshots_survive_deletions_and_a_rebuild(start_cluster, start_load):
    cluster = start_cluster(rebuild_delay="1s")
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    expected = {name: take_snapshot(cluster, load, name) for name in ("disk@a", "disk@b")}
    cluster.kill_processes("server-1")
    expected |= {name: take_snapshot(cluster, load, name) for name in ("disk@c", "disk@d")}
    cluster.run_kobalt("snapshot", "delete", "disk@b")
    del expected["disk@b"]
    cluster.wait_until_replaced("server-1")
    cluster.wait_until_healthy()
    cluster.kill_processes("server-2")

    listed = cluster.query_json("snapshot", "list", "disk")
    assert [f"disk@{entry['name']}" for entry in listed] == list(expected)
    for name, contents in expected.items():
        check_contents(cluster, name, contents)
    load.finish_and_verify()
    cluster.check_replicas_identical()


def test_snapshot_under_load_is_crash_consistent(start_cluster):
    cluster = start_cluster()
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    offsets = range(0, VOLUME_BYTES, MIB)
    command = cluster.start_kobalt("snapshot", "create", "disk@busy")
    write_count = 0
    has_returned = False
    while not has_returned:
        # Only a write that begins after the command has returned is certain to be absent.
        has_returned = command.poll() is not None
        write_count += 1
        data = write_count.to_bytes(8, "little") * (BLOCK_BYTES // 8)
        write_range(handle, offsets[write_count % len(offsets)], data)
    assert command.returncode == 0

    contents = cluster.export_contents("disk@busy")
    counts = sorted(int.from_bytes(contents[offset : offset + 8], "little") for offset in offsets)
    assert counts[-1] < write_count
    assert counts == [max(0, count) for count in range(counts[-1] - 31, counts[-1] + 1)]


def test_snapshot_after_a_client_crash_with_a_server_down(start_cluster, start_load):
    cluster = start_cluster()
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.kill_processes("gateway-1", "server-1")
    load.stop_workers(allows_io_errors=True)
    cluster.start_processes("gateway-1")
    cluster.run_kobalt("snapshot", "create", "disk@crashed")
    frozen = cluster.export_contents("disk@crashed")
    cluster.start_processes("server-1")
    cluster.wait_until_healthy()
    load.verify_volume()
    check_contents(cluster, "disk@crashed", load.contents)
    check_contents(cluster, "disk@crashed", frozen)


def test_deletion_and_rollback_free_space(start_cluster, start_load):
    cluster = start_cluster()
    original = import_random_volume(cluster, "disk")
    cluster.run_kobalt("snapshot", "create", "disk@original")
    load = VerifiedLoad(cluster.attach_volume("disk"))
    load.fill_volume()
    cluster.run_kobalt("snapshot", "create", "disk@second")
    second = bytes(load.contents)
    load.fill_volume()
    wait_for_used_bytes(cluster, lambda used: used >= 9 * VOLUME_BYTES)
    assert "detach it first" in cluster.run_refused("snapshot", "rollback", "disk@original")

    cluster.run_kobalt("volume", "detach", "disk")
    cluster.run_kobalt("snapshot", "rollback", "disk@original")
    wait_for_used_bytes(cluster, lambda used: used < 7 * VOLUME_BYTES)
    check_contents(cluster, "disk", original)
    check_contents(cluster, "disk@second", second)

    cluster.run_kobalt("snapshot", "rollback", "disk@second")
    assert "has snapshots" in cluster.run_refused("volume", "delete", "disk")
    cluster.run_kobalt("snapshot", "delete", "disk@original")
    cluster.run_kobalt("snapshot", "delete", "disk@second")
    start_load(cluster.attach_volume("disk")).finish_and_verify()
    wait_for_used_bytes(cluster, lambda used: used < 4 * VOLUME_BYTES)


def test_deletions_that_a_server_learns_at_once_free_space(start_cluster):
    cluster = start_cluster(servers=3)
    names = [f"disk-{index}" for index in range(8)]
    loads = [VerifiedLoad(cluster.create_and_attach_volume(4 * MIB, name)) for name in names]
    for index, (name, load) in enumerate(zip(names, loads, strict=True)):
        load.fill_volume()
        cluster.run_kobalt("snapshot", "create", f"{name}@old")
        # The snapshots of the other volumes have no data of their own.
        if index % 2 == 0:
            load.fill_volume()
    cluster.wait_until_healthy()
    wait_for_used_bytes(cluster, lambda used: used >= 3 * 48 * MIB)
    used_bytes = cluster.get_status()["used_bytes"]

    cluster.pause_processes("server-3")
    for name in names:
        cluster.run_kobalt("snapshot", "delete", f"{name}@old")
    cluster.resume_processes("server-3")
    cluster.wait_until_healthy()
    wait_for_used_bytes(cluster, lambda used: used < used_bytes - 3 * 15 * MIB)
    for load in loads:
        load.verify_volume()


def test_clone_is_flattened_under_load(start_cluster):
    cluster = start_cluster()
    template = import_random_volume(cluster, "template")
    cluster.run_kobalt("snapshot", "create", "template@v1")
    cluster.run_kobalt("volume", "clone", "template@v1", "middle")
    cluster.run_kobalt("snapshot", "create", "middle@v1")
    cluster.run_kobalt("volume", "clone", "middle@v1", "disk")
    assert "origin of 1 clone" in cluster.run_refused("snapshot", "delete", "middle@v1")
    load = VerifiedLoad(cluster.attach_volume("disk"))
    load.contents[:] = template
    load.start_workers()

    cluster.kill_processes("server-1")
    cluster.run_kobalt("volume", "flatten", "disk")
    assert cluster.query_json("volume", "info", "disk")["origin"] is None
    cluster.run_kobalt("snapshot", "delete", "middle@v1")
    cluster.run_kobalt("volume", "flatten", "middle")
    cluster.run_kobalt("snapshot", "delete", "template@v1")
    cluster.run_kobalt("volume", "delete", "template")
    load.finish_and_verify()
    check_contents(cluster, "middle", template)


def test_flatten_leaves_the_volume_to_a_guest_that_restarts(start_cluster):
    cluster = start_cluster(servers=3)
    import_contents(cluster, "template", os.urandom(MIB))
    cluster.run_kobalt("snapshot", "create", "template@v1")
    cluster.run_kobalt("volume", "clone", "template@v1", "disk")
    cluster.attach_volume("disk")
    cluster.kill_processes("gateway-1")
    with start_transfer(cluster, "flatten", "disk") as process:
        wait_until(lambda: cluster.query_json("log", "--action=volume.flatten"), "the flatten")
        cluster.run_kobalt("volume", "detach", "disk", "--force")
        assert "will copy the origin's blocks" in wait_for_failure(process)
    volume = cluster.query_json("volume", "info", "disk")
    assert (volume["holder"], volume["origin"]) == (None, "template@v1")


def test_clones_share_the_reads_of_their_template(start_cluster):
    cluster = start_cluster()
    template = import_random_volume(cluster, "template")
    cluster.run_kobalt("snapshot", "create", "template@v1")
    clone_count = 4 * os.cpu_count()
    for index in range(clone_count):
        cluster.run_kobalt("volume", "clone", "template@v1", f"vm-{index}")
        handle = connect_nbd(cluster.attach_volume(f"vm-{index}"))
        assert read_range(handle, MIB, 4 * MIB) == template[MIB : 5 * MIB]
    cluster.wait_until_healthy()
    status = cluster.get_status()
    assert status["counters"]["read_bytes"] < clone_count * 4 * MIB / 2
    assert status["used_bytes"] < 4 * VOLUME_BYTES


def test_sparse_image_round_trips(start_cluster, tmp_path):
    cluster = start_cluster()
    source = tmp_path / "spärse image.raw"
    pieces = {offset: random.randbytes(5000) for offset in (0, 3 * GIB + 100, TIB - 5100)}
    with source.open("wb") as file:
        for offset, data in pieces.items():
            file.seek(offset)
            file.write(data)
    assert cluster.query_json("volume", "import", source, "disk")["copied_bytes"] <= 7 * BLOCK_BYTES

    copy = tmp_path / "copy.raw"
    cluster.run_kobalt("volume", "export", "disk", copy)
    assert (copy.stat().st_size, copy.stat().st_blocks * 512 < MIB) == (TIB, True)
    run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", source, copy)
    assert "exists" in cluster.run_refused("volume", "export", "disk", copy)


def test_changes_restore_only_in_order(start_cluster, start_load, tmp_path):
    cluster = start_cluster()
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    expected = [take_snapshot(cluster, load, f"disk@day{day}") for day in range(3)]
    load.stop_workers()
    cluster.run_kobalt("snapshot", "create", "disk@day3")
    load.overwrite_blocks([0, 9 * MIB])
    cluster.run_kobalt("snapshot", "create", "disk@day4")
    cluster.run_kobalt("volume", "export", "disk@day0", tmp_path / "0")
    for day in range(1, 5):
        since = f"day{day - 1}"
        cluster.run_kobalt(
            "volume", "export", f"disk@day{day}", tmp_path / str(day), "--since", since
        )
    assert (tmp_path / "4").stat().st_size < 4 * BLOCK_BYTES

    cluster.run_kobalt("volume", "import", tmp_path / "0", "restored")
    assert "differs" in cluster.run_refused("volume", "import", tmp_path / "2", "restored")
    shutil.copy(tmp_path / "1", tmp_path / "truncated")
    os.truncate(tmp_path / "truncated", (tmp_path / "1").stat().st_size - 1)
    assert "truncated" in cluster.run_refused(
        "volume", "import", tmp_path / "truncated", "restored"
    )
    check_contents(cluster, "restored", expected[0])
    cluster.run_kobalt("volume", "import", tmp_path / "1", "restored")
    assert "latest snapshot" in cluster.run_refused("volume", "import", tmp_path / "3", "restored")
    for day in range(2, 5):
        cluster.run_kobalt("volume", "import", tmp_path / str(day), "restored")
    check_contents(cluster, "restored@day2", expected[2])
    check_contents(cluster, "restored", load.contents)


@pytest.mark.parametrize("image_format", ["qcow2", "vmdk", "vdi", "vhdx", "vpc", "qed"])
def test_other_image_formats_are_refused_by_name(start_cluster, tmp_path, image_format):
    cluster = start_cluster(servers=3)
    path = tmp_path / "disk.img"
    run_command("qemu-img", "create", "-f", image_format, path, "8M")
    assert f"is a {image_format} image" in cluster.run_refused("volume", "import", path, "disk")
    assert cluster.query_json("volume", "list") == []
