"""Planned restarts."""

import time

from dev_cluster import MIB, wait_until

VOLUME_BYTES = 32 * MIB


def test_racks_restart_under_load_without_a_rebuild(start_cluster, start_load):
    cluster = start_cluster(racks=3, rebuild_delay="1s")
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    partitions = cluster.query_json("map", "show")["partitions"]
    servers = cluster.list_servers()
    racks = sorted({server["rack"] for server in servers.values()})
    for rack, other_rack in zip(racks, [*racks[1:], racks[0]], strict=True):
        names = [name for name, server in servers.items() if server["rack"] == rack]
        cluster.run_kobalt("server", "ok-to-stop", "--rack", rack)
        cluster.run_kobalt("server", "maintenance", "on", "--rack", rack)
        cluster.stop_processes(*names)
        wait_until(
            lambda name=names[0]: cluster.list_servers()[name]["silent_milliseconds"] > 4000,
            "the rebuild delay has passed",
        )
        assert cluster.run_refused("server", "ok-to-stop", "--rack", other_rack)
        load.wait_for_progress()
        cluster.start_processes(*names)
        cluster.run_kobalt("server", "maintenance", "off", "--rack", rack)
        cluster.wait_until_healthy()
    assert cluster.query_json("map", "show")["partitions"] == partitions
    load.finish_and_verify()


def test_server_gets_a_rebuild_delay_when_its_maintenance_ends(start_cluster):
    delay_seconds = 10
    cluster = start_cluster(servers=4, disks=1, partitions=16, rebuild_delay=f"{delay_seconds}s")
    cluster.run_kobalt("server", "maintenance", "on", 1)
    cluster.kill_processes("server-1")
    time.sleep(delay_seconds + 5)
    start_time = time.monotonic()
    cluster.run_kobalt("server", "maintenance", "off", 1)
    cluster.wait_until_replaced("server-1")
    assert time.monotonic() - start_time > delay_seconds - 1


def test_running_server_in_maintenance_is_named_and_counts_as_stopped(start_cluster):
    cluster = start_cluster(servers=4, disks=1, partitions=16)
    cluster.run_kobalt("server", "maintenance", "on", 1)
    cluster.wait_until_healthy()
    findings = cluster.query_json("status")["findings"]
    assert [each["subject"] for each in findings if each["kind"] == "maintenance"] == ["server 1"]
    assert "kobalt server maintenance off 1" in cluster.run_kobalt("status").stdout
    cluster.run_kobalt("server", "ok-to-stop", 1)
    assert "in maintenance" in cluster.run_refused("server", "ok-to-stop", 2)
    cluster.run_kobalt("server", "maintenance", "off", 1)
    cluster.run_kobalt("server", "ok-to-stop", 2)
    assert "maintenance" not in cluster.run_kobalt("status").stdout
