# DATA-130 and HANG-127: processes mistook a second cluster for their own

A founding permit from a backup founds a second cluster in an erased etcd. It has the same cluster id, and repeats the epochs, the server ids and,
on reinstalled machines, the addresses. Only stored commit ids named the founding, and no map or request did.

| Route | Effect |
|---|---|
| A server of the first cluster fetched an epoch from a peer's address (HANG-127). | It installed the second cluster's map. |
| A gateway polled the monitors or such an address, and the second cluster had the higher epoch. | It sent its requests to blank servers. |
| Both clusters had the same epoch, and two replicas were reinstalled. | Without any change of the map, reads returned zeros. |
| A gateway with the higher epoch of one cluster attached a volume of the other. | It kept its map, and wrote to the wrong servers. |

The first was found in the simulator, and the others by listing every source of a map and every receiver of an epoch.

| Option | Verdict |
|---|---|
| Start a second cluster's epochs in a range of its own | Not built. An upgraded cluster has small epochs and must still prevail, and `spans_recovery` reads large ones as recoveries. |
| Mix the founding into the handshake's cluster id | Not built. Every tool and probe that dials a server would need it first, and release 0.2.0 could not connect. |
| Put the founding into the map's encoding | Not built. Clients of 0.2.0 refuse a new section, and the third route stays. |
| Send it beside each map and with each request | Chosen. A block request grows by 8 bytes. |

A request carries its attachment's founding, not that of the client's map. So a client needs no list of the attachments to end when it returns to the
first cluster: the servers fence them.

**Cost.** A gateway that has used the first cluster attaches nothing of the second until it restarts. The error says so.

**Limit.** A client of release 0.2.0 sends no founding, and neither does any client until the upgrade is finalized. [DATA-237](bug-data-237-second-cluster-shared-disks-clocks.md) refuses those requests.

**Tests.** `history_scenarios.cc`, with the mutations `founding_*` and `r14_take_map_of_any_founding`.
