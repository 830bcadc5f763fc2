"""Two machines that reach one disk."""

import os
import shutil
import signal

from dev_cluster import BLOCK_BYTES, MIB, wait_until
from disk_steps import cover_first_disks, get_command_line, replace_options, run_server
from known_bug import check_symptom_absent, mark_known_bug, needs_root
from test_server_identity import OPTIONS
from verified_load import connect_nbd, write_range

MARKER = b"a delayed write."


def read_after_takeover_mark(path):
    return path.read_bytes()[2 * BLOCK_BYTES :]


@needs_root
@mark_known_bug("DATA-237")
def test_delayed_write_does_not_follow_a_takeover_without_the_monitors_state(
    start_cluster, tmp_path
):
    cluster = start_cluster(**OPTIONS, disks=1, encrypt=False)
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
        disk.set_faults(hung_write_marker=MARKER.hex())
        write_range(handle, 0, MARKER * (BLOCK_BYTES // len(MARKER)))
        wait_until(disk.get_fault_count, "the write hangs")
        # pause_processes would wait for the hung write.
        os.kill(cluster.list_processes()["server-1"]["pid"], signal.SIGSTOP)
        cluster.kill_processes("etcd-1", "monitor-1", "gateway-1", "server-2", "server-3")
        shutil.rmtree(cluster.directory / "etcd-1")
        cluster.try_start_processes("etcd-1", "monitor-1", "server-2", "--timeout=1s")
        contents = read_after_takeover_mark(second_path)
        with run_server(command_line, log_path) as process:
            wait_until(
                lambda: (
                    process.poll() is not None or read_after_takeover_mark(second_path) != contents
                ),
                "the second machine exits or writes to the store",
            )
            may_arrive_late = process.poll() is None and MARKER not in second_path.read_bytes()
            disk.set_faults()
            wait_until(lambda: MARKER in second_path.read_bytes(), "the write arrives")
    check_symptom_absent(not may_arrive_late, "the write arrived after the takeover")
