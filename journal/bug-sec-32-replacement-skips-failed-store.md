# SEC-32: `--replace-recovery-key --wait` succeeded while keys needed the old key

- **Found by** an independent test of operations, run by a model.
- **Cause.** The command waited for the status, which counted no pending work until a server had reported a resealed key, and counted copies for the old key as protection.
- **Fix.** The command waits until every running server reports each key sealed to the present recovery key, and until the key slots have it. The status counts only such copies.
  A key file that is read late, or restored, is now resealed too; it used to keep its old seal.
- **Tests.** `test_replacement_of_the_recovery_key_waits_for_a_failed_store`, `KeyRingFaultTest`.
