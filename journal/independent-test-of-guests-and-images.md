# An independent test of guests, kernel devices and image imports

## Found and fixed

| Trigger | Result | Without the trigger | Fix |
|---|---|---|---|
| A qcow2 or VMDK file lacks 1 to 60,000 bytes of its last cluster, or a VHDX file its last byte | The import succeeded, with zeros in their place. `qemu-img check` reports only whole clusters. | The same data | Each mapped extent, L2 table and VHDX block must end inside its file. A deflated cluster at the file's end must inflate to the same bytes whatever follows it. |
| A backing file, data file or flat extent lacks 1 MiB | The same, because the check covers only the top file | The same data | The same rule, for each file |
| A VHDX image of 1 TiB with 1 MiB of data | The import was stopped after 3.5 minutes. QEMU has no block status for VHDX. | qcow2: 0.1 s | The import reads the block allocation table: 0.12 s. |
| One program has a device open while another writes to it and exits; then `volume detach` | The detach succeeded, and the write was lost. Only the last close writes dirty pages. | The write is stored | The detach runs `sync` on the device first. |
| `--protocol device` for a gateway of 0.2.0 in a finalized cluster | Success, with the path of a vhost-user socket | A device | The command, or the leader that relays it, checks the gateway's release before it is sent. |
| A domain's `<metadata>` has an element `<devices>` | The guest stayed paused after a crash, with no log line | Resumed in about 1 s | The last such element counts. |
| One of a guest's two disks is fenced, and the gateway restarts | The other disk's recovery resumed the guest, which paused again. The fenced volume was unchanged. | No resume | Only a disk that QEMU lists as failed resumes its guest. See [PROMISE-64](bug-promise-64-gateway-ends-another-pause.md) for the remainder. |

`sync` is a child process, because no signal interrupts `fsync`: a thread in it would keep a killed gateway's lock from the
successor that it waits for. A shared volume is not synchronized, because opening its device can request a handover.

The new check walks a VMDK image's tables once more. An almost empty one of 1 TiB took 3 s before and 11 s after, on a busy machine.
An image of 4 MiB takes about 0.1 s in each format.

## Tried without a finding

- A guest with three virtio disks, a SCSI disk and a SATA disk, through five crashes and four resizes of every disk. It ran again within 1.3 s.
- A guest that was suspended before a crash and a resize stayed paused, and grew once it was resumed.
- No domain or volume name reaches `virsh`, only a UUID and checked disk names. File names with spaces, commas, colons and quotes import.
- `SIGKILL` directly after a device's resize, under direct writes, three times.
- Six concurrent loops of attach and detach, of volumes and snapshots, through nine crashes of the gateway and three of the monitor.
  The records matched the replies. After a rename and the loss of the gateway's directory, each export returned at its address.
- 31 valid images, compared with `qemu-img compare`: subclusters, preallocation, odd sizes, internal snapshots, several extents, and a map of 21 MB.
- The package takes libnbd from `dpkg-shlibdeps`; this was read, not built.
