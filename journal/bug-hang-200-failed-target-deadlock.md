# HANG-200: an unverified replica and a move's failed target waited for each other

- **Found by:** seeds 49 and 237 of `random_outdated_archives`.
- **Symptom:** After a power cut and a recovery, every server ran with intact disks, but status reported `lost_copy` and asked for
  `accept-loss`. The simulated operator ran it, which abandoned a superseded copy. The checker reported that copy.
- **Cause:** A blank server that starts while rows are unconfirmed marks each copy that it gets as failed, because a row may name an
  earlier server with its id. It became the target of a rebuild. An unverified replica waits for every member, and a failed copy is not
  refilled from an unverified one (R10). The monitors dropped a move only if two members had failed copies.
- **Fix:** They also drop a move if a waiting copy and a failed one are not both replicas. That loses nothing, because a majority of
  the replicas stores every acknowledged write (R5). While rows are unconfirmed, a row with a waiting copy begins no move, which could
  be dropped again.
- **Wrong guess:** The message suggested a regression in the deletion of retained copies. That copy was abandoned as documented.
- **Tests:** `ReconfigurationTest.DropsMoveWhoseFailedTargetIsAwaited`, `DropsMoveWhoseTargetAwaitsFailedReplica`, `random_outdated_archives`.
