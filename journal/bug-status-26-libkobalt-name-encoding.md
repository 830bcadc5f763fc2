# STATUS-26: libkobalt returned `-EPROTO` for a name that is not UTF-8

**Found by** an independent test of snapshots, run by a model.

**Symptom.** An attach completed with `-EPROTO`, which `docs/integrate/libkobalt.md` does not list, if the volume's or the holder's
name was not UTF-8.

**Cause.** The library sent the name unchecked, and the monitor could not decode the request.

**Fix.** `kobalt_create_client` and `kobalt_submit_attach` return `-EINVAL` for such a name.

**Cost.** None.

**Test.** `CApiTest.RefusesNamesThatAreNotUtf8`.
