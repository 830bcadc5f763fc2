# HANG-75: a second crash loses a paused guest's vhost-user connection (open)

- **Found by** an independent test of the fix of [HANG-70](bug-hang-70-stopped-device.md), run by a model.
- **How it showed.** A gateway crashed while its guest was paused, and its successor crashed while it waited for the monitors.
  The disk hung at the next restart, as in [HANG-41](bug-hang-41-paused-guest.md).
- **Cause.** The successor collects the connections, which ends the process that held them. It hands them to its own such
  process only when it resumes their export, which needs the monitors.
- **Not tried.** Handing them over at once.
- **Test.** The expected failure of HANG-41 shows QEMU's reaction to the lost connection.
