# HANG-35: transfers ignored signals, or died without cleanup

Found by an independent test of the operator's tools, run by a model.

**Symptom.** Import and export ignored SIGTERM while a partition was stalled or a limit applied. SIGHUP or a failed standard error killed them, and the volume stayed attached.

**Cause.** No wait observed the cancellation. `fmt::print` throws, and SIGHUP and SIGPIPE had no handler.

**Fix.** A cancellation fails the pending operations (`InterruptibleVolume`). If the detach then takes over 3 s, the command drops the attachment and detaches uncleanly. SIGHUP cancels unless it is ignored, and errors of standard error are ignored.

Without a commit quorum no command can detach or delete a volume. The error then names the commands that do it later.

**The first reproduction** stops two of three servers, so the export now fails at once with `no commit quorum`. Such a cluster serves no
block, and an attach without a quorum could [reuse a generation](bug-data-3-restored-etcd.md). With two of five servers stopped, the
export waits for a stalled partition, and the same script passes.

**Test.** `test_interrupted_import_without_a_commit_quorum_names_its_cleanup`, `test_hangup_ends_a_waiting_export_whose_log_is_lost`, `test_failed_export_leaves_the_volume_detached`.
