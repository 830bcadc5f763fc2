# PROMISE-40: few simulated runs miss a limit of throughput or latency

- **Found by** the simulator, in 1,000 seeds of each directed scenario at commit da618f9.
- **Cause.** Each row has its own, below.
- **Test.** The three scenarios.

| Scenario | Failed seeds | Example | Symptom |
|---|---|---|---|
| `share_link_with_bulk_guest` | 10 | 7000074 | A third of the link's throughput instead of 80% |
| `share_server_links_with_bulk_guests` | 5 | 7000009 | 73 to 79% of the links, or a quiet guest's p99 of up to 10.7 ms instead of 10 |
| `return_to_epoch_of_servers` | 2 | 7000062 | An operation of up to 104 ms instead of 100 |

## A third of the client's link (fixed)

A trace of seven failing seeds showed the same state. The first burst queues on the client's own link, and reduces the window of
the server that is in most partitions. That server's copies wait in the client, so it lags. A lagging member got direct copies
during the forwarding trial. Two copies on the link gave a gain of 1.2 to 2.0, under the required 2.2, and sustained the lag.

| Change | `share_link_with_bulk_guest` | `share_server_links_with_bulk_guests` |
|---|---|---|
| None | 7 of 600 seeds fail | 0 of 200 |
| A server's window disregards the delay of the latest other server | 0 of 400 | 6 of 150: the quiet guest's p99 is 10.1 to 12.9 ms |
| It disregards the lowest delay of three other servers | 1 of 300 | 2 of 200 |
| A member receives forwarded data if its round trip is short, even while it lags (chosen) | 0 of 400 | 0 of 200 |

The first guess, a trial that is too short, was wrong.

## An operation of 104 ms (fixed)

The return to the earlier epoch takes about 1 ms in seed 7000062. That seed forwards every write, and the two replicas cannot reach
each other, so each write waits 40 ms for its forwarded data before the client sends it directly. The slow operation changes part
of a block, and waits for two such writes in turn. Only `ClientTuning::forwards_every_write` kept forwarding after a failure. It now sends directly for 250 ms, and seeds 7000001 to 7000300 pass.

## Trials on full links of the servers

Eight clients' trials of 200 ms each doubled the traffic of links that were already full. A trial now ends after 70 ms unless it has gained 1.6 times. In the
write cases of 200 seeds, the three lowest shares of the links rose from 73, 81 and 83% to 83, 84 and 84%. `share_link_with_bulk_guest` did not change.
The margin to the limit of 80% is small. Seeds 7000001 to 7000300 pass.
