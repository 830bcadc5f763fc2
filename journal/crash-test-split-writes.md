# The crash test rejected correct histories of split writes

`CrashTest.EveryResultMatchesModel` failed with "no order explains" in 3 of seeds 1 to 600 of the development build, and in none of an optimized
build, in which the same seeds give other histories. The store was right each time.

| Seeds | History | Gap in the search |
|---|---|---|
| 72 | A write of 263 blocks failed with `ENOSPC`, and stored its first 128 and its last 7. | It tried only prefixes. The workload's estimate of free space is no guarantee. |
| 268, 594 | A summary was running while a later write was stored in pieces. | It applied all pieces at once, so it never saw the digest between two of them. |

The search now applies the pieces one by one. Only if no prefix explains the history does it try subsets with gaps, and never for a write that succeeded.
There are up to 2^19 subsets, so it tries those that the later reads suggest. That can reject a correct history, but accepts no wrong one.
`event_search_test.cc` checks both directions.

Seed 1201 failed for another reason. `restore_slots` returned its documented `kConflict` for layers that exceed one commit, and the workload expected only `kNoSpace`.
It now requires that every slot is marked as lost, and restores the chunk again.

Seed 1918 was the store's fault. With 0.2% of the reads failing, an open returned `kIoError` with "reads fail all over the disk". Every open repeats the read at
the end of the log eight times, and one failed probe of each superblock, even in different attempts, counted as an outage. Counting only the probes of one attempt would take
more outages for damage, and still fail at times. So the attempts start over once if any probe has succeeded. Damage still needs a whole series
in which one superblock was always readable. Other changes have altered that seed's history, so `OpensDespiteOneFailedProbeOfEachSuperblock` reproduces it.
