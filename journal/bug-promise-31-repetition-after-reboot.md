# PROMISE-31: a repeated detach did nothing after its hypervisor's reboot

**Found by** an independent test of the fix of [PROMISE-30](bug-promise-30-repeated-detach-after-migration.md), run by a model.

**Symptom.** The repetition returned 200, and the volume stayed attached. A repeated attach got 409.

**Cause.** That fix compared the export session, which a reboot renews.

**Fix.** The record also keeps its first session, and a repetition compares that.

**Cost.** One more field in a volume's record.

**Test.** `test_repetitions_outlast_a_reboot_of_the_gateway`.
