# DATA-410: a server between two pages of the generation table counted as fenced

- **Found by** a model's reading, while it fixed HANG-227. The simulator's `settle_no_partial_table` produces the server's state. No run showed a wrong answer.
- **Symptom, by reading.** A forced attach or detach could succeed while a quorum of one chunk still admitted the old holder. Each of those servers had to be over
  4,096 entries behind, and cut off between two pages.
- **Cause.** Pages are ordered by each entry's latest revision. If a volume changes again after its fence, a page can raise a server's revision above the
  fence's without that entry. The leader compared only revisions.
- **Fix.** Servers also report the last revision of which they have every change, and only that one counts for a fence or a revocation. A table that came from a peer
  counts once the leader has confirmed it, since the peer's may be partial.
- **Cost.** A server that has missed the leader's push counts as fenced up to one heartbeat later. Servers of 0.3.0 report no such revision, and keep the gap until their upgrade.
- **Test.** `ServerBetweenTwoPagesIsNotFenced`. The page rule has no model.
