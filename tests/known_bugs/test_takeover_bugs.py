"""Two machines that reach one disk."""

import os
import signal

from dev_cluster import MIB, wait_until
from disk_steps import cover_first_disks, get_command_line, replace_options, run_server
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug, needs_root, poll_until
from verified_load import NEW_BLOCK, connect_nbd, write_range

pytestmark = needs_root


# The hung operation may be the read that renews the write lease.
@mark_known_bug("DATA-29", is_strict=False)
def test_delayed_write_does_not_reach_a_disk_that_was_taken_over(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    # The second port of the disk, which the FaultyDisk does not cover.
    second_path = cluster.directory / "second-port"
    second_path.hardlink_to(*cluster.get_disk_paths("server-1"))
    address = cluster.list_servers()["server-1"]["address"].rsplit(":", 1)[0] + ":7401"
    command_line = get_command_line(cluster, "server-1")
    replace_options(command_line, disk=second_path, address=address, http_address="off")
    log_path = tmp_path / "second.log"
    with cover_first_disks(cluster, "server-1") as (disk,):
        cluster.wait_until_healthy()
        write_range(handle, 0, NEW_BLOCK)
        cluster.check_replicas_identical()
        disk.set_faults(is_hung=True)
        write_range(handle, 0, NEW_BLOCK)
        # pause_processes would wait for the hung write.
        os.kill(cluster.list_processes()["server-1"]["pid"], signal.SIGSTOP)
        with run_server(command_line, log_path):
            wait_until(lambda: " partitions at " in log_path.read_text(), "the second one serves")
        contents = second_path.read_bytes()
        disk.set_faults()
        is_changed = poll_until(lambda: second_path.read_bytes() != contents)
        check_symptom_absent(not is_changed, "the first server's write overwrites the second's log")
