"""A kernel device stays intact for the programs and file systems that use it."""

import contextlib
import re

from api_client import ApiClient
from dev_cluster import CHUNK_BYTES, MIB, REPOSITORY_DIRECTORY, run_command, wait_until
from device_host import GATEWAY_NAME, start_device_host
from test_kernel_device import AS_DEVICE, ON_GUEST
from verified_load import NEW_BLOCK, connect_nbd, read_range, write_range

JOURNAL_UUID = "6d9c2f3e-1b7a-4c58-9e40-0a1b2c3d4e5f"


def restart_gateway(cluster, host, command="stop_gateway TERM"):
    """Returns when the next process has restored its exports."""
    host.run_command(f"{command}; start_gateway")
    wait_until(
        lambda: (
            cluster.run_kobalt(
                "volume", "attach", "probe", *AS_DEVICE, "--may-exist", check=False
            ).returncode
            == 0
        ),
        "the gateway attaches a volume",
    )


def read_size_bytes(host, path):
    """Unlike an open, sysfs does not wait for the device's requests."""
    return 512 * int(host.run_command(f"cat /sys/block/$(basename $(readlink {path}))/size"))


def check_link_to_encryptor_is_kept(cluster, host):
    cluster.create_volume("encrypted", MIB)
    path = cluster.attach_volume("encrypted", *AS_DEVICE)
    device_path = host.run_command(f"readlink {path}")
    # os-brick does this with its device of dm-crypt.
    host.run_command(f"mknod /dev/crypt b 253 0 && ln -s -f /dev/crypt {path}")
    restart_gateway(cluster, host)
    assert cluster.attach_volume("encrypted", *AS_DEVICE, "--may-exist") == path
    assert host.run_command(f"readlink {path}") == "/dev/crypt"
    host.run_command("rm /dev/crypt")
    wait_until(lambda: host.run_command(f"readlink {path}") == device_path, "the link returns")


def check_external_journal_is_not_detached(cluster, host, directory):
    paths = {}
    for name, options in (
        ("journal", ("-O", "journal_dev", "-U", JOURNAL_UUID)),
        ("files", ("-t", "ext4", "-O", "^has_journal")),
    ):
        image_path = directory / f"{name}.raw"
        run_command("/sbin/mke2fs", *options, "-b", 4096, image_path, "8M")
        # mke2fs accepts only a block device as an external journal.
        requests = (
            ["feature has_journal", f"ssv journal_uuid {JOURNAL_UUID}", "ssv journal_dev 1"]
            if name == "files"
            else []
        )
        for request in requests:
            run_command("/sbin/debugfs", "-w", "-R", request, image_path)
        if name == "journal":
            with image_path.open("r+b") as image:
                # This is s_nr_users of the journal's superblock.
                image.seek(4096 + 64)
                image.write((1).to_bytes(4, "big"))
        cluster.run_kobalt("volume", "import", image_path, name)
        paths[name] = cluster.attach_volume(name, *AS_DEVICE)
    host.run_command(f"mount -t ext4 -o journal_path={paths['journal']} {paths['files']} /mnt")
    assert "exclusive use" in cluster.run_refused("volume", "detach", "journal", *ON_GUEST)
    host.run_command("echo text >/mnt/file && sync /mnt/file && umount /mnt")
    cluster.run_kobalt("volume", "detach", "journal", *ON_GUEST)


def check_shared_device_writes_cached_data(cluster, host):
    cluster.create_volume("shared", MIB)
    path = cluster.attach_volume("shared", *AS_DEVICE)
    # Only the last close of a device writes its dirty pages, and descriptor 4 prevents that.
    host.run_command(f"exec 4<{path} && echo text >{path}")
    address = cluster.attach_volume("shared", "--migrate")
    cluster.run_kobalt("volume", "detach", "shared", *ON_GUEST)
    assert read_range(connect_nbd(address), 0, 4096).startswith(b"text\n")


