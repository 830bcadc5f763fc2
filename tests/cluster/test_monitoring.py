"""Prometheus metrics, alert rules and `kobalt top`."""

import errno
import http
import json
import os
import pty
import re
import time

import nbd
from dev_cluster import (
    BLOCK_BYTES,
    MIB,
    REPOSITORY_DIRECTORY,
    STALL_SECONDS,
    TIMEOUT_SECONDS,
    run_command,
    wait_until,
)
from monitoring_support import fetch_document, scrape_metrics
from verified_load import NEW_BLOCK, connect_nbd, get_errno, is_completed, start_write, write_range

RULES_DIRECTORY = REPOSITORY_DIRECTORY / "packaging/prometheus"


def test_alert_rules_pass_their_tests():
    run_command("promtool", "check", "rules", RULES_DIRECTORY / "kobalt.rules.yml")
    run_command("promtool", "test", "rules", RULES_DIRECTORY / "kobalt.rules.test.yml")


def test_every_process_exports_metrics(start_cluster):
    cluster = start_cluster(servers=4, monitors=3, server_argument='--rack=a"\\b')
    handle = nbd.NBD()
    handle.connect_uri(cluster.create_and_attach_volume(16 * MIB))
    for index in range(10):
        handle.pwrite(b"x" * BLOCK_BYTES, index * BLOCK_BYTES)
    handle.pread(8 * MIB, 0)

    gateway = scrape_metrics(cluster, "gateway-1")
    assert gateway['kobalt_volume_operations_total{volume="disk",operation="write"}'] == 10
    assert gateway['kobalt_volume_bytes_total{volume="disk",operation="read"}'] == 8 * MIB
    assert gateway['kobalt_client_latency_seconds_count{operation="read"}'] == 1
    servers = cluster.get_names("server")
    series = 'kobalt_server_latency_seconds_count{operation="write"}'
    wait_until(
        lambda: sum(scrape_metrics(cluster, name)[series] for name in servers) >= 20,
        "the servers count a quorum of each write",
    )

    cluster.run_kobalt("server", "maintenance", "on", "4")
    cluster.kill_processes("server-4")
    series = 'kobalt_cluster_server_up{server="4",host="host-4",rack="a\\"\\\\b"}'
    monitors = cluster.get_names("monitor")
    wait_until(
        lambda: all(scrape_metrics(cluster, name).get(series) == 0 for name in monitors),
        "every monitor reports server 4 as down",
    )
    series = "kobalt_monitor_leader"
    wait_until(
        lambda: sum(scrape_metrics(cluster, name)[series] for name in monitors) == 1,
        "one monitor leads",
    )

    names = ("gateway-1", "server-1", "monitor-1")
    exported = "".join(fetch_document(cluster, name, "/metrics")[1] for name in names)
    rules = (RULES_DIRECTORY / "kobalt.rules.yml").read_text()
    rules += str(json.loads((RULES_DIRECTORY / "../grafana/kobalt.dashboard.json").read_text()))
    pattern = re.compile(r"\bkobalt_\w+\b(?!\*)")
    assert set(pattern.findall(rules)) - set(pattern.findall(exported)) == set()


def test_waiting_requests_are_named_with_their_volume_and_gateway(start_cluster):
    cluster = start_cluster()
    cluster.create_and_attach_volume(MIB, name="idle")
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    stopped_names = cluster.locate_replicas(0)[:2]
    cluster.kill_processes(*stopped_names)
    cookie = start_write(handle, 0, NEW_BLOCK)
    cluster.wait_for_problem("volume disk on gateway-1 has a request that has waited")
    # A running server could be refused for another reason, the commit quorum.
    stopped_id = stopped_names[0].removeprefix("server-")
    assert "has waited" in cluster.run_refused("server", "ok-to-stop", stopped_id)
    status = cluster.get_status()
    assert status["stalled_volumes"] == ["disk"]
    assert status["waiting_requests"][0]["holder"] == "gateway-1"
    wait_until(
        lambda: scrape_metrics(cluster, "monitor-1").get("kobalt_cluster_stalled_volumes") == 1,
        "the metrics count the volume",
    )

    cluster.start_processes(*stopped_names)
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    wait_until(lambda: not cluster.get_status()["findings"], "the problem leaves the status")


