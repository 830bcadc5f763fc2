/* Two histories never both take effect, although each change may alter the voters that a majority
 * counts. Servers 0 to 2 are one site, and servers 3 and 4 are a site each. The second history starts
 * from an old state in etcd, with a term's first commit or a recovery's exchange of ids.
 * DEFECT selects a weaker rule. */
#define none 0
#define count_uncounted_members 1
#define commit_with_new_sets 2
#define term_without_previous_sets 3
#define recovery_counts_every_voter 4

#define MAX_SEQUENCE 3
/* Bit masks of servers. */
#define ALL_VOTERS 31
#define WITNESSES 25
#define COUNT_SERVERS(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define IS_MAJORITY(set, counted) \
  (2 * COUNT_SERVERS(set & (DEFECT == count_uncounted_members -> ALL_VOTERS : counted)) > \
   COUNT_SERVERS(counted))
#define IS_QUORUM(set, counted) \
  ((set & WITNESSES) == WITNESSES || ((set & WITNESSES) && IS_MAJORITY(set, counted)))
#define INTERSECTS_EVERY_QUORUM(set, counted) \
  ((set & WITNESSES) && \
   IS_MAJORITY(set, (DEFECT == recovery_counts_every_voter -> ALL_VOTERS : counted)))
#define COUNTED_BEFORE(sequence) counted_voters[(sequence > 0 -> sequence - 1 : 0)]

/* The voters that count after the change with each sequence. */
byte counted_voters[MAX_SEQUENCE + 1] = ALL_VOTERS;
/* Of the first history. */
byte stored_sequence[5], written_sequence, effective_sequence, acknowledged;
/* Of the second history, which follows the change with `restored_sequence`. */
byte restored_sequence, diverged;
bool is_restored, has_diverged;

active [5] proctype run_server() {
end:
  do
  :: d_step {
       !(diverged >> _pid & 1) && written_sequence > effective_sequence;
       stored_sequence[_pid] = written_sequence;
       acknowledged = acknowledged | 1 << _pid
     }
  :: d_step {
       is_restored && stored_sequence[_pid] <= restored_sequence;
       diverged = diverged | 1 << _pid
     }
  od
}

inline apply_change() {
  effective_sequence = written_sequence;
  acknowledged = 0
}

active proctype run_leaders() {
end:
  do
  :: atomic {
       written_sequence == effective_sequence && written_sequence < MAX_SEQUENCE;
       written_sequence++;
       /* Without labels every voter counts. With them, any one of the large site does. */
       if
       :: counted_voters[written_sequence] = ALL_VOTERS
       :: counted_voters[written_sequence] = 25
       :: counted_voters[written_sequence] = 26
       :: counted_voters[written_sequence] = 28
       fi
     }
  :: d_step {
       IS_QUORUM(acknowledged, (DEFECT == commit_with_new_sets -> counted_voters[written_sequence]
                                                               : COUNTED_BEFORE(written_sequence)));
       apply_change()
     }
  :: d_step {
       /* A new leader finds the change in etcd. */
       IS_QUORUM(acknowledged, counted_voters[written_sequence]) &&
         (IS_QUORUM(acknowledged, COUNTED_BEFORE(written_sequence)) ||
          DEFECT == term_without_previous_sets);
       apply_change()
     }
  :: atomic { !is_restored; select(restored_sequence : 0 .. written_sequence); is_restored = true }
  :: d_step {
       (IS_QUORUM(diverged, counted_voters[restored_sequence]) &&
        IS_QUORUM(diverged, COUNTED_BEFORE(restored_sequence))) ||
       (INTERSECTS_EVERY_QUORUM(diverged, counted_voters[restored_sequence]) &&
        INTERSECTS_EVERY_QUORUM(diverged, COUNTED_BEFORE(restored_sequence)));
       has_diverged = true
     }
  :: assert(!has_diverged || effective_sequence <= restored_sequence)
  od
}
