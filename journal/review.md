# Review against specifications and for data loss

The NBD server, the etcd adapter, the Linux I/O layer, TLS, snapshots, import and export, etcd recovery
and server start-up were read for defects. The table lists those that were fixed.

| Defect | Cause | Fix | Test |
|---|---|---|---|
| A rollback of every replica erased them all. | Each server decided from its own disks alone. | The monitors say whether the server may hold a last copy. If so it waits. | `roll_back_every_replica`: 5 of 5 seeds fail without the fix |
| A disk that was late or misnamed on every server was given up for good. With one disk per server, correcting `--disk` erased it. | A registration without a disk is final, and a returning disk was kept only if another disk had passed. | The same wait. A blank disk is the operator's consent. | `start_every_server_before_its_disk`: 5 of 5 seeds fail without the fix |
| A full file system beneath sparse disks made several servers give up intact disks, which stalled their partitions even after space was freed. | `ENOSPC` counted as a disk failure. | It has its own error code, and the server waits. | `fill_file_systems`: 17 of 20 seeds fail without the fix |
| A locked or mounted disk blocked a running server for 2 s at every probe. | Opening a disk slept on the event loop while it waited for the lock. | Only the first attempt after the start waits. | None |
| A TLS connection never changed its key, although RFC 8446 limits the records per AES-GCM key. | OpenSSL does not update keys by itself. | See `TlsStream`. | `credential_authenticator_test.cc` |
| `EAGAIN` from io_uring failed the disk. | Only `EINTR` was retried. | Both are. | `disk_operation_test.cc` |

## Choosing when to wait

A refill needs both other replicas, so a server could wait until both are up. That would turn one dead
disk plus one stopped server into a stall of every partition that the two servers share. Waiting only when
*no* other replica is up costs availability only after three faults, and keeps one copy.

## Remaining limits

- A disk that was given up is never used again. If two replicas of a partition give up their disks while
  the third is up, the partition needs `kobalt cluster accept-loss`, even if those disks return intact.
- No command makes a server use an outdated disk that holds the last copy. The disk is only preserved.
- The monitors' knowledge is up to one failure timeout old, so a replica that has just died counts as up.

# Second review: the code against the texts

The first review had opened only a part of the NBD specification. This one, by a model that wrote none of
the code, read `src/gateway`, the etcd adapter, log and election of `src/monitor`, `src/io` and the TLS
stream against these:

| Subject | Opened |
|---|---|
| NBD | `doc/proto.md` of NetworkBlockDevice/nbd at d420410, in full |
| etcd 3.4 | From etcd-io/website at d9d123fa: the API guarantees, the API overview up to watches, the limits, the gRPC gateway and maintenance. The experiments used etcd 3.4.23. |
| liburing 2.3 | The errors of `io_uring_enter`, the flags of `io_uring_setup` that are used, and `io_uring_submit`, `_wait_cqe_nr`, `_peek_cqe`, `_cq_ready`, `_prep_fsync` and `_queue_exit` |
| Linux man-pages 6.03 | `fsync`, `accept`, the errors of `send`, `recv` and `connect`, `O_DIRECT` and `O_EXCL` in `open`, and parts of `tcp` and `unix` |
| OpenSSL 3.0 | `SSL_read`, `SSL_write`, `SSL_get_error`, `SSL_want`, `SSL_pending`, `SSL_key_update`, `SSL_shutdown`, `SSL_CTX_set_mode`, the two pre-shared key callbacks and `SSL_CTX_use_certificate` |

No mismatch lost data or gave a wrong answer.

## Fixed

| Mismatch | Fix | Test |
|---|---|---|
| A client that had sent `NBD_CMD_DISC` and shut down its sending side, as libnbd does, lost its pending replies when another client connected. | A Unix peer counts as closed only when both directions are. | `test_disconnecting_client_gets_its_replies_while_another_connects`, which fails without the fix |
| An oversized read got `EOVERFLOW` in a simple reply. The first review misread the rule: it depends on whether don't-fragment is supported, not on the request's flag. | `EINVAL` without structured replies. | `RefusesInvalidRequestsAndStaysInSync` |
| An option of more than 64 KiB closed the connection, although an unknown one must be skipped. | Up to 32 MiB are skipped and refused. | `SkipsLargeOptionsAndContinuesTheHandshake` |
| Every error from etcd, an exceeded quota included, was reported as "no reply". etcd ends it with an HTTP trailer, which cpp-httplib 0.11 cannot parse. | The status and body are kept, and a monitor that cannot take over tells its callers why. | `ReportsTheTextOfAnErrorReply`, `test_exceeded_etcd_quota_...` |
| cpp-httplib's URL pattern accepts no letters in an IPv6 address. | The endpoint is parsed here. | `ConnectsToIpv6AddressWithHexadecimalLetters` |
| A network error of one pending connection paused a listener for 50 ms. `accept` asks for a retry. | It retries. | `KeepsAcceptingAfterNetworkErrorOfOneConnection` |
| `SSL_want_read` classified failed reads, which its page forbids. No misclassification was observed. | `SSL_get_error`, on an emptied error queue. | `IgnoresErrorsThatTheApplicationLeftInOpenSsl` |

