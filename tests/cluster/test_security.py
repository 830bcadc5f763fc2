"""Authentication, authorization, encryption and key rotation on real processes."""

import json
import re
import shutil
import socket
import ssl
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from dev_cluster import BIN_DIRECTORY, MIB, TIMEOUT_SECONDS, get_error, run_command, wait_until
from wire_client import (
    HELLO,
    METHOD_GET_SERVER_MAP,
    METHOD_WRITE_BLOCKS,
    MODE_NONE,
    PROOF_BYTES,
    ROLES,
    WireClient,
    call_as_role,
    encode_handshake,
    encode_request,
    read_credential,
)

PERMISSION_DENIED = 13
METHOD_STAGE_UPDATE = 20
METHOD_FETCH_BLOCKS = 34
METHOD_REGISTER_SERVER = 101
METHOD_HEARTBEAT = 102
METHOD_DELETE_VOLUME = 123
METHOD_SET_MEMBERSHIP = 142
METHOD_FOUND_CLUSTER = 168
METHOD_ACCEPT_VOLUMES = 169
METHOD_CHANGE_BACKUPS = 188
METHOD_QUERY_BACKUPS = 189
UNASSIGNED_METHOD = 99


def install_role(cluster, role, directory):
    """Returns a function that runs the command line of a machine that has only `role`."""
    command = (BIN_DIRECTORY / "kobalt", "--config", directory / "kobalt.toml")
    invitation_path = directory.with_suffix(".invitation")
    cluster.run_kobalt("cluster", "invite", role, invitation_path)
    run_command(*command, "credential", "install", invitation_path)
    return lambda *arguments: run_command(*command, *arguments, check=False)


def test_client_credential_attaches_volumes_but_changes_nothing_else(start_cluster, tmp_path):
    cluster = start_cluster(servers=4, tls=True)
    cluster.create_volume("disk", 16 * MIB)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    epoch = cluster.get_status()["epoch"]
    run_as_client = install_role(cluster, "client", tmp_path / "client")
    for command in (
        "volume create other --size 1M",
        "volume delete disk",
        "volume clone disk@first other",
        "snapshot create disk@second",
        "snapshot delete disk@first",
        "snapshot rollback disk@first",
        "server drain 1",
        "server remove 1",
        "server maintenance on 1",
        "cluster encrypt --pause",
        "disk key list",
        "disk key forget --server 1 --confirm-erased",
        "cluster accept-loss --confirm-data-loss",
    ):
        assert "the role client may not" in get_error(run_as_client(*command.split())), command
    assert "authority.key" in get_error(run_as_client("cluster", "invite", "admin", tmp_path / "a"))
    assert cluster.get_status()["epoch"] == epoch
    assert [volume["name"] for volume in cluster.query_json("volume", "list")] == ["disk"]
    for command in (
        "bench disk --duration 200ms",
        "volume attach disk --gateway gateway-1",
        "volume detach disk --gateway gateway-1",
    ):
        process = run_as_client(*command.split())
        assert process.returncode == 0, process.stderr


def test_each_role_calls_only_its_own_methods(start_cluster):
    cluster = start_cluster(servers=3)
    server_address = cluster.list_servers()["server-1"]["address"]
    (monitor_address,) = cluster.read_config()["monitor_addresses"]
    # A lone field tag is malformed for every method, so a permitted request has no effect either.
    malformed_metadata = b"\x08"
    for address, method_id, expected_roles in (
        (server_address, METHOD_WRITE_BLOCKS, {"client", "admin"}),
        (server_address, METHOD_STAGE_UPDATE, {"monitor"}),
        (server_address, METHOD_FETCH_BLOCKS, {"server"}),
        (server_address, UNASSIGNED_METHOD, set()),
        (monitor_address, METHOD_REGISTER_SERVER, {"server"}),
        (monitor_address, METHOD_HEARTBEAT, {"server"}),
        (monitor_address, METHOD_DELETE_VOLUME, {"admin"}),
        (monitor_address, METHOD_CHANGE_BACKUPS, {"admin"}),
        (monitor_address, METHOD_QUERY_BACKUPS, {"admin"}),
        (monitor_address, METHOD_SET_MEMBERSHIP, {"admin"}),
        (monitor_address, METHOD_FOUND_CLUSTER, {"admin"}),
        (monitor_address, METHOD_ACCEPT_VOLUMES, {"admin"}),
    ):
        frame = encode_request(method_id, malformed_metadata)
        codes = {role: call_as_role(cluster, address, role, frame) for role in ROLES}
        permitted_roles = {role for role, code in codes.items() if code != PERMISSION_DENIED}
        assert permitted_roles == expected_roles, method_id


