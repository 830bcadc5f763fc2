# HANG-236: a monitor that returned and failed again stopped volumes that served without it

- **Found by.** An independent test of the gateway and its clients, run by a model.
- **Symptom.** A gateway serves 100 volumes after a restart without monitors. The monitor returns, and is killed within the milliseconds in which the gateway
  attaches them again. Then 59 to 100 volumes serve nothing. If it is killed 5 s later, all serve.
- **Cause.** `SharedVolume` handed each continued attachment over to itself: it detached and erased its checkpoint, and only then asked for the next
  generation. Between the two commits nothing could serve.
- **Fix.** The continued attachment gives up its lease, asks for the next generation without a detach, and serves until the reply arrives. It then ends as in
  a crash, and its running requests are repeated. To the cluster that is an attach beside a holder without a lease, which `spec/resumed_attachment.pml`
  already allows at any time. The request starts only after the monitors have answered for 2 s.
- **A wrong guess.** Serving until the reply seemed enough. But a grant whose reply is lost fences the old generation as soon as the monitors return, and a
  monitor that keeps failing right after its start would then hit that gap. Hence the 2 s.
- **What remains.** If the monitors tell the servers of the new generation and fail before their reply reaches the gateway, the volume waits for them. The
  gateway cannot tell its own new generation from that of a standby which has joined and taken over.
- **Cost.** The new attachment is never clean, so it checks each chunk again. The holder verifies restarted disks 2 s later.
- **Test.** `test_volumes_keep_serving_if_the_monitor_returns_and_fails_again` and `test_volume_serves_while_its_next_generation_waits_for_a_commit`. The
  scenario `fail_monitors_during_replacement` detects the mutation `r14_stop_before_replacement`.
