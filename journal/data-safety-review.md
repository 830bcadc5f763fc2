# Review of the fixes of lost and wrong data

By a tester, a model, that wrote none of them. It read the code behind each promise, and tried the likeliest faults on the real programs.

## Found and fixed

| Area | Find |
|---|---|
| Recovery | [DATA-98](bug-data-98-open-operations-in-outdated-archive.md): an outdated archive's open import or snapshot group destroyed later data. |
| NBD | [DATA-99](bug-data-99-unix-successor-of-tcp-client.md): a TCP client's delayed write reverted a write on the Unix socket. |
| `accept-loss` | [DATA-100](bug-data-100-transfer-across-accepted-loss.md): an import or export across the loss reported a plain success. |
| Upgrade | Before finalization, `accept-loss` overrode the commit quorum, then refused, and advised a finalization that needs the lost majority. It now refuses first, and names the way back to 0.2.0. |
| Status | An export that waited for block status was not among the stalled volumes, a remainder of STATUS-25. |

## Tried without a find

- A dropped write and an unverified disk kept waiting through clean restarts, three new servers, `server remove` without a confirmation,
  drains of both survivors and a scrub. So did a dropped write of 0.2.0 through the upgrade, the rebuild and a forced finalization.
- Zeros before `NBD_CMD_DISC` during a handover, on both transports and across a restart, never reverted the other gateway's write. The rest of them fails, as documented.
- Late API requests got status 412 after a clone, an import, a group snapshot, an attach, a rename onto the name, and a restore from the trash.

Takeovers, founding, stored rows and socket paths were only read.

## Caveats that remain

All are by the code, and none was reproduced.

- Monitors without their state refuse no takeover of shared disks, and the registered machine may always start again. Only the takeover mark guards
  those cases. The caveat about [a new leader](bug-data-29-refused-disk-written.md#a-new-leader) was reproduced and fixed.
- Until an upgrade is finalized, DATA-40 stays, and a migration back to a revoked gateway relies on pids.
- A backup does not record that its snapshot is `altered`.
- Unanswered writes before `NBD_CMD_DISC` can fail. Their client has chosen not to learn the result.

## Changed and deleted tests

| Test | Verdict |
|---|---|
| `test_write_of_an_outdated_epoch_is_not_read_after_accept_loss` | It had gained a wait for the end of the rebuild. It passes without, so the wait is gone. |
| The upgrade under load | No gateway of 0.2.0 served across the finalization any more. Restored, with `--force`. |
| Two recoveries before finalization, and a detach across a gateway's upgrade | Deleted with 0.1.0, although they apply to 0.2.0. Restored. |
| `resume_interrupted_salvage` | It lost its check of the status, because a new leader now resumes by itself. It checks the stall instead. |
| Rollback scenarios with `trusts_flushes` | As strict: the option leaves only the check under test. The undetectable rollbacks and those behind a client or heartbeats also run without it. |
| DATA-29, 86 and 87, PROMISE-3 and 4 | They demanded what the design now refuses. The replacements check the refusal and the data. |
| Other tests of 0.1.0's programs | Rightly deleted. |

**HANG-17** is a wait, and no loss. It was seen only with programs of 0.1.0, which can no longer run, and it never had a test. Removing its row is
therefore right, but it is unexplained rather than fixed. The harness's bounds on waits remain its only guard.
