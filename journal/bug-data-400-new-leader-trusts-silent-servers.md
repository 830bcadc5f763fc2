# DATA-400: a new leader counted silent servers as fenced

- **Found by** a model's reading, after the fix of [DATA-201](bug-data-201-forced-detach.md), and then reproduced.
- **Symptom.** The holder and two replicas were paused, and the leader changed during a forced attach. The repeated request succeeded, although those replicas could still
  acknowledge the old holder's writes. Its reply also lacked `has_unfenced_server`, which keeps the old holder's writes out of a pending snapshot.
- **Cause.** A new leader credits every server with the generation revision of its election, so that it need not send the whole table. The fence read the same number.
- **Fix.** A server that has neither registered nor sent a heartbeat to this leader is unfenced, unless it has confirmed the revision in a reply or has stopped cleanly.
  `UpdateDistributor::is_unfenced` has that rule, so every check shares it.
- **Guessed wrong.** The first test used `attach --force`, and passed without the fix: a gateway's claim of its export has the stricter check. Direct clients, such as libkobalt, have no claim.
- **Cost.** While a server has been silent since the election, the attach of a volume that was taken over and has a pending snapshot waits for a quorum of every chunk, as it does under the earlier leader.
- **Test.** `test_new_leader_counts_silent_servers_as_unfenced_in_a_repeated_forced_attach`.
