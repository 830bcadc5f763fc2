# DATA-238: some damage hid other damage

**Found by** a reading of the code, by a model.

| Part | Cause | Fix |
|---|---|---|
| With 4,096 chunks that cannot be repaired, no further one was. | The table of damaged chunks was full for good, and attempts started in the order of the keys. | The table has no limit, since the store lists the same chunks anyway. Attempts start in the order in which they are due. |
| 32 ranges without a good copy hid a lost index page, which `damage accept-loss` then could not name. | Three kinds shared one list. | Each kind has its own. |
| A quarantined or disputed block beyond the first 32 marked no snapshot as `altered`. | The leader followed only the listed findings. | Each heartbeat also counts all such blocks by volume. |

**Cost.** About 200 bytes per damaged chunk. A server reads its whole quarantine when it starts, and after a deletion from it.

## A finding that ends without a leader

It need mark nothing, because none that changes content can end without one.

| Finding | Ends without a leader by | Content |
|---|---|---|
| Quarantined | Nothing. The copy is on the disk until `damage clear-quarantine`, which finds the servers through the leader. | |
| No majority | An overwrite, which goes to the top layer and leaves a snapshot's finding. A restart forgets it until the next scrub. | Unchanged by the finding |
| Lost index page, undecided write | A member that supplies the blocks, or an overwrite | The acknowledged one |
| The same, given up | Nothing. `damage accept-loss` takes the finding from the leader, and the server needs a new incarnation. | |

A second reader found a gap, which was not tested: losing the disk during the outage also ends a quarantine finding.

**Tests.** `test_damage_limits.py`, and `alter_more_blocks_than_findings` with the mutation `r11_omit_altered_counts`. The separate lists have none.
