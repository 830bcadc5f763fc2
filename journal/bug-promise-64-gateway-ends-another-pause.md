# PROMISE-64: a gateway can end a pause that it has not caused (open)

- **Found by:** An independent test of NBD guests under libvirt.
- **Symptom:** A gateway's crash paused a guest. The operator ran `virsh suspend`, which succeeded. The next gateway resumed the guest.
- **Cause:** libvirt 9.0 does nothing to suspend a paused domain, so its state stays `paused (I/O error)`.
- **A second form,** known only from the code: QEMU 7.2 never clears a disk's error status. Once a disk has had an error, its gateway takes another disk's
  error for its own, and resumes the guest up to eight times after a restart. The guest pauses again each time.
- **Why it stays:** Neither libvirt nor QEMU records what the gateway would need. It ends when libvirt can give QEMU a reconnect delay, so that no guest pauses.
- **Considered:** Keeping NBD connections across a crash would avoid the pause. The requests that the gateway has read are lost with it, so each would have to be
  copied to shared memory first, at a cost to every I/O.
- **Test:** `test_guest_that_is_suspended_during_an_outage_stays_paused`, an expected failure.
