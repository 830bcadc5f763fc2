# DATA-132: a recovery undid the replacement of the recovery key

- **Symptom.** After `cluster recover --from-outdated-archive`, every server sealed its disk keys to the replaced recovery key again. If that key was
  lost, the loss of a boot device then lost its disks. If it had leaked, it opened them again. The manual only advised repeating the replacement.
- **Cause.** Servers took whichever key the monitors named. So did they from a restored etcd, in the moment before it was found to be stale.

| Option | Verdict |
|---|---|
| Take the key from a later archive | Not built. Only witnesses have one, and they may all be lost, while every server has the key. |
| Servers refuse a key with a lower sequence | Not built. A key store that outlives its cluster would refuse the keys of the next one for good. |
| The leader always adopts the highest sequence | Not built. Any server could then choose the key at any time. |
| The leader adopts it only after such a recovery, until the next replacement | Chosen. That recovery takes the whole state from one server anyway. |

A registration no longer replaces a server's key, since the leader has not seen the server's key by then.

**Test.** `recover_across_recovery_key_replacement`, with the mutation `keys_recovery_undoes_replacement`.
