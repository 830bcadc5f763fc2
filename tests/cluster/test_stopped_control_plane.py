"""No command stops the control plane, and an upgrade revives one that release 0.3.0 has stopped."""

import contextlib
import itertools
import random
import subprocess
from pathlib import Path

import nbd
import pytest
from backup_support import SMALL_CLUSTER, BackupTarget
from dev_cluster import BIN_DIRECTORY, GIB, MIB, REPOSITORY_DIRECTORY, TIMEOUT_SECONDS, wait_until
from test_large_catalog import (
    BATCH_SIZE,
    METHOD_CREATE_SNAPSHOT,
    ROLLBACK_COUNT,
    VOLUME_NAME,
    create_large_catalog,
    run_commands,
)
from transfer_support import check_contents, import_contents, open_volume
from wire_client import SUCCESS, WireClient, encode_message, encode_request, read_credential

METHOD_CREATE_VOLUME = 120
ERROR_NO_SPACE = 11


@pytest.fixture
def start_old_cluster(unstarted_cluster, start_cluster):
    """Like start_cluster, with the programs of release 0.3.0."""
    command = [REPOSITORY_DIRECTORY / "scripts/build_previous_release.sh", "0.3.0"]
    directory = Path(subprocess.check_output(command, text=True).strip())
    unstarted_cluster.program = [directory / "kobalt"]
    return start_cluster


def upgrade_monitor(cluster):
    """The other processes remain of the earlier release, and the crashes in the log are its own."""
    if cluster.list_processes()["monitor-1"]["pid"]:
        cluster.kill_processes("monitor-1")
    cluster.expected_exits.add("monitor-1")
    (cluster.directory / "logs/monitor-1.log").unlink()
    cluster.program = [BIN_DIRECTORY / "kobalt"]
    cluster.start_processes("monitor-1")


def open_backup_group(cluster, tmp_path, names):
    """The group stays open while the holder of `root` is paused. Returns that volume's contents."""
    target = BackupTarget(cluster, tmp_path)
    contents = random.randbytes(MIB)
    import_contents(cluster, "root", contents)
    cluster.create_volume("data", MIB)
    cluster.attach_volume("root")
    cluster.pause_processes("gateway-1")
    target.queue_backup(*names)
    wait_until(lambda: cluster.query_json("snapshot", "list", "data"), "the group is open")
    return contents


def check_root_usable(cluster, contents):
    cluster.run_kobalt("snapshot", "create", "root@later")
    check_contents(cluster, "root@later", contents)
    assert [volume["name"] for volume in cluster.query_json("volume", "list")] == ["root"]


def test_deletion_of_a_member_waits_for_the_group_of_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    contents = open_backup_group(cluster, tmp_path, ["root", "data"])
    with cluster.start_kobalt("volume", "delete", "data", stderr=subprocess.PIPE) as deletion:
        assert b"Waiting" in deletion.stderr.readline()
        cluster.resume_processes("gateway-1")
        assert deletion.wait(TIMEOUT_SECONDS) == 0
    check_root_usable(cluster, contents)


@pytest.mark.parametrize("names", [["root", "data"], ["data", "root"]], ids=["last", "first"])
def test_upgrade_ends_a_group_whose_member_was_deleted(start_old_cluster, tmp_path, names):
    cluster = start_old_cluster(**SMALL_CLUSTER)
    contents = open_backup_group(cluster, tmp_path, names)
    # The monitor may crash before it replies.
    cluster.run_kobalt("volume", "delete", "data", check=False)
    cluster.resume_processes("gateway-1")
    wait_until(lambda: not cluster.list_processes()["monitor-1"]["pid"], "the monitor crashes")
    upgrade_monitor(cluster)
    check_root_usable(cluster, contents)


