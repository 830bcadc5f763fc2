# PROMISE-45: a failed virtio read reported a used length of 1

- **Found by** an independent comparison of the guest interfaces with their specifications, run by a model.
- **How it showed.** Only to a scripted driver. The specification requires that the first `len` writable bytes have been written.
- **Cause.** The length always included the status, which is the last writable byte.
- **Fix.** It includes the status only if all bytes before it were written.
- **Test.** `UsedLengthCountsOnlyTheWrittenPrefix`.
