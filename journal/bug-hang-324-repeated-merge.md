# HANG-324: a merge that could not fit was repeated without a pause

- **Found by** an independent run of the script of HANG-4, by a model.
- **Symptom.** While a seal waited for an absent replica beside a full one, the full one fetched the same blocks all the time, and `status` counted them as copied data.
- **Cause.** A reconciliation's backoff ends at 15 ms, whatever made its round fail.
- **Fix.** After such a merge the client requests no other for an eighth of the time that it has waited, up to 2 s. It keeps comparing the digests, and continues at once if a quorum agrees or the absent member answers.
- **Cost.** A read continues up to 2 s after space was freed. The remaining attempts still count as transferred bytes, which they are.
- **Test.** `ReplicationTest.MergeWithoutSpacePausesUntilTheAbsentMemberReturns`.
