"""Clones of volumes, and the deletion of snapshots and volumes that have clones."""

import random

from dev_cluster import MIB, wait_until
from transfer_support import check_contents, import_contents
from verified_load import connect_nbd, write_range


def list_names(cluster, *arguments):
    return [item["name"] for item in cluster.query_json(*arguments)]


def test_deleted_origins_are_hidden_until_their_last_clone_is_gone(start_cluster):
    cluster = start_cluster(servers=3)
    contents = random.randbytes(MIB)
    import_contents(cluster, "template", contents)
    for name in ("first", "second"):
        cluster.run_kobalt("snapshot", "create", f"template@{name}")
        cluster.run_kobalt("volume", "clone", f"template@{name}", name)

    cluster.run_kobalt("snapshot", "delete", "template@first", "--defer")
    assert list_names(cluster, "snapshot", "list", "template") == ["second"]
    cluster.run_kobalt("snapshot", "create", "template@first")
    assert "not a clone of" in cluster.run_refused(
        "volume", "clone", "template@first", "first", "--may-exist"
    )
    assert "has snapshots" in cluster.run_refused("volume", "delete", "template", "--defer")
    cluster.run_kobalt("snapshot", "delete", "template@first")
    assert "has snapshots" in cluster.run_refused("volume", "delete", "template")
    cluster.run_kobalt("volume", "delete", "template", "--defer")

    assert list_names(cluster, "volume", "list") == ["first", "second"]
    assert list_names(cluster, "volume", "list", "--trashed") == []
    (hidden_name,) = list_names(cluster, "volume", "list", "--hidden")
    assert hidden_name in cluster.run_kobalt("volume", "list", "--hidden").stdout
    for command in ("restore", "purge"):
        cluster.run_refused("volume", command, hidden_name)
    import_contents(cluster, "template", random.randbytes(MIB))
    check_contents(cluster, "first", contents)

    cluster.run_kobalt("volume", "delete", "first")
    cluster.run_kobalt("volume", "flatten", "second")
    wait_until(lambda: not list_names(cluster, "volume", "list", "--hidden"), "the release")
    check_contents(cluster, "second", contents)


def test_attached_volume_is_cloned_in_one_step(start_cluster):
    cluster = start_cluster(servers=3)
    contents = random.randbytes(MIB)
    cluster.run_kobalt("volume", "create", "disk", "--size", str(MIB))
    handle = connect_nbd(cluster.attach_volume("disk"))
    write_range(handle, 0, contents)
    for _ in range(2):
        cluster.run_kobalt("volume", "clone", "disk", "copy", "--may-exist")
        write_range(handle, 0, random.randbytes(MIB))
    check_contents(cluster, "copy", contents)

    disk = cluster.query_json("volume", "info", "disk")
    assert (disk["snapshot_count"], disk["hidden_snapshot_count"]) == (0, 1)
    cluster.run_kobalt("volume", "delete", "copy")
    wait_until(
        lambda: cluster.query_json("volume", "info", "disk")["hidden_snapshot_count"] == 0,
        "the release",
    )
