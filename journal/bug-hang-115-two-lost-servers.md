# HANG-115: two lost servers stall their common partitions (modelled, not built)

The monitors cannot tell two lost replicas from two that are cut off together with a holder. The question is when a chunk may be rebuilt from
its one survivor without an operator. `spec/sole_survivor.pml` finds a rule that holds for one chunk:

- The holder knows that the survivor is current (R8) and has no trailing write, and promises to leave the old epoch, as in R13.
- Or the last detach has recorded that the survivor was current, and no attach has followed.
- A restart of the survivor that may have lost commits voids both.

| Weaker rule | Counterexample |
|---|---|
| The survivor has reported the partition as complete | The other two acknowledge a write after the report. |
| The volume was detached cleanly | Clean means that no stray write exists. The survivor may still lack the last acknowledged one. |
| The holder's proof, without its promise | The holder reaches the other two again, and they acknowledge a write in the old epoch. |
| The survivor is current, apart from a trailing write | That write is acknowledged, and only the lost servers have it. |
| The record outlasts an attach, or the survivor's restart | The next holder writes to the other two; or the survivor drops its last commit. |
| One chunk's proof releases its partition | The survivor lacks a write to another chunk. |

## The simple rule loses data

"Rebuild from a survivor that is complete" is the first row. With the real programs, six servers and one partition on A, B and S:

1. Write 32 MiB, and wait for health `ok`.
2. Pause S, and overwrite the 32 MiB. A and B acknowledge them within 0.3 s, far below the failure timeout.
3. Kill A, B and the gateway, and resume S.

Status then says that A and B are down and that S `is complete`. After `accept-loss`, which does what the rule would, 24 of the 32 MiB
read as before the acknowledged write (one run). No monitor or running server knew of that write. Without the rule, the data returns with A or B.

## Why the proven rule is not in the product

A safe rule exists, so the reason is its cost and risk, and no counterexample.

The proof is per chunk, and a row is per partition. A partition with one volume whose holder is silent would need a new row in which
some chunks serve and the others wait. That takes a durable mark of the unproven volumes on the new replicas, and a merge from a lost
server that returns, which R13 forbids today. Holders also lack the proof for most chunks: they check a replica only after four reads of a
chunk, and no check is possible once two replicas are gone. They would have to track, from a durable record of the previous detach,
which servers have missed a write in which partition.

One implementation was abandoned. It made a recovery from an outdated archive wait for every member, and broke existing tests.

## What status does instead

It prints one `kobalt cluster accept-loss` command with the partitions and the servers that it gives up, and counts the partitions that have no
other copy, or only a deficient one. Above 16 partitions the command has no list, and applies to all that have lost a majority.
A command that was copied earlier is refused if it would give up a further server. Status cannot name the lost writes, for the reason above.

## The cost of the printed command

With all six servers down, every status planned 65,536 partitions. That took 80% of a sanitized leader's samples, and on busy cores the
monitors then took the lead from each other for two minutes. Status now prints no command beyond 16,384 partitions.
