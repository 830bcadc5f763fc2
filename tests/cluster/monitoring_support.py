"""What the tests of the status, the metrics and the daily work share."""

import contextlib
import http.client
import re
import subprocess
from pathlib import Path

from dev_cluster import KIB


def fetch_document(cluster, name, path, headers=None):
    """Returns the status and the body."""
    connection = http.client.HTTPConnection(cluster.list_processes()[name]["http_address"])
    connection.request("GET", path, headers=headers or {})
    response = connection.getresponse()
    return response.status, response.read().decode()


def scrape_metrics(cluster, name):
    """Returns the value of each series, after promtool has accepted them."""
    status, text = fetch_document(cluster, name, "/metrics")
    assert status == http.HTTPStatus.OK
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    samples = [line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")]
    return {series: float(value) for series, value in samples}


@contextlib.contextmanager
def fail_over(cluster):
    """Kills the leading monitor, and starts it again afterwards. Yields its address."""
    name = cluster.find_leader_name()
    cluster.kill_processes(name)
    try:
        yield cluster.list_processes()[name]["address"]
    finally:
        cluster.start_processes(name)


def read_memory_bytes(pid, field):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * KIB
