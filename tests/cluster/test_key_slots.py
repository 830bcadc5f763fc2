"""docs/operate/encryption.md: the recovery key and the data disks suffice to read the data."""

import shutil

from dev_cluster import BLOCK_BYTES, MIB, wait_until
from disk_faults import throttle_disk
from disk_steps import (
    count_formats,
    create_blank_disk,
    get_command_line,
    list_disks,
    run_server,
    wait_for_disk_state,
)
from encryption_steps import check_marked_volume, create_marked_volume, get_key_directory
from test_deployment import deployment  # noqa: F401
from test_encryption import get_restore_arguments, list_destructions, list_findings
from verified_load import NEW_BLOCK

OPTIONS = {"encrypt": True, "servers": 3, "disks": 1, "disk_size": "64M", "partitions": 16}
SLOT_OFFSETS_BYTES = (2 * BLOCK_BYTES, 30 * BLOCK_BYTES)
EMPTY_SLOT = bytes(BLOCK_BYTES)


def read_slots(path):
    with path.open("rb") as disk:
        header = disk.read(32 * BLOCK_BYTES)
    return [header[offset : offset + BLOCK_BYTES] for offset in SLOT_OFFSETS_BYTES]


def write_slot(path, slot_index, content):
    with path.open("r+b") as disk:
        disk.seek(SLOT_OFFSETS_BYTES[slot_index])
        disk.write(content)


def lose_every_key_store(cluster):
    """Stops the monitor too, whose memory has the sealed keys."""
    cluster.kill_processes("monitor-1", *cluster.get_names("server"))
    for directory in cluster.credential_directory.glob("disk-keys-*"):
        shutil.rmtree(directory)
    cluster.try_start_processes("monitor-1", "--timeout=1s")


