# Bugs found by the tests on real processes

The first run of `tests/cluster/` passed 50 of its 55 tests. Defects of the tests' fault injection
are listed too, because those mistakes are easy to repeat.

| Symptom | How found | Cause | Fix |
|---|---|---|---|
| During a drain, `kobalt status` reported only 28,672 of 65,536 partitions as healthy, although no copy was missing. | `test_drain_never_lowers_redundancy` | The monitor distrusted every report that was older than the row's last change, so each begin and commit made all three replicas incomplete until their next heartbeat. | A report is trusted if it is not older than the server's membership in the partition. |
| `volume detach` on the wrong gateway said that the volume was "no longer attached" and did not name its holder. | `test_volume_has_one_holder_until_it_is_detached` | The message of a refused resume. | It names the holder. |
| A write from an isolated gateway appeared on the other side of the partition. | `test_deposed_server_and_client_with_old_map_cause_no_fork` | The test's firewall matched packets by their socket's group id. The gateway closed its silent connections, and a closed socket has no group id but still retransmits. The write was never acknowledged and arrived before the next attachment, so no promise was broken. | The firewall also drops packets that belong to no open socket. The assertions are unchanged. |
| A disk whose file was truncated was never reported as failed. | `test_failed_disk_is_replaced_while_its_server_runs` | Writes extend a truncated file again, so only reads failed, and the server repaired each unreadable block. | The store now fails after 256 read errors within a minute. The test seals a memory file, which fails writes too, and losing the contents is a separate test. |
| Once, a request sent to a paused gateway succeeded although the volume was then attached elsewhere. | `test_fenced_gateway_neither_writes_nor_reads_stale_data`, at a load average of 70 | Probably the test: `kill(SIGSTOP)` returns before the threads have stopped, so the request could complete before the forced attach. The run left no evidence either way. | The test waits until every thread is stopped. It then passed 24 of 24 runs at a similar load. |
| Four of twelve servers were paused together, and all four were replaced, two at a time. | `test_losing_a_third_of_the_servers_starts_no_rebuild`, in one of its first four runs | The rebuild delay equaled the failure timeout, and the servers' last heartbeats were 250 ms apart, so the guard against rebuild storms saw two small failures. | The guard also counts servers that have been silent for half of the failure timeout. |
| With sanitizers, a server at its descriptor limit aborts with "object has invalid vptr". | `test_reconnects_under_a_low_descriptor_limit_return_no_wrong_data` | A false report: a correct four-line program gets the same one once it can open no descriptor. | None. That test cannot run with the `sanitize` preset. |
| A scrub of a healthy cluster under load reported mismatched blocks. | `test_rebuild_finishes_while_other_servers_restart`; then 2 of 25 scrubs with no fault at all | Every block merged during the scrub counted, including a write that had reached the peer first. | Blocks for which a guest write arrives after their chunk's comparison began do not count: 0 of 25 scrubs. A write that arrives only after the scrub has ended still counts. |
| It still did when one replica was slow. | `test_io_continues_when_a_second_server_dies_during_the_rebuild`, once, on a busy disk | A client delays or skips writes to a slow replica, so they arrive after the scrub or never. That this caused the test's 291 is inferred. | Versions from a volume's first write during the scrub onwards do not count. With 150 ms of disk latency on one server for 2 s of a scrub: 1,676, 1,272 and 1,297 before, and 0 three times after. The test is unchanged. |

## Review of the test corrections

- The drain test had stopped asserting redundancy under load. It now also drains under load while one
  server is paused, and requires that no move involving that server ends.
- The second-failure test did not show that the copy was unfinished. A new test throttles the
  replacement's disk and asserts that. A first version throttled a survivor to 1 MiB/s instead, and the
  dead server was then not replaced within 120 s under load.
- The simulator's snapshot check had relaxed the order between generations in one direction only. It
  now also requires every acknowledged write of an earlier generation.
