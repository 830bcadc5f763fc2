"""What snapshot commands report while a commit or a chunk has no quorum."""

import time

from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until


def test_snapshot_is_not_confirmed_before_its_commit(start_cluster):
    cluster = start_cluster(servers=3, disks=1, gateways=4, partitions=16)
    names = cluster.get_names("gateway")
    for name in names:
        cluster.create_volume(name, MIB)
        cluster.attach_volume(name, "--gateway", name)

    def list_states(name):
        return cluster.run_kobalt("snapshot", "list", name).stdout

    for snapshot in ("first", "second", "third"):
        cluster.pause_processes(*names)
        commands = {
            name: cluster.start_kobalt("snapshot", "create", f"{name}@{snapshot}") for name in names
        }
        wait_until(
            lambda commands=commands, snapshot=snapshot: all(
                command.poll() is not None or snapshot in list_states(name)
                for name, command in commands.items()
            ),
            "the snapshots wait for their holders",
        )
        # Every holder is then due to renew its lease.
        time.sleep(1.5)
        cluster.pause_processes("server-1", "server-2")
        # The first holder's report stalls a commit, and the others report during the stall.
        for name in names:
            cluster.resume_processes(name)
        time.sleep(2)
        confirmed_states = [list_states(name) for name in names if commands[name].poll() == 0]
        cluster.resume_processes("server-1", "server-2")
        for command in commands.values():
            command.wait(TIMEOUT_SECONDS)
        assert "pending" not in "".join(confirmed_states)
        cluster.wait_until_healthy()


def test_failed_group_does_not_blame_a_holder_that_renews_its_lease(start_cluster):
    cluster = start_cluster(servers=6, disks=1, partitions=1, gateways=2, rebuild_delay="10m")
    for name in ("root", "data"):
        cluster.create_and_attach_volume(MIB, name)
    stopped_name, killed_name, _ = cluster.locate_replicas(0, "root")
    # A server that has stopped cleanly counts as fenced, so a forced detach does not wait.
    cluster.stop_processes(stopped_name)
    cluster.kill_processes("gateway-1", killed_name)
    # After a takeover, the holder starts no new layer until it has reconciled every chunk.
    for name in ("root", "data"):
        cluster.run_kobalt("volume", "detach", name, "--gateway", "gateway-1", "--force")
        cluster.attach_volume(name, "--gateway", "gateway-2")
    error = cluster.run_refused("snapshot", "create", "root@first", "data@first")
    assert "the snapshots failed" in error
    assert "did not answer" not in error
