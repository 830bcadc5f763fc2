"""The command line's help, errors and output."""

import json
import re

import pytest
from dev_cluster import BIN_DIRECTORY, GIB, get_error, run_command, wait_until


def run_kobalt(*arguments, check=True):
    return run_command(BIN_DIRECTORY / "kobalt", *arguments, check=check)


def collect_help_texts(*command):
    """Returns the help of `command` and of every command below it."""
    text = run_kobalt(*command, "--help").stdout
    texts = {command: text}
    subcommand_section = text.partition("Subcommands:")[2].partition("Example:")[0]
    for name in re.findall(r"^  (\S+)", subcommand_section, re.MULTILINE):
        texts.update(collect_help_texts(*command, name))
    return texts


def test_every_command_has_an_example_of_itself():
    texts = collect_help_texts()
    assert ("volume", "attach") in texts
    for command, text in texts.items():
        assert " ".join(("kobalt", *command)) in text.partition("Example:")[2], command


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ((), "Usage:"),
        (("volume",), "attach"),
        (("snapshot",), "Usage: kobalt snapshot"),
        (("volume", "craete"), "craete"),
        (("volume", "create", "disk"), "--size"),
        (("volume", "create", "disk", "--size", "20X"), "20X"),
        (("wait", "--healthy", "--timeout", "10"), "10s"),
        (("server", "drain", "70000"), "70000"),
        (("map", "simulate", "--servers", "2"), "servers"),
        (("map", "simulate", "--servers", "-4"), "-4"),
    ],
)
def test_invalid_arguments_are_named(arguments, expected):
    assert expected in get_error(run_kobalt(*arguments, check=False))


@pytest.mark.parametrize("name", ["kobalt", "kobalt-gateway", "kobalt-monitor", "kobalt-server"])
def test_every_program_prints_its_version(name):
    output = run_command(BIN_DIRECTORY / name, "--version").stdout
    assert re.fullmatch(rf"{name} \d+\.\d+\.\d+\n", output)


def test_errors_about_an_attached_volume_name_the_next_step(start_cluster, tmp_path):
    cluster = start_cluster(servers=3)
    uri = cluster.create_and_attach_volume(GIB)
    for arguments, expected in (
        (("attach", "disk"), uri),
        (("export", "disk", tmp_path / "disk.raw"), "export disk@SNAPSHOT"),
        (("export", "disk", "-"), "export disk@SNAPSHOT"),
        (("delete", "disk@monday"), "not a snapshot's"),
    ):
        assert expected in cluster.run_refused("volume", *arguments)


def test_config_error_names_file_and_line(tmp_path, monkeypatch):
    config_path = tmp_path / "kobalt.toml"
    monkeypatch.setenv("KOBALT_CONFIG", str(config_path))
    assert f"cannot read {config_path}" in get_error(run_kobalt("status", check=False))
    config_path.write_text('cluster_id = "1"\nmonitor_adresses = []\n')
    assert f"{config_path}:2: monitor_adresses" in get_error(run_kobalt("status", check=False))


@pytest.mark.parametrize("rack_options", [(), ("--racks", 20)])
def test_simulated_expansion_moves_the_minimum(rack_options):
    process = run_kobalt("map", "simulate", "--servers", 400, "--add", 20, *rack_options, "--json")
    report = json.loads(process.stdout)
    assert 0.047 < report["moved_fraction"] <= 0.048
    assert report["max_over_mean"] <= 1.01
    assert report["map_bytes"] < 512 * 1024


def test_volume_commands(start_cluster):
    cluster = start_cluster(servers=3)
    cluster.create_volume("vm-b", "20GB")
    cluster.create_volume("vm-a", "1.5g")
    assert "vm-a" in cluster.run_refused("volume", "create", "vm-a", "--size", "1G")
    volumes = cluster.query_json("volume", "list")
    assert [(volume["name"], volume["size_bytes"]) for volume in volumes] == [
        ("vm-a", 3 * GIB // 2),
        ("vm-b", 20_000_002_048),
    ]

    assert re.fullmatch(r"nbd\S+\n", cluster.run_kobalt("volume", "attach", "vm-a").stdout)
    assert cluster.query_json("volume", "info", "vm-a")["holder"] == "gateway-1"
    assert cluster.run_kobalt("volume", "list").stdout == (
        "NAME  SIZE      HOLDER     USED\n"
        "vm-a  1.5 GiB   gateway-1  0 B\n"
        "vm-b  18.6 GiB  -          0 B\n"
    )
    assert "gateway-1" in cluster.run_refused("volume", "delete", "vm-a")
    assert "gateway-9" in cluster.run_refused("volume", "attach", "vm-b", "--gateway", "gateway-9")

    cluster.run_kobalt("volume", "detach", "vm-a")
    cluster.run_kobalt("volume", "delete", "vm-a")
    assert "vm-a" in cluster.run_refused("volume", "info", "vm-a")


def test_map_commands_agree(start_cluster):
    cluster = start_cluster(racks=3, partitions=64)
    cluster.create_volume("disk", "1G")
    cluster_map = cluster.query_json("map", "show")
    racks = {server["id"]: server["rack"] for server in cluster_map["servers"]}
    assert len(cluster_map["partitions"]) == 64
    for replicas in cluster_map["partitions"]:
        assert len({racks[server_id] for server_id in replicas}) == 3

    location = cluster.query_json("map", "locate", "disk", "512M")
    assert location["replicas"] == cluster_map["partitions"][location["partition"]]
    assert "outside" in cluster.run_refused("map", "locate", "disk", "1G")


def test_dead_server_is_reported(start_cluster):
    cluster = start_cluster(servers=3, partitions=64)
    cluster.run_kobalt("server", "ok-to-stop", 1)
    cluster.kill_processes("server-2")
    assert "timed out" in cluster.run_refused("wait", "--healthy", "--timeout", "1s")
    cluster.wait_for_health("degraded")
    assert [server["state"] for server in cluster.query_json("server", "list")] == [
        "up",
        "down",
        "up",
    ]
    assert "2 of 3 up" in cluster.run_kobalt("status").stdout
    assert "64 partitions" in cluster.run_refused("server", "ok-to-stop", 1)


def test_accepting_loss_needs_confirmation(start_cluster):
    cluster = start_cluster(servers=5, partitions=64)
    assert "no partition" in cluster.run_refused("cluster", "accept-loss")
    cluster.kill_processes("server-1", "server-2")
    wait_until(lambda: cluster.get_status()["up_server_count"] == 3, "both servers are down")

    error = cluster.run_refused("cluster", "accept-loss")
    assert "--confirm-data-loss" in error
    assert cluster.get_status()["health"] == "unavailable"

    assert cluster.accept_loss()["partitions"]
    cluster.wait_for_health("degraded")
