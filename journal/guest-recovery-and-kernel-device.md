# NBD guests through a crash, and the kernel device

## An NBD guest under libvirt 9.0

libvirt 9.0 cannot give QEMU a reconnect delay. After a gateway's `SIGKILL` the next request fails, and `error_policy="stop"`
pauses the guest until someone resumes it. NBD states the size only in the handshake, so a resize needs a new connection too.

| Option | Verdict |
|---|---|
| A relay process between QEMU and the gateway | Not built. Each request would take another hop, and the relay can crash too. |
| The keeper holds the socket, and the gateway journals the stream in shared memory | Not built. `recvmmsg` and `sendmmsg` store their byte counts inside the system call, so the journal could be exact. But each write's payload would be copied once more, the rules for overlapping and stale writes would need journaling too, and a resize would still need libvirt. |
| `<qemu:commandline>` with a `-blockdev` of our own | Not built. libvirt's block commands would not see that node. |
| The gateway runs `virsh` | Chosen. It costs the I/O path nothing, has no limit on the outage, and handles the resize. The guest's CPUs stop during the outage. |

- QEMU needs up to three requests to reconnect: one finds the closed socket, one starts a background connection, and one adopts it.
  So a finished handshake proves nothing, and the gateway waits for a request on the new connection.
- **Wrong guess:** that `virsh domblkerror` names the disk that has paused a guest. With `-blockdev`, QEMU 7.2 never clears
  that status, so the first version took a running guest for one that was about to pause, and never grew its disk.
- **Wrong guess:** that a resume makes QEMU connect. Its background thread is refused at the crash, and then sleeps for 1, 2, 4 and up
  to 16 s. With a restart after 250 ms, ten pauses all took 1.06 to 1.11 s, and a restart after 1 s would have taken 3 s. The
  connection keeper now holds the listener too, so that QEMU's first attempt waits in the backlog. On a busy machine, a pause was then
  0.43 to 0.48 s with a restart after 250 ms, and 1.21 to 1.29 s with one after 1 s. A resize paused the guest for 0.06 to 0.12 s.
- An idle disk would pause its guest at its next request, at any later time, and would never see a resize. The gateway therefore
  has QEMU read one block through its monitor. That read bypasses the error policy.
- A resize does not suspend the guest before it closes the connection. A crash between `suspend` and `resume` would leave a
  pause that looks like an operator's.

## The kernel device

The gateway passes one end of a socket pair to the NBD driver over netlink, without a handshake.

- **Fencing.** The kernel repeats unanswered writes on whatever socket it gets next. So a device's backend identifier holds its export
  session, and only an export of that session reconnects it. A sweep disconnects the gateway's other devices.
- **No destructor disconnects a device.** A gateway that exits with an error would otherwise fail a mounted file system.
- **Netlink and sysfs calls run on background threads.** Some freeze the device's queue, and wait for requests that the caller's
  thread would have to serve.
- **The indexes start at 10000,** because the driver sends its first event before the identifier is in sysfs, so a udev rule could
  not match that.
- **The udev rule,** tried by hand with udev 252 in the test's guest: without it the host read the device 70 times and linked the
  guest's label. With it there was no link, and one read of 4 KiB remained, probably the kernel's search for partitions.
- **A detach does not open the device** to find out whether it is mounted. The first open reads the partition table, which would
  request a handover on a standby.
- ublk needs a newer kernel than Debian 12 has.
