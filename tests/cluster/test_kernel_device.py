"""`volume attach --protocol device`, with the real NBD driver of a guest's kernel."""

import hashlib
from pathlib import Path

import pytest
from api_client import ApiClient
from dev_cluster import MIB, run_command, wait_until
from device_host import GATEWAY_NAME, start_device_host
from transfer_support import check_contents, import_contents
from verified_load import NEW_BLOCK, connect_nbd, write_range

SMALL_CLUSTER = {"servers": 3, "disks": 1, "monitors": 1, "partitions": 256}
ON_GUEST = ("--gateway", GATEWAY_NAME)
AS_DEVICE = (*ON_GUEST, "--protocol", "device")
VOLUME_BYTES = 16 * MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


@pytest.fixture
def host(cluster, tmp_path):
    def is_connected():
        return any(entry["name"] == GATEWAY_NAME for entry in cluster.query_json("gateway", "list"))

    with start_device_host(cluster, tmp_path) as device_host:
        device_host.run_command("start_gateway")
        wait_until(is_connected, "the guest's gateway connects")
        yield device_host


def check_ext4_through_faults(cluster, host, directory):
    image_path = directory / "ext4.raw"
    run_command("/sbin/mke2fs", "-t", "ext4", "-b", 4096, image_path, f"{VOLUME_BYTES >> 10}k")
    cluster.run_kobalt("volume", "import", image_path, "disk")
    path = ApiClient(cluster).run_request(
        "POST", "/v1/volumes/disk/attach", gateway=GATEWAY_NAME, protocol="device"
    )["address"]
    assert (
        f'<source dev="{path}"/>'
        in cluster.run_kobalt("volume", "info", "disk", "--libvirt").stdout
    )
    assert cluster.query_json("volume", "info", "disk")["protocol"] == "device"
    host.run_command(f"mount -t ext4 -o discard {path} /mnt && start_load && wait_for_rounds")
    # SIGSTOP makes sure that the kernel has unanswered requests at the crash.
    host.run_command("kill -STOP $gateway_pid && usleep 300000")
    for signal_name in ("KILL", "TERM", "KILL"):
        host.run_command(f"stop_gateway {signal_name} && start_gateway && wait_for_rounds")
    cluster.kill_processes("server-1")
    cluster.run_kobalt("volume", "resize", "disk", "--size", 2 * VOLUME_BYTES)
    expected_size = str(2 * VOLUME_BYTES)
    wait_until(lambda: host.run_command(f"blockdev --getsize64 {path}") == expected_size, "growth")
    host.run_command(f"dd if=/init of={path} bs=1M seek=31 count=1 conv=sync oflag=direct")
    assert "is mounted" in cluster.run_refused("volume", "detach", "disk", *ON_GUEST)
    host.run_command("wait_for_rounds && stop_load && umount /mnt")
    checksums = [line.split() for line in host.run_command("cat /checksums/*").splitlines()]
    assert not host.run_command("dmesg | grep -c 'I/O error' || true").strip("0")

    cluster.run_kobalt("volume", "detach", "disk", *ON_GUEST)
    host.run_command(f"test ! -L {path} && while ls -d /sys/block/nbd1????; do usleep 50000; done")
    contents = cluster.export_contents("disk")
    assert contents[31 * MIB :].startswith(b"#!/bin/busybox sh")
    image_path.write_bytes(contents)
    run_command("/sbin/e2fsck", "-f", "-n", image_path)
    assert len(checksums) >= 16
    for checksum, file_path in checksums:
        copy_path = directory / Path(file_path).name
        run_command("/sbin/debugfs", "-R", f"dump {copy_path.name} {copy_path}", image_path)
        assert hashlib.md5(copy_path.read_bytes()).hexdigest() == checksum
    cluster.start_processes("server-1")