def test_dead_etcd_member_monitor_and_gateway_are_named(start_cluster):
    cluster = start_cluster(servers=4, monitors=3)
    cluster.create_and_attach_volume(MIB)
    cluster.kill_processes("etcd-2", "monitor-3", "gateway-1")
    config = cluster.read_config()
    expected = {
        ("etcd_down", f"etcd member {config['etcd_endpoints'][1]}"),
        ("monitor_down", f"monitor {config['monitor_addresses'][2]}"),
        ("gateway_down", "gateway gateway-1"),
    }

    def list_causes():
        return {
            (each["kind"], each["subject"]) for each in cluster.query_json("status")["findings"]
        }

    wait_until(lambda: list_causes() == expected, "status names the three processes")
    assert cluster.get_status()["health"] == "degraded"
    # Every process of a development cluster is on the same machine.
    assert "etcd member is down" in cluster.run_refused("server", "ok-to-stop", "1")

    cluster.start_processes()
    wait_until(lambda: not list_causes(), "the problems leave the status")
    cluster.run_kobalt("server", "ok-to-stop", "1")


def test_every_problem_is_a_finding_and_health_is_the_worst_severity(start_cluster):
    cluster = start_cluster(servers=3)
    for name, health, kind in (
        ("server-1", "degraded", "partitions_degraded"),
        ("server-2", "unavailable", "partitions_stalled"),
    ):
        cluster.kill_processes(name)
        subject = name.replace("-", " ")
        cluster.wait_for_problem(f"{subject} is down")
        status = cluster.get_status()
        findings = status["findings"]
        assert [each["text"] for each in findings] == status["problems"]
        causes = {(each["kind"], each["subject"]) for each in findings}
        assert causes >= {("server_down", subject), (kind, "the cluster")}
        assert all(each["remedy"] for each in findings)
        severities = [each["severity"] for each in findings]
        worst_severity = max(severities, key=["notice", "degraded", "unavailable"].index)
        assert status["health"] == worst_severity == health
    assert cluster.run_kobalt("status").stdout.count("server_down: Start the server") == 1
    series = 'kobalt_cluster_findings{kind="server_down",subject="server 2"}'
    wait_until(lambda: series in scrape_metrics(cluster, "monitor-1"), "the metrics name server 2")


def test_errors_of_a_fenced_guest_are_counted(start_cluster):
    cluster = start_cluster(servers=3, gateways=2)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(handle, 0, NEW_BLOCK)
    cluster.attach_volume("disk", "--gateway", "gateway-2", "--force")
    # By then the gateway has learned of the fence, and passes no request to the volume.
    time.sleep(STALL_SECONDS)
    assert get_errno(write_range, handle, 0, NEW_BLOCK) == errno.EIO
    wait_until(
        lambda: scrape_metrics(cluster, "gateway-1")["kobalt_client_errors_total"] == 1,
        "kobalt_client_errors_total=1",
    )


def test_foreign_host_header_is_refused(start_cluster):
    cluster = start_cluster(servers=3)
    for path in ("/", "/status.json", "/metrics"):
        status, _ = fetch_document(cluster, "monitor-1", path, {"Host": "other.example"})
        assert status == http.HTTPStatus.FORBIDDEN


def test_top_shows_busy_volume_and_slow_server(start_cluster, start_load):
    cluster = start_cluster(servers=3, server_argument="--throttle-disks")
    for path in cluster.get_disk_paths("server-2"):
        path.with_name(path.name + ".throttle").write_text("0 100000")
    cluster.create_and_attach_volume(16 * MIB, name="idle")
    start_load(cluster.create_and_attach_volume(16 * MIB, name="busy"))

    def has_expected_rows():
        top = cluster.query_json("top", "--limit", "2")
        return (
            [volume["name"] for volume in top["volumes"]] == ["busy"]
            and top["volumes"][0]["rates"]["write_iops"] > 0
            and top["write_latency"]["p99_nanoseconds"] > 0
            and len(top["servers"]) == 2
            and top["servers"][0]["id"] == 2
            and top["servers"][0]["latency"]["p99_nanoseconds"] >= 100e6
            and top["servers"][0]["mean_round_trip_nanoseconds"] >= 100e6
        )

    wait_until(has_expected_rows, "top lists the busy volume, and server 2 first")
    assert "ROUND TRIP" in cluster.run_kobalt("top").stdout


def test_top_refreshes_on_terminal(start_cluster):
    cluster = start_cluster(servers=3)
    reader, terminal = pty.openpty()
    with cluster.start_kobalt("top", stdout=terminal) as process, os.fdopen(reader) as screen:
        os.close(terminal)
        frames = (line for line in screen if line.startswith("\x1b[H"))
        headlines = [next(frames), next(frames)]
        process.terminate()
    assert all("3 of 3 servers up" in headline for headline in headlines)
