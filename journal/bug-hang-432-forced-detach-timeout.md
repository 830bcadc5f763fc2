# HANG-432: a forced detach right after a forced attach gave up too early

- **Found by** an existing test, which failed in 2 of 7 runs.
- **Symptom.** `volume detach --force` of a gateway that had just died in a forced attach failed with "is attached to".
- **Cause.** That gateway counts as silent only one lease after its predecessor's has ended, which takes up to 7.5 s. The command waited for 6 s.
- **Fix.** It waits for 8 s.
- **Cost.** The refusal for a gateway that still runs comes 2 s later.
- **Test.** `test_gateway_of_a_failed_forced_attach_detaches_without_a_fenced_quorum`.
