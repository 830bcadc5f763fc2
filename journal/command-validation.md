# The leader validates each command before it commits

**Problem.** Each command checked the states that its author knew of. One that forgot another's committed a state that no leader could run on
([HANG-220](bug-hang-220-deleted-group-member.md)).

| Option | Why or why not |
|---|---|
| Check the whole state after each batch | It takes time in proportion to the catalog, and cannot tell which command to refuse. |
| Check the batch, and step down on a violation | Every command of the batch fails, and the sender's repetitions depose one leader after another. |
| **Check each command's records, and undo that command** | Chosen. The draft keeps the records that a command replaces, which it moves and does not copy. |

The checks are about transitions, not states, so a record that an earlier release has damaged does not block the commands that would remove it.

The undo covers volumes, backup records, revocations, tokens and audit entries. It leaves a gap in the revisions, as a refused command always could,
and does not restore the leases in memory. The leader's own policies are not validated, because nobody could be told of a refusal; they tolerate
what they find.

`test_random_catalog.py` fails if any of its commands is refused this way, since that shows a missing check in the command.
