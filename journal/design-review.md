# Design review before the first release

The review asked five questions: whether dependencies run one way, whether each file has one job, whether
any logic is written twice, whether any code is dead, and whether the names are standard. It changed no
format, apart from dropping two fields that nothing read.

## Method

| Check | What it found |
|---|---|
| A text-based duplicate search (runs of six lines) | 147 pairs, 144 of them alike only in shape. One pair was worth merging; the rest are mostly tables, schemas and declarations. |
| Reading | Every other duplicate below. The copies had different names and shapes. |
| Symbols that no other object file references, and identifiers that occur once | `kTiB` and `LayerSet::add_layers`. A state file of fio had also been committed. |
| Protocol fields that nothing reads | `ExportInfo.connection_count` and `ScrubStatus.finished_server_count`. The gateway's whole list of exports had no reader either, but gained one during the review. |
| The include graph against the CMake links and the architecture page | No cycle; two wrong links; an outdated table. |
| The words of all identifiers, as one sorted list | The renames below. |

Read in full: `base`, `capi`, `cli`, `config`, `deploy`, `dev`, `loadgen`, `metrics`, `monitor` and
`transfer`, and nearly all of `dashboard`, `gateway` and `server`. Read in part: `client`, `storage`, `io`,
`placement`, `protocol`, `security`, the simulator and the Python code. `sim` and the unit tests got only
the scripted checks, and the fault harness was left out, because it shares no code on purpose. Code
that was added while the review ran (`etcd`, the block cache, the volume limiter, NBD over TCP) got only the
duplicate search and the dependency check.

## Logic that was written more than once

| Logic | Copies | Now |
|---|---|---|
| Waiting for several operations | `run_concurrently`, `Gather`, `CompletionBarrier`, a counter in `Registrar` | `base/concurrent.h` |
| Varints and sized strings | `base/byte_codec.h`, `placement/record_coding.h` | The first. `placement` no longer links protobuf. |
| Creating a loop, loading a credential, opening the network | Three daemons, the gateway's threads, the command line, the C API, the scale driver | `ClusterRuntime` |
| etcd's arguments | The development cluster and a deployment, so a new flag could reach only the tested one | `deploy/etcd_arguments.h` |
| A request with a name and a token | Each command | `Session::make_request` |
| Sending a result or its error | Monitor, server, gateway | `Responder::send_result` |
| The default partition count and rebuild delay | Three and two literals | `base/types.h` |
| `convert_to_seconds`, `get_error_code`, conversions between text and bytes, `errno` messages, block range arithmetic | Two to five each | `base`, and `make_system_error` |
| Benchmarks: polling, running a program, `Figure`, exiting on an error, sizes | Two to five each | `control.py`, `figure.py`, `units.py`. Their timeouts of 120, 180 and 240 s became one of 240 s. |
| Cluster tests: a refused command, an export, test blocks, the two stop signals | Two to four each | `dev_cluster.py`, `verified_load.py`, `conftest.py` |

## Files with two jobs

- `monitor/catalog.cc` also issued generations and leases, which are now in `attachments.cc`.
- `monitor/request_router.cc` held no part of the router, only the routes. It is now `routes.cc`.
- `monitor/election.h` defined the context of the log as well, and `cluster_state.h` a general map lookup.
- `ByteRange` lay in `client`, although the server and `transfer` need it.

No class had outgrown its job: the largest product file had 337 lines.

## Dependencies

`protocol` linked `placement` without using it, which hid that the client, the server and the monitor did not
declare it. `sim` implements the interfaces of `io` and did not link it. The table on the architecture page
lacked four directories. It had drifted because nothing checked it, so the lint step now compares every include
with that table.

## Names

`obstacle`, `doubt`, `evidence`, `endangered`, `fit`, `donor`, `victim`, `judge`, `condemn`, `calm`, `thaw` and
`leaver` gave way to technical terms, such as `refusal_reason`, `source` and `close_corrupted_disk`.

