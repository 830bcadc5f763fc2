"""Access to the status page beyond loopback, in a network namespace without other interfaces."""

import contextlib
import ctypes
import os
import subprocess
from pathlib import Path

import pytest
from browser_support import select_texts, start_browser, wait_for_text
from dev_cluster import BIN_DIRECTORY, MIB, run_command, wait_until
from namespaced_cluster import create_namespaced_cluster

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")

HTTP_PORT = 8080
LOOKUP_PATHS = (
    "/volume.json?customer",
    "/usage.json?customer",
    "/gateways.json",
    "/held-volumes.json?gateway-1",
)


@pytest.fixture
def unstarted_cluster(tmp_path):
    with create_namespaced_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def cluster(start_cluster):
    """Its first monitor serves HTTP on every address, and a server is down."""
    cluster = start_cluster(servers=4, monitors=3)
    cluster.kill_processes("server-4")
    cluster.stop_processes("monitor-1")
    wait_until(cluster.get_status, "another monitor leads")
    address = cluster.read_config()["monitor_addresses"][0]
    options = (
        f"--config={cluster.config_path}",
        f"--address={address}",
        f"--http-address=0.0.0.0:{HTTP_PORT}",
    )
    with subprocess.Popen(
        [*cluster.enter_namespace, BIN_DIRECTORY / "kobalt-monitor", *options]
    ) as monitor:
        yield cluster
        monitor.kill()


def fetch_document(cluster, path, *options):
    """Returns the status code and the body."""
    url = f"http://127.0.0.1:{HTTP_PORT}{path}"
    command = ("curl", "--noproxy", "*", "--write-out", "%{http_code}", *options, url)
    output = run_command(*cluster.enter_namespace, *command).stdout
    return int(output[-3:]), output[:-3]


@contextlib.contextmanager
def enter_network_namespace(cluster):
    """Moves this thread, and the processes that it starts, into the cluster's namespace."""

    def set_namespace(file):
        assert ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0) == 0, ctypes.get_errno()

    with (
        Path("/proc/thread-self/ns/net").open() as original,
        Path(cluster.enter_namespace[1].removeprefix("--net=")).open() as target,
    ):
        set_namespace(target)
        try:
            yield
        finally:
            set_namespace(original)


def test_browser_uses_a_token_for_every_view(cluster):
    cluster.create_and_attach_volume(MIB, "customer")
    token = cluster.query_json("token", "create", "staff")["token"]
    bearer = ("--oauth2-bearer", token)
    wait_until(lambda: fetch_document(cluster, "/", *bearer)[0] == 200, "the token is valid")
    with enter_network_namespace(cluster), start_browser() as browser:
        url = f"http://anyone:{token}@127.0.0.1:{HTTP_PORT}/"
        browser.get(url + "#volume/customer")
        wait_for_text(browser, "#detail dl", "Used, with snapshots0 B")
        browser.get(url + "#search/Gateway")
        wait_for_text(browser, "#detail td", "gateway-1")

        cluster.run_kobalt("token", "revoke", "staff")
        wait_for_text(browser, "#notice", "The figures below are")
        assert select_texts(browser, "#health") == ["Unknown"]


def test_page_needs_a_token_and_the_metrics_do_not(cluster):
    address = cluster.create_and_attach_volume(MIB, "customer")
    token = cluster.query_json("token", "create", "staff")["token"]
    assert "already exists" in cluster.run_refused("token", "create", "staff")
    assert cluster.query_json("token", "list") == [{"name": "staff", "is_read_only": False}]
    bearer = ("--oauth2-bearer", token)
    wait_until(lambda: fetch_document(cluster, "/", *bearer)[0] == 200, "the token is valid")
    # Whichever of the two leads, it fails over.
    for name in ("monitor-2", "monitor-3"):
        cluster.kill_processes(name)
        wait_until(cluster.get_status, "a monitor leads")

    for path in ("/", "/status.json", "/volumes.json?c", *LOOKUP_PATHS):
        assert fetch_document(cluster, path)[0] == 401
        assert fetch_document(cluster, path, "--oauth2-bearer", token[::-1])[0] == 401
        assert fetch_document(cluster, path, "--user", f"anyone:{token}")[0] == 200
    assert fetch_document(cluster, "/metrics")[0] == 200
    _, matches = fetch_document(cluster, "/volumes.json?c", *bearer)
    assert "customer" in matches
    matches += "".join(fetch_document(cluster, path, *bearer)[1] for path in LOOKUP_PATHS)
    assert address.rsplit("/", 1)[1] not in matches

    cluster.run_kobalt("token", "revoke", "staff")
    wait_until(lambda: fetch_document(cluster, "/", *bearer)[0] == 401, "the token is revoked")
