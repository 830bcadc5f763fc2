"""The first process in the namespaces of run.sh. Its exit ends every other process."""

import argparse
import os
import shutil
import socket

from cloud import BUILD_DIRECTORY, LOG_DIRECTORY, Cloud
from dev_cluster import DevCluster, run_command, wait_until
from server_lifecycle import ServerLifecycle
from tempest_run import run_tempest

# The compute hosts are gateway-1 and gateway-2.
CONTROLLER_NAME = "gateway-3"


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("part", nargs="?", choices=["server", "tempest"], help="default: both")
    part = parser.parse_args().part
    assert os.getpid() == 1, "use tests/openstack/run.sh"
    socket.sethostname(CONTROLLER_NAME)
    run_command("ip", "link", "set", "lo", "up")
    directory = BUILD_DIRECTORY / "state"
    run_command("mount", "--mkdir", "--types", "tmpfs", "tmpfs", directory)
    shutil.rmtree(LOG_DIRECTORY, ignore_errors=True)
    LOG_DIRECTORY.mkdir(parents=True)

    cluster = DevCluster(directory / "cluster")
    try:
        cluster.create_cluster(servers=3, monitors=3, gateways=3, disks=1, disk_size="16G")
        cloud = Cloud(cluster, directory)
        cloud.start_controller()
        cloud.start_compute_hosts()
        if part != "tempest":
            ServerLifecycle(cloud, directory).run_steps()
        if part != "server":
            run_tempest(cloud)
        assert cluster.query_json("volume", "list") == []
        wait_until(lambda: not cluster.query_json("volume", "list", "--hidden"), "the release")
        cluster.check_no_crash()
    finally:
        for path in cluster.directory.rglob("*.log"):
            name = "-".join(path.relative_to(cluster.directory).parts)
            shutil.copy(path, LOG_DIRECTORY / f"kobalt-{name}")


if __name__ == "__main__":
    main()
