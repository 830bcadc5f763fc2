# The Promela model

The goal was an exhaustive search of rules R1 to R10 that fits in a few minutes of CI. Explicit message
channels were not tried: the model records in which epochs a write was sent, and lets any server
process it at any later time, which covers loss, duplication and reordering.

The problem was the number of states. Spin visits 100,000 to 300,000 per second on this model.

| Step | Two attachments, one update each | One write and one move |
|---|---|---|
| Every client has its own read in progress, and always tracks current replicas | over 7 million, unfinished | |
| One query at a time, starting at its first reply; single-replica reads in one step, and only in some scenarios; acknowledgements forgotten once they are of no use | 65,453 (846,915 with single-replica reads) | over 5 million, unfinished |
| A synchronized server forgets which peers it merged from | unchanged | 985,950 |

The changes of the second row were made together and not measured separately.

The model found no violation of the rules as written. Of 20 seeded defects, spin found 19. The other
kept a restarted replica current (R8), and caused no violation in a search with one write and one
restart: a wiped server answers nothing until it has merged from every other member. It was removed
from the list, and the rule is unchanged.

The client's R8 differs from the first statement of the rule: it requests digests while writes are
pending, and disqualifies a replica that misses a write acknowledged during the request. The model was
changed to match, which raised the largest search from 4.6 to 11.5 million states. It found no
violation, and found one as soon as the disqualification was removed.

## Searches that do not fit in CI

The largest search in `spec/scenarios.txt` takes about 90 s and 2 GiB on one core. Two larger ones were left out:

| Scenario | Result |
|---|---|
| A move and a restart, `1 1 1 1 0 none` | No violation in all 75 million states; 10 minutes and 12 GiB |
| A move and a second attachment, `2 1 1 0 0 none` | Unfinished: over 16 GiB after 87 million states without a violation |
