"""Steps that the tests of encrypted disks share."""

from dev_cluster import MIB
from disk_steps import list_disks

MARKER = b"rows-of-a-guest-"
MARKED_CONTENTS = MARKER * (16 * MIB // len(MARKER))
FIXTURE_CONTENTS = MARKER * 1024


def create_marked_volume(cluster, name="marked"):
    path = cluster.directory / "marked.raw"
    path.write_bytes(MARKED_CONTENTS)
    cluster.run_kobalt("volume", "import", path, name)
    cluster.wait_until_healthy()


def check_marked_volume(cluster):
    cluster.check_replicas_identical()
    is_intact = cluster.export_contents("marked") == MARKED_CONTENTS
    assert is_intact


def list_revealing_disks(cluster):
    return [path for path in list_disks(cluster) if MARKER in path.read_bytes()]


def get_key_directory(cluster, server_id):
    cluster_id = cluster.read_config()["cluster_id"]
    return cluster.credential_directory / f"disk-keys-{cluster_id}-{server_id}"
