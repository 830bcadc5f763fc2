# PROMISE-123: a pause of 30 s failed a pending attach of `libkobalt`

- **Found by** an independent test of the management API, run by a model.
- **Symptom.** A program submits an attach, and pauses for 31 s between two calls. The attach completes with `-ETIMEDOUT`, although it has taken effect. The next one gets `-EBUSY`.
- **Cause.** The attach's timeout ran during the pause, and `MonitorChannel` still sent the command after it had expired.
- **Tried.** Sending the request again after such a timeout. That reads a new sequence, so a paused forced attach, or a paused gateway, would take the volume from a later holder. It was not kept.
- **Fix.** In `libkobalt`, the time in which the loop does not run extends the timeouts of all calls to the monitors. A call keeps its token and its sequence, and
  does not start again after its original timeout. A gateway's timeouts are unchanged, because its caller does not pause with it.
- **A mistake in that fix,** found by an independent test of it, run by a model. A forced attach that paused before it had read its sequence read it afterwards,
  and fenced a later holder. It now fails without being sent.
- **Test.** `test_attach_outlasts_a_pause_but_fences_no_later_holder`.
