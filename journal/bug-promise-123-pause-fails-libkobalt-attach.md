# PROMISE-123: a pause of 30 s fails a pending attach of `libkobalt` (open)

- **Found by** an independent test of the management API, run by a model.
- **Symptom.** A program submits an attach, and pauses for 31 s between two calls. The attach completes with `-ETIMEDOUT`, although it has taken effect. The next one gets `-EBUSY`.
- **Cause.** The attach's timeout runs during the pause, and `MonitorChannel` still sends the command after it has expired.
- **Tried.** Sending the request again after such a timeout. That reads a new sequence, so a paused forced attach, or a paused gateway, would take the volume from a later holder. It was not kept.
- **Test.** `test_attach_outlasts_a_pause`, an expected failure.