def test_upgrade_commits_a_change_that_exceeds_one_message(start_old_cluster):
    def get_origin_name():
        return cluster.query_json("volume", "info", clone_names[-1])["origin"]

    cluster = start_old_cluster(servers=3, disks=1, partitions=16)
    contents = random.randbytes(MIB)
    import_contents(cluster, "data", contents)
    clone_names = create_large_catalog(cluster)
    with cluster.start_kobalt(
        "volume", "rename", VOLUME_NAME, "image", stderr=subprocess.PIPE
    ) as rename:
        assert b"Waiting" in rename.stderr.readline()
        wait_until(cluster.get_status, "the change is in etcd, after which queries continue")
        rename.kill()
    # The rename has not taken effect.
    cluster.run_kobalt("volume", "info", VOLUME_NAME)
    upgrade_monitor(cluster)
    check_contents(cluster, "data", contents)
    snapshot_name = f"image@{ROLLBACK_COUNT:060}"
    assert get_origin_name() == snapshot_name

    # Until the upgrade is finalized, this too rewrites every clone.
    cluster.run_kobalt("snapshot", "delete", snapshot_name, "--defer")
    assert get_origin_name().startswith(f"{snapshot_name}~")
    cluster.create_volume("later", MIB)


@contextlib.contextmanager
def request_empty_volumes(cluster, first_index, count):
    """Yields an iterator over the error codes."""
    (address,) = cluster.read_config()["monitor_addresses"]
    frames = [
        encode_request(METHOD_CREATE_VOLUME, encode_message({1: f"{index:060}", 2: GIB}))
        for index in range(first_index, first_index + count)
    ]
    with WireClient(address) as client:
        assert client.authenticate_caller(read_credential(cluster, "admin"))
        client.socket.sendall(b"".join(frames))
        yield (client.send_request(b"") for _ in frames)


def create_empty_volumes(cluster, first_index, count):
    with request_empty_volumes(cluster, first_index, count) as error_codes:
        return set(error_codes)


def start_full_cluster(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=16)
    cluster.create_volume("large", GIB)
    with open_volume(cluster, "large") as handle, contextlib.suppress(nbd.Error):
        for offset_bytes in range(0, GIB, MIB):
            handle.pwrite(b"\1" * MIB, offset_bytes)
    return cluster


def test_upgrade_frees_space_for_the_archive(start_old_cluster):
    cluster = start_full_cluster(start_old_cluster)
    for first_index in itertools.count(0, 500):
        limit = ("volume", "limit", "large", "--iops", "9999")
        with (
            request_empty_volumes(cluster, first_index, 500),
            cluster.start_kobalt(*limit, stderr=subprocess.PIPE) as change,
        ):
            if b"Waiting" in change.stderr.readline():
                change.kill()
                break
    cluster.kill_processes("server-1", "server-2", "server-3")
    upgrade_monitor(cluster)
    cluster.start_processes()
    cluster.run_kobalt("volume", "delete", "large")


def test_catalog_stops_growing_before_it_blocks_a_deletion(start_cluster):
    cluster = start_full_cluster(start_cluster)
    volume_count = 0
    while (error_codes := create_empty_volumes(cluster, volume_count, 100)) == {SUCCESS}:
        volume_count += 100
    assert volume_count > 0
    assert error_codes - {SUCCESS} == {ERROR_NO_SPACE}
    cluster.run_kobalt("volume", "delete", "large")
    wait_until(
        lambda: create_empty_volumes(cluster, volume_count + 100, 1) == {SUCCESS},
        "a volume can be created again",
    )


def test_accepted_loss_marks_the_snapshots_of_a_large_catalog(start_cluster):
    cluster = start_cluster(servers=5, disks=1, partitions=1)
    clone_names = create_large_catalog(cluster)[:4000]
    for start in range(0, len(clone_names), BATCH_SIZE):
        requests = [
            {1: f"{name}@a", 5: 1 << 62} for name in clone_names[start : start + BATCH_SIZE]
        ]
        # Field 2 is request_token, a fixed64.
        messages = [encode_message(fields) + b"\x11" + random.randbytes(8) for fields in requests]
        run_commands(cluster, [encode_request(METHOD_CREATE_SNAPSHOT, text) for text in messages])
    cluster.kill_processes(*cluster.locate_replicas(0, VOLUME_NAME)[:2])
    wait_until(lambda: cluster.get_status()["partitions"]["stalled"], "the partition is stalled")
    cluster.accept_loss()
    for name in clone_names[::200]:
        assert cluster.query_json("snapshot", "list", name)[0]["is_altered"]
