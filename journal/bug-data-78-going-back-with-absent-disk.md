# DATA-78: going back to 0.1.0 formatted a disk that had been absent

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** An upgraded server ran for 4 s without one of its disks. `ok-to-stop` approved, the disk was put back, and release 0.1.0 then
  formatted it. The other replicas refilled it, and no write was lost.
- **Cause:** To serve from its other disks, the server registers a new incarnation, which the absent disk cannot store. Release 0.1.0 takes a
  disk without the registered incarnation for an old copy.
- **Fix:** Until the upgrade is finalized, `ok-to-stop` refuses a server that has an absent disk. The procedure for going back therefore
  waits until the disk has returned, or until its data has been rebuilt.
- **Limit:** Release 0.1.0 still formats the disk if the server goes back despite that refusal, as the finder's script does. That program
  cannot be changed, and does the same to any disk that it starts without. Only leaving out the registration would avoid it, and one absent
  disk would then stop its whole server for as long as the upgrade lasts.
- **Cost:** During an upgrade, `ok-to-stop` also refuses a plain restart of such a server.
- **Test:** `test_server_with_an_absent_disk_may_not_go_back`.