def check_growth_waits_for_stuck_request(cluster, host):
    """Linux 6.12 would block the device, and every reconnect, until that request completes."""
    volume_bytes = 64 * CHUNK_BYTES
    paths = {}
    for name in ("stuck", "idle"):
        cluster.create_volume(name, volume_bytes)
        paths[name] = cluster.attach_volume(name, *AS_DEVICE)
    host.run_command(f"exec 4<>{paths['stuck']}")
    server_names = cluster.locate_replicas(0, "stuck")[:2]
    cluster.pause_processes(*server_names)
    host.run_command("dd if=/dev/urandom bs=4k count=1 conv=fsync status=none >&4 & writer_pid=$!")
    counts_path = f"/sys/block/$(basename $(readlink {paths['stuck']}))/inflight"
    wait_until(lambda: host.run_command(f"cat {counts_path}").split() == ["0", "1"], "the write")
    for name in ("stuck", "idle"):
        cluster.run_kobalt("volume", "resize", name, "--size", 2 * volume_bytes)
    wait_until(lambda: read_size_bytes(host, paths["idle"]) > volume_bytes, "the idle one grows")
    assert read_size_bytes(host, paths["stuck"]) == volume_bytes
    cluster.resume_processes(*server_names)
    host.run_command("wait $writer_pid")
    wait_until(lambda: read_size_bytes(host, paths["stuck"]) > volume_bytes, "the other one grows")


def check_rate_limit_does_not_hide_stuck_request(cluster, host):
    """The device grows before a read without a quorum is submitted, or after it has completed."""

    def format_read(chunk_index):
        block_index = chunk_index * CHUNK_BYTES // 4096
        return f"dd if={path} of=/dev/null bs=4k count=1 skip={block_index} iflag=direct 2>&-"

    def count_reads():
        return int(host.run_command("wc -l </read-log"))

    def wait_for_reads(read_count):
        wait_until(lambda: count_reads() >= read_count, f"{read_count} reads complete")

    reader_count = 4
    cluster.create_volume("limited", 64 * CHUNK_BYTES)
    path = cluster.attach_volume("limited", *AS_DEVICE)
    healthy_names = set(cluster.locate_replicas(0, "limited"))
    for stuck_index in range(1, 64):
        names = set(cluster.locate_replicas(stuck_index * CHUNK_BYTES, "limited")) - healthy_names
        if len(names) >= 2:
            break
    host.run_command(f"exec 4<{path}; touch /read-log /run-readers")
    cluster.run_kobalt("volume", "limit", "limited", "--iops", 2)
    loop_command = f"while [ -e /run-readers ] && {format_read(0)}; do echo >>/read-log; done"
    host.run_command(f"({loop_command}) 3>&- >/dev/null 2>&1 & " * reader_count)
    wait_for_reads(2 * reader_count)
    cluster.run_kobalt("volume", "resize", "limited", "--size", 128 * CHUNK_BYTES)
    initial_read_count = count_reads()
    cluster.pause_processes(*names)
    # Each barrier has one read of each reader, so this is the start of the third one.
    wait_for_reads(initial_read_count + 2 * reader_count + 1)
    host.run_command(f"{format_read(stuck_index)} 3>&- & reader_pid=$!; sleep 0.5")
    expected_size_bytes = read_size_bytes(host, path)
    wait_for_reads(initial_read_count + 4 * reader_count)
    assert read_size_bytes(host, path) == expected_size_bytes
    cluster.resume_processes(*names)
    host.run_command("rm /run-readers; wait $reader_pid")
    wait_until(lambda: read_size_bytes(host, path) == 128 * CHUNK_BYTES, "the device grows")


