# PROMISE-3: a deposed server that is cut off stores writes of its old epoch

- **Found by:** An independent test of replication, run by a model.
- **Symptom:** A gateway and one server were cut off until the server was replaced. 12 of 16 writes reached its disk,
  and none was acknowledged.
- **Cause:** The server cannot know of the new epoch.

| Such a write is never | Holds | Test |
|---|---|---|
| Acknowledged | Yes | `isolate_client_with_deposed_server` |
| Read, also after the server returns | Yes | `test_write_is_neither_acknowledged_nor_read_after_the_server_returns` |
| Stored | No, and it cannot | |
| Read after `accept-loss` | No, and it cannot always | `test_write_of_an_outdated_epoch_is_not_read_after_accept_loss`, an expected failure |

## Why the server must store it

To that server and gateway, the outage looks the same as one in which the monitors are down and the servers cannot reach
each other. There it must store the write, or attached volumes would stop with the monitors. A lease from the monitors
would close the gap, and put them in the path of every write, which the requirements forbid too.

## Why `accept-loss` can read it

A partition moves from A, B, C to B, C, D, and C is already synchronized. A client sends a write in the epoch of the move.

1. A, B and D store it, so it is acknowledged. C misses it. A is cut off, and the move commits.
2. A and the client are cut off, and the move commits. Then only A stores the write, whose epoch is now outdated.

In both runs the client, B and D are then lost, before C has compared its copy with theirs. A, C and the monitors are in
the same state after both, even if blocks recorded their epoch. `accept-loss` must return the write in the first run to
keep acknowledged data, so it returns it in the second. If A has the only filled copy, the write has also replaced the
acknowledged content, which exists nowhere else.

## What could be narrowed

A survivor that has merged from a majority since A left holds every acknowledged write that A has. The expected failure
is near that case. Two ways to use it were examined, and neither was implemented:

| Way | Drawback |
|---|---|
| Skip A's copy | It may have the only good copy of a block that is damaged on the survivor. The plan may also need A, which then deletes the second copy of a partition before the rebuild has read the first. |
| The survivor seals the chunks in which A has higher versions of a fenced generation | It gives up no acknowledged data. But only clients issue seals in the model-checked rules, and it needs a comparison after every replacement. It does not help until the volume has been attached again. |

**Closed** by [rule R13](bug-data-92-accept-loss-forks-volume.md). A retained copy is not merged beside a replica that has been complete since it left. That the write is stored was later [bounded](bug-promise-86-deposed-server-stores-writes.md).
