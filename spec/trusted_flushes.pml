/* Rule R10 with `trust_flushes`, for one write that replicas A and B acknowledge and C misses. A's
 * machine restarts, and its disk loses the write after all. A may vote without the write only if it
 * has found B unreachable, and not because B was slow or A was full. */
mtype = { none, skips_slow_member, skips_when_full, mark_is_volatile };

bool has_version, is_voting, is_marked = true;
bool is_holder_down, is_holder_slow, is_full, has_found_holder_down;

active proctype run_cluster() {
  do
  :: atomic {
      if
      :: is_holder_down = !is_holder_down
      :: is_holder_slow = !is_holder_slow
      :: is_full = !is_full
      /* A's process restarts. */
      :: is_voting = false; is_marked = is_marked && DEFECT != mark_is_volatile
      /* A tries to merge from B. */
      :: is_holder_down -> has_found_holder_down = true; is_voting = true; is_marked = false
      :: !is_holder_down && !is_holder_slow && !is_full ->
         has_version = true; is_voting = true; is_marked = false
      :: !is_holder_down && is_holder_slow && (!is_marked || DEFECT == skips_slow_member) ->
         is_voting = true
      :: !is_holder_down && is_full && (!is_marked || DEFECT == skips_when_full) -> is_voting = true
      fi;
      assert(!is_voting || has_version || has_found_holder_down)
    }
  od
}
