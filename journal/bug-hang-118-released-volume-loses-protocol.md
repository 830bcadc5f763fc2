# HANG-118: a dead hypervisor's vhost-user volume was attached as NBD

- **How it showed.** After `detach --force`, the documented `volume attach` served NBD at another path, and the guest's start waited silently.
- **Cause.** The protocol belonged to the export's session, which the forced detach ended.
- **Fix.** A detach that its gateway has not closed leaves the protocol in the volume's record, as the default of the next attach.
  `volume info` shows an attached volume's protocol.
- **Test.** `test_released_volume_keeps_its_protocol`.
