"""Clients of release 0.2.0, which cannot decode the map after an accepted loss."""

import subprocess

from dev_cluster import MIB, get_error, wait_until
from test_upgrade import (  # noqa: F401
    CURRENT,
    attach_to_previous_gateway,
    previous,
    restart_as,
    run_as,
    start_previous_cluster,
    upgraded_cluster,
    wait_until_finalizable,
)
from verified_load import VerifiedLoad

REFUSAL = "holders that run release 0.2.0 (gateway-1); upgrade them first"


def wait_for_refusal(cluster, *arguments):
    wait_until(
        lambda: REFUSAL in cluster.run_kobalt(*arguments, check=False).stderr,
        "the leader knows the holder's release",
    )


def test_holder_prevents_forced_finalization(start_previous_cluster):  # noqa: F811
    cluster = start_previous_cluster(servers=3, disks=1, monitors=1)
    load = VerifiedLoad(cluster.create_and_attach_volume(MIB))
    load.fill_volume()
    cluster.program = [CURRENT]
    restart_as(CURRENT, cluster, *cluster.get_names("monitor", "server"))
    wait_until(
        lambda: cluster.get_status()["upgrade"]["outdated_processes"] == ["gateway gateway-1"],
        "only the gateway is outdated",
    )
    assert REFUSAL in cluster.run_refused("cluster", "finalize-upgrade", "--force")
    load.verify_volume()

    restart_as(CURRENT, cluster, "gateway-1")
    wait_until_finalizable(cluster)
    cluster.run_kobalt("cluster", "finalize-upgrade")
    load.verify_volume()


def test_holder_prevents_accepting_a_loss(upgraded_cluster, previous):  # noqa: F811
    cluster = upgraded_cluster
    with attach_to_previous_gateway(cluster, previous) as uri:
        load = VerifiedLoad(uri)
        load.fill_volume()
        cluster.kill_processes("server-1", "server-3")
        wait_for_refusal(cluster, "cluster", "accept-loss")
        command = ("cluster", "accept-loss", "--give-up=1,3", "--confirm-data-loss")
        assert REFUSAL in cluster.run_refused(*command)
        cluster.try_start_processes("server-1", "server-3")
        cluster.wait_until_healthy()
        load.verify_volume()


def test_reader_of_a_snapshot_prevents_forced_finalization(upgraded_cluster, previous):  # noqa: F811
    cluster = upgraded_cluster
    with attach_to_previous_gateway(cluster, previous):
        cluster.run_kobalt("snapshot", "create", "disk@1")
        run_as(previous, cluster, "volume", "attach", "disk@1")
        run_as(previous, cluster, "volume", "detach", "disk")
        wait_until(
            lambda: (
                "holder of a snapshot of disk"
                in cluster.get_status()["upgrade"]["outdated_processes"]
            ),
            "the reader has looked its snapshot up",
        )
        assert "release 0.2.0" in cluster.run_refused("cluster", "finalize-upgrade", "--force")


def test_attach_after_an_accepted_loss_names_the_release(upgraded_cluster, previous):  # noqa: F811
    cluster = upgraded_cluster
    cluster.create_volume("disk", MIB)
    cluster.kill_processes("server-1", "server-3")
    wait_until(lambda: cluster.get_status()["up_server_count"] == 2, "two servers are down")
    cluster.accept_loss()
    export = ("volume", "export", "disk", cluster.directory / "disk.raw")
    assert "release 0.2.0" in get_error(run_as(previous, cluster, *export, check=False))


def test_finalized_cluster_refuses_gateway_and_command_line(start_cluster, previous, tmp_path):  # noqa: F811
    cluster = start_cluster(servers=3, disks=1, monitors=1)
    cluster.create_volume("disk", MIB)
    error = get_error(run_as(previous, cluster, "volume", "list", check=False))
    assert "runs release 0.2.0; install the current release" in error

    cluster.stop_processes("gateway-1")
    log_path = tmp_path / "gateway.log"
    options = ["--config", cluster.config_path, "--name", "gateway-1", "--http-address", "off"]
    with (
        log_path.open("w") as log_file,
        subprocess.Popen(
            [previous.with_name("kobalt-gateway"), *options], stdout=log_file, stderr=log_file
        ) as gateway,
    ):
        try:
            wait_until(
                lambda: "install the current release" in log_path.read_text(),
                "the gateway logs the upgrade step",
            )
            assert "install the current release" in cluster.run_refused("volume", "attach", "disk")
        finally:
            gateway.terminate()
    assert not cluster.query_json("volume", "info", "disk")["holder"]
