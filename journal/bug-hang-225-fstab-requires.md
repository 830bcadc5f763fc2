# HANG-225: the documented fstab option turned a gateway's crash into 273 s of outage

- **Found by** an independent test against the documentation of systemd, run by a model.
- **Symptom.** After a crash, systemd first unmounted the file system, which needs the gateway, and restarted the gateway after three timeouts.
- **Cause.** The manual gave `x-systemd.requires=kobalt-gateway.service`, and systemd restarts a unit with what it requires.
- **Fix.** The manual gives `x-systemd.after=`, which orders the mount and the unmount. The gateway's unit is enabled anyway.
- **Rejected.** `RestartMode=direct` needs systemd 254, and does not cover `systemctl restart`. So existing entries of `/etc/fstab` need the change.
- **Test.** `test_documented_mount_is_not_stopped_with_the_gateway` gives the manual's options to systemd's generator.
