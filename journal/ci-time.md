# CI time, and tests that failed by chance

A CI run took 3,961 s against a limit of 2,700, and one cluster test failed in it that had always passed.

## Time

| Finding | Change | Effect |
|---|---|---|
| clang-tidy 19 spends most of its time in system headers. | Version 22, which skips them | Two files: 26 s to 10 s, and 26 s to 7 s of CPU time |
| Two fuzzers kept 30 cores waiting for up to 11 minutes. | They run beside the cluster tests, with the same number of inputs. | The stage's longest step was 1,060 s. It is now the mutations, which had a stage of their own. |
| The two runs of the fault harness ran in series. | One stage | |
| libnbd 1.14 never frees an `nbd.Buffer` that a request has used. Test workers grew to 18 GB, and one was killed. | Plain byte arrays | 100 requests of 1 MiB leak nothing, against 100 MiB. |

A whole run on a fresh clone then took 36 minutes, with the release and sanitizer builds partly cached.

Precompiled headers were considered and not tried, because they would stop checkouts from sharing the compiler cache.
Cluster tests on tmpfs would no longer cover io_uring and direct I/O.

## The failed test

It pauses four of twelve servers, resumes them, and expects an unchanged map. The servers' heartbeats return one after
another. When only two were still missing, the outage no longer counted as a mass failure, and their silence had long
exceeded the rebuild delay, so they were replaced. After a real power failure this would move the data of the last tenth
of the servers to boot.

The delay now starts anew when a mass failure ends. That alone would let repeated mass failures keep a dead server in the
map for good, so its summed outage time pauses during a mass failure and is not reset.

## A scrub during an automatic drain

One run of the fault harness ended with 3,571 mismatched blocks on an idle, healthy cluster. The monitors had begun to
drain a disk that had failed 20 s earlier, one second into the final scrub, and the targets of those moves counted every
block that they copied. Now only a partition's replicas count.

## Two changes that cancelled each other

A 20 ms retransmission timeout shortened stalls on lossy links. The probes recognise loss by a delay of 180 ms, so status
said `ok` at 5% loss. Only the full test suite showed it, and the timeout was reverted.

## The search for detecting runs (CI-6)

CI took 40 to 47 minutes, 20 of them for the mutations. For each of 201, one after the other, the search ran all directed scenarios
(22 CPU seconds), and then up to 9,100 random seeds.

`detecting_runs.txt` now has each mutation's last detecting run. All mutations try theirs in parallel, then 100 seeds of its scenario, and only then
the whole search. Each still needs a run that fails with it and passes without it. After 60 commits that changed most traces, two of them needed the search.

Pruning the search to the runs that evaluate a mutation's condition was considered. It gains nothing for rules that every run reaches.
