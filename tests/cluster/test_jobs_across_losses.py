"""Flattens, imports and exports that outlast an accepted loss or an abort."""

import contextlib
import random
import re
import socket
import struct
import subprocess
import threading

import pytest
from dev_cluster import BIN_DIRECTORY, BLOCK_BYTES, CHUNK_BYTES, MIB, TIMEOUT_SECONDS, wait_until
from transfer_support import (
    check_contents,
    import_contents,
    open_volume,
    start_transfer,
    wait_for_failure,
    wait_until_attached,
    write_volume,
)
from verified_load import read_range, write_range
from wire_client import EXTENDED_FLAG, FRAME_REQUEST

METHOD_BEGIN_IMPORT = 157
BEGIN_IMPORT_HEADER = struct.pack("<HH", FRAME_REQUEST | EXTENDED_FLAG, METHOD_BEGIN_IMPORT)


class SurvivorCluster:
    """Has one partition, of which one replica misses writes and the other two are then lost."""

    def __init__(self, cluster):
        self.cluster = cluster
        cluster.wait_until_healthy()
        self.survivor_name, *self.lost_names = sorted(cluster.get_replica_names())

    def stop_survivor(self):
        self.cluster.stop_processes(self.survivor_name)

    def lose_other_replicas(self):
        self.cluster.kill_processes(*self.lost_names)
        self.cluster.try_start_processes(self.survivor_name, "--timeout=3s")
        wait_until(
            lambda: (
                {
                    name
                    for name, server in self.cluster.list_servers().items()
                    if server["state"] != "up"
                }
                == set(self.lost_names)
            ),
            "only the lost servers are down",
        )


@pytest.fixture
def replicas(start_cluster):
    return SurvivorCluster(
        start_cluster(servers=7, disks=1, monitors=1, partitions=1, rebuild_delay="1h")
    )


def test_flatten_copies_again_what_a_loss_has_taken(replicas):
    cluster = replicas.cluster
    contents = random.Random(1).randbytes(32 * MIB)
    import_contents(cluster, "image", contents)
    cluster.run_kobalt("snapshot", "create", "image@v1")
    cluster.run_kobalt("volume", "clone", "image@v1", "vm")
    cluster.run_kobalt("volume", "limit", "vm", "--bandwidth", "1M")
    cluster.attach_volume("vm")
    replicas.stop_survivor()
    with start_transfer(cluster, "flatten", "vm") as process:
        wait_until(
            lambda: (cluster.query_json("volume", "info", "vm")["used_bytes"] or 0) > MIB,
            "the flatten has copied blocks",
        )
        replicas.lose_other_replicas()
        assert cluster.query_json("volume", "info", "vm")["origin"]
        cluster.accept_loss()
        cluster.run_kobalt("volume", "limit", "vm", "--bandwidth", 0)
        assert process.wait(TIMEOUT_SECONDS) == 0
    cluster.run_kobalt("volume", "detach", "vm")
    check_contents(cluster, "vm", contents)


def test_delta_import_fails_if_its_base_is_lost_during_the_check(replicas, tmp_path):
    cluster = replicas.cluster
    for name in ("source", "copy"):
        import_contents(cluster, name, b"0" * MIB)
    cluster.run_kobalt("snapshot", "create", "source@0")
    for number in (1, 2):
        write_volume(cluster, "source", number * BLOCK_BYTES, b"%d" % number * BLOCK_BYTES)
        cluster.run_kobalt("snapshot", "create", f"source@{number}")
        path = tmp_path / f"{number}.delta"
        cluster.run_kobalt("volume", "export", f"source@{number}", path, "--since", number - 1)
    replicas.stop_survivor()
    cluster.run_kobalt("volume", "import", tmp_path / "1.delta", "copy")
    replicas.lose_other_replicas()
    with start_transfer(cluster, "import", tmp_path / "2.delta", "copy") as process:
        wait_until_attached(cluster, "copy")
        cluster.accept_loss()
        assert "nothing was imported" in wait_for_failure(process)
    assert "2" not in [entry["name"] for entry in cluster.query_json("snapshot", "list", "copy")]
    check_contents(cluster, "copy", b"0" * MIB)


