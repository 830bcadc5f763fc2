# Backups

Release 0.2.0 had only exports. A pipe carried every hole (14 s for 20 GiB with 4 MiB of data), each clone's first export held its
template, and a rollback or a resize broke a chain of delta files. `docs/operate/backups.md` and `docs/reference/backup-format.md` describe the result.
Only the chosen options were built; the figures of the others are arithmetic.

## The format

| Option | Problem |
|---|---|
| A chain of delta files | A restore reads the whole chain, and deleting a link means rewriting the next. |
| Content-addressed chunks | With 1 MiB chunks, 64 scattered 4 KiB writes send 64 MiB instead of 256 KiB. With 4 KiB chunks, a 2 TiB volume has 16 GiB of hashes. Any backup may come to refer to any chunk, so a collection must read the whole target and exclude every writer. |
| A flat extent list per backup | An unchanged 2 TiB volume rewrites at least 2 million entries. |
| A copy-on-write tree over packs, shared only along the lineage | Chosen. An unchanged volume costs two small objects. A collection reads one volume's indexes. |

The cluster already knows what has changed, so hashes would add only sharing between unrelated volumes.

The price is that a pack stays while one of its blocks is needed. Under uniform random overwrites, a pack of 1,024 blocks lives
about ln 1024 = 7 times as long as a block. Copying the live blocks of sparse packs into the next backup would bound that, and needs no
change of the format. For now there is `--full`.

## Deleting beside running backups

| Option | Problem |
|---|---|
| A lock object | Garage answers 200 to `If-None-Match: *` on an existing object. A lock also needs a timeout, after which a paused holder does harm. |
| A lock in the monitors | A second cluster may use the target, and nothing fences a request to S3. |
| A grace period before deleting | Safe only under assumptions about clocks and pauses. |
| Announce, then check the other side's announcement | Chosen. |

Two first drafts were wrong. With the intents and the manifests under separate prefixes, a collection that listed one and then the
other could miss both a base and its successor, in either order. Hence one prefix, in which a backup sorts after its base. And with the
manifest alone as the commit, a paused writer that had been aborted could still publish a backup whose packs were gone. Hence a backup
needs both records, and `.begin` is never written again. `spec/backup_collection.pml` fails without each of four rules.

A collection simply stops at a pending backup. Marking from that backup's base would free space sooner, but then a missing node could
mean either damage or a concurrent commit.

## Finding the changes

A block can differ between two snapshots only if a layer that just one of them has holds it. So the allocation of the symmetric difference of
their layers gives the changes, also across a rollback, with no new request to the servers. A discard in that view may belong to the base alone,
so those ranges are read.

The base's snapshot must exist. Keeping the snapshot of every backup would hold all overwritten blocks in the cluster. With only the latest,
deleting that backup made the next one full. Now the deletion compares the two trees, and leaves the differing ranges with the predecessor.
The same comparison is what a standby volume needs, to apply one backup on top of another.

## Jobs

The monitors keep the jobs, because they already have a replicated log, and a restore's volume can be published in the commit that ends its job.
A policy's jobs are created only when a worker asks for work, so 60,000 due volumes are no queue. Leases only avoid duplicate work. An earlier attempt of a
restore is fenced by a forced attach, and can never attach after the job's end.

The monitors keep the paths of a target's secrets and not the secrets, since their state is also in etcd's backups and on the servers' disks.

libcurl and zstd block, and volumes need an event loop. Each pack is therefore read, compressed, encrypted and uploaded by one thread, which
posts its reads to the loop. A worker has at most 32 packs in memory, whatever its number of jobs. Most of a small backup's time is the wait for the holder's next lease
renewal, which completes the snapshot; that is why a worker runs 32 jobs.

## The independent test

[DATA-110](bug-data-110-backup-on-altered-base.md) was the only wrong content. `tests/cluster/test_backup_faults.py` has it and these finds.

| Trigger | Result | Fix |
|---|---|---|
| A worker is killed while it holds an unclean volume for a snapshot | The volume stayed attached to the dead process, and its job failed. | A job attaches under its own name, and the volume's next attempt or job detaches that holder. |
| A worker resumes after a later job has replaced its snapshot | It deleted the later job's snapshot, so the next backup was full. | It deletes nothing unless its own snapshot exists. |
| A job of several volumes fails at the second | The first volume's backup stayed listed. | The cleanup unlinks the job's backups. |
| Such a job is repeated after another has replaced its snapshots | One `job_id` had two points in time. | A repetition unlinks the job's other backups. |
| A template exceeds the target | Its packs stayed, because the cleanup collected only the clone's family. | The job keeps the origin's lock, and collects that family too. |
| A clone's worker is killed, and the directory is full | No tombstone fitted, so no deletion freed space. | An empty tombstone |
| A user's snapshot is named `kobalt-backup-monday` | `volume delete` deleted it. | Only the whole form of a job's name counts. |
| A byte order mark, or keys in upper case | The secret files were refused. | Both are accepted. |

From reading only: without a base, a backup sorts before those of a worker whose clock is ahead, and retention would have deleted it at once.

Nothing was wrong after: a flatten followed by discards and a rollback; a reused name; deleting the base, the job's snapshot or the volume beside
a running or paused job, which fails; a wiped etcd during a restore; a snapshot, export or import of an incomplete restore, which are
refused; HTTPS. No secret was in the cluster's directory, with its logs and etcd, or in the output of `status`, `target list` and `log`.

HANG-125: a bucket that refuses every PUT takes no tombstone, so a pending backup could not be aborted, and it stopped its family's collection.
Deleting `.begin` without the tombstone could lose a backup whose writer has just reported a success. The announcement is now a deletion: the writer
puts `.permit` before `.begin`, and needs it after its manifest. Put after `.begin`, it could appear after a paused abort had deleted it. A collection
may delete the permit of a backup that has no `.begin` yet, which costs that job one attempt. The tests are
`test_deletion_frees_a_full_bucket_with_a_pending_backup` and `BackupLifecycleTest.AbortOnAFullTargetKeepsAConfirmedBackup`.
At first only the writer read the permit, which [lost templates](bug-data-152-template-unlinked-in-use.md).
