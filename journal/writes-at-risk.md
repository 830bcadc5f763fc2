# Which writes a machine's restart puts at risk

A disk may have lost its last commits when its machine restarts, so its copies wait for every other member. That wait covered every volume, although
only an attachment that was open near the end of the log can have lost a write. HANG-228, HANG-229 and HANG-253 are results of that.

## The end of an attachment

| Option | Verdict |
|---|---|
| The holder reports the revision of its attach. | No stored field, but gateways of earlier releases gain nothing, a restricted gateway could lie, and a detached volume has no holder. |
| Each disk records the generation of each volume. | A record of megabytes, rewritten twice a second. |
| The generation table has `(ended_generation, end_revision)`. | Chosen. The pair states a fact that stays true, so an outdated or missing one only causes a wait. |

With the pair, one comparison covers a holder (its predecessors had ended), a first holder (it has none) and a detached volume (all had ended). A clean detach now takes a
revision, which heartbeats deliver. Only a clean one counts: a handover detaches with pending writes, which may complete afterwards.

A client reports its attachments only when it connects. So the server keeps the end revisions of the table with which it began to serve, at 16 bytes per volume:
whatever attaches later writes only to this process. A volume without an entry was never attached, unless a recovery has lost it, so recovered clusters do without that case.

The first version ended a disk's marks only at its registration, if no volume was attached. The simulator showed that a gateway often attaches before the
rebooted servers register: guests were served, but status still asked for `--confirm-data-loss`, and no rebuild finished. The server now checks every second whether each volume is verified.

A review of the landed version found a hole. The table is sent in pages, ordered by each entry's latest revision. After one page, a server can have a revision
above a fence and lack that fence, if the entry has changed again. It would settle that revision while it still served the old holder. A disk now settles only
a revision that a heartbeat has confirmed as complete (`settle_no_partial_table`).

## A stop without monitors

The obvious fix is a record of the clean stop on the disk. It loses data (`stop_record_on_disk` in `spec/settled_writes.pml`):

1. The monitors are down. A stops, and writes the record.
2. A starts again and continues its incarnation, as promise 10 requires. A and B acknowledge a write while C is cut off.
3. A's machine crashes, and its disk returns to the state of step 1. B and the gateway die.

A and C are now in the same state as after a plain shutdown, and would serve the old block. Peers as witnesses fail with three servers, because B is the only one. A file on the
system disk is restored together with the disks of a virtual machine. A stop could give up the resumption if it knew that the machine is going down, but `SIGTERM` does not say so;
asking systemd was not tried. So the record is not written, and the detached volumes carry the common case.

## What still waits (HANG-253)

`tests/known_bugs/test_power_cut_bugs.py` shows the first row, and the stop without monitors.

| Wait | Narrowed | Why the rest stays |
|---|---|---|
| A power cut beside a dead server | To the volumes whose attachment was lost, or has ended since. Detached volumes, their clones' reads and new volumes serve, and no copy awaits a mere target. | Nobody knows which blocks the lost holder wrote last. The partition's rebuild waits with them. |
| An undecided write | To reads of its chunk: [HANG-322 and 323](bug-hang-322-waits-beyond-an-undecided-write.md). | A read of its range has two possible answers. The other blocks need a seal, which covers the chunk, or votes per block with a rewrite by the client; that was not built. |
| One replica full, one down, and a refused or interrupted write | No | The absent replica may have made the write a quorum's, or hold the acknowledged block that the write has replaced. The new content must not be read before it has a second copy. |
| A recovery before finalization | No | Release 0.2.0 must be able to read the state, and would ignore the marks that make an outdated state safe. |
