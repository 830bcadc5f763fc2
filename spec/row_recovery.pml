/* docs/internals/row-recovery.md for one partition: moves, deletions, and any number of recoveries from any
   earlier row, within MAX_ROWS rows. A set of servers is a bit mask. A row's index is its epoch.
   Invariant: every quorum of the serving row includes a server with the last acknowledged write.
   check_row_recovery.sh checks it, and each mutation. */
#define SERVER_COUNT 5
#ifndef MAX_ROWS
#define MAX_ROWS 6
#endif
#define contains(set, id) (((set) >> (id)) & 1)
#define count(set) (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3) + contains(set, 4))
#define is_majority(set, group) (count((set) & (group)) >= 2)
#define is_quorum(set, row) (is_majority(set, replicas[row]) && (target[row] == 0 || is_majority(set, target[row])))
#define members (replicas[epoch] | target[epoch])

byte replicas[MAX_ROWS], target[MAX_ROWS], stored_row[SERVER_COUNT];
byte epoch, current_set = 7, synchronized_set, chosen_set, chosen_id, chosen_row, index;
bool is_pinned;

inline choose_set() {
  for (index : 0 .. SERVER_COUNT - 1) { if :: chosen_set = chosen_set | (1 << index) :: skip fi }
}

inline append_row(new_replicas, new_target, pins) {
  replicas[epoch + 1] = new_replicas; target[epoch + 1] = new_target;
  is_pinned = pins; epoch++; synchronized_set = 0
}

inline synchronize_target() {
  select(chosen_id : 0 .. 4);
  if
  :: contains(target[epoch], chosen_id) ->
     /* The sources are all replicas but one. */
     if
     :: contains(replicas[epoch], 0) -> chosen_set = replicas[epoch] - 1
     :: contains(replicas[epoch], 1) -> chosen_set = replicas[epoch] - 2
     :: contains(replicas[epoch], 2) -> chosen_set = replicas[epoch] - 4
     :: contains(replicas[epoch], 3) -> chosen_set = replicas[epoch] - 8
     :: contains(replicas[epoch], 4) -> chosen_set = replicas[epoch] - 16
     fi;
#ifndef SOURCE_STORES_NO_ROW
     for (index : 0 .. SERVER_COUNT - 1) {
       stored_row[index] = (contains(chosen_set, index) -> epoch : stored_row[index])
     }
#endif
     current_set = current_set | ((chosen_set & current_set) != 0 -> 1 << chosen_id : 0);
     synchronized_set = synchronized_set | (1 << chosen_id)
  :: else
  fi
}

inline recover_row() {
  choose_set(); select(chosen_row : 0 .. epoch);
  for (index : 0 .. SERVER_COUNT - 1) {
    chosen_row = (contains(chosen_set, index) && stored_row[index] > chosen_row -> stored_row[index] : chosen_row)
  }
  if
#if defined(ONE_REPORT_SUFFICES)
  :: (chosen_set & replicas[chosen_row]) != 0 ->
#elif defined(TARGET_NOT_ASKED)
  :: is_majority(chosen_set, replicas[chosen_row]) ->
#else
  :: is_quorum(chosen_set, chosen_row) ->
#endif
     append_row(replicas[chosen_row], target[chosen_row], target[chosen_row] != 0)
  :: else
  fi
}

/* No recovery or commit follows the last row, so states that differ only in these are equivalent. */
inline discard_unused_history() {
  if
  :: epoch + 1 == MAX_ROWS ->
     for (index : 0 .. MAX_ROWS - 2) { replicas[index] = 0; target[index] = 0 }
     for (index : 0 .. SERVER_COUNT - 1) { stored_row[index] = 0 }
     synchronized_set = 0; is_pinned = false
  :: else
  fi
}

#ifdef RECOVERED_MOVE_DROPPED
#define may_drop true
#else
#define may_drop (!is_pinned)
#endif

active proctype run_partition() {
  replicas[0] = 7;
  do
  :: atomic {
       if
       :: choose_set();
          if :: (chosen_set & members) == chosen_set && is_quorum(chosen_set, epoch) -> current_set = chosen_set :: else fi
       :: target[epoch] != 0 -> synchronize_target()
       :: select(chosen_id : 0 .. 4);
          if
          :: !contains(members, chosen_id) -> current_set = current_set & (31 - (1 << chosen_id)); stored_row[chosen_id] = epoch
          :: else
          fi
       :: epoch + 1 < MAX_ROWS && target[epoch] == 0 -> choose_set();
          if
          /* By symmetry, the first target is one of two sets. */
          :: count(chosen_set) == 3 && chosen_set != replicas[epoch] && (epoch > 0 || chosen_set == 11 || chosen_set == 25) ->
             append_row(replicas[epoch], chosen_set, false)
          :: else
          fi
       :: epoch + 1 < MAX_ROWS && count(synchronized_set) >= 2 -> append_row(target[epoch], 0, false)
       :: epoch + 1 < MAX_ROWS && target[epoch] != 0 && may_drop -> append_row(replicas[epoch], 0, false)
       :: epoch + 1 < MAX_ROWS && epoch > 0 -> recover_row()
       fi;
       d_step { discard_unused_history(); chosen_set = 0; chosen_id = 0; chosen_row = 0; index = 0 }
       assert(!is_quorum(31 - current_set, epoch))
     }
  od
}