def check_used_device_of_interrupted_attach_is_kept(cluster, host):
    def get_volume():
        return cluster.query_json("volume", "info", "unclaimed")

    write_range(connect_nbd(cluster.create_and_attach_volume(MIB, "unclaimed")), 0, NEW_BLOCK)
    cluster.kill_processes("gateway-1")
    body = {"gateway": GATEWAY_NAME, "force": True, "protocol": "device"}
    request = ApiClient(cluster).start_request("POST", "/v1/volumes/unclaimed/attach", body)
    with contextlib.closing(request):
        wait_until(lambda: get_volume()["holder"] == GATEWAY_NAME, "the takeover")
        host.run_command("stop_gateway KILL")
        # Otherwise the leader sends the command to the next process.
        cluster.kill_processes("monitor-1")
    cluster.start_processes("monitor-1")
    restart_gateway(cluster, host, "true")
    path = wait_until(lambda: get_volume()["address"], "the restoration")
    write_command = "dd if=/dev/urandom bs=4k count=1 conv=fsync status=none >&4"
    wait_until(lambda: host.try_command(f"test -b {path}")[0] == 0, "the device exists")
    host.run_command(f"exec 4<>{path} && {write_command}")
    assert "is attached to" in cluster.run_refused(
        "volume", "attach", "unclaimed", *ON_GUEST, "--protocol", "nbd"
    )
    host.run_command(write_command)


def check_large_max_part(cluster, host):
    """Precedes every attach. The highest index is 8191 with max_part=127, and 16383 with 63."""
    reload_command = "rmmod nbd && insmod /gateway-modules/*nbd.ko max_part="
    host.run_command(reload_command + "127 && start_gateway")
    wait_until(lambda: len(cluster.query_json("gateway", "list")) == 2, "the gateway connects")
    assert "max_part" in cluster.run_refused("volume", "attach", "probe", *AS_DEVICE)
    host.run_command(reload_command + "63")


def check_device_of_other_owner_is_detached(cluster, host):
    cluster.create_volume("owned", MIB)
    path = cluster.attach_volume("owned", *AS_DEVICE)
    host.run_command(f"exec 4<{path} && echo text >{path} && chown 999:999 {path}")
    restart_gateway(
        cluster,
        host,
        "stop_gateway TERM; launcher='/bin/setpriv --bounding-set=-dac_override,-dac_read_search'",
    )
    cluster.run_kobalt("volume", "detach", "owned", *ON_GUEST)
    assert cluster.export_contents("owned").startswith(b"text\n")


def test_kernel_device_users(start_cluster, tmp_path):
    """The checks share one guest, because its boot takes longer than most of them."""
    cluster = start_cluster(servers=6, disks=1, partitions=64)
    cluster.create_volume("probe", MIB)
    with start_device_host(cluster, tmp_path) as host:
        check_large_max_part(cluster, host)
        check_link_to_encryptor_is_kept(cluster, host)
        check_external_journal_is_not_detached(cluster, host, tmp_path)
        check_shared_device_writes_cached_data(cluster, host)
        check_growth_waits_for_stuck_request(cluster, host)
        check_rate_limit_does_not_hide_stuck_request(cluster, host)
        check_device_of_other_owner_is_detached(cluster, host)
        check_used_device_of_interrupted_attach_is_kept(cluster, host)


def test_documented_mount_is_not_stopped_with_the_gateway(tmp_path):
    """systemd stops a unit with `Requires=` at each restart of its dependency, even a crash's."""
    page = (REPOSITORY_DIRECTORY / "docs/integrate/kernel-device.md").read_text()
    options = re.search(r"`(\S*_netdev\S*)`", page)[1]
    (tmp_path / "fstab").write_text(f"/run/kobalt/0.dev /mnt ext4 {options} 0 0\n")
    generator_path = "/lib/systemd/system-generators/systemd-fstab-generator"
    run_command("env", f"SYSTEMD_FSTAB={tmp_path}/fstab", generator_path, *[tmp_path] * 3)
    unit = (tmp_path / "mnt.mount").read_text()
    assert re.findall(r"^(\w+)=kobalt-gateway.service$", unit, re.MULTILINE) == ["After"]
