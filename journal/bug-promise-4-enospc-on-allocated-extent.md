# PROMISE-4: `ENOSPC` on an extent that is reported as allocated

**Found by** a review of the gateway against the NBD specification, run by a model. The context `kobalt:thin` now flags every extent,
because a snapshot may follow any query. The specification accepts such a context as an exception. The write still fails.

**Cause.** The first write to a block that a snapshot or an origin shares needs new space, which a full cluster lacks.

| Option | Why it was not built |
|---|---|
| Report shared data as a hole | The specification leaves the content of a hole without the zero flag undefined, so a copying tool may skip the data. |
| Return `EIO` | QEMU pauses the guest only on `ENOSPC`, and passes other errors to it. |
| Wait for space | The write would hang with no sign of the cause. |
| Reserve the space at each snapshot and clone | They would no longer be thin, and would fail on a cluster that has room for its data. |
