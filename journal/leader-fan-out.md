# Work of the leader that grew with servers times volumes

## Problem

By the code, three paths cost the leader's thread the product of two sizes. No profile at 1,000 servers has confirmed their shares.

| Path | Before | Now |
|---|---|---|
| Rounds and pushes of generations | Built and serialized for each server, from the revision of its last heartbeat, so a change was also repeated until the next one | Serialized once per distinct known epoch and revision. A server's reply advances its revision. |
| Heartbeat replies | Every change built and serialized for each server | `GenerationLog` serializes it once, and replies concatenate the bytes |
| Used space | Every server's reply, with an entry per volume, parsed and summed on the thread | Parsed and summed in the background, one reply at a time |

## Wrong guesses

- I changed the rounds first and expected the snapshot rotation to show it. It gained a little (0.99, 0.80 and 0.95 s before; 0.73, 0.70 and 0.75 s after,
  for 2,000 volumes), but an ordinary snapshot starts no round. Its change travels in heartbeat replies, whose senders all have different revisions.
- A cache by revision does not suit those, because the leader's revision changes with every commit. The log keeps one segment per advance, and a reply may
  therefore name a volume twice. The recipient already handles that, since it is the same as several updates in a row.
- The generated messages do not expose their unknown fields, where I wanted to put the bytes. Concatenating whole replies works, because Protobuf merges them.

The sums run one at a time since requests to etcd share the 16 background threads, and 32 replies could occupy all of them.

## Figures

Three alternating runs each, on a machine whose load was over 100, so only CPU times are given.

| CPU seconds of the leader's thread | Before | After |
|---|---|---|
| `bench/scale catalog --servers 40 --volumes 5000 --snapshots 1 --attachments 100 --gateways 10`, the rotation, unoptimized build | 1.81, 1.51, 1.82 | 1.08, 1.12, 1.36 |
| One measurement of space, 1,000 replies of 150,000 volumes: the test `SpaceMeterTest` with those sizes, `space_meter.cc` with -O2 and the rest unoptimized | 6.17, 6.42, 6.37 | 0.31, 0.31, 0.30 |

The second includes the sending of the replies. Its total CPU time hardly changes (5.9 to 6.0 s), so a measurement takes as long as before.

## Not done

The leader's thread still sends and encrypts one request per server and round. Used space still moves an entry per volume and server over the network.
