# CI-21: a test's guest lost the start of a command

**Found by** a run of CI, in `test_history_is_linearizable_through_a_migration[terminated-device]`.

**Symptom.** The guest that hosts a kernel device received `od -An -v -tu1 -w512 /read | cut -c 1-4`, and answered `-4: not found`.
Kobalt was not involved.

**Cause.** The guest's shell reads commands from a serial port with BusyBox's `read`, byte by byte. If SIGCHLD interrupts that
builtin, it starts again with an empty buffer. The test runs each request as a background job, so a request that completed while
the next command arrived cut off the command's start. Every test with a `DeviceHost` could fail so, since the gateway is a job too.
BusyBox 1.35 prints `def` for this:

```sh
(printf abc; sleep 0.4; echo def) | busybox sh -c 'sleep 0.2 & read -r line; echo "$line"'
```

**Fix.** `device_host_init.sh` reads in a subshell, which has no children. The same input then arrives whole. The only other guest
that reads, `guest_metadata_init.sh`, ignores the line's content. No test's limits, timing or workload changed.
