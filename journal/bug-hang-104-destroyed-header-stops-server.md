# HANG-104: one disk's destroyed header kept its server from starting

- **Found by:** An independent test with recorded histories, run by a model.
- **Symptom:** With garbage in the first 128 KiB of one disk, or a flipped bit in both of its labels, the server exited at every start. Its
  intact disks did not serve either. Release 0.1.0 does the same.
- **Cause:** A start took any foreign data at a path for a wrong command line.
- **Fix:** If one path has the server's own label, a disk without a label stays offline and unchanged, as it does in a running server. Status
  names it, and its data is rebuilt. Single flipped bits are [corrected](bug-hang-17-unexplained-wait.md).
- **Cost:** Such a mistake in the command line of an existing server shows in status, and no longer as a failed start.
- **Test:** `test_server_starts_without_a_disk_whose_header_is_destroyed`.
