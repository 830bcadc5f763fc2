"""docs/operate/deployment.md, with a directory and a loopback address for each machine."""

import contextlib
import fcntl
import json
import os
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import BIN_DIRECTORY, MIB, TIMEOUT_SECONDS, run_command, wait_until
from verified_load import connect_nbd, read_range, write_range

DISK_BYTES = 128 * MIB


def create_disk(path):
    with path.open("wb") as file:
        file.truncate(DISK_BYTES)
    return path


class Deployment:
    def __init__(self, directory, stack):
        self.directory = directory
        self.stack = stack
        self.network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"

    def get_address(self, number):
        return f"{self.network}.{number}"

    def run_kobalt(self, machine, *arguments, check=True):
        config_path = self.directory / machine / "kobalt.toml"
        return run_command(
            BIN_DIRECTORY / "kobalt", "--config", config_path, *arguments, check=check
        )

    def initialize_cluster(self, monitor_count, *options):
        monitors = [f"--monitor={self.get_address(index + 1)}" for index in range(monitor_count)]
        runtime_directory = f"--runtime-directory={self.directory / 'run'}"
        self.run_kobalt("admin", "cluster", "init", *monitors, runtime_directory, *options)

    def join_machine(self, machine, role, *arguments, check=True):
        invitation_path = self.directory / f"{machine}.invitation"
        options = ("--name", machine) if role == "gateway" else ()
        self.run_kobalt("admin", "cluster", "invite", role, invitation_path, *options)
        arguments = ("cluster", "join", invitation_path, "--json", *arguments)
        return self.run_kobalt(machine, *arguments, check=check)

    def start_process(self, command, log_path):
        with log_path.open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def wait_until_healthy(self):
        self.run_kobalt("admin", "wait", "--healthy", f"--timeout={TIMEOUT_SECONDS}s")

    def start_machine(self, machine, role, *arguments):
        """Returns the processes by their unit names."""
        processes = {}
        for service in json.loads(self.join_machine(machine, role, *arguments).stdout)["services"]:
            log_path = self.directory / machine / f"{service['unit']}.log"
            processes[service["unit"]] = self.start_process(service["command"], log_path)
        return processes

    def start_monitor(self, number):
        machine = f"monitor-{number}"
        arguments = ("--address", self.get_address(number))
        return self.start_machine(
            machine, "monitor", *arguments, "--etcd-directory", self.directory / machine / "etcd"
        )

    def destroy_monitor(self, number, processes):
        for process in processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.directory / f"monitor-{number}")

    def query_json(self, *arguments):
        return json.loads(self.run_kobalt("admin", *arguments, "--json").stdout)

    def get_server_arguments(self, number):
        disk = self.directory / f"disk-{number}"
        return (
            f"--address={self.get_address(10 + number)}",
            f"--host=host-{number}",
            f"--disk={disk}",
        )

    def start_server(self, number):
        create_disk(self.directory / f"disk-{number}")
        return self.start_machine(f"server-{number}", "server", *self.get_server_arguments(number))

    def get_join_error(self, *disks):
        arguments = (f"--address={self.get_address(99)}", *(f"--disk={disk}" for disk in disks))
        process = self.join_machine("refused", "server", *arguments, check=False)
        assert process.returncode == 1, process.stdout
        assert not (self.directory / "refused").exists()
        return process.stderr


