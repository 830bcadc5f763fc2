"""Open bugs of NBD guests under libvirt."""

import signal

from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug, poll_until
from paused_guest import resume_until_io_error, start_paused_guest


@mark_known_bug("PROMISE-64")
def test_guest_that_is_suspended_during_an_outage_stays_paused(start_cluster, short_tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=0)
    with start_paused_guest(cluster, short_tmp_path) as host:
        host.stop_gateway(signal.SIGKILL)
        resume_until_io_error(host)
        host.run_script("virsh suspend vm-1")
        host.start_gateway()
        has_resumed = poll_until(lambda: "running" in host.run_script("virsh domstate vm-1"))
        check_symptom_absent(not has_resumed, "the gateway has resumed the guest")
