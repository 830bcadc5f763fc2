# DATA-131: a restart trusted files that were rolled back together with the disks

The fixes of [DATA-111](bug-data-111-restored-checkpoint.md) and [DATA-112](bug-data-112-restored-view-journal.md) left two cases, both known from reading the code.
In each, a server would serve without its last writes, or a gateway would reuse versions.

**A whole file system is rolled back within one boot,** which keeps inodes and change times.

| Option | Verdict |
|---|---|
| Ask the peers for the last position | Not built. The one peer that has the write may be down, and then no restart could serve. |
| Compare the mount's id | Not built. A service gets a new mount namespace at each start, and ZFS rolls back while it is mounted. |
| Keep the files in `/dev/shm` if `runtime_directory` is elsewhere | Not built. They would outlive that directory, whose deletion must discard them. |
| Trust the files only on tmpfs | Chosen. The default directory is there. Elsewhere a restart counts as a reboot, and the daemon warns at its start. |

A development cluster had its runtime directory beside its disk files, which is the very case. It now uses `/dev/shm`.

**A disk and its position file are restored, and the view journal is not.** The position file now contains a hash of its own inode and change time.
That is stable, because tmpfs changes the time only at the first store through a mapping, and the page is locked. It replaces the boot id.

**Not a restart.** A virtual machine that returns to a snapshot with its memory continues a running process on a rolled-back disk. The clients'
positions expose that, as [rule R10](../docs/internals/replication.md#r10-restarting-a-server) describes.

**Tests.** `PositionFileTest`, `CheckpointFileTest`, and `test_process_waits_for_the_monitors_if_its_files_can_roll_back`.
