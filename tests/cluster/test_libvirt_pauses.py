"""The pauses of a libvirt guest that a gateway must not end."""

import signal

from dev_cluster import wait_until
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
