# HANG-97: a write to the configuration space closed a vhost-user connection

- **Found by** an independent comparison of the guest interfaces with their specifications, run by a model.
- **How it showed.** `VHOST_USER_SET_CONFIG`, which QEMU sends when a guest changes `wce`, closed the connection of a scripted front end.
- **Cause.** The gateway offers the feature `CONFIG`, but treated this request as unknown.
- **Fix.** The request changes nothing, because every field is read-only. It gets a failure reply if it asks for a reply.
- **Test.** `RefusesAWriteToTheConfigurationAndContinues`.