def test_every_server_is_reinstalled_at_once(deployment):  # noqa: F811
    deployment.initialize_cluster(1, "--partitions=16")
    monitor = deployment.start_monitor(1)["kobalt-monitor"]
    processes = [
        process for number in (1, 2, 3) for process in deployment.start_server(number).values()
    ]
    deployment.wait_until_healthy()
    image_path = deployment.directory / "image"
    image_path.write_bytes(NEW_BLOCK * (MIB // BLOCK_BYTES))
    deployment.run_kobalt("admin", "volume", "import", image_path, "disk")
    for process in (*processes, monitor):
        process.terminate()
        process.wait()
    deployment.start_process(monitor.args, deployment.directory / "monitor.log")

    key_path = deployment.directory / "admin/credentials/disk-recovery.key"
    for number in (1, 2, 3):
        shutil.rmtree(deployment.directory / f"server-{number}")
    for number in (1, 2, 3):
        arguments = (*deployment.get_server_arguments(number), f"--id={number}")
        deployment.start_machine(
            f"reinstalled-{number}", "server", *arguments, "--recovery-key", key_path
        )
    deployment.wait_until_healthy()
    exported_path = deployment.directory / "exported"
    deployment.run_kobalt("admin", "volume", "export", "disk", exported_path)
    assert exported_path.read_bytes() == image_path.read_bytes()


def test_slots_are_added_to_older_disks_and_follow_the_recovery_key(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS)
    create_marked_volume(cluster)
    paths = list(list_disks(cluster))
    cluster.stop_cluster()
    # Release 0.3.0 left these blocks zero.
    for path in paths:
        write_slot(path, 0, EMPTY_SLOT)
        write_slot(path, 1, EMPTY_SLOT)
    cluster.start_processes()
    cluster.wait_until_healthy()
    assert all(EMPTY_SLOT not in read_slots(path) for path in paths)

    new_key = tmp_path / "new.key"
    cluster.run_kobalt(
        "cluster", "encrypt", "--recovery-key", new_key, "--replace-recovery-key", "--wait"
    )
    lose_every_key_store(cluster)
    write_slot(paths[0], 0, NEW_BLOCK)
    write_slot(paths[1], 1, NEW_BLOCK)
    for server_id in (1, 2, 3):
        assert "opens no key" in cluster.run_refused(*get_restore_arguments(cluster, server_id))
        cluster.run_kobalt(*get_restore_arguments(cluster, server_id, new_key))
    cluster.start_processes()
    check_marked_volume(cluster)
    assert count_formats(cluster) == 3


def test_slots_of_an_attached_disk_are_erased_with_its_key(start_cluster):
    cluster = start_cluster(**OPTIONS)
    path = create_blank_disk(cluster.directory / "added", 64 * MIB)
    disk_id = cluster.query_json("disk", "add", path, "--server", 1)["id"]
    cluster.wait_until_healthy()
    assert EMPTY_SLOT not in read_slots(path)
    cluster.run_kobalt("disk", "remove", disk_id)
    wait_until(lambda: list_destructions(cluster), "the destruction is logged")
    assert read_slots(path) == [EMPTY_SLOT, EMPTY_SLOT]


def test_removed_disk_loses_its_key_slots_after_a_restart(start_cluster):
    """SEC-57."""
    cluster = start_cluster(**OPTIONS | {"servers": 5})
    path = create_blank_disk(cluster.directory / "added", 64 * MIB)
    cluster.run_kobalt("disk", "add", path, "--server", 1)
    wait_for_disk_state(cluster, path, "up")
    wait_until(lambda: EMPTY_SLOT not in read_slots(path), "the key slots are written")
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
    assert read_slots(path) == [EMPTY_SLOT, EMPTY_SLOT]

    # The server forgets the path, so that its command line can name it later.
    command_line = [*get_command_line(cluster, "server-1"), "--disk", path]
    cluster.stop_processes("server-1")
    with run_server(command_line, cluster.directory / "server.log"):
        wait_for_disk_state(cluster, path, "up")


def test_replacement_of_the_recovery_key_waits_for_a_failed_store(start_cluster, tmp_path):
    """SEC-32."""
    cluster = start_cluster(**OPTIONS)
    cluster.wait_until_healthy()
    directory = get_key_directory(cluster, 1)
    cluster.pause_processes("server-1")
    directory.rename(tmp_path / "keys")
    directory.touch()
    cluster.resume_processes("server-1")
    wait_until(lambda: list_findings(cluster, "key_store"), "the store has failed")
    command = ("cluster", "encrypt", "--recovery-key", tmp_path / "new.key", "--wait")
    error = cluster.run_refused(*command, "--replace-recovery-key", "--timeout=3s")
    assert "not sealed to the present recovery key on server" in error
    wait_until(lambda: list_findings(cluster, "key_unprotected"), "status names the key")
    directory.unlink()
    cluster.run_kobalt(*command)
    wait_for_disk_state(cluster, cluster.get_disk_paths("server-1")[0], "up")
    assert list_findings(cluster, "key_unprotected") == []


def test_removed_server_stays_until_its_rebuild_has_ended(start_cluster):
    """DATA-233."""
    cluster = start_cluster(**OPTIONS | {"servers": 4}, server_argument="--throttle-disks")
    create_marked_volume(cluster)
    (path,) = cluster.get_disk_paths("server-4")
    survivor_names = ("server-1", "server-2", "server-3")
    for name in survivor_names:
        # The copy of one chunk takes 32 s.
        throttle_disk(cluster, name, bytes_per_second=MIB // 8)
    cluster.kill_processes("server-4")
    cluster.run_kobalt("server", "remove", 4)
    cluster.wait_until_replaced("server-4")
    slots = read_slots(path)
    assert "may still need copies" in cluster.run_refused("disk", "erase", path)
    assert read_slots(path) == slots
    assert cluster.get_status()["partitions"]["degraded"] > 0
    for name in survivor_names:
        throttle_disk(cluster, name, bytes_per_second=MIB)
    wait_until(lambda: "server-4" not in cluster.list_servers(), "server 4 has left")
    assert cluster.get_status()["partitions"]["degraded"] == 0
    for name in survivor_names:
        throttle_disk(cluster, name)
    cluster.wait_until_healthy()

    cluster.kill_processes("server-3")
    wait_until(lambda: cluster.get_status()["partitions"]["degraded"], "server 3 is down")
    assert "three copies" in cluster.run_refused("disk", "erase", path)
    cluster.start_processes("server-3")
    cluster.wait_until_healthy()
    cluster.run_kobalt("disk", "erase", path)
