# DATA-96: side effects of disabled rings and removed regions

| Problem | Fix |
|---|---|
| Stopping a disabled ring ran its recovered writes. | They stay in the used ring's record until the ring is enabled. |
| A removed region stayed mapped for 10 s. | It is unmapped at once. The delay served QEMU's memory slots, which QEMU is no longer offered. |
| A VMM that set the owner first escaped the one-guest check. | A memory table, a back-end channel or a region with a guest address of its own also marks a guest. |
| `SET_VRING_BASE` was ignored. | A base beyond the record skips entries, and that queue is polled. An earlier base must still be ignored, because QEMU sends the used index after a crash. |
| No error eventfd, no polling, and a closed connection after a failed message. | As in the specification. |

Features that were not offered are still accepted: QEMU aborts if enabling its log fails on a started device.
The tests are in `src/gateway/vhost_user/server_test.cc`.
