"""docs/operate/sites.md: placement over sites and two racks, labelling, and the loss of a site."""

import collections
import random

import pytest
from dev_cluster import (
    BIN_DIRECTORY,
    BLOCK_BYTES,
    CHUNK_BYTES,
    MIB,
    get_error,
    run_command,
    wait_until,
)
from verified_load import OLD_BLOCK, connect_nbd, read_range, write_range

VOLUME_BYTES = 32 * MIB


def get_findings(cluster, kind):
    return [entry for entry in cluster.get_status().get("findings", []) if entry["kind"] == kind]


def count_spans(cluster_map, label):
    """Counts the partitions by the number of sites or racks that they span."""
    labels = {server["id"]: server[label] for server in cluster_map["servers"]}
    return collections.Counter(
        len({labels[server_id] for server_id in row}) for row in cluster_map["partitions"]
    )


def list_site_processes(cluster, site, *roles):
    processes = cluster.list_processes()
    return [name for name in cluster.get_names(*roles) if processes[name]["site"] == site]


def sum_counter(cluster, counter, names):
    servers = cluster.list_servers()
    return sum(servers[name]["counters"][counter] for name in names)


def test_cluster_serves_without_site_which_then_copies_what_it_missed(start_cluster, start_load):
    cluster = start_cluster(sites=3, monitors=3, partitions=256, rebuild_delay="3s")
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster_map = cluster.query_json("map", "show")
    assert count_spans(cluster_map, "site") == {3: 256}
    assert not get_findings(cluster, "critical_domain")
    site = cluster.list_processes()[cluster.find_leader_name()]["site"]
    names = list_site_processes(cluster, site, "etcd", "monitor", "server")
    assert len(names) == 4

    cluster.kill_processes(*names)
    load.wait_for_progress()
    cluster.wait_for_problem(f"no rebuild starts: every server of site {site} is down")
    assert [entry["subject"] for entry in get_findings(cluster, "site_down")] == [f"site {site}"]
    handle = connect_nbd(cluster.create_and_attach_volume(MIB, "new"))
    write_range(handle, 0, OLD_BLOCK)
    assert read_range(handle, 0, BLOCK_BYTES) == OLD_BLOCK
    other_site = "site-1" if site != "site-1" else "site-2"
    assert "stall" in cluster.run_refused("server", "ok-to-stop", "--site", other_site)
    load.finish_and_verify()
    cluster.start_processes(*names)
    cluster.check_replicas_identical()

    # Without the load, the missed bytes are known.
    cluster.kill_processes(*names)
    offsets = random.sample(range(0, VOLUME_BYTES, BLOCK_BYTES), 256)
    missed_bytes = load.overwrite_blocks(offsets)
    cluster.wait_for_problem("no rebuild starts")
    cluster.start_processes(*names)
    cluster.wait_until_healthy()
    server_names = list_site_processes(cluster, site, "server")
    wait_until(
        lambda: sum_counter(cluster, "repair_transferred_bytes", server_names) >= missed_bytes,
        "the site reports its transfers",
    )
    assert sum_counter(cluster, "repair_transferred_bytes", server_names) < 2 * missed_bytes
    assert cluster.query_json("map", "show")["partitions"] == cluster_map["partitions"]
    load.verify_volume()


def test_site_that_is_lost_for_good_is_rebuilt_in_the_other_two(start_cluster, start_load):
    cluster = start_cluster(sites=3, partitions=64)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.kill_processes(*list_site_processes(cluster, "site-3", "server"))
    wait_until(lambda: get_findings(cluster, "site_down"), "status reports the site")
    assert cluster.query_json("server", "remove", "--site", "site-3")["ids"] == [3, 6]
    wait_until(lambda: len(cluster.list_servers()) == 4, "the site leaves the map")
    load.finish_and_verify()
    cluster.check_replicas_identical()
    assert count_spans(cluster.query_json("map", "show"), "site") == {2: 64}


def test_second_site_has_all_data_after_the_first_is_lost(start_cluster, start_load):
    cluster = start_cluster(servers=8, sites=2, disks=1, partitions=64)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    load.stop_workers()
    cluster.wait_until_healthy()
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.kill_processes(*list_site_processes(cluster, "site-1", "server"))
    wait_until(lambda: get_findings(cluster, "no_commit_quorum"), "half of the voters are missing")
    cluster.accept_loss()
    assert cluster.export_contents("disk") == load.contents


@pytest.mark.parametrize("label", ["site", "rack"])
def test_two_domains_share_every_partition_and_status_names_the_risk(start_cluster, label):
    cluster = start_cluster(servers=8, disks=1, partitions=1024, **{f"{label}s": 2})
    assert count_spans(cluster.query_json("map", "show"), label) == {2: 1024}
    (finding,) = get_findings(cluster, "critical_domain")
    assert finding["subject"].startswith(f"{label} {label}-")
    assert f"three {label}s" in finding["text"]
    assert "every copy" not in finding["text"]
    assert "stall" in cluster.run_refused("server", "ok-to-stop", f"--{label}", f"{label}-1")


