# HANG-140: two concurrent detaches in Cinder left a volume attached

No data was lost.

During a resize on one host, a volume has two attachments and one device. The driver keeps the device while the volume has another attachment
on that host. Cinder holds no lock around a detach, and deletes the attachment's record only after the driver has returned. Two concurrent
detaches therefore each see the other's record, and both keep the device. The volume then could not be deleted, extended or reverted.

| Option | Verdict |
|---|---|
| Detach at the second call with the same records | No. Cinder passes only the connector, which both share, so a repeated detach would take the device from a running guest. |
| Detach before every deletion | No. It would delete a volume that is in use outside Cinder. |
| Remember kept devices, and detach them at the next operation that finds no record | Chosen, with one file per device in Cinder's `state_path`, so that a restart forgets none. A deletion, an extension, a revert and an attach on another host do this. |

**Test.** `test_device_that_two_concurrent_detaches_have_kept_is_detached`.
