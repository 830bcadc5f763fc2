"""`snapshot create` of several volumes succeeds whenever it has created the snapshots."""

import signal

import pytest
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until


@pytest.mark.parametrize("member", ["root", "data"])
def test_command_succeeds_if_a_member_is_trashed_before_it_ends(start_cluster, member):
    def list_readiness(volume):
        return [item["is_ready"] for item in cluster.query_json("snapshot", "list", volume)]

    cluster = start_cluster(servers=3, disks=1, disk_size="64M", partitions=16)
    cluster.create_and_attach_volume(MIB, "root")
    cluster.create_volume("data", MIB)
    # The group stays open while its holder is paused.
    cluster.pause_processes("gateway-1")
    with cluster.start_kobalt("snapshot", "create", "root@now", "data@now") as command:
        wait_until(lambda: list_readiness("root"), "the group is open")
        command.send_signal(signal.SIGSTOP)
        try:
            cluster.resume_processes("gateway-1")
            wait_until(
                lambda: list_readiness("root") == list_readiness("data") == [True],
                "the group is complete",
            )
            cluster.run_kobalt("volume", "detach", "root")
            cluster.run_kobalt("volume", "trash", member)
        finally:
            command.send_signal(signal.SIGCONT)
        assert command.wait(TIMEOUT_SECONDS) == 0
