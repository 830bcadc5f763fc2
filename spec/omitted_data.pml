/* Rule R6 for one block on a full replica A, which has missed the acknowledged content. A client
 * overwrites the block and may crash. The next one seals it, C may be absent, and one disk may be
 * damaged. An overwrite that only one replica ever had must never make the block unreadable. */
mtype = { none, omits_beside_absent_member, reports_before_quorum, reports_abandoned_write };

#define A 0
#define B 1
#define C 2
#define ABSENT 0
#define OLD 1
#define NEW 2
#define has_data(server) (version[server] == NEW && !is_unknown[server])
#define is_lost (version[A] == NEW && is_unknown[A] && version[B] == NEW && is_unknown[B])

byte version[3];
bool is_unknown[3];
bool is_third_absent, has_room, is_reported, is_damaged;
bool is_writer_running = true, is_write_pending = true;

active proctype run_cluster() {
  atomic { version[B] = OLD; version[C] = OLD }
  do
  :: atomic {
      if
      :: is_third_absent = !is_third_absent
      :: has_room = true
      :: is_write_pending && version[B] == OLD -> version[B] = NEW; is_unknown[B] = false
      :: is_write_pending && !is_third_absent && version[C] == OLD -> version[C] = NEW
      /* The writer tells A, which has refused the write, that it is acknowledged. */
      :: is_writer_running && ((version[B] == NEW && version[C] == NEW) ||
                               (DEFECT == reports_before_quorum && is_write_pending) ||
                               (DEFECT == reports_abandoned_write && !is_write_pending)) ->
         is_reported = true
      :: is_write_pending = false
      :: is_writer_running = false
      /* A's process restarts. */
      :: is_reported = false
      /* A merges from B, before a seal. */
      :: has_data(B) && !has_data(A) ->
         if
         :: has_room -> version[A] = NEW; is_unknown[A] = false
         :: !has_room && (is_reported || (!is_third_absent && has_data(C)) ||
                          (DEFECT == omits_beside_absent_member && is_third_absent)) ->
            version[A] = NEW; is_unknown[A] = true
         :: else
         fi
      :: !is_third_absent && (has_data(A) || has_data(B)) -> version[C] = NEW
      :: !is_damaged -> is_damaged = true; is_unknown[B] = true
      /* C follows a majority that has the block as unknown, unless it has that version itself. */
      :: !is_third_absent && is_lost && version[C] == OLD -> version[C] = NEW; is_unknown[C] = true
      fi;
      assert(!is_unknown[C])
    }
  od
}
