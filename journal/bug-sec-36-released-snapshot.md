# SEC-36: a restricted gateway kept serving a snapshot after its forced detach

- **Found by** an independent test of the clients, run by a model.
- **Symptom.** If the gateway also held the volume, new connections read the snapshot 30 s after `volume detach --force`.
- **Cause.** The monitors tell a restricted gateway that a snapshot without a grant does not exist. That answer stood for a deletion, which the servers enforce.
- **Fix.** On that answer a restricted gateway asks again, now excluding a concurrent attach, and then closes the export's socket and connections.
- **Second cause.** The new test found it, and it concerned every role. A gateway reconciles once for each difference of digests. An attach and another release between two polls
  gave the same difference, which it ignored. An attach now resets that.
- **Cost.** A restricted gateway cannot tell a deleted snapshot from a released one, so it closes that socket too, instead of answering `EIO`. `volume detach` still succeeds.
- **Test.** `test_restricted_gateway_stops_serving_a_released_snapshot`.
