# HANG-230: a broken link between two racks or sites stalls guests and commands (open)

- **Found by.** An independent test of suspected gaps in failure handling, run by a model.
- **Symptom.** The leading monitor's rack and a second one cannot reach each other, and the third reaches both. Guests serve at first. After `rebuild_delay` the
  second rack's servers are replaced, and its guest waits until the link returns: 39 s of a cut of 50 s. Status counts no stalled partition. Without the
  rebuild, the longest I/O takes 10 ms. With sites in place of racks, guests continue, but the second site's gateway can neither attach nor snapshot.
- **Cause, by reading.** The third rack's monitor hears every process, but `Election::is_better_connected` lets it take over only with more than twice the
  leader's echoes, and it has 6 against 4. The leader rebuilds one rack on its own view alone, which puts two copies of half of the partitions into its rack.
  Followers forward no request.
- **Fix.** None has been tried.
- **Test.** `test_guest_keeps_serving_while_its_rack_cannot_reach_the_leaders` in `tests/known_bugs/test_network_bugs.py`. It is not strict, because the leader
  can change on a busy machine. The failing commands between sites have no test.
