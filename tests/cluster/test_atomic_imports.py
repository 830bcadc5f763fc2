"""An import takes effect completely or not at all."""

import json
import subprocess

import pytest
from dev_cluster import MIB, run_command, wait_until
from test_upgrade import CURRENT, previous, restart_as, start_previous_cluster  # noqa: F401
from transfer_support import (
    check_contents,
    import_contents,
    release_volume,
    run_pipeline,
    start_transfer,
    wait_until_attached,
    write_volume,
)

DESCRIPTOR = '\r\n# Exported\r\nVERSION=1\r\nCreateType = "vmfs"\r\nRW 8 VMFS "a-flat.vmdk"\r\n'


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, monitors=1)


def export_delta(cluster, snapshot, contents):
    path = cluster.directory / f"{snapshot}.delta"
    cluster.run_kobalt("snapshot", "rollback", "vm@monday")
    write_volume(cluster, "vm", 0, contents)
    cluster.run_kobalt("snapshot", "create", f"vm@{snapshot}")
    cluster.run_kobalt("volume", "export", f"vm@{snapshot}", path, "--since", "monday")
    return path


@pytest.mark.parametrize("signal_method", ["terminate", "kill"])
def test_interrupted_delta_import_leaves_the_base(cluster, signal_method):
    def count_used_bytes():
        return cluster.query_json("volume", "info", "standby")["used_bytes"] or 0

    monday, tuesday, wednesday = (bytes([value]) * 16 * MIB for value in (1, 2, 3))
    import_contents(cluster, "vm", monday)
    import_contents(cluster, "standby", monday)
    cluster.run_kobalt("snapshot", "create", "vm@monday")
    path = export_delta(cluster, "tuesday", tuesday)
    cluster.run_kobalt("volume", "limit", "standby", "--bandwidth", "4M")
    with start_transfer(cluster, "import", path, "standby") as process:
        wait_until(lambda: count_used_bytes() > len(monday), "the import's first write")
        cluster.run_kobalt("volume", "limit", "standby", "--bandwidth", "64K")
        assert "is incomplete" in cluster.run_refused("snapshot", "create", "standby@mixture")
        getattr(process, signal_method)()
        assert process.wait() != 0
    release_volume(cluster, "standby")
    cluster.run_kobalt("volume", "limit", "standby", "--bandwidth", 0)
    check_contents(cluster, "standby", monday)
    assert cluster.query_json("snapshot", "list", "standby") == []

    cluster.run_kobalt("volume", "import", path, "standby")
    cluster.run_kobalt("snapshot", "rollback", "standby@monday")
    check_contents(cluster, "standby", monday)
    cluster.run_kobalt("volume", "import", export_delta(cluster, "wednesday", wednesday), "standby")
    check_contents(cluster, "standby@tuesday", tuesday)
    check_contents(cluster, "standby", wednesday)


def test_snapshot_of_the_base_does_not_block_the_deletion_of_its_volume(cluster):
    monday, tuesday = (bytes([value]) * MIB for value in (1, 2))
    for name in ("vm", "restored"):
        import_contents(cluster, name, monday)
    cluster.run_kobalt("snapshot", "create", "vm@monday")
    cluster.run_kobalt("volume", "import", export_delta(cluster, "tuesday", tuesday), "restored")
    assert "has snapshots" in cluster.run_refused("volume", "delete", "restored")
    cluster.run_kobalt("snapshot", "delete", "restored@tuesday")
    cluster.run_kobalt("volume", "clone", "restored@monday", "clone")
    assert "has snapshots" in cluster.run_refused("volume", "delete", "restored")
    cluster.run_kobalt("volume", "delete", "clone")
    cluster.attach_volume("restored@monday")
    assert "has snapshots" in cluster.run_refused("volume", "delete", "restored")
    cluster.run_kobalt("volume", "detach", "restored@monday")
    cluster.run_kobalt("volume", "delete", "restored")