## Left as it is

| Finding | Reason |
|---|---|
| `process_pieces`, `OperationWindow` and the scale driver's `run_tasks` resemble `run_concurrently`. | Each bounds its concurrency in another way (pieces, bytes, depth), and one blocks. One function for all would need options. |
| `ReadOperation` and `WriteOperation` have the same four-line `set_deadline`. | A common base class would be longer than the repetition. |
| The three daemons each define `--config`, `--http-address` and `--log-level`. | The defaults and descriptions differ. |
| The benchmarks and the cluster tests each wrap the command line. | One kills on exit and raises errors for a user, the other asserts and tracks expected exits. A shared class would be mostly flags. The tests also keep their own size constants. |
| `ReadContent` in the client equals `ReadMode` in the store. | Neither library depends on the other, and two enumerators are no logic. |
| `(size + unit - 1) / unit` occurs about ten times. | It is an idiom. |
| `--no-pacing` and `--throttle-disks` are off in production. | The failure benchmark uses both, and the code says so. |
| `DiskStore` has one implementation. | The interface keeps the engine's headers out of the server. |
| `transfer` and `config` each replace a file atomically. | One streams a large file from several threads, the other writes one string. |

## What went wrong

The first batch changed headers that every file includes, and 128 files in all. Building and
linting it took half an hour, during which other changes to those files waited. The header changes should have
gone first and alone.

## Second pass: the product code that the first read only in part

A model that wrote none of it read all non-test code of `client`, `storage`, `io`, `placement`, `protocol`,
`security` and `etcd`. Of the other directories it read the gateway's exports, server and connection, the
monitor's etcd store, loader and election, `deploy/etcd_membership.cc`, and the lines added from 205b4fe to
1139c41. The duplicate search showed only declarations and tables among its first 50 pairs; reading found
everything below.

| Finding | Now |
|---|---|
| Seven files split `HOST:PORT` or a URL themselves. An eighth looked for the suffix `:0`, so `attach --tcp IP:00` bound an arbitrary port and printed an unusable URI. | `base/host_port.h`. `test_unusable_tcp_address_leaves_the_volume_detached` fails without the fix. |
| Four walks over the blocks of a fragment, two of them classes named `FragmentCursor`, and three copies of appending a block to its extents | `base/fragment_blocks.h` |
| Twice each: encoding a disk position, the overlap of byte ranges, selecting responsive replicas, building a map request, the path of an export's file | One function each |
| `io/socket_address.cc` also created sockets and chose their options. | `io/socket_factory.cc` |
| `CredentialDirectory` built a part of etcd's command line. | `deploy/etcd_arguments.cc` |
| `kAsking...`, `has_room_for`, `is_overlay_stuck`, `continue_in`, `continue_with`, `copy_rest` and others | `kQuerying...`, `has_capacity`, `is_overlay_unflushable`, `transfer_acknowledgements`, `make_continuation`, `copy_remaining_pieces` |

Thirty simulations (ten seeds of three random scenarios) had the same debug logs and trace hashes before and
after. Timing `disk-store-bench --size 256mb FILE load` on the busy machine decided nothing: in eleven
alternating runs the engine took 2.4 to 4.3 us per 4 KiB write before (median 2.9) and 2.2 to 4.1 us after
(median 3.5). Under cachegrind the benchmark ran 5.26, 5.29 and 5.32 billion instructions before, and 5.28,
5.30 and 5.30 billion after. The client's read path was not measured.

| Left as it is | Reason |
|---|---|
| `Membership::has_quorum` and `PartitionRow::has_quorum` both state rule R5. | The client's works on bit masks for every reply, and carries a mutation. The monitor's takes a predicate. |
| The wire decoder and `validate_fragment` both check the order of extents. | One checks while it parses untrusted bytes. The other also guards fragments that the server builds. |
| `ObjectPool`, `RequestTable` and `DiskRing` each keep a free list. | Their handles are a pointer, an id on the wire and a ring's user data. |
| `nbd::transfer_bytes` resembles `fill_from_input`, and `RecordReader::read_value` resembles `ByteReader::read_fixed`. | Four or five lines each. `read_fixed` refuses structures on purpose. |
| Only tests and fuzzers call `get_connection_count` of the NBD and RPC servers. | They detect leaked connections with it. |
| Only the simulator, tests and benchmarks call four methods of `Random`. | A second generator class would be longer. |

