# DATA-209: a restart sent an encrypted Cinder volume's writes to the raw device

- **Found by** an independent test against the specifications of os-brick, run by a model.
- **Symptom.** After a gateway's restart or a repeated attach, Cinder wrote an image in plaintext over the LUKS header. No step failed.
- **Cause.** os-brick's encryptors point the connector's path at dm-crypt. That path is the gateway's link, which each update pointed back.
- **Fix.** The gateway keeps a link that leads to a block device other than an NBD device. A closed encryptor leaves the link dangling, which would
  fail Nova's next open, so the gateway polls the link and points it back then: each second, and every 20 ms while it is foreign.
- **A consequence that needed its own fix.** By reading os-brick, a second encryptor on a link that leads to dm-crypt finds no LUKS header and
  formats the decrypted device, and a copy without an encryptor reads plaintext. So the driver refuses Cinder's own copy of an encrypted volume on a
  host that has it attached, unless this process made that attachment for a copy.
- **Rejected.** A private link for each connection: the driver does not run on the compute host, and Nova's `local` volume driver calls no connector.
  Refusing encrypted types would remove a working feature.
- **Cost.** One `readlink` per device and second. A forced upload of an attached encrypted volume fails if `cinder-volume` runs on the guest's host.
- **Tests.** `check_link_to_encryptor_is_kept` in `test_kernel_device_users.py`, and `test_attachment_that_cinder_has_no_record_of_gets_no_second_user`.
  No test runs Nova with an encrypted type.

**First attempt.** Any record of a kept device skipped the driver's refusal. An independent test, run by a model, ended a second attachment on the
guest's host, and a forced upload then read plaintext. The check is now skipped only if the record's attachment count is 0 and Cinder has no attachment
on that host ([DATA-239](bug-data-239-second-users.md) has the test).

**Second attempt.** While the volume had a reserved attachment, as in a migration, a copy counted as that attachment's guest. Uploads and downloads
reach the driver through `_attach_volume`, which now marks their connector (`test_upload_during_a_migration_gets_no_encrypted_device`).
