/* Rule R14 for one block on three replicas. A gateway crashes or stops, and its successor continues
 * the generation from the checkpoint, without the monitors. Another client may attach at any time.
 * A version is 16 * generation + 4 * restart_count + the number of the process's write. */
mtype = { none, reuse_sequences, skip_sequence_floor, resume_as_clean, resume_with_lease,
          keep_checkpoint_at_detach, skip_generation_check };

#define GATEWAY 0
#define OTHER 1
#define MAX_RESTART_COUNT 2
#define get_higher(first, second) (first > second -> first : second)
#define get_version(replica) get_higher(version[replica], seal[replica])
#define get_generation(client) (client + 1)
#define is_admitted(replica, client) \
  (!is_fenced_at[replica] || client == OTHER || DEFECT == skip_generation_check)

byte version[3], seal[3], value[3], sequence_floor[3];
bool is_fenced_at[3];
/* The gateway's latest write that has not reached each replica. It outlives its process. */
byte delayed_version[3], delayed_value[3];
bool is_running[2], is_reconciled[2];
/* The version below the process's first one, and the last one that it has used. */
byte base_version[2], last_version[2];
byte write_count, restart_count;
bool has_checkpoint = true, has_lease = true, is_clean, is_detached;
/* The value of the running write, or 0. A read returns that, or `visible_value`. */
byte pending_value, visible_value;
/* A write of an ended process may or may not take effect, until a read has decided it. */
bool is_undecided[5];

inline store_write(replica, new_version, new_value) {
  if
  :: new_version > get_version(replica) -> version[replica] = new_version; value[replica] = new_value
  :: else
  fi
}

inline set_visible(new_value) {
  visible_value = new_value;
  for (index : 0 .. 4) { is_undecided[index] = false }
}

inline check_read(result) {
  assert(result == visible_value || is_undecided[result]);
  set_visible(result)
}

/* The effect of a request for a digest, a merge or a seal. */
inline admit_query(replica) {
  is_fenced_at[replica] = is_fenced_at[replica] || client == OTHER;
  if
  :: client == GATEWAY && DEFECT != skip_sequence_floor ->
     sequence_floor[replica] = base_version[GATEWAY]
  :: else
  fi
}

inline end_process() {
  is_running[GATEWAY] = false; is_reconciled[GATEWAY] = false; has_lease = false;
  is_undecided[pending_value] = is_undecided[pending_value] || pending_value != 0;
  pending_value = 0
}

active proctype run_cluster() {
  byte client, first, second, third, index;
  atomic {
    is_running[GATEWAY] = true; is_reconciled[GATEWAY] = true;
    base_version[GATEWAY] = 16; last_version[GATEWAY] = 16
  }
  end: do
  :: atomic {
      select(client : 0 .. 1); select(third : 0 .. 2);
      first = (third + 1) % 3; second = (third + 2) % 3;
      if
      /* A write that reaches a quorum. */
      :: is_running[client] && pending_value == 0 && write_count < 3 &&
         last_version[client] < base_version[client] + 3 &&
         is_admitted(first, client) && is_admitted(second, client) ->
         write_count++; last_version[client]++;
         store_write(first, last_version[client], write_count);
         store_write(second, last_version[client], write_count);
         is_fenced_at[first] = is_fenced_at[first] || client == OTHER;
         is_fenced_at[second] = is_fenced_at[second] || client == OTHER;
         set_visible(write_count)
      /* A write that the gateway does not complete before it ends or is fenced. */
      :: is_running[GATEWAY] && !is_running[OTHER] && pending_value == 0 && write_count < 3 &&
         last_version[GATEWAY] < base_version[GATEWAY] + 3 ->
         write_count++; last_version[GATEWAY]++; pending_value = write_count;
         for (index : 0 .. 2) {
           delayed_version[index] = last_version[GATEWAY]; delayed_value[index] = write_count
         }
      :: delayed_version[third] != 0 ->
         if
         :: is_admitted(third, GATEWAY) && delayed_version[third] > sequence_floor[third] ->
            store_write(third, delayed_version[third], delayed_value[third])
         :: else
         fi;
         delayed_version[third] = 0; delayed_value[third] = 0
      /* Rule R6: all members agree, or a quorum is sealed. */
      :: is_running[client] && !is_reconciled[client] && pending_value == 0 &&
         is_admitted(0, client) && is_admitted(1, client) && is_admitted(2, client) &&
         version[0] == version[1] && version[1] == version[2] &&
         seal[0] == seal[1] && seal[1] == seal[2] ->
         admit_query(0); admit_query(1); admit_query(2); is_reconciled[client] = true
      :: is_running[client] && !is_reconciled[client] && pending_value == 0 &&
         last_version[client] < base_version[client] + 3 &&
         is_admitted(first, client) && is_admitted(second, client) ->
         admit_query(first); admit_query(second); last_version[client]++;
         index = (get_version(first) >= get_version(second) -> first : second);
         value[first] = value[index]; value[second] = value[index];
         version[first] = version[index]; version[second] = version[index];
         seal[first] = get_higher(seal[first], last_version[client]); seal[second] = seal[first];
         is_reconciled[client] = true
      /* Rule R7. */
      :: is_reconciled[client] && pending_value == 0 &&
         is_admitted(first, client) && is_admitted(second, client) ->
         third = (get_version(first) >= get_version(second) -> value[first] : value[second]);
         check_read(third)
      /* Rule R8, from a replica that has matched a quorum's digest. */
      :: has_lease && is_reconciled[GATEWAY] && pending_value == 0 && is_admitted(third, GATEWAY) &&
         (is_running[OTHER] ||
          get_version(third) >= get_higher(get_version(first), get_version(second))) ->
         third = value[third]; check_read(third)
      :: is_running[GATEWAY] -> end_process()
      /* The monitors record a detach, even if the gateway gets no reply. */
      :: is_running[GATEWAY] && !is_running[OTHER] && !is_detached ->
         has_checkpoint = DEFECT == keep_checkpoint_at_detach; is_detached = true;
         is_clean = is_reconciled[GATEWAY] && pending_value == 0;
         end_process()
      :: !is_running[GATEWAY] && has_checkpoint && restart_count < MAX_RESTART_COUNT ->
         restart_count++; is_running[GATEWAY] = true;
         base_version[GATEWAY] = 16 + (DEFECT == reuse_sequences -> 0 : 4 * restart_count);
         last_version[GATEWAY] = base_version[GATEWAY];
         is_reconciled[GATEWAY] = DEFECT == resume_as_clean; has_lease = DEFECT == resume_with_lease
      :: is_running[GATEWAY] && !is_running[OTHER] && !is_detached -> has_lease = true
      /* The attach waits for the leases that the monitors have granted. */
      :: !is_running[OTHER] ->
         is_running[OTHER] = true; is_reconciled[OTHER] = is_clean; has_lease = false;
         base_version[OTHER] = 32; last_version[OTHER] = 32;
         if :: pending_value != 0 -> end_process() :: else fi
      :: skip
      fi;
      client = 0; first = 0; second = 0; third = 0; index = 0
    }
  od
}
