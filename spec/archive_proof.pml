/* A recovery accepts only an archive that no change follows. The sets of voters and witnesses are
 * fixed, and the old leader may still run. DEFECT selects a weaker rule. */
#define none 0
#define without_witness 1
#define without_majority 2
#define ignore_commits 3
#define without_exchange 4

#define VOTER_COUNT 5
#define WITNESSES 3 /* A bit mask. */
#define MAX_SEQUENCE 2
#define COUNT_SERVERS(set) \
  ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1))
#define IS_MAJORITY(set) (2 * COUNT_SERVERS(set) > VOTER_COUNT)
#define IS_QUORUM(set) ((set & WITNESSES) == WITNESSES || ((set & WITNESSES) && IS_MAJORITY(set)))
#define INTERSECTS_EVERY_QUORUM(set) \
  (((set & WITNESSES) || DEFECT == without_witness) && \
   (IS_MAJORITY(set) || DEFECT == without_majority))

byte stored_sequence[VOTER_COUNT], reported_sequence[VOTER_COUNT];
byte effective_sequence, archive_sequence, max_reported_sequence;
/* Bit masks of servers. */
byte acknowledged, reported, exchanged;
bool is_planned, is_recovered;

active [VOTER_COUNT] proctype run_server() {
end:
  do
  :: d_step {
       !(exchanged >> _pid & 1) && effective_sequence < MAX_SEQUENCE;
       stored_sequence[_pid] = effective_sequence + 1;
       acknowledged = acknowledged | 1 << _pid
     }
  :: d_step {
       !is_planned;
       reported = reported | 1 << _pid;
       reported_sequence[_pid] = stored_sequence[_pid];
       max_reported_sequence = (stored_sequence[_pid] > max_reported_sequence
                                -> stored_sequence[_pid] : max_reported_sequence)
     }
  :: d_step {
       /* Any server may be a former witness, and any witness may have missed changes. */
       !is_planned && archive_sequence < reported_sequence[_pid];
       archive_sequence++
     }
  :: d_step {
       is_planned && (reported >> _pid & 1) && stored_sequence[_pid] == reported_sequence[_pid];
       exchanged = exchanged | 1 << _pid
     }
  od
}

active proctype run_leaders() {
end:
  do
  :: d_step { IS_QUORUM(acknowledged); effective_sequence++; acknowledged = 0 }
  :: d_step {
       INTERSECTS_EVERY_QUORUM(reported) &&
         (max_reported_sequence <= archive_sequence || DEFECT == ignore_commits);
       is_planned = true
     }
  :: d_step {
       is_planned && (INTERSECTS_EVERY_QUORUM(exchanged) || DEFECT == without_exchange);
       is_recovered = true
     }
  :: assert(!is_recovered || effective_sequence <= archive_sequence)
  od
}
