# PROMISE-3: a deposed server that is cut off stores writes of its old epoch

- **Found by:** An independent test of replication, run by a model.
- **Symptom:** A gateway and one server were cut off until the server was replaced. 12 of 16 writes reached its disk,
  and none was acknowledged.
- **Cause:** The server cannot know of the new epoch.
- **State:** Open. To that server and gateway, the outage looks the same as one in which the monitors are down and the
  servers cannot reach each other. There it must store the write, or attached volumes would stop with the monitors. A
  lease from the monitors would close the gap, and put them in the path of every write, which the brief forbids too.
- **Consequence:** Only `accept-loss` reads a copy that a server has left. If the client is gone, and the partition loses
  its majority before that copy is deleted, `accept-loss` merges the write. A block that the next holder has read then
  changes. Skipping the copy could lose acknowledged writes, because a survivor may not know what it has missed.
- **Tests:** `isolate_client_with_deposed_server` and `test_deposed_server.py` check that the write is neither
  acknowledged nor read, also after the server returns. The expected failure
  `test_write_of_an_outdated_epoch_is_not_read_after_accept_loss` shows the consequence.
