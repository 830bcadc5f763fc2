"""Which programs keep an export's address over a detach, and which change it (DATA-203)."""

import shutil
import socket
import subprocess
import sys

import pytest
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until

# Sends VHOST_USER_GET_FEATURES, and exits after the reply.
FRONT_END_SCRIPT = """
import socket, struct, sys
connection = socket.socket(socket.AF_UNIX)
connection.connect(sys.argv[1])
connection.sendall(struct.pack("<III", 1, 1, 0))
assert connection.recv(20)
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, disks=1, monitors=1, partitions=16)


def test_exit_of_any_vhost_user_front_end_keeps_the_address(cluster):
    cluster.create_volume("disk", MIB)
    path = cluster.attach_volume("disk", "--protocol", "vhost-user")
    subprocess.run([sys.executable, "-c", FRONT_END_SCRIPT, path], check=True)
    cluster.run_kobalt("volume", "detach", "disk")
    assert cluster.attach_volume("disk", "--protocol", "vhost-user") == path


def test_exit_of_qemu_under_another_name_keeps_the_address(cluster, tmp_path):
    uri = cluster.create_and_attach_volume(MIB)
    link_path = tmp_path / "renamed"
    link_path.symlink_to(shutil.which("qemu-io"))
    command = [link_path, "-f", "raw", "-c", "read 0 512", "-c", "sigraise 9", uri]
    assert subprocess.run(command, check=False).returncode == -9
    cluster.run_kobalt("volume", "detach", "disk")
    assert cluster.attach_volume("disk") == uri


def test_disconnect_of_qemu_nbd_changes_the_address(cluster):
    uri = cluster.create_and_attach_volume(MIB)
    proxy_address = f"{cluster.read_config()['runtime_directory']}/proxy.sock"

    def is_proxy_serving():
        with socket.socket(socket.AF_UNIX) as connection:
            return connection.connect_ex(proxy_address) == 0 and connection.recv(8) == b"NBDMAGIC"

    command = ["qemu-nbd", "--persistent", "--format", "raw", "--socket", proxy_address, uri]
    with subprocess.Popen(command) as proxy:
        try:
            wait_until(is_proxy_serving, "qemu-nbd serves the volume")
        finally:
            proxy.terminate()
        assert proxy.wait(TIMEOUT_SECONDS) == 0
    cluster.run_kobalt("volume", "detach", "disk")
    assert cluster.attach_volume("disk") != uri