def test_killed_raw_import_leaves_no_usable_volume(cluster):
    with start_transfer(cluster, "import", "-", "disk", stdin=subprocess.PIPE) as process:
        process.stdin.write(b"\1" * 8 * MIB)
        process.stdin.flush()
        wait_until_attached(cluster, "disk")
    assert "is incomplete" in cluster.run_refused("volume", "attach", "disk", "--force")
    holder = cluster.query_json("volume", "info", "disk")["holder"]
    cluster.run_kobalt("volume", "detach", "disk", "--force", "--gateway", holder)
    assert "is incomplete" in cluster.run_refused("volume", "attach", "disk", "--migrate")
    for command in ("volume attach disk", "snapshot create disk@part", "volume export disk -"):
        assert "is incomplete" in cluster.run_refused(*command.split())
    cluster.run_kobalt("volume", "delete", "disk")


def test_descriptors_are_refused_and_padding_is_reported(cluster):
    path = cluster.directory / "image"
    for encoding in ("utf-8", "utf-8-sig", "utf-16", "utf-16-be"):
        path.write_bytes(("# comment\n" * 100 + DESCRIPTOR).encode(encoding))
        assert "vmdk" in cluster.run_refused("volume", "import", path, "disk")
    path.write_bytes(bytes(512) + DESCRIPTOR.encode())
    assert "padded" in cluster.run_kobalt("volume", "import", path, "disk").stderr


@pytest.mark.parametrize("source", ["file", "pipe"])
def test_padding_moves_the_backup_gpt(cluster, source):
    def read_partitions(image_path):
        return json.loads(run_command("sfdisk", "--json", image_path).stdout)["partitiontable"]

    path, copy_path = cluster.directory / "image", cluster.directory / "copy"
    path.write_bytes(b"\7" * (8 * MIB + 33 * 512))
    run_command("sh", "-c", f"printf 'label: gpt\\n,4M\\n' | sfdisk --quiet {path}")
    argument = path if source == "file" else f"- < <(cat {path})"
    assert "GPT was moved" in run_pipeline(cluster, f"kobalt volume import {argument} disk").stderr
    cluster.run_kobalt("volume", "export", "disk", copy_path)
    assert run_command("sfdisk", "--verify", copy_path).stderr == ""
    original, copy = read_partitions(path), read_partitions(copy_path)
    assert (copy["id"], copy["lastlba"]) == (original["id"], original["lastlba"] + 7)
    assert copy_path.read_bytes()[1024 : 8 * MIB] == path.read_bytes()[1024 : 8 * MIB]


@pytest.mark.parametrize("signal_method", ["terminate", "kill"])
def test_delta_import_is_atomic_before_finalization(start_previous_cluster, signal_method):  # noqa: F811
    def count_used_bytes():
        return cluster.query_json("volume", "info", "standby")["used_bytes"] or 0

    cluster = start_previous_cluster(servers=3, monitors=1)
    cluster.program = [CURRENT]
    restart_as(CURRENT, cluster, "monitor-1")
    monday, tuesday = (bytes([value]) * 16 * MIB for value in (1, 2))
    import_contents(cluster, "vm", monday)
    import_contents(cluster, "standby", monday)
    cluster.run_kobalt("snapshot", "create", "vm@monday")
    path = export_delta(cluster, "tuesday", tuesday)
    cluster.run_kobalt("volume", "limit", "standby", "--bandwidth", "4M")
    with start_transfer(cluster, "import", path, "standby") as process:
        wait_until(lambda: count_used_bytes() > len(monday), "the import's first write")
        cluster.run_kobalt("volume", "limit", "standby", "--bandwidth", "64K")
        getattr(process, signal_method)()
        assert process.wait() != 0
    cluster.run_kobalt("volume", "limit", "standby", "--bandwidth", 0)
    if signal_method == "kill":
        holder = cluster.query_json("volume", "info", "standby")["holder"]
        cluster.run_kobalt("volume", "detach", "standby", "--force", "--gateway", holder)
        for command in ("volume attach standby", "snapshot create standby@mixture"):
            assert "is incomplete" in cluster.run_refused(*command.split())
        check_contents(cluster, "standby@kobalt-incomplete-import", monday)
    else:
        check_contents(cluster, "standby", monday)

    cluster.run_kobalt("volume", "import", path, "standby")
    snapshots = cluster.query_json("snapshot", "list", "standby")
    assert [snapshot["name"] for snapshot in snapshots] == ["tuesday"]
    check_contents(cluster, "standby", tuesday)
