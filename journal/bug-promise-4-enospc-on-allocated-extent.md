# PROMISE-4: `ENOSPC` on an extent that is reported as allocated

**Found by** a review of the gateway against the NBD specification, run by a model. **Open.**

**Cause.** The first write to a block that a snapshot or an origin shares needs new space, which a full cluster lacks.

| Option | Why it was not built |
|---|---|
| Report shared data as a hole | The specification leaves the content of a hole without the zero flag undefined, so a copying tool may skip the data. |
| Return `EIO` | QEMU pauses the guest only on `ENOSPC`, and passes other errors to it. |
| Define a metadata context that names the reason, which the specification accepts as an exception | A snapshot may follow any query, so it would flag every extent, and no client's write would fare differently. |
| Wait for space | The write would hang with no sign of the cause. |
| Reserve the space at each snapshot and clone | They would no longer be thin, and would fail on a cluster that has room for its data. |