## Second pass: tests, benchmarks and scripts

Read in full, apart from the include lines: `bench/`, `src/sim`, `tests/`, `scripts/` and every `*_test.cc`.
Not read: the fixtures and fakes in `src/client` and `src/monitor`, and the unit tests and harness checks that
were added while the review ran. The duplicate search reported none of the copies below.

| Logic | Copies | Now |
|---|---|---|
| Running a simulation until a callback has its result | Six. Four did not check that the callback runs after the call. | `run_until_result` in `sim/test_support.h` |
| A stream handler that records what it receives | Four | `RecordingPeer`, in the same header |
| Temporary paths made from the pid | Three, beside `TemporaryDirectory` | That class |
| Simulator: creating and fetching a volume, covering it, an idle guest, wiping a server | Two or three each | `OperatorNode`, `Guest`, `ServerNode` |
| Cluster tests: a refused command, a failed NBD call, a start that reports an error, waiting for an error of `status`, the flags of `dev up` | Two to more than ten each | `dev_cluster.py`, `verified_load.py` |
| Benchmarks: killing a server and awaiting its exit, JSON queries, creating and attaching a volume, `--bin-directory`, polling, exiting on an error, the p99 limit | Two to six each | `cluster.py`, `control.py`, `figure.py` |

Several of these already had a shared helper, which the copies did not use.

- **Dependencies.** Two cluster test modules imported a third as a library. That code is in `wire_client.py`.
- **Files with several jobs.** The simulator's `process_faults.cc` also held the faults of membership and
  attachments. `test_maintenance.py` also tested volume settings and an unknown disk format. The benchmarks read
  process statistics in three files with other jobs, and now in `process_usage.py`.
- **Unused.** Four parameters that no caller passed, and a list of failed runs of which only the size was read.
- **Names.** `is_condemned`, `disturb_etcd`, `done`, and about twenty functions of the fault harness without a
  noun, such as `kill_some` and `start`.
- **Not found.** A test that asserts nothing, or a sleep in place of a condition. The sleeps that exist are
  polling intervals, or the durations of faults and measurements.

The simulator's trace hashes were equal before and after, over 500 random seeds and three seeds of each directed
scenario.

| Left as it is | Reason |
|---|---|
| The failure and scale benchmarks each format a `Figure`, and two benchmarks each format a range. | The layouts differ: prose lines against table cells. |
| The benchmarks and the cluster tests each create a network namespace and read `/proc`. | As with the command line above: one raises errors for a user, the other asserts. |
| `bench/tls` has `--repeats` and the others `--repetitions`; `bench/migration` has `--json` for `--output`. | The published figures cite the benchmarks' command lines, so none was changed. |
| `DeviceCounters` in the store's benchmark equals the simulated disk's `DiskCounters`. | Five fields are no logic, and the benchmark does not link `sim`. |
| Some fixtures end their protected members in an underscore, and others do not. | Each file is consistent. |

One cluster test that the review had not edited failed on the busy machine:
`test_io_continues_when_a_second_server_dies_during_the_rebuild`, whose scrub under load counted 291 mismatched
blocks. Eight further runs of its steps counted none. With no server killed, 150 ms of disk latency on one server
for 2 s of a scrub gave 7,876 to 8,932 mismatched blocks in three of three runs; the data read back correctly and
the next scrub was clean. So a replica that lags briefly is enough to fail `check_replicas_identical` under load.
That this caused the failure is likely but not proven. [bugs-cluster.md](bugs-cluster.md) has the fix.
