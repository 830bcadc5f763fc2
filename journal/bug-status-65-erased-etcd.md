# STATUS-65: on an erased etcd, queries reported an empty cluster

- **Found by** an independent test of recorded histories, run by a model.
- **Symptom.** Until a server reached the monitors, `status`, `map show` and `server list` succeeded with no server and no volume.
- **Cause.** `check_catalog_known` guarded only the catalog's routes.
- **Fix.** These queries, the status page, and the lists of gateways, keys and default limits fail until the cluster is founded.
- **Rejected.** Failing while the cluster has no server, as the catalog does, would break scripts that poll `server list` in a new cluster. The founding tells the two apart.
- **Cost.** In a new cluster, a second admin machine gets that error until the first has run a command. The error says so.
- **Test.** `test_erased_etcd_does_not_deny_a_volume`.