def test_peer_without_valid_credential_gets_no_reply(start_cluster):
    cluster = start_cluster(servers=3)
    credential = read_credential(cluster, "client")
    request = encode_request(METHOD_GET_SERVER_MAP)
    for name in ("server-1", "monitor-1"):
        address = cluster.list_processes()[name]["address"]
        # The listener closes a refused connection that keeps sending.
        with WireClient(address) as client:
            client.socket.sendall(encode_handshake(credential, MODE_NONE) + request * 200)
            assert len(read_until_closed(client)) <= HELLO.size
        with WireClient(address) as client:
            assert not client.authenticate_caller(credential | {"role": "admin"})
            client.socket.sendall(request * 200)
            assert len(read_until_closed(client)) == 0
        with WireClient(address) as client:
            client.socket.sendall(bytes(PROOF_BYTES * 1000))
            assert len(read_until_closed(client)) <= HELLO.size
    cluster.wait_until_healthy()


def read_until_closed(client):
    try:
        return client.reader.read()
    except ConnectionResetError:
        return b""


@pytest.mark.parametrize("tls", [False, True])
def test_missing_foreign_or_exposed_credential_is_refused(start_cluster, tmp_path, tls):
    cluster = start_cluster(servers=3, tls=tls)
    run_as_admin = install_role(cluster, "admin", tmp_path / "admin")
    path = tmp_path / "admin/credentials/admin.key"
    assert run_as_admin("status").returncode == 0
    path.chmod(0o644)
    assert "chmod 600" in get_error(run_as_admin("status"))
    path.unlink()
    assert "no credential" in get_error(run_as_admin("status"))

    other_command = (BIN_DIRECTORY / "kobalt", "--config", tmp_path / "other/kobalt.toml")
    run_command(*other_command, "cluster", "init", "--monitor", "127.0.0.1")
    shutil.copy(tmp_path / "other/credentials/admin.key", path)
    assert "belongs to cluster" in get_error(run_as_admin("status"))
    cluster_id = cluster.read_config()["cluster_id"]
    path.write_text(json.dumps(json.loads(path.read_text()) | {"cluster_id": cluster_id}))
    assert "authentication failed" in get_error(run_as_admin("status"))


def test_monitor_refuses_an_exposed_etcd_key(start_cluster):
    cluster = start_cluster(servers=3, tls=True)
    (cluster.credential_directory / "etcd.pem").chmod(0o644)
    command = (BIN_DIRECTORY / "kobalt-monitor", "--config", cluster.config_path)
    address = cluster.list_processes()["monitor-1"]["address"]
    assert "chmod 600" in get_error(run_command(*command, "--address", address, check=False))


def test_join_refuses_an_invitation_with_outdated_keys(start_cluster, tmp_path):
    cluster = start_cluster(servers=3)
    join = (BIN_DIRECTORY / "kobalt", "--config", tmp_path / "host/kobalt.toml", "cluster", "join")
    cluster.run_kobalt("cluster", "invite", "client", tmp_path / "old")
    cluster.run_kobalt("credential", "rotate")
    cluster.run_kobalt("cluster", "invite", "client", tmp_path / "new")
    run_command(*join, tmp_path / "new")
    key_path = tmp_path / "host/credentials/client.key"
    key = key_path.read_text()
    assert "make a new invitation" in get_error(run_command(*join, tmp_path / "old", check=False))
    assert key_path.read_text() == key


def test_etcd_uses_tls_1_3_and_requires_a_monitor_certificate(start_cluster):
    cluster = start_cluster(servers=3, tls=True)
    url = urllib.parse.urlsplit(cluster.read_config()["etcd_endpoints"][0])
    context = ssl.create_default_context(cafile=cluster.credential_directory / "etcd-ca.pem")

    def request_version():
        with (
            socket.create_connection((url.hostname, url.port), TIMEOUT_SECONDS) as connection,
            context.wrap_socket(connection, server_hostname=url.hostname) as stream,
        ):
            assert stream.version() == "TLSv1.3"
            stream.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return stream.recv(4096)

    with pytest.raises((ssl.SSLError, ConnectionError)):
        request_version()
    context.load_cert_chain(cluster.credential_directory / "etcd.pem")
    assert b"200 OK" in request_version()


