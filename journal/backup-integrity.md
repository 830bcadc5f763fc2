# How a backup knows that it restores

An independent test of backups, run by a model, removed one pack from a target. A policy then built on the damaged backup and deleted the intact ones,
and none of three restored ([DATA-212](bug-data-212-retention-keeps-damaged-backups.md)). A job had only ever read its base's manifest.
Only the chosen options were built; the costs of the others are arithmetic.

## Finding what is missing

| Option | Problem |
|---|---|
| Read the whole backup | An unchanged 2 TiB volume would take 45 minutes at 800 MiB/s. |
| One request per pack | 524,288 requests for a full volume of 2 TiB |
| The set of needed packs in the manifest | It spares the index, but not the listing. Keeping it exact needs reference counts, and backups of 0.3.0 lack it. |
| Check the base before the upload | It misses what is lost during a long upload, and a pack that the target acknowledged and dropped. |
| Read the new index and list the packs, last before the manifest | Chosen. It needs no new format. After a loss the job starts again, so it sends its changes twice. |

The index was read with one request per leaf, which is 32,768 for 2 TiB. Adjacent leaves of one pack are now one request, which also serves restores and collections.

A lost data frame is sent again by itself. A lost node costs the whole volume: the job would have to read all of the node's range,
up to 16 GiB for a directory, however sparse it is.

## Remembering damage

The first idea was a list of damaged packs that every backup must avoid. But a backup may need only the intact frames of such a pack, and retention would
have deleted it as damaged. A wrong or outdated mark would have been permanent, too. So `.suspect` only says where to read, and the frames decide.

`backup list` does not check: a target of 100 TiB has 26 million packs. It relies on the `.damage` records of jobs, restores and `verify`. Between a loss and the
next of those, a backup is still listed. A job by command checks only its own backup unless that fails, because a volume's backups by command have no limit.

## Retention

A listing does not show a flipped bit. With `--keep 1`, a pack that the target has garbled would replace the only good backup.

| Option | Problem |
|---|---|
| Trust the listing | The case above |
| Verify the kept backup | It reads the whole volume at each interval. |
| Read what the kept backup has and the expired one lacks | Chosen. The rest is shared, so the kept one restores if the expired one does. Each change is downloaded once. |

`spec/backup_retention.pml` fails without the check, without that read, and if damaged backups count.

## Cost

These are from four shared cores, with a load average near 80 on 32. The two command lines ran alternately on one cluster.

| Unchanged volume of 2 TiB | 0.3.0 | Now |
|---|---|---|
| 4 MiB of data, detached, MinIO | 0.14 to 0.15 s | 0.14 to 0.16 s |
| The same with 10,000 more keys among its packs, as for 40 GiB | 0.12 to 0.15 s | 0.42 to 0.63 s |
| The check alone, of a generated index of 2 TiB with 524,288 empty packs on tmpfs | | 1.4 to 1.6 s, of which the listing is 0.4 s |

So a fully written 2 TiB misses the second on S3: its 525 pages compute to 20 s on this MinIO. They are sequential, and ranges of keys could be listed in parallel.
A policy's job lists them for the check, the retention and the collection; 0.3.0 did so for the last.

## The random test

`test_backup_random_faults.py` deletes, truncates and flips objects, refuses requests, drops packs, unmounts the directory and damages the key file, and then restores every listed
backup. On 0.3.0, seed 1 finds DATA-213 in a directory, and a listed backup that does not restore in S3.

Three of 14 further runs failed on the first version of the fix. In two, a second pack of a damaged backup was truncated. It was no longer listed, so nobody
verified it, and the next backup shared that pack. In the third, the target lost the `.suspect` mark, as it also does in a collection by 0.3.0, and the check declared the backup intact.
A backup with known damage is now read whole before it becomes a base or is listed again. That downloads the volume once after a loss.
