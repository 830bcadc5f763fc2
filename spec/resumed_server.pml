/* Rule R15 for one write on the replicas A, B and C. The process of A restarts, and continues its
 * incarnation without the monitors, so no epoch tells a client of the restart. While A is down, its
 * disk may return to an earlier image. */
mtype = { none, skip_position_check, record_only_replies, forget_epoch, forget_generation,
          resume_after_reboot, resume_after_clean_stop };

#define A 0
#define B 1
#define C 2
#define is_voter(server) (server != A || (is_running && !is_recovering))

bool has_write[3], has_acknowledged[3];
bool is_running = true, is_recovering, is_unverified;
/* What A keeps in its runtime directory. `is_commit_recorded`: the position of the write. */
bool has_runtime_files = true, is_commit_recorded, is_stop_marked;
/* The monitors have a clean stop of A, and the position of the write. */
bool is_stopped_cleanly, is_position_reported;
/* The client regards A as current (rule R8). */
bool is_current;
bool is_write_complete;
/* A has acted in a later epoch, or for a later generation; and whether its process knows that. */
bool has_left_epoch, knows_epoch, has_fenced_writer, knows_generation;

inline stop_process() { is_running = false; is_recovering = true }

active proctype run_cluster() {
  byte first, second;
  do
  :: atomic {
      select(first : 0 .. 2); second = (first + 1) % 3;
      if
      :: first != A && !is_write_complete -> has_write[first] = true; has_acknowledged[first] = true
      :: is_voter(A) && !is_write_complete && !knows_epoch && !knows_generation ->
         /* Rules R2 and R3. */
         assert(!has_left_epoch && !has_fenced_writer);
         has_write[A] = true; has_acknowledged[A] = true; is_commit_recorded = true
      :: has_acknowledged[first] && has_acknowledged[second] -> is_write_complete = true
      :: is_running && first != A && has_write[first] && !has_write[A] ->
         has_write[A] = true; is_commit_recorded = DEFECT != record_only_replies
      /* Recovery skips the members that are unreachable, unless the copy is unverified. */
      :: is_running && is_recovering && (!is_unverified || has_write[A] || !(has_write[B] || has_write[C])) ->
         is_recovering = false; is_unverified = false
      :: is_voter(A) && is_write_complete && has_write[A] -> is_current = true
      :: is_voter(A) && is_current -> assert(has_write[A])
      :: is_write_complete && is_voter(first) && is_voter(second) ->
         assert(has_write[first] || has_write[second])
      :: is_running -> has_left_epoch = true; knows_epoch = true
      :: is_running -> has_fenced_writer = true; knows_generation = true
      :: is_running -> stop_process()
      :: is_voter(A) ->
         is_stop_marked = true; is_stopped_cleanly = true; is_position_reported = has_write[A];
         stop_process()
      :: !is_running && is_stop_marked -> is_stop_marked = false; is_stopped_cleanly = false
      :: !is_running -> has_write[A] = false
      :: !is_running -> has_runtime_files = false; is_commit_recorded = false; is_stop_marked = false
      /* The resumption. After a reboot, the map could come from a peer. */
      :: !is_running && (has_runtime_files || DEFECT == resume_after_reboot) &&
         (!is_stop_marked || DEFECT == resume_after_clean_stop) &&
         (has_write[A] || !is_commit_recorded || DEFECT == skip_position_check) ->
         is_running = true; is_unverified = is_unverified || !has_runtime_files;
         knows_epoch = knows_epoch && DEFECT != forget_epoch;
         knows_generation = knows_generation && DEFECT != forget_generation
      /* Rule R10. Its epoch voids the client's state. A disk that fails the check stays out. */
      :: !is_running && (has_write[A] || !(is_position_reported || is_commit_recorded)) ->
         is_running = true; is_recovering = !is_stopped_cleanly;
         is_unverified = !is_stopped_cleanly && (is_unverified || !has_runtime_files);
         is_current = false; is_stopped_cleanly = false; is_stop_marked = false;
         has_runtime_files = true; is_commit_recorded = has_write[A];
         knows_epoch = has_left_epoch; knows_generation = has_fenced_writer;
         for (first : 0 .. 2) { has_acknowledged[first] = false }
      :: skip
      fi;
      first = 0; second = 0
    }
  od
}
