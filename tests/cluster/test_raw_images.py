"""Imports and exports of raw images: files that change, reused names, pipes and block devices."""

import json
import lzma
import os
import random
import re
import signal
import subprocess

import pytest
from dev_cluster import BLOCK_BYTES, MIB, TIB, TIMEOUT_SECONDS, run_command
from transfer_support import (
    check_contents,
    create_loop_device,
    import_contents,
    run_pipeline,
    start_transfer,
    wait_for_failure,
    wait_until_attached,
)

IMAGE_BYTES = 8 * MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3)


@pytest.fixture
def image(tmp_path):
    path = tmp_path / "image.raw"
    path.write_bytes(random.randbytes(IMAGE_BYTES))
    return path


def make_sparse_contents():
    return (
        bytes(MIB)
        + random.randbytes(3 * MIB + BLOCK_BYTES)
        + bytes(9 * MIB)
        + random.randbytes(BLOCK_BYTES)
        + bytes(2 * MIB)
    )


def list_holders(cluster):
    return {volume["name"]: volume["holder"] for volume in cluster.query_json("volume", "list")}


@pytest.mark.parametrize("final_bytes", [0, IMAGE_BYTES], ids=["truncated", "rewritten"])
def test_image_that_changes_during_its_import_is_refused(cluster, image, final_bytes):
    cluster.pause_processes("monitor-1")
    with start_transfer(cluster, "import", image, "disk") as process:
        assert any(b"Waiting" in line for line in process.stderr)
        os.truncate(image, 0)
        os.truncate(image, final_bytes)
        cluster.resume_processes("monitor-1")
        assert "while it was read" in wait_for_failure(process)
    assert list_holders(cluster) == {}


def test_failed_import_spares_a_later_volume_of_its_name(cluster, image):
    # A device has no holes, so the import is still reading zeros when it is paused.
    os.truncate(image, TIB)
    with (
        create_loop_device(image) as device,
        start_transfer(cluster, "import", device, "disk") as process,
    ):
        wait_until_attached(cluster, "disk")
        process.send_signal(signal.SIGSTOP)
        holder = cluster.query_json("volume", "info", "disk")["holder"]
        cluster.run_kobalt("volume", "detach", "disk", "--force", "--gateway", holder)
        cluster.run_kobalt("volume", "delete", "disk")
        contents = random.randbytes(MIB)
        import_contents(cluster, "disk", contents)
        process.terminate()
        process.send_signal(signal.SIGCONT)
        assert "delete it" not in wait_for_failure(process)
    check_contents(cluster, "disk", contents)


@pytest.mark.parametrize("is_precreated", [False, True], ids=["new file", "empty file"])
def test_second_export_to_one_path_fails(cluster, tmp_path, is_precreated):
    contents = {name: random.randbytes(8 * MIB) for name in ("slow", "fast")}
    for name, data in contents.items():
        import_contents(cluster, name, data)
    path = tmp_path / "backup.raw"
    if is_precreated:
        path.touch()
    cluster.run_kobalt("volume", "limit", "slow", "--bandwidth=256K")
    with start_transfer(cluster, "export", "slow", path) as process:
        wait_until_attached(cluster, "slow")
        cluster.run_kobalt("volume", "export", "fast", path)
        cluster.run_kobalt("volume", "limit", "slow", "--bandwidth=0")
        assert "exists" in wait_for_failure(process)
    is_kept = path.read_bytes() == contents["fast"]
    assert is_kept
    assert list(tmp_path.glob("backup.raw*")) == [path]


def test_failed_export_leaves_the_volume_detached(cluster, tmp_path):
    import_contents(cluster, "disk", make_sparse_contents())
    for script, expected in (
        (f"cd {tmp_path}; kobalt volume export disk ''", "is empty"),
        ("kobalt volume export disk - | head -c 1", "Broken pipe"),
        ("kobalt volume export disk /dev/full", "No space"),
        (f"ulimit -f 1; kobalt volume export disk {tmp_path}/disk.raw", "too large"),
    ):
        process = run_pipeline(cluster, script, check=False)
        assert list_holders(cluster) == {"disk": None}
        assert (process.returncode, expected in process.stderr) == (1, True), process.stderr


def test_signal_ends_a_transfer_whose_pipe_stalls(cluster):
    import_contents(cluster, "disk", make_sparse_contents())
    with start_transfer(cluster, "export", "disk", "-", stdout=subprocess.PIPE) as process:
        wait_until_attached(cluster, "disk")
        process.terminate()
        assert "interrupted" in wait_for_failure(process)
    with start_transfer(cluster, "import", "-", "copy", stdin=subprocess.PIPE) as process:
        process.stdin.write(random.randbytes(2 * MIB))
        wait_until_attached(cluster, "copy")
        process.terminate()
        assert "interrupted" in wait_for_failure(process)
    assert list_holders(cluster) == {"disk": None}


@pytest.mark.parametrize("is_stalled", [False, True], ids=["limited", "stalled"])
def test_hangup_ends_a_waiting_export_whose_log_is_lost(start_cluster, tmp_path, is_stalled):
    cluster = start_cluster(servers=6)
    import_contents(cluster, "disk", random.randbytes(64 * MIB))
    cluster.run_kobalt("volume", "limit", "disk", "--bandwidth=64K")
    with start_transfer(
        cluster,
        *("export", "disk", tmp_path / "disk.raw"),
        preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL),
    ) as process:
        wait_until_attached(cluster, "disk")
        if is_stalled:
            cluster.kill_processes(*cluster.locate_replicas(0)[:2])
        process.stderr.close()
        process.send_signal(signal.SIGHUP)
        assert process.wait(TIMEOUT_SECONDS) == 1
    assert list_holders(cluster) == {"disk": None}
    assert list(tmp_path.glob("disk.raw*")) == []


