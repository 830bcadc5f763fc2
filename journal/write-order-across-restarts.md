# One ordering rule for repeated writes

## Problem

Three protocols repeat unanswered writes after a gateway's restart, and each had its own defence. vhost-user deferred overlapping writes.
NBD closed a connection whose writes had overlapped *before* the restart. Kernel devices had none. DATA-204, 206 and 207 were the gaps.

## Rule

A write that is repeated, or may be, precedes each later write that overlaps it, or fails. `WriteOrder` (`src/gateway/block/`) is that order.
A protocol only says which writes may be repeated, and adds them first after a restart.

| Protocol | In the order | Who knows the repeated writes |
|---|---|---|
| vhost-user | Every write, until its completion is published | The used ring |
| NBD socket | The repeated writes. An earlier overlap still closes the connection, so a stalled discard holds no write. | The saved session |
| Kernel device | Every write, until its reply is in the socket | `WriteLog`, in a shared file |

## Options for kernel devices

The kernel sends new requests at once, and an old one at its next timeout, without a mark. Only the last option was built; the others were rejected by reading.

| Option | Problem |
|---|---|
| Recognize a repetition by its NBD handle | With an I/O scheduler, a requeued request gets another tag. The handle's byte order also depends on the kernel's version. |
| Hold all writes for 2 s after a reconnect | It cannot tell which of two held writes is the old one, and new writes can take all 128 tags. |
| Keep the socket in a child process | The payloads of started writes die with the gateway, unless each is copied to shared memory. |
| Let new writes pass, and skip the overwritten bytes of the repetition | A new write with the same bytes, such as zeros, would be skipped and acknowledged. |
| Log range and hash, and hold the overlapping writes | Chosen. |

A match does not end the wait: an identical new write matches too. Nor can the wait depend on a match: the reply may have been sent just before the
crash, and a page may change while it is written. The *recovery* therefore ends when `/sys/block/nbdN/inflight` shows no write that the
gateway lacks, in three polls 20 ms apart, and either all entries have matched or 3 s of polls have passed. The kernel does not count a request
between its timeout and its transmission, hence the three polls. After those 3 s a deferred write stops all others, so that the count settles under load.

## Cost

Each write of a kernel device is hashed (XXH3) and stores 32 bytes in a mapped file, with no system call. Its effect on throughput was not measured.
Overlapping writes of a device run one at a time.

## Limits

- Release 0.3.0 keeps no log, so its unanswered writes are not ordered at the upgrade.
- If a page changes during its write, the repetition has another hash. It then runs in the order of arrival among the held writes.

## Check

`test_request_order.py` interrupts overlapping writes of all three protocols with crashes and stops, also in a migration, and gives the history to the fault
harness's linearizability checker. `KOBALT_ORDER_SEED` selects other extents and commands.
