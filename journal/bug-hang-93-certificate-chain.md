# HANG-93: many key rotations stopped the control plane

- **Found by** an independent test of the promises, run by a model.
- **How it showed.** After the 206th rotation, etcd refused the monitors' handshake as larger than 64 KiB, and no monitor led.
- **Cause.** Each rotation added a cross-certificate to the monitors' chain, and none was ever removed.
- **Fix.** The chain has those of the last 90 rotations.
- **Cost.** An etcd that is never restarted, contrary to the documented procedure, accepts the monitors for 90 rotations
  instead of 99. An API client's `ca_file` lasts as long.
- **Test.** `KeepsTheCertificatesOfTheLast90Rotations`.
