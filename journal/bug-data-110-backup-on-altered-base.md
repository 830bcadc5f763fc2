# DATA-110: an incremental backup was based on a snapshot that had changed

A backup sends the blocks that differ between two snapshots, and takes the rest from the backup of the first. That is wrong once the first
snapshot reads differently than it did. The backup is listed and passes `verify`, and every later one inherits the error.
Only `cluster accept-loss` marked snapshots as altered. Reading the callers of `invalidate_content_ids` showed three more causes.

| Cause | Restored | Fix |
|---|---|---|
| A recovery from an outdated archive revives a snapshot that a later backup had deleted. The servers have merged later writes into its layer. | The volume without those writes | `volume accept` marks the volume's snapshots. |
| `damage accept-loss` turns a slot into zeros. | The old data, in the volume and in its clones | The leader marks their snapshots when a finding begins or ends. |
| A scrub outvotes the replica that a backup has read. | The outvoted bytes (not reproduced) | The same |

`tests/cluster/test_backup_faults.py` reproduces the first two. The same steps without the outdated archive, with a wiped etcd alone, restore exactly.

The mark is one bit, so a second loss is invisible. An altered snapshot is therefore never a base or a template, not even of itself. A job
also reads the mark again after its upload, and starts over if it has changed; no test reaches that.

| Option | Problem |
|---|---|
| The cluster's `alteration_sequence` in the fingerprint | One finding makes the next backup of every volume a full one. |
| A counter per snapshot | It would let clones of an altered origin share a template again, and needs a new field. |
| The existing mark | Chosen. A new leader marks the snapshots of a volume with a lasting finding again, which costs a full backup. |
