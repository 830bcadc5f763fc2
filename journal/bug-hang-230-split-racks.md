# HANG-230: a broken link between two racks or sites stalled guests and commands

- **Found by.** An independent test of suspected gaps in failure handling, run by a model.
- **Symptom.** The leading monitor's rack and a second one cannot reach each other, and the third reaches both. Guests served at first. After `rebuild_delay` the
  second rack's servers were replaced, and its guest waited until the link returned: 39 s of a cut of 50 s. With sites in place of racks, guests continued, but
  the second site's gateway could neither attach nor snapshot.
- **Causes.** The third rack's monitor heard every process, but took over only with more than twice the leader's echoes, and it had 6 against 4. The leader
  rebuilt one rack on its own view alone, which put two copies of half of the partitions into its rack. The drain of an unreachable rack had the same flaw.
- **Fix.** Each half covers a case that the other does not.
  1. `EchoComparison`: a follower takes over if for four election timeouts it hears more servers or gateways, and no fewer of the other kind.
  2. `assess_split_racks`: if a replacement or a drain would give up the separation of racks, servers or gateways probe the rack. While it answers, it stays.
     A gateway's probe counts only if that gateway fails to reach another rack, so a server that only its own machine's gateway reaches is still drained.
     This protects the guests if the third rack has no monitor. The longest I/O in both scripts was 30 ms.
- **Cost.** With three racks, the rebuild of a whole dead rack begins at least 8 s after its failure, which matters only with a shorter `rebuild_delay`.
  A rack that runs, but only some servers reach, is not rebuilt until an operator removes it; status says so.
- **What the first fix missed.** An independent test of it, run by a model, found three cases. Without gateways nobody probed an unreachable rack, so it was drained under
  a program that used the library; now servers probe it too. The probes' results expired while the third rack was silent; now their absence counts only with the other two racks running, and 5 s
  after the last return. The third rack could be rebuilt with the spared servers counted as room.
- **What remains.** If no monitor hears both sides, the cut-off side cannot attach or snapshot. Its guests keep serving.
- **Tests.** `tests/cluster/test_split_racks.py`, `SplitRacksTest` and `EchoComparisonTest`.

## Options

| Option | Verdict |
|---|---|
| Take over with any higher count | Not built. In a large cluster the counts are samples of about 300, and the leader's is older, so they differ by chance and during every mass start. |
| Compare means over a period, with a margin for the count's change and 1/64 for noise | Chosen. In a simulated hour of 1,000 servers it caused no takeover, and it found a cut of 50. |
| Followers forward requests | Not built. The leader authorizes each request by its connection's credential, so it would have to trust a forwarded identity. |
| Never replace a server that a peer reaches | Not built. A single server that has lost only the monitors would stay for good, although its replacement costs nobody a quorum. |
| Count a server as down only if every monitor agrees | Not built. It fails if the third rack has no monitor, and needs a new message. |
