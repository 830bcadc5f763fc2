"""docs/operate/operations.md: "A monitor is dead" and "etcd is lost", without several monitors."""

import contextlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until
from monitoring_support import fetch_document, scrape_metrics
from test_deployment import Deployment


@pytest.fixture
def deployment(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Deployment(tmp_path, stack)


def start_monitors_and_server(deployment, monitor_count):
    """Returns the monitors' processes by their numbers, once the volume `disk` exists."""
    deployment.initialize_cluster(monitor_count)
    monitors = {number: deployment.start_monitor(number) for number in range(1, monitor_count + 1)}
    deployment.start_server(1)
    wait_until(lambda: deployment.query_json("server", "list"), "the server registers")
    deployment.run_kobalt("admin", "volume", "create", "disk", "--size=8M")
    wait_until(lambda: not deployment.query_json("status")["down_monitors"], "all are up")
    return monitors


def has_volume(deployment):
    return deployment.run_kobalt("admin", "volume", "info", "disk", check=False).returncode == 0


def test_two_dead_monitors_of_five_are_replaced(deployment):
    monitors = start_monitors_and_server(deployment, 5)
    for number in (4, 5):
        deployment.destroy_monitor(number, monitors[number])
    for number in (4, 5):
        deployment.start_monitor(number)
    for number in (1, 2):
        deployment.destroy_monitor(number, monitors[number])
    wait_until(lambda: has_volume(deployment), "monitors 3, 4 and 5 form a majority")


def join_without_starting(deployment, number, check=True):
    machine = f"monitor-{number}"
    arguments = ("--address", deployment.get_address(number))
    arguments += ("--etcd-directory", deployment.directory / machine / "etcd")
    return deployment.join_machine(machine, "monitor", *arguments, check=check)


def test_member_that_never_started_does_not_block_a_join(deployment):
    monitors = start_monitors_and_server(deployment, 5)
    for number in (4, 5):
        deployment.destroy_monitor(number, monitors[number])
    join_without_starting(deployment, 4)
    assert f"{deployment.get_address(4)}:" in join_without_starting(deployment, 5).stderr


def test_join_keeps_a_running_member_that_its_invitation_lacks(deployment):
    monitors = start_monitors_and_server(deployment, 3)
    config_path = deployment.directory / "admin" / "kobalt.toml"
    old_prefix, new_prefix = (f"{deployment.get_address(number)}:" for number in (3, 4))
    config_path.write_text(config_path.read_text().replace(old_prefix, new_prefix))
    join = join_without_starting(deployment, 4, check=False)
    assert "lacks the running etcd member" in join.stderr
    assert monitors[3]["kobalt-etcd"].poll() is None


def test_recover_on_a_current_etcd_removes_a_member_that_never_started(deployment):
    monitors = start_monitors_and_server(deployment, 3)
    deployment.destroy_monitor(3, monitors[3])
    services = json.loads(join_without_starting(deployment, 3).stdout)["services"]
    deployment.run_kobalt("admin", "cluster", "recover", f"--timeout={TIMEOUT_SECONDS}s")
    (command,) = (service["command"] for service in services if service["unit"] == "kobalt-etcd")
    etcd = deployment.start_process(command, deployment.directory / "late-etcd.log")
    assert etcd.wait(TIMEOUT_SECONDS) != 0


def recreate_etcd_without_monitor_3(deployment, reuses_token=False):
    """Returns the ended processes of the former monitors. Monitor 3 keeps its data."""
    monitors = start_monitors_and_server(deployment, 3)
    if reuses_token:
        invitation = json.loads((deployment.directory / "monitor-1.invitation").read_text())
        token_path = deployment.directory / "admin" / "credentials" / "etcd-token"
        token_path.touch(mode=0o600)
        token_path.write_text(invitation["etcd_token"])
    for process in monitors[3].values():
        process.kill()
        process.wait()
    for number in (1, 2):
        deployment.destroy_monitor(number, monitors[number])
    for number in (1, 2):
        deployment.start_monitor(number)
    return monitors


def test_old_etcd_member_is_refused_before_the_recovery(deployment):
    monitors = recreate_etcd_without_monitor_3(deployment)
    wait_until(
        lambda: "wiped" in deployment.run_kobalt("admin", "status", check=False).stderr,
        "the new etcd serves",
    )
    log_path = deployment.directory / "old-etcd.log"
    old_etcd = deployment.start_process(monitors[3]["kobalt-etcd"].args, log_path)
    wait_until(lambda: "cluster ID mismatch" in log_path.read_text(), "the old member is refused")
    deployment.run_kobalt("admin", "cluster", "recover", f"--timeout={TIMEOUT_SECONDS}s")
    deployment.destroy_monitor(3, {"kobalt-etcd": old_etcd})
    deployment.start_monitor(3)
    wait_until(lambda: has_volume(deployment), "the catalog is kept")
    wait_until(lambda: not deployment.query_json("status")["down_monitors"], "all are up")


def test_recover_spares_a_monitor_that_is_joining(deployment):
    recreate_etcd_without_monitor_3(deployment)
    shutil.rmtree(deployment.directory / "monitor-3")
    services = json.loads(join_without_starting(deployment, 3).stdout)["services"]
    with ThreadPoolExecutor() as executor:
        arguments = ("admin", "cluster", "recover", f"--timeout={TIMEOUT_SECONDS}s")
        recovery = executor.submit(deployment.run_kobalt, *arguments)
        wait_until(lambda: has_volume(deployment), "the catalog is recovered")
        for service in services:
            deployment.start_process(service["command"], deployment.directory / "late.log")
        assert "Monitor" not in recovery.result().stderr
    wait_until(lambda: not deployment.query_json("status")["down_monitors"], "all are up")


def test_etcd_member_that_missed_a_recovery_is_refused(deployment):
    monitors = recreate_etcd_without_monitor_3(deployment, reuses_token=True)
    recovery = deployment.run_kobalt("admin", "cluster", "recover", f"--timeout={TIMEOUT_SECONDS}s")
    assert f"{deployment.get_address(3)}:7400 is down" in recovery.stderr

    log_path = deployment.directory / "old-etcd.log"
    deployment.start_process(monitors[3]["kobalt-etcd"].args, log_path).wait(TIMEOUT_SECONDS)
    assert "permanently removed" in log_path.read_text()
    deployment.destroy_monitor(3, monitors[3])
    deployment.start_monitor(3)
    wait_until(lambda: has_volume(deployment), "the catalog is kept")


def test_erased_etcd_does_not_deny_a_volume(start_cluster):
    cluster = start_cluster(servers=3)
    cluster.create_volume("disk", 8 * MIB)
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "monitor-1")
    cluster.wait_for_status_error("etcd holds no cluster")
    for command in ("volume info disk", "volume list", "volume delete disk --if-exists"):
        assert "etcd was erased" in cluster.run_refused(*command.split()), command
    # STATUS-65.
    for command in ("map show", "server list", "gateway list", "top"):
        assert "etcd holds no cluster" in cluster.run_refused(*command.split()), command


def test_erased_etcd_is_not_shown_as_a_stall(start_cluster):
    cluster = start_cluster(servers=3)
    cluster.create_volume("disk", 8 * MIB)
    cluster.stop_processes("etcd-1")
    shutil.rmtree(cluster.directory / "etcd-1")
    cluster.try_start_processes("etcd-1", "--timeout=3s")
    cluster.wait_for_status_error("cluster recover")
    assert "cluster recover" in cluster.run_refused("top")
    wait_until(
        lambda: "cluster recover" in fetch_document(cluster, "monitor-1", "/status.json")[1],
        "the status page names the remedy",
    )
    assert scrape_metrics(cluster, "monitor-1")["kobalt_monitor_leader"] == 0
