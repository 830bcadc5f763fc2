# HANG-75: a second fault lost a paused guest's vhost-user connection

- **Found by** an independent test of the fix of [HANG-70](bug-hang-70-stopped-device.md), run by a model. Cases (2) and (3)
  came from reading the code, and were then reproduced.
- **How it showed.** A gateway's crash closed the connection of a stopped device if (1) the gateway was still waiting for the
  monitors after its start, (2) it was stopping, or (3) its connection keeper had been killed earlier. QEMU's disk then hangs at
  the next restart, as in [HANG-41](bug-hang-41-paused-guest.md).
- **Cause.** (1, 2) The keeper had a copy only while the export was served. (3) After a failed send the gateway ended the keeper,
  and the next one got only later connections.
- **Fix.** The keeper has a copy from the collection of a connection until the gateway uses it, closes it or exits. A new keeper
  gets all idle connections.
- **Open.** A crash in the moment between a transfer and the new copy still closes the connection. The gateway notices a dead
  keeper only at its next message to it.
- **Test.** `tests/cluster/test_connection_keeper.py`.
- **Cost.** Two more descriptors per stopped device.
