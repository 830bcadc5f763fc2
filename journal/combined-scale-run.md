# Servers, catalog and gateways in one run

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

The program and its libraries now count 15 MiB in each server, instead of 10.5.
