# DATA-201: the old holder kept writing after a forced detach

- **Found by** a reading of the docs' caveats, and reproduced by an independent test, both run by a model.
- **Symptom.** The holder and two replicas were cut off. `detach --force` and a plain attach succeeded, and the old holder then had a write
  acknowledged, which the new holder read. This is the procedure for a dead hypervisor, and Cinder's.
- **Cause.** [PROMISE-2](bug-promise-2-forced-attach.md) made only `attach --force` wait for the servers, and its error advised this route around the wait.
- **Fix.** A forced detach commits the fence, and succeeds only once the servers that have not confirmed it are no quorum of any chunk. A plain attach,
  and `attach --migrate` of a volume without a holder, are refused until then, because the detach may have failed or been interrupted.
- **Cost.** A dead hypervisor's volume cannot be attached while two replicas of one of its chunks are dead. Nothing in the cluster tells dead machines from
  cut-off ones, so the operator does: `detach --force --machine-is-off` clears the volume's `takeover_revision`. The API has no such flag.
- **Tests.** `test_forced_detach.py`, `force_detach_without_fenced_quorum` with the mutation `r3_skip_takeover_fence`, and `spec/forced_detach.pml`.

| Option | Verdict |
|---|---|
| Attach, and hold only the new holder's requests to that chunk | That is the old behavior. The old guest still changes the disk. |
| A holder without a lease stops writing | Attached volumes must serve without the monitors. |
| A server without the monitors stops acknowledging | The same, and writes would depend on a clock. |
| A refused connection counts as a fence | A firewall refuses too, and a killed server may resume without the monitors. |

A gateway that restarts, and the standby of a migration, still take over without the check. They continue the same guest, and must serve while two servers are down.

**First attempt.** It checked the fence only for a volume without a holder. An independent test, run by a model, then failed an `attach --force`,
which had made its gateway the holder. That gateway resumed the export as after a restart, so a plain attach there, or `attach --migrate` elsewhere,
succeeded while the old holder wrote. Both now wait for the fence while no attach command has succeeded for the holder's export
(`test_attach_after_a_failed_forced_attach_waits_for_a_fenced_quorum`).

**The resumed export.** The gateway still served a client that ignored the failure and took the address from `volume info`. Now the leader also refuses
that gateway's own attachment until the fence is complete, so the client's requests wait (`test_export_of_a_failed_forced_attach_serves_only_with_a_fenced_quorum`).
A detach needs an attachment, so a gateway that has closed the export gets one. Hiding the address would not have stopped a client that has it.
The refusal is `kFailedPrecondition`: a request that is repeated until its timeout would delay a detach. The new test of that detach also showed that the
documented `detach --force --machine-is-off` had failed, because the resumed attachment renewed its lease.

`--machine-is-off` also ended the wait for any gateway's name. It now needs the last holder's (`test_machine_is_off_must_name_the_last_holder`).
The catalog does not store the holder that a forced attach has replaced, so after a failed one that is the new gateway's name.

**A new leader.** A third independent test restarted the leader after a failed forced detach, and the next attach succeeded beside the old holder. A new leader credits every
server with the revision of its election. The check now counts a server that this leader has not heard from as unfenced
(`test_attach_waits_for_a_fenced_quorum_under_a_new_leader`). Two other checks still gave that credit: [DATA-400](bug-data-400-new-leader-trusts-silent-servers.md).
