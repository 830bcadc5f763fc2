# PROMISE-32: a row of one lasted although a second host was up

- **Found by:** A review of the fix of [DATA-68](bug-data-68-row-of-one.md), run by a model.
- **Symptom:** After `accept-loss` with two of four servers dead, half of the rows had one member for good. That server acknowledged
  writes alone, against guarantee 1. A cluster of three behaved alike after one server had been added.
- **Cause:** The planner changes a row only if it finds three hosts, and a move needed a target of three.
- **Fix:** A row of one for which the plan has no three hosts moves to two. The second is the server with the most room on another host.
- **Cost:** I/O then needs both servers until a third host has joined, and the loss of one needs `accept-loss` again.
- **Open:** The survivor still acknowledges writes alone until the move begins, which is in one of the next epochs, and for as long as no
  other host is up and has room. Only refusing those writes would prevent that, and `accept-loss` exists to make the partition serve.
- **Tests:** `test_single_replica_is_copied_to_a_second_host`, `ReconfigurationTest.SingleReplica*`, and the expected failure
  `test_single_survivor_acknowledges_no_write`.

**Closed** by [rule R13](bug-data-92-accept-loss-forks-volume.md). A row of one member refuses writes.
