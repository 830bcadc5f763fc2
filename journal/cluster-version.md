# Cluster versions, and the end of support for running 0.1.0

One boolean was the wire version, the etcd schema and every feature gate, so a third release could not be expressed.
DATA-82, DATA-94, SEC-5, STATUS-33 and HANG-42 each need a program of 0.1.0, which cannot be changed, or a cluster that
serves in its formats. HANG-17 was one slow write of 0.1.0. Its cause was never found, and no later build has shown it.

| Question | Choice | Rejected |
|---|---|---|
| How does the version travel? | As an enum in the former boolean's field. False is version 1, true is version 2, and 0.2.0 reads version 3 as true. | A second field, with a boolean that stays true for ever |
| Where is 0.1.0 refused? | In the RPC layer, in both directions | Refusing only attaches and commands keeps every fallback of the data path. |
| What does a stopped cluster of 0.1.0 become? | Version 2, by one commit before any other. It then finalizes like any cluster of 0.2.0. | Going to version 3 at once gives each feature a second way to start. |
| How is a stopped cluster told from a running one? | No earlier monitor answers, no server of 0.2.0 has called for 3 s, and most servers have reported. | An option, which a package's restart of the service cannot pass |
| Do outdated gateways prevent finalization? | Yes, unless it is forced. | Without an override, one hypervisor could withhold the fixes from the whole cluster. |

The migrating commit has no earlier voters. As in 0.2.0, it needs a majority of the servers, which intersects the majority
that any leader of version 1 has asked.
