"""The pauses of a libvirt guest that a gateway must not end."""

import signal
import tempfile
import time
from pathlib import Path

import pytest
from dev_cluster import STALL_SECONDS, wait_until
from paused_guest import resume_until_io_error, start_paused_guest


def has_resumed_after_restart(cluster, host):
    """Starts the gateway, which either resumes the guest or only reconnects its disks."""
    log_path = cluster.directory / "host-1.log"

    def has_resumed():
        return "resuming domain" in log_path.read_text()

    host.start_gateway()
    wait_until(
        lambda: has_resumed() or "custom monitor" in host.run_script("virsh dominfo vm-1"),
        "the gateway has looked at the guest",
    )
    return has_resumed()


def test_guest_with_a_fenced_disk_is_not_resumed_for_its_other_disk(start_cluster, short_tmp_path):
    cluster = start_cluster(servers=3, disks=1, monitors=1, partitions=256)
    with start_paused_guest(cluster, short_tmp_path) as host:
        cluster.attach_volume("vda", "--force")
        resume_until_io_error(host)
        host.stop_gateway(signal.SIGKILL)
        assert not has_resumed_after_restart(cluster, host)


@pytest.mark.parametrize("is_fenced", [False, True], ids=["held", "fenced"])
def test_guest_is_resumed_without_monitors_unless_it_is_fenced(start_cluster, is_fenced):
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16)
    log_path = cluster.directory / "host-1.log"
    # A gateway restarts without monitors only if its runtime directory is on tmpfs.
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        start_paused_guest(cluster, Path(directory)) as host,
    ):
        host.stop_gateway(signal.SIGKILL)
        resume_until_io_error(host)
        for name in ("vda", "vdb") if is_fenced else ():
            cluster.run_kobalt("volume", "detach", name, "--gateway=host-1", "--force")
        cluster.kill_processes("monitor-1")
        host.start_gateway()
        if is_fenced:
            time.sleep(STALL_SECONDS)
            assert "resuming domain" not in log_path.read_text()
        else:
            wait_until(lambda: "running" in host.run_script("virsh domstate vm-1"), "the resume")
