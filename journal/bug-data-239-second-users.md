# DATA-239: a second user of an attached volume, and the wrong one of two missing disks

- **Found by** independent reviews of the clients and the operator's tools, by models, by reading.

## Cinder shared a volume with any other holder

- **Symptom.** After `reset-state`, or a crash during an upload, the next guest got the volume beside the first user, on another host or the same one.
- **Cause.** The driver took every other holder for the source of a migration, and every present device for its own repetition.
- **Fix.** It shares a volume only with a gateway on which Cinder has an attachment, and gives a guest a present device only if Cinder has an attachment
  there or the driver has kept it. `clear_download` ends the attachment of an interrupted image copy.
- **Cost.** An attachment that Cinder has lost needs `kobalt volume detach`. The driver cannot know that no guest uses it.
- **Tests.** `test_attachment_that_cinder_has_no_record_of_gets_no_second_user` and `test_kernel_device_is_attached_migrated_and_evacuated`.

**First attempt.** It took every record of a kept device to mean that the device is unused, but each detach that left another user wrote one. An
independent test, run by a model, made a forced upload on the guest's host, and after `reset-state` a second guest got the device. The record now has
the remaining attachment count. A copy does not write it, and only a count of 0 allows a reuse or an automatic detach
(`test_kept_device_with_remaining_attachment_gets_no_second_user`). An empty record of 0.3.0 counts as 1, so its device needs `kobalt volume detach`, as
does that of a copy which Cinder started with the record of an already detached guest. Two detaches with equal connectors cannot be told from a
repeated one, so a repeated detach followed by `reset-state` still allows a second guest.

## A second attach replaced the device of an interrupted one

- **Symptom.** A restart completed an interrupted attach, a program used the device, and an attach with `--protocol nbd` then removed it.
- **Cause.** An export is unclaimed until a client connects, and a device has no connecting client.
- **Fix.** A device that has had any request counts as claimed. The kernel's counters outlast a restart.
- **Cost.** Once udev has opened the device, a repeated command line needs `--may-exist`. A repeated API request has its token.
- **Test.** `check_used_device_of_interrupted_attach_is_kept` in `test_kernel_device_users.py`.

## `disk remove` with two missing disks loses no data

The command takes a disk's id. Only the path of a disk that is missing since the start is a guess, so the server may unlist the other disk's path.

- It unlists a path only when the monitors have released the disk, and the guess cannot release one. Two missing disks share their count of partitions.
  In a run of 0.3.0 with a drained and a used disk missing, the removal waited until both counts were 0.
- It probes unlisted paths while a registered disk is absent, and lists the path of a serving disk again. In another run, the second disk returned
  at the path shown for the first one, served, and did so after a restart.
- An unlisted path is never formatted. A released disk that returned there kept its contents, and `disk add` took it into use.

Both runs verified the volume. Nothing was changed. `disk list` can still show the two paths exchanged.