def test_etcd_logs_nothing_per_request(start_cluster):
    cluster = start_cluster(servers=3, tls=True)
    for _ in range(20):
        cluster.run_kobalt("volume", "list")
    # A loaded machine causes warnings about slow requests.
    lines = (cluster.directory / "logs/etcd-1.log").read_text().splitlines()
    assert len([line for line in lines if "took too long" not in line]) < 20


def test_certificate_outside_its_validity_points_to_the_clock(start_cluster):
    cluster = start_cluster(servers=3, tls=True)
    host = urllib.parse.urlsplit(cluster.read_config()["etcd_endpoints"][0]).hostname
    cluster.stop_processes("etcd-1", "monitor-1")
    # To the monitor, an expired certificate is the same as a clock that is ahead.
    identity_path = cluster.credential_directory / "etcd.pem"
    run_command("openssl", "genpkey", "-algorithm=ed25519", "-out", identity_path)
    certificate = run_command(
        "openssl", "x509", "-new", "-key", identity_path, f"-subj=/CN={host}", "-days=-1"
    ).stdout
    identity_path.write_text(certificate + identity_path.read_text())
    (cluster.credential_directory / "etcd-ca.pem").write_text(certificate)
    cluster.try_start_processes("etcd-1", "monitor-1", "--timeout=3s")
    cluster.wait_for_status_error("by this machine's clock")


def list_keys(cluster):
    texts = [path.read_text() for path in cluster.credential_directory.iterdir()]
    return set(re.findall(r"[0-9A-Za-z+/]{64}", "".join(texts)))


def test_keys_rotate_under_load_and_stay_out_of_logs(start_cluster, start_load, tmp_path):
    cluster = start_cluster(servers=4, monitors=3, tls=True)
    load = start_load(cluster.create_and_attach_volume(32 * MIB))
    run_with_old_key = install_role(cluster, "admin", tmp_path / "admin")
    keys = list_keys(cluster)

    def apply_step(command, key_versions):
        cluster.run_kobalt("credential", command)
        keys.update(list_keys(cluster))
        for name in cluster.get_names("monitor", "server", "gateway"):
            log_path = Path(cluster.list_processes()[name]["log"])
            wait_until(lambda path=log_path: key_versions in path.read_text(), f"{name} reloads")
        for number in (1, 2, 3):
            names = (f"monitor-{number}", f"etcd-{number}")
            cluster.kill_processes(*names)
            cluster.start_processes(*names)
            cluster.create_volume(f"{command}-{number}", MIB)

    apply_step("rotate", "key versions 1 to 2")
    assert run_with_old_key("volume", "list").returncode == 0
    apply_step("retire", "key versions 2 to 2")
    assert "replace the older credential" in get_error(run_with_old_key("volume", "list"))
    load.finish_and_verify()
    cluster.check_replicas_identical()

    assert {path.stat().st_mode & 0o777 for path in cluster.credential_directory.iterdir()} == {
        0o600
    }
    for process in cluster.list_processes().values():
        sources = [process["log"], *(f"/proc/{process['pid']}/{n}" for n in ("cmdline", "environ"))]
        text = "".join(Path(source).read_text(errors="replace") for source in sources)
        assert not any(key in text for key in keys), process["name"]


def test_reloaded_credential_leaves_standard_output_to_the_result(start_cluster):
    cluster = start_cluster(servers=3, gateways=2)
    cluster.create_and_attach_volume(8 * MIB)
    generation = cluster.query_json("volume", "info", "disk")["generation"]
    with ThreadPoolExecutor() as executor:
        # The attach waits for the old lease, which is longer than the reload interval.
        uri = executor.submit(cluster.attach_volume, "disk", "--force", "--gateway", "gateway-2")
        wait_until(
            lambda: cluster.query_json("volume", "info", "disk")["generation"] > generation,
            "the attach has started",
        )
        cluster.run_kobalt("credential", "rotate")
    assert re.fullmatch(r"nbd\+unix:\S+", uri.result())