## Checked and left

- Short disk reads and writes continue, short sends stay queued, and a failed flush fails the store and is
  never repeated. The completion queue cannot overflow.
- Monitors use no watch, lease or past revision, so compaction cannot affect them. Reads are linearizable.
  A transaction without a reply is repeated, and recognized by the value of the head.
- A stopping gateway closes connections where the specification recommends `ESHUTDOWN`, because QEMU repeats
  the requests of a closed connection and passes errors to the guest.
- A client that closes its socket completely after `NBD_CMD_DISC` may lose requests that had not started.
  None of them was acknowledged.
- The specification forbids `ENOSPC` for a write to an extent that is not a hole. Data that a snapshot
  shares needs new space, so that cannot hold in a full cluster; `docs/integrate/nbd.md` says so.
- TLS connections end without `close_notify`. Frames carry their length, so truncation only fails requests.
- The etcd cluster id in replies is not compared. Endpoints of another etcd look like a wiped one, which the
  servers' heartbeats reveal, and pinning the id would obstruct a restore.

## Large catalogs

The guess was that reading 64 MiB in one request would time out. The defect was elsewhere: replaying the log
and copying it for the archive blocked the new leader for longer than the election timeout, so the monitors
deposed each other without end. The log is now replayed in the background while the head keeps changing,
snapshots are encoded without a copy of the catalog, and a request reads at most 3 MiB. The three changes
were not measured separately.

A development cluster with three monitors and three etcd members got a generated log of 150,000 attached
volumes. The time is from killing the leader until a volume is created, three times each, on a 32-core
machine under other load. The versions were not alternated.

| Catalog | Before | After |
|---|---|---|
| No snapshots, 21 MB | 3.2, 3.2, 3.2 s | 2.9, 3.0, 3.0 s |
| Seven snapshots per volume, 74 MB | No service within 20 s of the start, in five terms | 5.4, 5.3, 5.3 s, one term each |

Writing a snapshot of the 74 MB, which happens every 1,024 changes, held requests for 7.0 s (one sample)
without an election. That is longer than a lease, so clients use quorum reads meanwhile. Writing it beside
the log, between other transactions, would remove the pause, and was not built.

The first version of the new encoding corrupted every snapshot with two or more volumes. The unit tests
passed, having one volume; seed 39 of a simulation found it. `EncodedSnapshotHoldsTheWholeState` now does.

## Tombstones

Each deletion left a record for good, and a starting server gets all of them in one message of at most
32 MiB: at about 14 bytes each, no server could have registered after some two million deletions (computed).

Dropping old tombstones is unsafe: a server can be away for any time, and deletes only on a tombstone.
Instead, those of consecutive ids merge into a range with the latest of their revisions, so a copy that
lacks any part gets the whole. Ids are consecutive, so there is at most one range more than there are
volumes, plus one per recovery. The ids that a recovery skips are in no range. Only the tokens that
recognize a repeated deletion are forgotten, after 131,072 later ones.

## A leader without servers

A leader could step down when it hears no server, but then leadership would circulate whenever all servers
are down, and a server on the leader's machine would hide the fault. Instead the head states how many
servers contacted the leader in the last 3 s. Servers turn to followers only when the leader does not answer,
so a follower that counts more for an election timeout takes over. `replace_isolated_leader` checks both
that and the absence of elections without servers; 200 seeds passed.

## NBD over TCP

One port per gateway with the volume as the export name is the convention, but it would expose every
volume without authentication, and connections would have to move between threads. `attach --tcp` opens one
port for one volume. On a Unix socket the gateway knows that a client has closed its connection before it
reconnects; over TCP the old connection's writes may arrive later. So a volume has one TCP connection at a
time.

# Third review: the changes after the second

From f14d1b8 to 1f5c947, no NBD message, etcd request, io_uring call or OpenSSL call changed in `src/gateway`,
`src/io`, `src/etcd` or `src/security`, so those texts were not opened again. Two uses of sockets did:

| Change | Checked against | Result |
|---|---|---|
| One `recv` per connection and iteration | The flags with which streams are registered | They are level-triggered, so unread bytes are reported again. |
| `SO_LINGER` with a time of 0 on outgoing sockets | `socket(7)` of man-pages 6.03, an excerpt of Linux's `tcp_close`, and the experiment below | The page does not describe the abort, and says that a socket always lingers at exit. Linux aborts in both cases. Unix sockets accept the option. |

A sender on loopback queued 3,910,656 bytes for a receiver that was not reading, and then closed the socket or
got `SIGKILL`. Without the option the receiver read them all. With it, it read the 113,152 bytes in its own
buffer and then got `ECONNRESET`. An abort therefore stops retransmissions, but a paused peer still executes
the requests that it had received. The comment in `socket_stream.cc` implied otherwise, and now says so.
