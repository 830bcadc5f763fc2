"""SEC-39: a revocation reports the servers that lack it, and the audit log has each disclosure."""

from dev_cluster import MIB

OPTIONS = {"servers": 3, "disks": 1, "disk_size": "64M", "partitions": 1}


def test_revocation_fails_while_a_quorum_of_replicas_lacks_it(start_cluster):
    cluster = start_cluster(**OPTIONS | {"servers": 5}, restricted_gateways=True)
    cluster.create_and_attach_volume(MIB)
    cluster.wait_until_healthy()
    silent_names = cluster.locate_replicas(0)[:2]
    cluster.pause_processes(*silent_names)
    assert "may still serve it" in cluster.run_refused("gateway", "revoke", "gateway-1")
    cluster.resume_processes(*silent_names)
    cluster.wait_until_healthy()
    cluster.run_kobalt("gateway", "revoke", "gateway-1")


def test_exports_and_key_rotations_are_logged(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS, tls=True)
    cluster.create_volume("disk", MIB)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    cluster.export_contents("disk@first")
    (entry,) = cluster.query_json("log", "--volume", "disk", "--action", "volume.export")
    assert entry["target"] == "disk@first"
    assert "admin" in entry["actor"]

    cluster.run_kobalt("damage", "export-quarantine", tmp_path)
    for step in ("rotate", "distribute", "retire"):
        cluster.run_kobalt("credential", step)
    actions = [entry["action"] for entry in cluster.query_json("log")]
    assert {"damage.export-quarantine", "credential.distribute", "credential.retire"} <= {*actions}
