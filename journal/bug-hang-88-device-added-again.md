# HANG-88: a vhost-user disk that was added again hung after a restart in a pause

- **Found by** an independent test of the guest interfaces against their specifications, run by a model. No release had the bug.
- **How it showed.** After `device_del` and `device_add` on one chardev, a gateway's restart while the guest was paused hung the disk.
- **Cause.** The second device negotiates on the first one's connection, whose owner is set. The gateway took that order for
  libblkio, whose connections it does not pass on.
- **Fix.** A connection with a back-end channel counts as QEMU's. That channel survives restarts.
- **Test.** `SecondDeviceOnQemusConnectionGetsTheSameProtocolFeatures`.
- **Cost.** None.
