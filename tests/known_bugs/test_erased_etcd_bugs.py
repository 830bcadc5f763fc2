"""Queries on an erased etcd."""

import shutil

from dev_cluster import wait_until
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug


@mark_known_bug("STATUS-65")
def test_erased_etcd_reports_no_empty_cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=0)
    cluster.kill_processes(*cluster.get_names("server", "monitor", "etcd"))
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1", "--timeout=5s")
    wait_until(
        lambda: "etcd was erased" in cluster.run_kobalt("volume", "list", check=False).stderr,
        "the monitor leads",
    )
    processes = [
        cluster.run_kobalt(*query, check=False)
        for query in (["status"], ["map", "show"], ["server", "list"])
    ]
    outputs = [process.stdout for process in processes if process.returncode == 0]
    check_symptom_absent(not outputs, f"queries report an empty cluster: {outputs}")
