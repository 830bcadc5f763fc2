# DATA-225: a repeated API attach returned a later volume of the name

- **Found by** an independent test of the journal's caveats, run by a model.
- **Symptom.** An attach got 503 while etcd was down. The name was reused, and the repetition returned the later volume's address.
- **Cause.** The first copy could record nothing, and only destructive requests had their `Kobalt-Sequence` checked. Clones, snapshots, groups,
  limits, flattens, restores from the trash and backups had the same gap.
- **Fix.**
  - Every change that selects a volume or snapshot checks a sequence that it is sent, and gets 412 if the name may have been reused since.
  - A request resolves each name once. The session then sends those ids with every step, also to the gateway. Before, a repetition compared the
    recorded ids and then acted by name.
  - A backup's request records its targets like the others.
- **First attempt.** A second independent test gave a name to an older volume in the batch that released it. Records apply in the order of their ids, so the release
  was not recorded (`NameReuseTest`).
- **Rejected.**
  - The check of destructive requests would refuse an attach after any other command on the volume, such as a backup's snapshot.
  - A field in each record would be exact, but protects only after the finalization. The leader instead takes the lower of the volume's last command
    and the name's last release, from a table of 262,144 hashes in memory. It can refuse needlessly only if the volume has changed too.
  - The first version let a request proceed if its name selected nothing at the check. `test_random_catalog.py` found at once that a volume can take the
    name just afterwards. Such a request now gets 404.
- **Without a sequence.** A monitor that answers 429 or 503 remembers the request with the last sequence that it knows, as a leader, as a follower or from a response.
  It checks a repetition's names against that sequence, and answers 404, which released clients already expect for a reused name.
  - It is the sequence of the failure, not of the arrival: the first copy itself could have selected a volume that took the name while it waited.
  - A monitor that started without etcd knew no sequence, and skipped the check, as an independent test by a model found. Such failures now get the first
    sequence that it learns (`AppliesTheFirstKnownSequenceToEarlierFailures`). A name that is reused before that is still not noticed.
  - A refusal can be needless if the name was reused just before the failure and the monitor had not heard of it, or after a recovery.
  - Remembering ids was rejected: a monitor that has stepped down has no catalog. So was recording the ids in the background, which adds load to an overloaded leader and still races.
- **What remains (open).** A repetition on another monitor or after a restart, and one whose first copy reached no monitor. It has the same bytes as a new
  request for the later volume, and the cluster's state has no trace of the first copy. Requiring the header would break released clients.
- **Cost.** One query per name for a request with a sequence.
- **Test.** `test_request_with_a_sequence_spares_later_targets_of_its_names`. `test_random_catalog.py` finds it on 0.3.0.
  `test_repetition_of_an_unrecorded_request_spares_a_later_volume` has no sequence.
  `tests/known_bugs/test_unrecorded_request_bugs.py` shows what remains.