def test_labelling_moves_the_minimum_once_every_server_has_a_site(start_cluster, start_load):
    cluster = start_cluster(partitions=256)
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    before = cluster.query_json("map", "show")["partitions"]
    cluster.set_dev_setting("site_count", 3)
    for name in cluster.get_names("server"):
        cluster.wait_until_healthy()
        assert cluster.query_json("map", "show")["partitions"] == before
        assert bool(get_findings(cluster, "missing_site")) == (name != "server-1")
        cluster.stop_processes(name)
        cluster.start_processes(name)
    cluster.wait_until_healthy()
    load.finish_and_verify()
    after = cluster.query_json("map", "show")
    assert count_spans(after, "site") == {3: 256}
    spans = count_spans(after | {"partitions": before}, "site")
    rows = zip(before, after["partitions"], strict=True)
    assert sum(len(set(new) - set(old)) for old, new in rows) == spans[2] + 2 * spans[1]
    assert not get_findings(cluster, "missing_site") + get_findings(cluster, "critical_domain")


def test_reads_prefer_the_site_of_the_gateway(start_cluster):
    cluster = start_cluster(sites=3, gateways=2, partitions=256)
    cluster.create_volume("disk", 16 * CHUNK_BYTES)
    handle = connect_nbd(cluster.attach_volume("disk", "--gateway", "gateway-2"))
    offsets = range(0, 16 * CHUNK_BYTES, CHUNK_BYTES)
    for offset in offsets:
        write_range(handle, offset, OLD_BLOCK)
    local_names = list_site_processes(cluster, "site-2", "server")
    all_names = cluster.get_names("server")
    read_count = 100 * len(offsets)

    def measure_local_share():
        """A busy machine makes the client hedge and avoid servers for a while."""
        before = [sum_counter(cluster, "read_bytes", names) for names in (local_names, all_names)]
        for offset in 100 * list(offsets):
            assert read_range(handle, offset, BLOCK_BYTES) == OLD_BLOCK
        wait_until(
            lambda: (
                sum_counter(cluster, "read_bytes", all_names) - before[1]
                >= read_count * BLOCK_BYTES
            ),
            "the servers report the reads",
        )
        local_bytes = sum_counter(cluster, "read_bytes", local_names) - before[0]
        return local_bytes / (read_count * BLOCK_BYTES)

    wait_until(lambda: measure_local_share() > 0.9, "site-2 serves the reads")


def test_commands_select_a_site(start_cluster, start_load):
    cluster = start_cluster(servers=8, sites=4, disks=1, partitions=64, server_argument="--rack=r")
    load = start_load(cluster.create_and_attach_volume(VOLUME_BYTES))
    load.stop_workers()
    cluster.wait_until_healthy()
    cluster.run_kobalt("server", "ok-to-stop", "--site", "site-1", "--rack", "r")
    assert "add --site" in cluster.run_refused("server", "drain", "--rack", "r")
    assert 'site "none"' in cluster.run_refused("server", "drain", "--site", "none")
    assert "either" in cluster.run_refused("server", "drain", 1, "--site", "site-1")
    assert cluster.query_json("server", "maintenance", "on", "--site", "site-2")["ids"] == [2, 6]
    assert "maintenance" in cluster.run_refused("server", "ok-to-stop", "--site", "site-1")
    cluster.run_kobalt("server", "maintenance", "off", "--site", "site-2")

    assert cluster.query_json("server", "drain", "--site", "site-4")["ids"] == [4, 8]
    cluster.wait_until_replaced("server-4")
    cluster.wait_until_replaced("server-8")
    assert count_spans(cluster.query_json("map", "show"), "site") == {3: 64}
    load.verify_volume()


def test_rack_lies_in_one_site(unstarted_cluster, start_cluster):
    simulate = [*unstarted_cluster.program, "map", "simulate", "--servers=9", "--sites=3"]
    assert "one site" in get_error(run_command(*simulate, "--racks=2", check=False))
    servers = start_cluster(sites=2, racks=3, disks=1, partitions=64).list_servers().values()
    assert {(server["rack"], server["site"]) for server in servers} == {
        ("rack-1", "site-1"),
        ("rack-2", "site-2"),
        ("rack-3", "site-1"),
    }


def test_gateway_refuses_an_invalid_site(start_cluster):
    cluster = start_cluster(servers=3, disks=1, partitions=16)
    gateway = [BIN_DIRECTORY / "kobalt-gateway", "--config", cluster.config_path]
    for site in ["east\n", "x" * 256]:
        process = run_command(*gateway, "--name=gateway-1", f"--site={site}", check=False)
        assert "--site needs at most 255 bytes" in get_error(process)
