#!/usr/bin/python3
"""Writes the fixture of encrypted disks and their key files. Usage: SCRIPT ARCHIVE"""

import sys
import tempfile
from pathlib import Path

from dev_cluster import DevCluster
from encryption_steps import FIXTURE_CONTENTS
from format_fixture import CLUSTER_OPTIONS, SERVER_NAMES, save_fixture

with tempfile.TemporaryDirectory() as directory_name:
    cluster = DevCluster(Path(directory_name) / "cluster")
    try:
        cluster.create_cluster(encrypt=True, **CLUSTER_OPTIONS)
        image_path = cluster.directory / "image.raw"
        image_path.write_bytes(FIXTURE_CONTENTS)
        cluster.run_kobalt("volume", "import", image_path, "base")
        cluster.wait_until_healthy()
        cluster.kill_processes("gateway-1", "monitor-1", *SERVER_NAMES)
        (cluster.directory / "changes.delta").touch()
        save_fixture(cluster, {}, Path(sys.argv[1]).resolve())
    finally:
        cluster.destroy_cluster()
