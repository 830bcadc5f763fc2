# vhost-user-blk, bounded memory, and restarts without a pause

QEMU's NBD client keeps 16 requests in flight and copies each through a socket, and libvirt 9.0 cannot make it wait
for a restarting gateway. `gateway-speed.md` has the measurements; the choices here were made by reasoning.

## A library or the specification

Debian 12 packages no vhost-user block library. QEMU's libvhost-user is not installed as one, and DPDK's needs DPDK's
runtime and polling threads. The back end is therefore written from the two specifications, and has a fuzzer.

## Copying a write's data

Sending straight from the guest's memory would save one copy. But the third replica may be written after the
completion, and a guest may change a buffer at any time, so the replicas and their checksums could disagree. The data
is copied once, when the request starts.

## What was easy to get wrong

- A request holds guest addresses, not pointers, and is translated again when it completes. QEMU changes the memory
  map while requests run, by removing a region and adding it again, so removed regions stay mapped for 10 s.
- Pages are logged when a read completes, not when it starts. A request that is running when a migration begins is
  then logged too.
- QEMU does not read the disk's size when it reconnects. A resize while the gateway was down would stay unknown, so
  a session whose front end has not read the size reports a change.
- UEFI firmware ignores the size limits of the device, so a request of any size runs in pieces of 8 MiB.
- A front end can truncate its memory file, and the resulting SIGBUS would end every guest's gateway. Requiring a
  sealed file would exclude hugetlbfs. The handler replaces that mapping with zeros, and
  [the session ends](bug-data-74-guest-memory-fault.md).

## Memory for the whole gateway

Release 0.1.0 limited each connection to 64 MiB, and allowed 256 connections per volume.

| Option | Problem |
|---|---|
| An equal share per volume | With 300 volumes a share is smaller than one 32 MiB request. |
| One pool | Clients that never read their replies keep it for good. |
| A reserve per volume, a pool that serves waiters in order, and closing stalled connections under pressure | Chosen. A paused QEMU loses its connection only if it holds memory that somebody waits for. |

## Passing NBD connections to the next process

| Option | Problem |
|---|---|
| The new process takes them from the running one | `systemctl restart` starts it only after the old one has exited. |
| systemd's descriptor store | It does not exist in a container or a development cluster, where the tests run. |
| A forked child holds them | Chosen. The unit needs `KillMode=process`. |

Waiting until a connection is idle would fail whenever a partition has stalled. So a connection is saved as bytes: its
unanswered requests are encoded again and put before its unparsed input, and the next process simply reads them.
Requests that complete during the stop are still answered, so that a finished write is not repeated after a later one.
