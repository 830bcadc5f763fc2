# PROMISE-30: a repeated detach removed a later attachment that came by migration

**Found by** an independent test of the API's repetitions, run by a model. No release had the bug.

**Symptom.** A detach got 503, the operator released that gateway, and the guest migrated to it again. The repetition then
detached the running guest.

**Cause.** A repetition identified an attachment by the last exclusive attach, which a migration does not change.

**Fix.** It also compares the gateway's export session.

**Cost.** One more field in the reply to a query of one volume.

**Test.** `test_repeated_detach_spares_a_later_migration`.
