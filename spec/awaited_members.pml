/* Rules R9 and R10 for one write, which replicas A and B acknowledge and C misses. A may lose it
 * with its last commit, and a move may replace A or B with D. B may lose its copy. No operator gives
 * up a member. */
mtype = { none, restart_skips, mark_is_volatile, offline_counts_as_lost, move_counts_dropped_write,
          later_holder_verifies, lost_copy_ends_wait, refill_from_waiting_copy,
          move_skips_replica };

#define A 0
#define B 1
#define C 2
#define D 3
#define is_member(server) (server != outside_server || leaving_server != outside_server)
#define is_replica(server) (server != outside_server)
#define is_reachable(server) (!is_down[server] && !is_offline[server] && !is_lost[server])
#define is_waiting (has_dropped_write || is_unverified)
#define is_voter(server) (is_reachable(server) && (server != A || !is_waiting))
#define is_move_source(server) (is_replica(server) && (is_voter(server) || \
    (DEFECT == move_counts_dropped_write && is_reachable(server) && !is_unverified)))

bool has_write[4], is_down[4], is_offline[4], is_lost[4], is_synchronized[4];
/* The members from which A has merged since its start and the last change of the row. */
bool has_answered[4];
bool has_dropped_write, is_unverified;
/* Once a monitor has seen the position of the write, the rollback check detects its loss. */
bool is_position_reported;
bool is_writer_attached = true;
byte outside_server = D;
/* Equals outside_server unless the row is moving. */
byte leaving_server = D;

inline forget_answers() { has_answered[B] = false; has_answered[C] = false; has_answered[D] = false }
inline choose_server(server) { if :: server = A :: server = B :: server = C :: server = D fi }
#define is_settled(server) (has_answered[server] || !is_replica(server) || \
    (DEFECT == move_skips_replica && server == leaving_server) || \
    (DEFECT == lost_copy_ends_wait && is_lost[server]) || \
    (DEFECT == offline_counts_as_lost && is_offline[server] && !is_down[server]))
#define can_refill_from(server) (!is_member(server) || (is_reachable(server) && \
    (server != A || !is_waiting || DEFECT == refill_from_waiting_copy)))
#define supplies_write(server) (is_member(server) && has_write[server])

active proctype run_cluster() {
  byte first, second, target;
  atomic { has_write[A] = true; has_write[B] = true }
  do
  :: atomic {
      if
      :: choose_server(first); is_down[first] = !is_down[first]
      :: is_offline[B] = !is_offline[B]
      :: is_lost[B] = true; has_write[B] = false; is_synchronized[B] = false
      :: is_lost[B] && can_refill_from(A) && can_refill_from(C) && can_refill_from(D) ->
         is_lost[B] = false;
         has_write[B] = supplies_write(A) || supplies_write(C) || supplies_write(D)
      :: is_writer_attached = false
      /* A's process restarts. */
      :: forget_answers();
         is_unverified = is_unverified && DEFECT != mark_is_volatile;
         if
         :: !is_position_reported && has_write[A] -> has_write[A] = false; has_dropped_write = true
         :: skip
         fi
      /* A's machine restarts. */
      :: forget_answers();
         is_unverified = DEFECT != restart_skips;
         if :: !is_position_reported -> has_write[A] = false :: skip fi
      :: choose_server(first);
         if
         :: first != A && is_member(first) && is_reachable(first) && is_reachable(A) ->
            has_write[A] = has_write[A] || has_write[first]; has_answered[first] = true
         :: else
         fi
      :: is_settled(B) && is_settled(C) && is_settled(D) ->
         has_dropped_write = false; is_unverified = false
      :: has_write[A] -> has_dropped_write = false
      /* The holder's positions pass. The writer's would fail a disk without the write. */
      :: (is_writer_attached -> has_write[A] : DEFECT == later_holder_verifies) ->
         is_unverified = false
      :: outside_server == D && leaving_server == D ->
         if :: leaving_server = A :: leaving_server = B fi;
         forget_answers()
      :: leaving_server != outside_server ->
         choose_server(first); choose_server(second); choose_server(target);
         if
         :: first < second && is_move_source(first) && is_move_source(second) &&
            target != leaving_server && is_reachable(target) ->
            has_write[target] = has_write[target] || has_write[first] || has_write[second];
            is_synchronized[target] = true;
            is_position_reported = is_position_reported || target == A
         :: else
         fi
      :: leaving_server != outside_server &&
         is_synchronized[A] + is_synchronized[B] + is_synchronized[C] + is_synchronized[D] >= 2 ->
         outside_server = leaving_server; forget_answers()
      :: choose_server(first); choose_server(second);
         if
         :: first < second && is_replica(first) && is_replica(second) && is_voter(first) &&
            is_voter(second) -> assert(has_write[first] || has_write[second])
         :: else
         fi
      fi;
      first = 0; second = 0; target = 0
    }
  od
}