def check_fenced_device(cluster, host):
    import_contents(cluster, "fenced", bytes(MIB))
    # Descriptor 4 keeps the first device open, as a guest's QEMU would.
    write_command = "dd if=/dev/urandom bs=4k count=1 conv=fsync >&4"
    host.run_command(f"exec 4<>{cluster.attach_volume('fenced', *AS_DEVICE)}")
    handle = connect_nbd(cluster.attach_volume("fenced", "--force"))
    write_range(handle, 0, NEW_BLOCK)
    handle.shutdown()
    assert host.try_command(write_command)[0] != 0
    cluster.run_kobalt("volume", "detach", "fenced")
    cluster.run_kobalt("volume", "detach", "fenced", *ON_GUEST)

    # The kernel holds this write while the volume leaves the gateway, and returns to it.
    host.run_command(f"exec 4<>{cluster.attach_volume('fenced', *AS_DEVICE)} && stop_gateway KILL")
    host.run_command(f"{write_command} & writer_pid=$!")
    cluster.run_kobalt("volume", "detach", "fenced", *ON_GUEST, "--force")
    host.run_command("start_gateway")
    wait_until(
        lambda: cluster.run_kobalt("volume", "attach", "fenced", *ON_GUEST, check=False).stdout,
        "the volume returns",
    )
    assert host.try_command("wait $writer_pid")[0] != 0
    path = cluster.query_json("volume", "info", "fenced")["address"]
    expected = NEW_BLOCK.ljust(MIB, b"\0")
    assert host.run_command(f"md5sum <{path}").split()[0] == hashlib.md5(expected).hexdigest()
    cluster.run_kobalt("volume", "detach", "fenced", *ON_GUEST)
    check_contents(cluster, "fenced", expected)


def check_detach_writes_cached_data(cluster, host):
    cluster.create_volume("cached", MIB)
    path = cluster.attach_volume("cached", *AS_DEVICE)
    # Only the last close of a device writes its dirty pages, and descriptor 4 prevents that.
    host.run_command(f"exec 4<{path} && echo text >{path}")
    cluster.run_kobalt("volume", "detach", "cached", *ON_GUEST)
    check_contents(cluster, "cached", b"text\n".ljust(MIB, b"\0"))


def check_migration_and_snapshot(cluster, host):
    source = connect_nbd(cluster.create_and_attach_volume(MIB, "moved"))
    path = cluster.attach_volume("moved", *AS_DEVICE, "--migrate")
    write_range(source, 0, NEW_BLOCK)
    source.shutdown()
    expected_checksum = hashlib.md5(NEW_BLOCK.ljust(MIB, b"\0")).hexdigest()
    assert host.run_command(f"md5sum <{path}").split()[0] == expected_checksum
    cluster.run_kobalt("volume", "detach", "moved")
    cluster.run_kobalt("snapshot", "create", "moved@first")
    host.run_command(f"blkdiscard {path}")
    snapshot_path = cluster.attach_volume("moved@first", *AS_DEVICE)
    assert host.run_command(f"md5sum <{snapshot_path}").split()[0] == expected_checksum
    assert host.run_command(f"blockdev --getro {snapshot_path}") == "1"
    host.run_command(f"dd if=/dev/zero bs=1M count=1 status=none | cmp - {path}")

    host.run_command(f"exec 4<{snapshot_path} && stop_gateway KILL")
    cluster.run_kobalt("volume", "resize", "moved", "--size", 2 * MIB)
    host.run_command("start_gateway")
    assert host.run_command("md5sum <&4").split()[0] == expected_checksum
    wait_until(lambda: host.run_command(f"blockdev --getsize64 {path}") == str(2 * MIB), "growth")


def test_kernel_device(cluster, host, tmp_path):
    """The checks share one guest, because its boot takes longer than most of them."""
    check_ext4_through_faults(cluster, host, tmp_path)
    check_fenced_device(cluster, host)
    check_detach_writes_cached_data(cluster, host)
    check_migration_and_snapshot(cluster, host)


@pytest.mark.skipif(Path("/sys/module/nbd").exists(), reason="this kernel has the NBD driver")
def test_attach_without_the_driver_is_refused_and_changes_nothing(cluster):
    cluster.create_volume("disk", MIB)
    assert "modprobe nbd" in cluster.run_refused("volume", "attach", "disk", "--protocol", "device")
    assert not cluster.query_json("volume", "info", "disk")["holder"]
