"""A delta file yields exactly its snapshot, or changes nothing."""

import random

import crc32c
import pytest
from dev_cluster import (
    BIN_DIRECTORY,
    BLOCK_BYTES,
    CHUNK_BYTES,
    MIB,
    get_error,
    run_command,
    wait_until,
)
from disk_faults import wipe_disks
from transfer_support import (
    check_contents,
    import_contents,
    open_volume,
    release_volume,
    run_pipeline,
    start_transfer,
    write_volume,
)
from verified_load import write_range

VOLUME_BYTES = 16 * MIB
CHANGED_OFFSETS = {"tuesday": 3 * BLOCK_BYTES, "wednesday": 5 * MIB + BLOCK_BYTES}


def make_metadata_block():
    """All such blocks have the same CRC32C, as those of ext4 do."""
    data = random.randbytes(BLOCK_BYTES - 4)
    return data + crc32c.crc32c(data).to_bytes(4, "little")


class Backups:
    """An image of the first snapshot of "source", and a delta file of each later one."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.directory = directory
        contents = bytearray(random.randbytes(VOLUME_BYTES))
        for offset in CHANGED_OFFSETS.values():
            contents[offset : offset + BLOCK_BYTES] = make_metadata_block()
        self.contents = {}
        import_contents(cluster, "source", contents)
        self.export_snapshot("monday", contents)
        for day, offset in CHANGED_OFFSETS.items():
            contents[offset : offset + BLOCK_BYTES] = block = make_metadata_block()
            write_volume(cluster, "source", offset, block)
            self.export_snapshot(day, contents)

    def export_snapshot(self, day, contents):
        since_option = [f"--since={base}" for base in list(self.contents)[-1:]]
        self.cluster.run_kobalt("snapshot", "create", f"source@{day}")
        self.cluster.run_kobalt(
            "volume", "export", f"source@{day}", self.directory / day, *since_option
        )
        self.contents[day] = bytes(contents)

    def restore_days(self, name, *days):
        for day in days:
            self.cluster.run_kobalt("volume", "import", self.directory / day, name)

    def check_base_refused(self, name, day):
        expected = self.cluster.export_contents(name)
        for flags in ((), ("--unverified-base",)):
            error = self.cluster.run_refused("volume", "import", self.directory / day, name, *flags)
            assert "differs from that base" in error
        check_contents(self.cluster, name, expected)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=4)


@pytest.fixture
def backups(cluster, tmp_path):
    return Backups(cluster, tmp_path)


def get_read_bytes(cluster):
    cluster.wait_until_healthy()
    return cluster.get_status()["counters"]["read_bytes"]


def test_skipped_delta_is_detected(cluster, backups):
    backups.restore_days("standby", "monday")
    backups.check_base_refused("standby", "wednesday")
    backups.restore_days("standby", "tuesday", "wednesday")
    check_contents(cluster, "standby@wednesday", backups.contents["wednesday"])


def test_write_to_a_standby_is_detected_until_it_is_rolled_back(cluster, backups):
    backups.restore_days("standby", "monday", "tuesday")
    for offset in (9 * MIB + BLOCK_BYTES, CHANGED_OFFSETS["wednesday"]):
        write_volume(cluster, "standby", offset, make_metadata_block())
        backups.check_base_refused("standby", "wednesday")
        cluster.run_kobalt("snapshot", "rollback", "standby@tuesday")
    backups.restore_days("standby", "wednesday")
    check_contents(cluster, "standby", backups.contents["wednesday"])


def test_snapshot_name_does_not_stand_for_content(cluster, backups):
    backups.restore_days("standby", "monday")
    cluster.run_kobalt("snapshot", "create", "standby@monday")
    backups.restore_days("standby", "tuesday")
    cluster.run_kobalt("snapshot", "rollback", "standby@monday")
    backups.check_base_refused("standby", "wednesday")
    cluster.run_kobalt("snapshot", "delete", "standby@tuesday")
    cluster.run_kobalt("snapshot", "create", "standby@tuesday")
    backups.check_base_refused("standby", "wednesday")


def test_delta_is_refused_before_writing_if_its_snapshot_cannot_be_taken(
    cluster, backups, tmp_path
):
    backups.restore_days("standby", "monday")
    client = (BIN_DIRECTORY / "kobalt", "--config", tmp_path / "client/kobalt.toml")
    cluster.run_kobalt("cluster", "invite", "client", tmp_path / "invitation")
    run_command(*client, "cluster", "join", tmp_path / "invitation")
    arguments = ("volume", "import", backups.directory / "tuesday", "standby")
    assert "role client" in get_error(run_command(*client, *arguments, check=False))
    for index in range(255):
        cluster.run_kobalt("snapshot", "create", f"standby@filler-{index}")
    assert "255 snapshots" in cluster.run_refused(*arguments)
    check_contents(cluster, "standby", backups.contents["monday"])


def test_unrelated_sparse_volume_is_refused(cluster, tmp_path):
    for index, name in enumerate(("source", "unrelated"), 1):
        cluster.create_volume(name, VOLUME_BYTES)
        write_volume(cluster, name, index * BLOCK_BYTES, random.randbytes(BLOCK_BYTES))
    cluster.run_kobalt("snapshot", "create", "source@first")
    write_volume(cluster, "source", MIB, random.randbytes(BLOCK_BYTES))
    cluster.run_kobalt("snapshot", "create", "source@second")
    cluster.run_kobalt("volume", "export", "source@second", tmp_path / "delta", "--since=first")
    assert "differs" in cluster.run_refused("volume", "import", tmp_path / "delta", "unrelated")


def test_delta_of_a_grown_and_flattened_clone_with_discards(cluster, backups):
    cluster.run_kobalt("volume", "clone", "source@monday", "clone")
    cluster.run_kobalt("snapshot", "create", "clone@first")
    cluster.run_kobalt("volume", "resize", "clone", "--size", 2 * VOLUME_BYTES)
    expected = bytearray(backups.contents["monday"] + bytes(VOLUME_BYTES))
    with open_volume(cluster, "clone") as handle:
        offset = VOLUME_BYTES - BLOCK_BYTES
        expected[offset : offset + 3 * MIB] = data = random.randbytes(3 * MIB)
        write_range(handle, offset, data)
        for offset in (MIB + BLOCK_BYTES, VOLUME_BYTES + MIB):
            handle.trim(8 * MIB, offset)
            expected[offset : offset + 8 * MIB] = bytes(8 * MIB)
    cluster.run_kobalt("snapshot", "create", "clone@second")
    cluster.run_kobalt("volume", "flatten", "clone")
    cluster.run_kobalt("snapshot", "create", "clone@third")

    cluster.kill_processes("server-1")
    cluster.run_kobalt("volume", "clone", "source@monday", "standby")
    cluster.run_kobalt("volume", "resize", "standby", "--size", 2 * VOLUME_BYTES)
    run_pipeline(
        cluster,
        "kobalt volume export clone@second - --since first | kobalt volume import - standby",
    )
    check_contents(cluster, "standby@second", expected)
    # This volume has no cached content id, so its whole content is compared with the derived id.
    import_contents(cluster, "copy", expected)
    run_pipeline(
        cluster, "kobalt volume export clone@third - --since second | kobalt volume import - copy"
    )
    check_contents(cluster, "copy@third", expected)


def test_chain_of_deltas_reads_only_the_changes(cluster, backups):
    backups.restore_days("standby", "monday", "tuesday")
    initial_read_bytes = get_read_bytes(cluster)
    run_pipeline(
        cluster,
        "kobalt volume export source@wednesday - --since tuesday | kobalt volume import - standby",
    )
    assert 0 < get_read_bytes(cluster) - initial_read_bytes < 32 * BLOCK_BYTES
    check_contents(cluster, "standby", backups.contents["wednesday"])


def test_killed_import_leaves_the_base_of_any_delta(cluster, backups, tmp_path):
    backups.restore_days("standby", "monday", "tuesday", "wednesday")
    for day in ("other", "thursday"):
        cluster.run_kobalt("snapshot", "rollback", "source@wednesday")
        data = random.randbytes(4 * MIB)
        write_volume(cluster, "source", 0, data)
        cluster.run_kobalt("snapshot", "create", f"source@{day}")
        cluster.run_kobalt("volume", "export", f"source@{day}", tmp_path / day, "--since=wednesday")
    expected = data + backups.contents["wednesday"][len(data) :]

    def get_written_bytes():
        return cluster.get_status()["counters"]["written_bytes"]

    cluster.wait_until_healthy()
    initial_written_bytes = get_written_bytes()
    cluster.run_kobalt("volume", "limit", "standby", "--bandwidth=512K")
    with start_transfer(cluster, "import", tmp_path / "thursday", "standby"):
        wait_until(lambda: get_written_bytes() >= initial_written_bytes + 3 * MIB, "it writes")
    release_volume(cluster, "standby")
    cluster.run_kobalt("volume", "limit", "standby", "--bandwidth=0")
    check_contents(cluster, "standby", backups.contents["wednesday"])
    backups.restore_days("standby", "other")
    check_contents(cluster, "standby", cluster.export_contents("source@other"))
    cluster.run_kobalt("snapshot", "rollback", "standby@wednesday")
    backups.restore_days("standby", "thursday")
    check_contents(cluster, "standby@thursday", expected)
    assert "already has" in cluster.run_refused(
        "volume", "import", tmp_path / "thursday", "standby"
    )


def test_truncated_or_altered_delta_changes_nothing(cluster, backups, tmp_path):
    backups.restore_days("standby", "monday")
    delta = (tmp_path / "tuesday").read_bytes()
    block = backups.contents["tuesday"][CHANGED_OFFSETS["tuesday"] :][:BLOCK_BYTES]
    path = tmp_path / "damaged"
    for damaged in (
        delta.replace(block, make_metadata_block()),
        delta[:-1],
        delta[:-48],
        delta[:100],
    ):
        path.write_bytes(damaged)
        assert "damaged at" in cluster.run_refused("volume", "import", path, "standby")
        process = run_pipeline(cluster, f"cat {path} | kobalt volume import - standby", check=False)
        assert (process.returncode, "damaged at" in process.stderr) == (1, True)
    check_contents(cluster, "standby", backups.contents["monday"])
    assert cluster.query_json("snapshot", "list", "standby") == []


def test_raw_image_that_starts_with_a_delta_file(cluster, backups, tmp_path):
    contents = (backups.directory / "tuesday").read_bytes().ljust(MIB, b"\1")
    path = tmp_path / "guest.raw"
    path.write_bytes(contents)
    for name in ("restored", "source"):
        assert "--raw" in cluster.run_refused("volume", "import", path, name)
    cluster.run_kobalt("volume", "import", path, "restored", "--raw")
    check_contents(cluster, "restored", contents)


@pytest.mark.parametrize(
    "server_count", [4, 9], ids=["without_commit_quorum", "with_commit_quorum"]
)
def test_standby_that_lost_data_is_no_longer_the_base(start_cluster, tmp_path, server_count):
    cluster = start_cluster(servers=server_count, disks=1, partitions=64)
    backups = Backups(cluster, tmp_path)
    backups.restore_days("standby", "monday", "tuesday")
    wiped_names = cluster.locate_replicas(3 * CHUNK_BYTES, "standby")
    cluster.kill_processes(*wiped_names)
    for name in wiped_names:
        wipe_disks(cluster.get_disk_paths(name))
    cluster.try_start_processes(*wiped_names, "--timeout=3s")
    cluster.wait_for_health("unavailable")
    cluster.accept_loss()
    backups.check_base_refused("standby", "wednesday")