def test_interrupted_import_without_a_commit_quorum_names_its_cleanup(cluster):
    with start_transfer(cluster, "import", "-", "disk", stdin=subprocess.PIPE) as process:
        process.stdin.write(random.randbytes(IMAGE_BYTES))
        process.stdin.flush()
        wait_until_attached(cluster, "disk")
        cluster.kill_processes("server-1", "server-2")
        cluster.wait_for_problem("no commit quorum")
        process.terminate()
        message = wait_for_failure(process)
    assert "volume 'disk' is incomplete, delete it" in message
    cluster.start_processes("server-1", "server-2")
    cluster.wait_until_healthy()
    run_pipeline(cluster, re.search("`(kobalt volume detach .*)`", message)[1])
    cluster.run_kobalt("volume", "delete", "disk")


def test_archives_and_backup_streams_are_refused_by_name(cluster, tmp_path):
    path = tmp_path / "image"
    path.write_bytes(random.randbytes(BLOCK_BYTES))
    run_command("qemu-img", "convert", "-O", "vpc", "-o", "subformat=fixed", path, tmp_path / "vhd")
    inputs = {
        "lzop": b"\x89LZO\0\r\n\x1a\n\x10\x40",
        "pzstd": bytes.fromhex("502a4d18 04000000 0d100000 28b52ffd 0458"),
        "rbd export-diff": b"rbd diff v1\nt\3\0\0\0end",
        "lzma": lzma.compress(b"image", lzma.FORMAT_ALONE),
        # Its signature is at the end.
        "vpc": (tmp_path / "vhd").read_bytes(),
    }
    for format_name, data in inputs.items():
        path.write_bytes(data)
        for script in (
            f"kobalt volume import {path} disk",
            f"cat {path} | kobalt volume import - disk",
        ):
            error = run_pipeline(cluster, script, check=False).stderr
            assert format_name in error
            assert "--raw" in error
            assert list_holders(cluster) == {}


def test_pipes_carry_images_with_a_server_down(cluster, tmp_path):
    cluster.kill_processes("server-1")
    contents = make_sparse_contents() + b"partial block"
    (tmp_path / "image").write_bytes(contents)
    expected = contents + bytes(-len(contents) % BLOCK_BYTES)
    run_pipeline(cluster, f"kobalt volume import <(cat {tmp_path}/image) disk")
    process = run_pipeline(
        cluster,
        "kobalt volume export disk - --json | gzip -1 | gunzip | kobalt volume import - copy",
    )
    (report,) = (line for line in process.stderr.splitlines() if line.startswith("{"))
    assert json.loads(report)["copied_bytes"] < 4 * MIB
    run_pipeline(cluster, f"kobalt volume export copy /dev/stdout | cat > {tmp_path}/copy")
    is_equal = (tmp_path / "copy").read_bytes() == expected
    assert is_equal

    for script, expected_error in (
        ("true | kobalt volume import - short", "is empty"),
        (f"head -c 2M {tmp_path}/image | kobalt volume import - short --size 3M", "--size is"),
    ):
        assert expected_error in run_pipeline(cluster, script, check=False).stderr
    assert list(list_holders(cluster)) == ["copy", "disk"]


def test_volume_grows_with_its_pipe_across_a_failover(start_cluster):
    cluster = start_cluster(servers=3, monitors=3)
    pieces = [random.randbytes(BLOCK_BYTES) for _ in range(300)]
    with start_transfer(cluster, "import", "-", "disk", stdin=subprocess.PIPE) as process:
        for index, piece in enumerate(pieces):
            process.stdin.write(piece.ljust(MIB, b"\0"))
            if index == 250:
                cluster.kill_processes(cluster.find_leader_name())
        process.stdin.close()
        assert process.wait(TIMEOUT_SECONDS) == 0, process.stderr.read()
    with start_transfer(cluster, "export", "disk", "-", stdout=subprocess.PIPE) as process:
        assert all(process.stdout.read(MIB) == piece.ljust(MIB, b"\0") for piece in pieces)
        assert (process.stdout.read(), process.wait(TIMEOUT_SECONDS)) == (b"", 0)


def test_export_to_a_block_device(cluster, tmp_path):
    contents = make_sparse_contents()
    import_contents(cluster, "disk", contents)
    cluster.create_volume("large", 2 * len(contents))
    path = tmp_path / "device"
    path.write_bytes(b"\xff" * (len(contents) + MIB))
    with create_loop_device(path) as device:
        assert "smaller" in cluster.run_refused("volume", "export", "large", device)
        cluster.run_kobalt("volume", "export", "disk", device)
        is_equal = path.read_bytes() == contents + b"\xff" * MIB
        assert is_equal

        # A mount claims a block device in the same way as O_EXCL.
        with open(os.open(device, os.O_RDONLY | os.O_EXCL), "rb"):
            assert "busy" in cluster.run_refused("volume", "export", "disk", device, "--overwrite")
        run_command("mkfs.ext4", "-q", device)
        assert "ext4" in cluster.run_refused("volume", "export", "disk", device)
        cluster.run_kobalt("volume", "export", "disk", device, "--overwrite")
        is_equal = path.read_bytes().startswith(contents)
        assert is_equal

    cluster.stop_processes("server-1")
    with create_loop_device(cluster.get_disk_paths("server-1")[0]) as device:
        assert "Kobalt server" in cluster.run_refused("volume", "export", "disk", device)
