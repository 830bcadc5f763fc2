"""The shared library, its C example, and `kobalt bench`."""

import contextlib
import errno
import json
import os
import re
import subprocess
import time

import pytest
from dev_cluster import BIN_DIRECTORY, MIB, TIMEOUT_SECONDS, run_command, wait_until
from library_client import LibraryClient
from transfer_support import check_contents, wait_for_failure, write_volume

LIBRARY_PATH = BIN_DIRECTORY.parent / "lib/libkobalt.so"
EXAMPLE_PATH = BIN_DIRECTORY.parent / "examples/write_and_read"
APPLICATION_PATH = BIN_DIRECTORY.parent / "test/libkobalt_application"
VOLUME_BYTES = 32 * MIB
ATTACH_TIMEOUT_SECONDS = 30
ATTACH_FORCE = 1


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(servers=4)
    cluster.create_volume("disk", VOLUME_BYTES)
    return cluster


def run_example(cluster, name):
    environment = f"KOBALT_CONFIG={cluster.config_path}"
    return run_command("env", environment, EXAMPLE_PATH, name, check=False)


def test_library_exports_only_the_c_api():
    symbols = run_command("nm", "--dynamic", "--defined-only", "-j", LIBRARY_PATH).stdout.split()
    assert "kobalt_submit_read" in symbols
    assert [symbol for symbol in symbols if not symbol.startswith("kobalt_")] == []


def test_example_writes_and_reports_errors(cluster):
    process = run_example(cluster, "disk")
    assert (process.returncode, process.stdout) == (0, "Hello, Kobalt\n")
    assert os.strerror(errno.ENOENT) in run_example(cluster, "absent").stderr
    cluster.attach_volume("disk")
    process = run_example(cluster, "disk")
    assert os.strerror(errno.EBUSY) in process.stderr
    assert "gateway-1" in process.stderr


def test_forked_child_cannot_harm_the_client_of_its_parent(cluster):
    run_command("env", f"KOBALT_CONFIG={cluster.config_path}", APPLICATION_PATH, "fork")


def test_library_works_in_an_exit_handler(cluster):
    run_command("env", f"KOBALT_CONFIG={cluster.config_path}", APPLICATION_PATH, "exit")


def test_application_that_polls_once_a_second_attaches(cluster):
    run_command("env", f"KOBALT_CONFIG={cluster.config_path}", APPLICATION_PATH, "poll")


def test_attach_outlasts_a_pause_but_fences_no_later_holder(cluster):
    cluster.create_volume("taken", MIB)
    with LibraryClient(cluster.config_path) as client, LibraryClient(cluster.config_path) as forcer:
        client.submit_attach("disk")
        assert client.wait_for_completion(0) is None
        forcer.submit_attach("taken", ATTACH_FORCE)
        time.sleep(ATTACH_TIMEOUT_SECONDS + 1)
        cluster.attach_volume("taken")
        assert client.wait_for_completion(TIMEOUT_SECONDS) == 0
        assert forcer.wait_for_completion(TIMEOUT_SECONDS) == -errno.ETIMEDOUT
    assert cluster.query_json("volume", "info", "taken")["holder"] == "gateway-1"


def test_detach_waits_for_an_earlier_drain(cluster):
    command = ("env", f"KOBALT_CONFIG={cluster.config_path}", APPLICATION_PATH, "drain")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"attached\n"
            cluster.pause_processes(cluster.locate_replicas(0)[0])
            process.communicate(b"\n", TIMEOUT_SECONDS)
        finally:
            process.kill()
    assert process.returncode == 0


@pytest.mark.parametrize("scenario", ["writes", "reads"])
def test_failed_allocation_returns_an_error(cluster, scenario):
    if re.search("__[at]san_init", run_command("nm", "--dynamic", LIBRARY_PATH).stdout):
        pytest.skip("a sanitizer's allocator does not work under RLIMIT_AS")
    run_command("env", f"KOBALT_CONFIG={cluster.config_path}", APPLICATION_PATH, scenario)


@pytest.mark.parametrize("data_name", ["random", "file-system"])
def test_bench_verifies_mixed_load_on_several_threads(cluster, data_name):
    cluster.create_volume("second", VOLUME_BYTES)
    report = cluster.query_json(
        *("bench", "disk", "second", "--prefill", "--verify-all", "--duration=1s"),
        *("--sizes=mixed", "--read-percent=25", "--discard-percent=5", "--depth=16"),
        f"--data={data_name}",
    )
    assert (report["errors"], report["mismatches"]) == (0, 0)
    assert report["writes"]["count"] > report["reads"]["count"] > 0


