# Servers, catalog and gateways in one run

The cause of the rotation's delays was [found later](snapshot-rotation.md).

`bench/scale combined` ran with 400 servers, 150,000 volumes, 62,500 attachments and one snapshot per volume, on 16 cores of a busy
machine. Those runs give profiles and no latencies.

| Finding | Change |
|---|---|
| Each snapshot changes a grant on every server. The grant was a Protobuf list and a vector in two hash tables, and the entry was erased from five containers and inserted again. That led the servers' profile while the catalog was filled. | One layer id per volume, and a change in place |
| For each deleted snapshot, every server encoded the last 4,096 revisions to find the 2 KiB that its disks record. With ten deletions a second and nothing else, the servers used 11.7 of 16 cores, and that encoding led their profile. | The list is kept, and only new revisions are read |
| The leader's thread took 23% without a change, 35% in the rotation, 32% after the rack's loss and 26% in the expansion, in samples of 5 s. Sending is about a quarter of that. The rotation was limited by the saturated cores, at 560 volumes a second. | None |

**Wrong guess:** a window of revisions that widens until it holds 2 KiB of deletions. That suits a rotation, but a few deletions among many
other changes still read everything.

With both changes, on an idle 32-core machine, a rotation that was spread over 60 s had not ended when the run was stopped 290 s after its start.
The run used 22 cores on average. So the second change is not shown to help, and no run at 400 servers has reached the benchmark's figures.
The cost was not profiled there. By the code, every server writes its disk record and its journal for each pushed update, up to 25 times a second, and
a commit goes to all servers once a witness is late.

## What a rotation costs each server

These are CPU times of the median server on a busy machine, for 10,000 volumes rotated in 20 s, including 0.12 to 0.16 s of idle work. Each is one run.

| Servers | Build | CPU seconds | The leader's thread |
|---|---|---|---|
| 30 | 9851286 | 0.87 | 40% |
| 30 | One store operation selects the volumes with garbage; deletions are encoded newest first | 0.78 | 41% |
| 100 | 9851286 | 0.66 | 37% |
| 100 | The same changes, a push of ready snapshots per 2 ms and server, and a wait for a witness that catches up | 0.34 | 39% |

Without the idle work, a rotated volume costs a server 18 instead of 50 µs. The pushes and the witness's wait were not measured apart, and no
run counted the commits that went to all voters. The server's profile was flat before and after: no function of the program took 6%.

**Wrong guess:** that the store operation per deleted snapshot and disk was most of the cost. Removing it gained a tenth.

**Not changed:** the grant of a restricted gateway changes with each snapshot, and its I/O waits for it. Those pushes keep their 10,000 a second.
The emulated gateways are not restricted, so the benchmark does not show that cost.

## The runs at full catalog size

Both are of b6f587a8 with a cheaper scan of the retained copies, and neither was completed.

| | 400 servers, 14 snapshots, 20,000 IOPS, idle 32 cores | 120 servers, 1 snapshot, 5,000 IOPS, 12 cores of a machine with a load of 120 |
|---|---|---|
| Filling the catalog | 171 s | 32 s |
| Busiest monitor thread without a change | 36% | 29% |
| Rotation | Stopped after 100 of 300 s, for lack of time | 161 s instead of 120; thread 27 to 55%; servers 4.0 cores; longest command 1.3 s and renewal 8.4 s |
| A rack's loss | | 17 s; thread 40%; longest command 0.33 s |
| 20 servers join | | Stopped after 107 s |

What stands in the way:

- **The leader's thread.** With 100 servers the rotation adds 18 points to it, so 400 servers probably exceed 50%. At 100 servers, 21% of its samples
  are lookups of volume records and leases, of which renewals need several per attachment, and 28% are the kernel's. At 400, counting the voters that have a commit takes 4%.
- **Servers that join.** In the second run the leader called the new servers down for about 6 s. The cause is not established. Each fetches and journals
  the table of 150,000 generations, which the leader encodes anew for every server. A power cut repeats that for all servers, and `bench/scale restart` has only two volumes.
- The renewal of 8.4 s is not explained; a lease lasts 3 s.

## The space that an expansion did not free

`400/expansion/4k` reported that the old servers had freed 0.79 of the moved bytes. No space leaks. With 40 servers of the same size, this
is what the 40 used beyond their chunks' 1,296 MiB:

| When | MiB |
|---|---|
| Directly after the volumes were aged | 31.6 |
| Under load | 23.2 |
| Under load, when the expansion had ended; 10 s later | 25.9; 25.9 |
| 5 s after the load had stopped | 10.5 |

The difference between load and rest is 1.2% of the data, and an expansion moves 5%. The benchmark compared a sample after an idle
period with one under load. It now takes both at rest, and one run with 400 servers gave 0.985.

## `bench/scale servers`

One run with 1,000 servers on an idle 32-core machine, with the first pacer of [HANG-114](bug-hang-114-mass-restart.md):

| | Limit | Measured |
|---|---|---|
| Start until healthy | 60 s | 31 s |
| Idle CPU | 2 cores | 1.82 |
| Worst second's p99: no change, a server lost | 20 ms | 2.3, 5.9 |
| The same for a rack, and for 20 added servers | 20 ms | **84**, **38** |
| Largest server, and without the shared program | 24 MiB | **28.5**, 13.6 |
| Slowest epoch | 1 s | 0.69 s |

Only 9 to 13 cores were busy in the two slow phases, on average over 10 s. The cause of their worst seconds is not established.
A profile of the rack's loss with 400 servers on 16 cores (36 ms) is flat: the cluster's CPU time rises from 6 to between 12 and 14 cores for four seconds,
first for large epochs and then for comparisons, and no function takes 5%. In that run's expansion the p99 was 2 to 7 ms in most seconds; its worst
seconds coincide with missing samples, which suggests that the host withheld CPU time. The next experiment is to bound an epoch's rows by the number
of servers, since all of them install it at once.

The program and its libraries now count 15 MiB in each server, instead of 10.5: the program 5.0, libcrypto 3.5, the C and C++ runtimes 3.6.
The server links no library of the backups. The only one that it does not need is etcd's HTTP client, with under 0.5 MiB including its dependencies.
