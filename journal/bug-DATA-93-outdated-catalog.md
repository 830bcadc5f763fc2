# DATA-93: a recovery reverted the catalog without a trace

**Problem.** `cluster recover --confirm-data-loss` took the archive of a server that had been stopped early. A later
volume vanished, and a volume whose rollback was lost read as a mixture of two states. The returning servers' later
archives were overwritten, and health was `ok`. One flag confirmed both a harmless recovery and this one.

**Fix.** The flag accepts only a proven archive. Any other leaves the volumes unverified, and later archives are taken over.

| Question | Options | Choice |
|---|---|---|
| The proof | The sender is a present witness, and a majority reports. Or the reporters intersect every quorum of both sets. | The second. A new witness can archive a change that never took effect, while the previous witnesses continue from a restored etcd. |
| Later archives | A second `cluster recover` takes them. Or the leader does at once. | The second: a server that must keep its archive cannot be a witness meanwhile. |
| An override of the quorum | Volumes are always unverified. Or only if the term never had a quorum. | The second. A term's first commit proves that etcd is current. |
| Founding | A permit in the monitors' invitation. Or one on the admin machine. | The second: an invitation can be used again. A backup can restore the permit, so `HistoryId` orders foundings. |
| The proof of leadership | A linearizable read, or a write. | A write, which does not rely on the reads of a paused etcd member. A stale read was not reproduced, and the cost was not measured. |

Servers store no generations, so status reports lost layers only. A lost attachment alone leaves no mixture.

**Wrong guess.** With `HistoryId`, it seemed unnecessary that some server knows a later state than etcd. But the only
server of a second founding is all of its voters, so `cluster recover` restored that empty cluster without a
confirmation. The first cluster's servers refused the result, so nothing was lost, but the command had reported success.