def test_export_of_a_volume_warns_of_a_loss(replicas, tmp_path):
    cluster = replicas.cluster
    import_contents(cluster, "vm", b"o" * MIB)
    assert not cluster.run_kobalt("volume", "export", "vm", tmp_path / "old.raw").stderr
    replicas.stop_survivor()
    write_volume(cluster, "vm", 0, b"n" * MIB)
    replicas.lose_other_replicas()
    with start_transfer(cluster, "export", "vm", tmp_path / "new.raw") as process:
        wait_until_attached(cluster, "vm")
        cluster.accept_loss()
        error_output = process.communicate(timeout=TIMEOUT_SECONDS)[1].decode()
    assert process.returncode == 0
    assert "may have altered vm during the export" in error_output


class RenewalStallingProxy:
    """Forwards an importer's commands. Its renewals stall once it has begun the import."""

    def __init__(self, cluster):
        host, port = cluster.list_processes()["monitor-1"]["address"].rsplit(":", 1)
        self.monitor_address = host, int(port)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.is_stalled = threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        is_first = True
        while True:
            downstream = self.listener.accept()[0]
            upstream = socket.create_connection(self.monitor_address)
            for source, destination in ((downstream, upstream), (upstream, downstream)):
                arguments = (source, destination, is_first)
                threading.Thread(target=self.forward_data, args=arguments, daemon=True).start()
            is_first = False

    def forward_data(self, source, destination, is_first):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if is_first and BEGIN_IMPORT_HEADER in data:
                    self.is_stalled.set()
                if is_first or not self.is_stalled.is_set():
                    destination.sendall(data)


def test_aborted_delta_import_writes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(
        servers=3, disks=1, monitors=1, partitions=64, rebuild_delay="10m", tls="false"
    )
    offsets = range(0, 256 * CHUNK_BYTES, CHUNK_BYTES)
    cluster.create_volume("vm", offsets.stop)
    for number in (1, 2):
        with open_volume(cluster, "vm") as handle:
            for offset in offsets:
                write_range(handle, offset, bytes([number]) * BLOCK_BYTES)
        cluster.run_kobalt("snapshot", "create", f"vm@{number}")
    cluster.run_kobalt("volume", "export", "vm@1", tmp_path / "1.raw")
    cluster.run_kobalt("volume", "export", "vm@2", tmp_path / "2.delta", "--since", 1)
    cluster.run_kobalt("volume", "import", tmp_path / "1.raw", "copy")

    proxy = RenewalStallingProxy(cluster)
    config_path = cluster.directory / "importer.toml"
    setting = f'monitor_addresses = ["{proxy.address}"]'
    config_path.write_text(
        re.sub(r"(?m)^monitor_addresses.*", setting, cluster.config_path.read_text())
    )
    command = [BIN_DIRECTORY / "kobalt", "--config", config_path, "volume", "import"]
    with subprocess.Popen(
        [*command, tmp_path / "2.delta", "copy"], stderr=subprocess.PIPE
    ) as process:
        try:
            wait_until(
                lambda: (
                    proxy.is_stalled.is_set()
                    and "import"
                    in cluster.run_kobalt("volume", "flatten", "copy", check=False).stderr
                ),
                "the import waits for its layer",
            )
            # This server does not learn of the fence before the importer's writes arrive.
            cluster.pause_processes("server-3")
            wait_until(
                lambda: cluster.get_status()["up_server_count"] == 2, "server-3 counts as down"
            )
            holder = cluster.query_json("volume", "info", "copy")["holder"]
            cluster.run_kobalt("volume", "detach", "copy", "--force", "--gateway", holder)
            cluster.resume_processes("server-3")
            message = wait_for_failure(process)
        finally:
            process.kill()
    cluster.wait_until_healthy()
    with open_volume(cluster, "copy") as handle:
        assert {read_range(handle, offset, BLOCK_BYTES)[0] for offset in offsets} == {1}
    assert "another client has taken volume 'copy'; nothing was imported" in message