@pytest.fixture
def deployment(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Deployment(tmp_path, stack)


@pytest.fixture(params=["file", "loop device"])
def disk(request, tmp_path):
    path = create_disk(tmp_path / "disk")
    if request.param == "file":
        yield path
        return
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("needs loop devices")
    device = run_command("losetup", "--find", "--show", path).stdout.strip()
    yield device
    run_command("losetup", "--detach", device)


def test_init_and_join_make_a_cluster_that_serves_a_volume(deployment):
    deployment.initialize_cluster(monitor_count=3)
    for number in (1, 2, 3):
        deployment.start_monitor(number)
    with ThreadPoolExecutor() as executor:
        servers = list(executor.map(deployment.start_server, (1, 2, 3, 4)))
    assert sorted(unit for server in servers for unit in server) == [
        f"kobalt-server@{server_id}" for server_id in (1, 2, 3, 4)
    ]
    deployment.start_machine("hypervisor", "client")

    def count_servers():
        return len(deployment.query_json("server", "list"))

    wait_until(lambda: count_servers() == 4, "the servers register")
    deployment.wait_until_healthy()
    deployment.run_kobalt("admin", "volume", "create", "disk", "--size=8M")
    handle = connect_nbd(
        deployment.run_kobalt("hypervisor", "volume", "attach", "disk").stdout.strip()
    )
    data = os.urandom(MIB)
    write_range(handle, 0, data)

    deployment.start_machine("host-1", "gateway")
    wait_until(lambda: len(deployment.query_json("gateway", "list")) == 2, "both gateways report")
    deployment.run_kobalt("admin", "volume", "create", "vm-1", "--size=8M")
    attachment = deployment.query_json("volume", "attach", "vm-1", "--gateway", "host-1")
    write_range(connect_nbd(attachment["address"]), 0, data)

    # The machine of a server is reinstalled, and keeps its disk.
    disk = deployment.directory / "disk-1"
    assert "already in use" in deployment.get_join_error(disk)
    ((unit, process),) = servers[0].items()
    process.terminate()
    process.wait()
    server_id = unit.partition("@")[2]
    assert f"belongs to server {server_id} of this cluster" in deployment.get_join_error(disk)
    arguments = (*deployment.get_server_arguments(1), "--id", server_id)
    refused = deployment.join_machine("reinstalled", "server", *arguments, check=False)
    assert "is encrypted, and this machine lacks its key; add --recovery-key" in refused.stderr
    arguments += ("--recovery-key", deployment.directory / "admin/credentials/disk-recovery.key")
    assert list(deployment.start_machine("reinstalled", "server", *arguments)) == [unit]
    deployment.wait_until_healthy()
    assert read_range(handle, 0, MIB) == data

    # A server that has joined but not started holds its disk and its id, and is not in the map.
    create_disk(deployment.directory / "disk-5")
    arguments = ("server-5", "server", *deployment.get_server_arguments(5))
    deployment.join_machine(*arguments)
    process = deployment.join_machine(*arguments, "--port=7402", check=False)
    assert "already in use by the service" in process.stderr
    assert deployment.query_json("status")["health"] == "ok"
    assert count_servers() == 4


def test_join_records_the_site_and_requires_one_once_the_servers_have_sites(deployment):
    deployment.initialize_cluster(monitor_count=1)
    deployment.start_monitor(1)
    create_disk(deployment.directory / "disk-1")
    deployment.start_machine("server-1", "server", *deployment.get_server_arguments(1), "--site=a")
    wait_until(lambda: deployment.query_json("server", "list"), "the server registers")
    assert deployment.query_json("server", "list")[0]["site"] == "a"

    create_disk(deployment.directory / "disk-2")
    arguments = deployment.get_server_arguments(2)
    refused = deployment.join_machine("server-2", "server", *arguments, check=False)
    assert "needs --site" in refused.stderr
    deployment.start_machine("server-2", "server", *arguments, "--site=b")
    wait_until(lambda: len(deployment.query_json("server", "list")) == 2, "the server registers")
    assert deployment.query_json("server", "list")[1]["site"] == "b"

    deployment.join_machine("hypervisor", "client", "--site=b")
    assert 'site = "b"' in (deployment.directory / "hypervisor/kobalt.toml").read_text()


def test_monitor_that_joins_on_a_hypervisor_has_the_disks_encrypted(deployment):
    deployment.initialize_cluster(monitor_count=1)
    deployment.join_machine("monitor-1", "client")
    assert "recovery" not in (deployment.directory / "monitor-1/kobalt.toml").read_text()
    deployment.start_monitor(1)
    deployment.start_server(1)
    (disk,) = wait_until(
        lambda: [each for each in deployment.query_json("disk", "list") if each["path"]],
        "the server reports its disk",
    )
    assert disk["is_encrypted"]


def test_reinstalled_server_keeps_its_rack_unless_it_names_another(deployment):
    # A single server has no peer with copies of its keys.
    deployment.initialize_cluster(1, "--no-encrypt")
    deployment.start_monitor(1)
    create_disk(deployment.directory / "disk-1")

    def install_server(port, *rack_option):
        """Returns the server's rack."""
        arguments = (*deployment.get_server_arguments(1), "--id=1", f"--port={port}", *rack_option)
        (process,) = deployment.start_machine(f"server-{port}", "server", *arguments).values()

        def list_racks():
            servers = deployment.query_json("server", "list")
            return [entry["rack"] for entry in servers if entry["address"].endswith(f":{port}")]

        (rack,) = wait_until(list_racks, "the server registers")
        process.terminate()
        process.wait()
        return rack

    assert install_server(7401, "--rack=rack-1") == "rack-1"
    assert install_server(7402) == "rack-1"
    assert install_server(7403, "--rack=rack-2") == "rack-2"


def test_servers_that_start_before_one_of_their_disks_keep_it(deployment):
    deployment.initialize_cluster(monitor_count=1)
    deployment.start_monitor(1)
    servers = {}
    for number in (1, 2, 3):
        create_disk(deployment.directory / f"disk-{number}")
        late_disk = create_disk(deployment.directory / f"late-{number}")
        arguments = (*deployment.get_server_arguments(number), f"--disk={late_disk}")
        (servers[late_disk],) = deployment.start_machine(
            f"server-{number}", "server", *arguments
        ).values()
    deployment.wait_until_healthy()
    deployment.run_kobalt("admin", "volume", "create", "disk", "--size=32M")
    bench = ("bench", "disk", "--duration=0s", "--state-directory", deployment.directory)
    deployment.run_kobalt("admin", *bench, "--prefill")

    # Without two of the three disks, their partitions would stall for good.
    late_disks = list(servers)[:2]
    for disk in late_disks:
        servers[disk].terminate()
        servers[disk].wait()
        disk.rename(disk.with_suffix(".absent"))
    for disk in late_disks:
        log_path = disk.with_suffix(".log")
        deployment.start_process(servers[disk].args, log_path)
        wait_until(lambda path=log_path: "incarnation=" in path.read_text(), "the server registers")
        assert f"disk {disk} is not in use" in log_path.read_text()
    for disk in late_disks:
        disk.with_suffix(".absent").rename(disk)
    deployment.wait_until_healthy()
    deployment.run_kobalt("admin", *bench, "--verify-all")
    for disk in late_disks:
        assert "formatting" not in disk.with_suffix(".log").read_text()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_installed_credential_belongs_to_the_owner_of_its_directory(deployment):
    deployment.initialize_cluster(monitor_count=1)
    deployment.join_machine("hypervisor", "client")
    directory = deployment.directory / "hypervisor" / "credentials"
    shutil.chown(directory, "nobody")
    invitation_path = deployment.directory / "hypervisor.invitation"
    deployment.run_kobalt("hypervisor", "credential", "install", invitation_path)
    assert (directory / "client.key").owner() == "nobody"


def test_join_replaces_dead_monitors_and_keeps_the_catalog(deployment):
    deployment.initialize_cluster(monitor_count=3)
    monitors = {number: deployment.start_monitor(number) for number in (1, 2, 3)}
    config_path = deployment.directory / "admin" / "kobalt.toml"
    creation = deployment.run_kobalt("admin", "volume", "create", "early", "--size=8M", check=False)
    assert "no servers yet" in creation.stderr
    for command in (("revoke", "panel"), ("list",)):
        refusal = deployment.run_kobalt("admin", "token", *command, check=False)
        assert "or etcd was erased" in refusal.stderr
    deployment.start_server(1)
    wait_until(lambda: deployment.query_json("server", "list"), "the server registers")
    expected_names = []
    for dead_number, new_number in ((1, 1), (2, 4), (3, 3)):
        expected_names.append(f"volume-{dead_number}")
        deployment.run_kobalt("admin", "volume", "create", expected_names[-1], "--size=8M")
        deployment.destroy_monitor(dead_number, monitors.pop(dead_number))
        dead_address = deployment.get_address(dead_number)
        assert deployment.query_json("status")["down_monitors"] == [f"{dead_address}:7400"]

        new_address = deployment.get_address(new_number)
        config_path.write_text(
            config_path.read_text().replace(f"{dead_address}:", f"{new_address}:")
        )
        monitors[new_number] = deployment.start_monitor(new_number)
        wait_until(lambda: not deployment.query_json("status")["down_monitors"], "all are up")
    assert [volume["name"] for volume in deployment.query_json("volume", "list")] == sorted(
        expected_names
    )


@pytest.mark.parametrize("host", ["0.0.0.0", "[::]"])
def test_wildcard_address_is_refused(deployment, host):
    process = deployment.run_kobalt("admin", "cluster", "init", f"--monitor={host}", check=False)
    assert "is not a machine's IP address" in process.stderr

    deployment.initialize_cluster(monitor_count=1)
    arguments = ("--host=host-1", f"--disk={create_disk(deployment.directory / 'disk')}")
    expected = f"wildcard address {host}:7401"
    process = deployment.join_machine(
        "refused", "server", f"--address={host}", *arguments, check=False
    )
    assert expected in process.stderr

    command = (
        BIN_DIRECTORY / "kobalt-server",
        "--config",
        deployment.directory / "admin/kobalt.toml",
    )
    process = run_command(*command, "--id=1", f"--address={host}:7401", *arguments, check=False)
    assert expected in process.stderr

    process = run_command(*command, "--id=1", "--address=127.0.0.1:0", *arguments, check=False)
    assert "cannot connect to port 0" in process.stderr


@pytest.mark.parametrize("host", ["[::1]", "::1"])
def test_init_writes_ipv6_addresses_with_brackets(deployment, host):
    deployment.run_kobalt("admin", "cluster", "init", "--monitor", host)
    config = (deployment.directory / "admin/kobalt.toml").read_text()
    assert '"[::1]:7400"' in config
    assert '"https://[::1]:7379"' in config


def test_command_names_the_monitors_while_it_waits_for_them(deployment):
    deployment.initialize_cluster(monitor_count=1)
    notice, error = deployment.run_kobalt("admin", "status", check=False).stderr.splitlines()
    assert notice.endswith(f"a reply from the monitors at {deployment.get_address(1)}:7400")
    assert "Connection refused" in error


def test_join_refuses_to_change_two_monitors_at_once(deployment):
    deployment.initialize_cluster(monitor_count=3)
    for number in (1, 2, 3):
        deployment.start_monitor(number)
    deployment.run_kobalt("admin", "status")
    config_path = deployment.directory / "admin" / "kobalt.toml"
    config_path.write_text(config_path.read_text().replace(".2:", ".4:").replace(".3:", ".5:"))
    arguments = (
        f"--address={deployment.get_address(4)}",
        f"--etcd-directory={deployment.directory / 'etcd'}",
    )
    process = deployment.join_machine("monitor-4", "monitor", *arguments, check=False)
    assert "replace one monitor at a time" in process.stderr


@pytest.mark.parametrize(
    ("command", "expected_error"),
    [
        ('mkfs.ext4 -q "$0"', "data of type ext4"),
        ('mkswap "$0"', "data of type swap"),
        ('echo "label: gpt" | sfdisk "$0"', "a partition table of type gpt"),
        ('echo "label: dos" | sfdisk "$0"', "a partition table of type dos"),
        ('pvcreate --devices "$0" "$0"', "data of type LVM2_member"),
        ('echo text | dd of="$0" conv=notrunc', "data that is not a Kobalt store"),
    ],
)
def test_join_refuses_disk_with_other_data(deployment, disk, command, expected_error):
    if command.startswith("pvcreate") and os.path.isfile(disk):
        pytest.skip("LVM needs a block device")
    deployment.initialize_cluster(monitor_count=1)
    run_command("sh", "-c", command, disk)
    checksum = run_command("cksum", disk).stdout
    assert expected_error in deployment.get_join_error(disk)
    assert run_command("cksum", disk).stdout == checksum


def test_printed_command_erases_the_whole_disk(deployment):
    deployment.initialize_cluster(monitor_count=1)
    disk = deployment.directory / "customer's disk"
    disk.write_bytes(b"data" * (DISK_BYTES // 4))
    run_command("sh", "-c", deployment.get_join_error(disk).split("`")[1])
    is_erased = disk.read_bytes() == bytes(DISK_BYTES)
    assert is_erased


def test_join_refuses_disk_that_is_in_use_or_named_twice(deployment, disk):
    deployment.initialize_cluster(monitor_count=1)
    assert "already in use" in deployment.get_join_error(disk, disk)
    # A mount claims a block device in the same way as O_EXCL.
    descriptor = os.open(disk, os.O_RDONLY | os.O_EXCL)
    deployment.stack.callback(os.close, descriptor)
    if os.path.isfile(disk):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert "already in use" in deployment.get_join_error(disk)


def test_join_refuses_disk_or_machine_of_another_cluster(deployment, start_cluster):
    cluster = start_cluster(servers=3)
    cluster.stop_cluster()
    deployment.initialize_cluster(monitor_count=1)
    assert "another cluster" in deployment.get_join_error(cluster.get_disk_paths("server-1")[0])
    machine = cluster.directory.name
    assert "belongs to cluster" in deployment.join_machine(machine, "client", check=False).stderr
    process = deployment.run_kobalt(machine, "cluster", "init", "--monitor=127.0.0.1", check=False)
    assert "already belongs to a cluster" in process.stderr


@pytest.mark.parametrize("files", [{}, {"client.key": "truncated"}])
def test_join_refuses_an_invitation_without_its_credential(deployment, files):
    deployment.initialize_cluster(1)
    path = deployment.directory / "client.invitation"
    deployment.run_kobalt("admin", "cluster", "invite", "client", path)
    path.write_text(json.dumps(json.loads(path.read_text()) | {"files": files}))
    process = deployment.run_kobalt("client", "cluster", "join", path, check=False)
    assert "is not a complete output" in process.stderr
    assert not (deployment.directory / "client/kobalt.toml").exists()


def test_join_refuses_a_label_that_the_server_could_not_register(deployment):
    deployment.initialize_cluster(monitor_count=1)
    create_disk(deployment.directory / "disk-1")
    address, _, disk = deployment.get_server_arguments(1)
    for option in ("--host", "--rack"):
        for label in (os.fsdecode(b"caf\xe9"), "\x1b[2J", "x" * 256):
            arguments = (address, disk, "--id=1", option, label)
            process = deployment.join_machine("refused", "server", *arguments, check=False)
            assert process.returncode == 1
            assert "without control characters" in process.stderr
            assert not (deployment.directory / "refused").exists()


def test_join_flushes_each_file_before_it_gets_its_name(deployment):
    deployment.initialize_cluster(monitor_count=1)
    invitation_path, trace_path = (
        deployment.directory / "invitation",
        deployment.directory / "trace",
    )
    machine_directory = deployment.directory.resolve() / "hypervisor"
    deployment.run_kobalt("admin", "cluster", "invite", "client", invitation_path)
    run_command(
        *("strace", "-y", "-s", 4096, "-e", "trace=fsync,/^rename", "-o", trace_path),
        *(BIN_DIRECTORY / "kobalt", "--config", machine_directory / "kobalt.toml"),
        *("cluster", "join", invitation_path),
    )
    trace = trace_path.read_text()
    paths = [path for path in machine_directory.rglob("*") if path.is_file()]
    assert {"kobalt.toml", "kobalt-gateway"} < {path.name for path in paths}
    for path in paths:
        before_rename, after_rename = trace.split(f'"{path}"')
        assert f"<{path}." in before_rename, path
        assert f"<{path.parent}>" in after_rename, path
    assert f"<{machine_directory.parent}>" in trace
