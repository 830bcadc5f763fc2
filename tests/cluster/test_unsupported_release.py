"""Programs of release 0.1.0, and running clusters that still have its formats."""

import pytest
from dev_cluster import MIB, run_command, wait_until
from format_fixture import CLUSTER_OPTIONS, read_catalog
from test_forged_requests import METHOD_REPORT_DISK_POSITIONS
from test_format_fixtures import check_contents, load_first_release
from test_upgrade import (  # noqa: F401
    CURRENT,
    get_upgrade_status,
    previous,
    read_log,
    restart_as,
    wait_until_finalizable,
)
from verified_load import connect_nbd
from wire_client import SUCCESS, WireClient, encode_message, encode_request, read_credential

METHOD_ATTACH_VOLUME = 124
METHOD_JOIN_VOLUME = 127
METHOD_ACCEPT_LOSS = 145


def test_requests_without_a_negotiation_are_refused_with_the_upgrade_step(start_cluster):
    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=16)
    cluster.create_volume("disk", MIB)
    (monitor_address,) = cluster.read_config()["monitor_addresses"]
    for address, method_id, fields in (
        (monitor_address, METHOD_ATTACH_VOLUME, {1: "disk"}),
        (monitor_address, METHOD_JOIN_VOLUME, {1: "disk"}),
        (monitor_address, METHOD_ACCEPT_LOSS, {}),
        (cluster.list_servers()["server-1"]["address"], METHOD_REPORT_DISK_POSITIONS, {1: 1}),
    ):
        with WireClient(address) as client:
            assert client.authenticate_caller(read_credential(cluster, "admin"), negotiates=False)
            code, message, _ = client.exchange_frames(
                encode_request(method_id, encode_message(fields))
            )
        assert code != SUCCESS
        assert b"install the current release" in message


@pytest.fixture
def previous_cluster(unstarted_cluster, start_cluster, previous):  # noqa: F811
    unstarted_cluster.program = [previous]
    return start_cluster(**CLUSTER_OPTIONS)


def test_rolling_upgrade_of_an_unfinalized_cluster_changes_nothing(previous_cluster, previous):  # noqa: F811
    def try_upgrade(name):
        cluster.stop_processes(name)
        cluster.program = [CURRENT]
        return cluster.try_start_processes(name, "--timeout=5s")

    def return_to_previous_release(name):
        cluster.program = [previous]
        cluster.start_processes(name)
        cluster.wait_until_healthy()

    cluster = previous_cluster
    manifest = load_first_release(cluster)
    cluster.start_processes()
    cluster.wait_until_healthy()

    options = ("--address", "127.0.0.1:0", "--http-address", "off", "--api-address", "off")
    command = (CURRENT.with_name("kobalt-monitor"), "--config", cluster.config_path, *options)
    assert "finalize-upgrade" in run_command(*command, check=False).stderr

    try_upgrade("server-1")
    wait_until(lambda: "finalize-upgrade" in read_log(cluster, "server-1"), "the server exits")
    return_to_previous_release("server-1")

    # The only monitor finds no outdated one, so the running servers must prevent the migration.
    try_upgrade("monitor-1")
    wait_until(
        lambda: "formats of release 0.1.0" in cluster.run_kobalt("status", check=False).stdout,
        "status names the upgrade step",
    )
    cluster.stop_processes("monitor-1")
    return_to_previous_release("monitor-1")
    assert not get_upgrade_status(cluster)["is_finalized"]
    assert read_catalog(cluster) == manifest["catalog"]

    cluster.program = [CURRENT]
    cluster.run_kobalt("volume", "detach", "base")
    restart_as(CURRENT, cluster, *cluster.get_names("monitor", "server", "gateway"))
    wait_until_finalizable(cluster)
    cluster.run_kobalt("cluster", "finalize-upgrade")
    check_contents(cluster, manifest["contents"])
    assert "formatting disk" not in read_log(cluster, "server-1")


def test_gateway_refuses_to_drop_an_address_of_the_first_release(previous_cluster, previous):  # noqa: F811
    cluster = previous_cluster
    load_first_release(cluster)
    cluster.start_processes()
    cluster.wait_until_healthy()
    # Release 0.2.0 gives out such addresses until it has finalized its own upgrade.
    cluster.create_and_attach_volume(MIB, "running")
    wait_until_finalizable(cluster)
    cluster.run_kobalt("cluster", "finalize-upgrade")
    cluster.stop_processes("gateway-1")
    cluster.program = [CURRENT]
    cluster.try_start_processes("gateway-1", "--timeout=5s")
    wait_until(
        lambda: "still has its address of release 0.1.0" in read_log(cluster, "gateway-1"),
        "the gateway names the upgrade step",
    )

    cluster.program = [previous]
    cluster.start_processes("gateway-1")
    for volume in cluster.query_json("volume", "list"):
        if volume["holder"]:
            cluster.run_kobalt("volume", "detach", volume["name"])
    address = cluster.attach_volume("running")
    restart_as(CURRENT, cluster, "monitor-1", "gateway-1")
    assert connect_nbd(address).pread(512, 0) == bytes(512)