def test_bench_open_loop_submits_at_the_rate(cluster):
    report = cluster.query_json(
        "bench", "disk", "--rate=1000", "--duration=2s", "--pattern=uniform", "--watch-server=1"
    )
    # The seed determines the arrivals, and a request counts in the second in which it was due.
    assert [second["count"] for second in report["all"]["timeline"]] == [
        pytest.approx(1000, abs=150)
    ] * 2
    assert 0 < report["watched"]["count"] <= report["all"]["count"]


def test_bench_refuses_to_overwrite_other_data(cluster):
    assert run_example(cluster, "disk").returncode == 0
    process = cluster.run_kobalt("bench", "disk", "--prefill", check=False)
    assert process.returncode == 1
    assert "--overwrite" in process.stderr
    cluster.run_kobalt("bench", "disk", "--overwrite", "--duration=200ms")


@pytest.mark.parametrize("data", [b"\1" * 512, b"guest's data".ljust(512)], ids=["ones", "text"])
def test_bench_finds_other_data_anywhere(cluster, data):
    bench = ("bench", "disk", "--prefill", "--duration=0s")
    write_volume(cluster, "disk", VOLUME_BYTES - len(data), data)
    # The first refusal must not count as an earlier run.
    for _ in range(2):
        assert "--overwrite" in cluster.run_refused(*bench)
    check_contents(cluster, "disk", data.rjust(VOLUME_BYTES, b"\0"))

    cluster.run_kobalt("snapshot", "create", "disk@guest")
    cluster.run_kobalt(*bench, "--overwrite")
    cluster.run_kobalt(*bench)
    cluster.run_kobalt("snapshot", "rollback", "disk@guest")
    cluster.run_kobalt("snapshot", "delete", "disk@guest")
    assert "--overwrite" in cluster.run_refused(*bench)


def test_bench_refuses_a_volume_that_was_written_after_its_check(cluster):
    """The load reads the configuration again after the check, so a named pipe delays it there."""
    pipe_path = cluster.config_path.with_name("pipe.toml")
    os.mkfifo(pipe_path)
    command = (
        *cluster.program,
        "--config",
        pipe_path,
        "bench",
        "disk",
        "--prefill",
        "--duration=0s",
    )

    def open_pipe():
        """Returns None until the pipe has a reader."""
        assert process.poll() is None, process.stderr.read()
        with contextlib.suppress(OSError):
            return os.fdopen(os.open(pipe_path, os.O_WRONLY | os.O_NONBLOCK), "w")
        return None

    data = b"guest's data".ljust(512)
    with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
        try:
            with wait_until(open_pipe, "the command starts") as pipe:
                pipe_path.unlink()
                os.mkfifo(pipe_path)
                pipe.write(cluster.config_path.read_text())
            with wait_until(open_pipe, "the load starts") as pipe:
                write_volume(cluster, "disk", 0, data)
                pipe.write(cluster.config_path.read_text())
            assert "another command changed" in wait_for_failure(process)
        finally:
            process.kill()
    assert "--overwrite" in cluster.run_refused("bench", "disk", "--prefill", "--duration=0s")
    check_contents(cluster, "disk", data.ljust(VOLUME_BYTES, b"\0"))


def test_bench_detects_lost_data_after_restart(cluster, tmp_path):
    arguments = ("bench", "disk", "--json", f"--state-directory={tmp_path}")
    cluster.run_kobalt(*arguments, "--prefill", "--duration=200ms")
    cluster.kill_processes(*cluster.get_names("server"))
    cluster.start_processes()
    cluster.run_kobalt(*arguments, "--verify-all", "--duration=0s")

    cluster.run_kobalt(
        "bench", "disk", "--read-percent=0", "--discard-percent=100", "--duration=1s"
    )
    process = cluster.run_kobalt(*arguments, "--verify-all", "--duration=0s", check=False)
    assert process.returncode == 1
    assert json.loads(process.stdout)["mismatches"] > 0
    assert "has zeros" in process.stderr
    assert "--overwrite" not in process.stderr


def test_interrupted_bench_detaches_and_reports_skipped_verification(cluster):
    arguments = ("bench", "disk", "--verify-all", "--duration=2m")
    with cluster.start_kobalt(*arguments, stderr=subprocess.PIPE) as process:
        wait_until(lambda: "bench-" in cluster.run_kobalt("volume", "list").stdout, "attachment")
        process.terminate()
        assert b"interrupted" in process.communicate()[1]
    assert process.returncode == 1
    cluster.attach_volume("disk")
