"""Restarts of a gateway beside QEMU."""

import contextlib

from dev_cluster import KIB, wait_until
from known_bug import (
    HANG_SECONDS,
    check_symptom_absent,
    has_exited,
    mark_known_bug,
)
from kobalt_bench.control import BenchmarkError
from test_qemu import VOLUME_BYTES, Hosts, get_vhost_user_example


@mark_known_bug("HANG-243")
def test_vhost_user_guest_survives_a_save_that_starts_without_its_gateway(start_cluster, tmp_path):
    cluster = start_cluster(servers=3)
    cluster.create_volume("vm-1", VOLUME_BYTES)
    with contextlib.ExitStack() as stack:
        qemu = Hosts(cluster, tmp_path, stack).start_example("gateway-1", get_vhost_user_example())
        qemu.console.wait_for_rounds(1)
        qemu.run_command("migrate-set-parameters", {"max-bandwidth": 100 * KIB})
        cluster.kill_processes("gateway-1")

        def try_start_save():
            """QEMU refuses until it has noticed the closed connection."""
            try:
                qemu.run_command("migrate", {"uri": "exec:cat >/dev/null"})
            except BenchmarkError:
                return False
            return True

        wait_until(try_start_save, "QEMU accepts the save")
        qemu.wait_for_migration("active")
        cluster.start_processes("gateway-1")
        has_crashed = has_exited(qemu.process, 4 * HANG_SECONDS)
    check_symptom_absent(not has_crashed, f"QEMU has exited with {qemu.process.returncode}")
