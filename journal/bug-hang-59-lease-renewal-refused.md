# HANG-59: one volume's stalled commit ended all leases of its gateway

- **Found by:** A reading of the code, by a model. It was reproduced against a fake monitor only.
- **Symptom:** While a change of one volume waited for the commit quorum, no volume of its gateway renewed its lease.
- **Cause:** One request renews all leases, and the monitors can only refuse it as a whole.
- **Fix:** After `kConflict`, the client repeats the request as two halves, down to single volumes.
- **Cost:** About 2 log2(n) more requests per refused volume among n, every 0.5 s. Gateways of 0.1.0 do not split.
- **Test:** `LeaseRenewerTest.RefusalOfOneVolumeDoesNotEndTheOtherLeases`.
