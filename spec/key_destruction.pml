/* The destruction of one disk's key (docs/internals/disk-keys.md), with one holder of a sealed copy.
 * The audit log may record it only while no store has the key, and none gets it afterwards.
 * The key of a registered disk is never erased. check_key_destruction.sh sets DEFECT. */

mtype = { none, absence_confirms, no_tombstone, order_before_commit, ignore_store_id,
          retired_disk_registers };

#define STORE_COUNT 2

/* The holder's boot devices. Only `current` is in the machine. */
bool has_key[STORE_COUNT], has_tombstone[STORE_COUNT];
byte current;

/* The committed state. */
bool is_recorded[STORE_COUNT];
bool is_registered = true, has_left, is_retired, is_logged;

/* An order stays in the network for good, because a deposed leader may repeat it. */
bool store_order[STORE_COUNT], erase_order[STORE_COUNT];

/* The last inventory that the leader has received. */
bool has_report, reports_key, reports_tombstone;
byte reported_store;

#define IS_ERASED(store) (has_report && (reported_store == store || DEFECT == ignore_store_id) && \
                          (reports_tombstone || (DEFECT == absence_confirms && !reports_key)))

active proctype run_holder() {
end:
  do
  :: atomic { store_order[current] && (!has_tombstone[current] || DEFECT == no_tombstone) ->
       has_key[current] = true }
  :: atomic { erase_order[current] -> has_key[current] = false; has_tombstone[current] = true }
  :: atomic { has_report = true; reported_store = current;
              reports_key = has_key[current]; reports_tombstone = has_tombstone[current] }
  :: atomic { current + 1 < STORE_COUNT -> current++ }
  od
}

active [STORE_COUNT] proctype run_custody() {
  byte store = _pid - 1;
end:
  do
  :: atomic { !is_retired && has_report && reported_store == store -> is_recorded[store] = true }
  :: atomic { !is_retired && (is_recorded[store] || DEFECT == order_before_commit) ->
       store_order[store] = true }
  :: atomic { is_retired && is_recorded[store] -> erase_order[store] = true }
  :: atomic { is_retired && IS_ERASED(store) -> is_recorded[store] = false }
  od
}

active proctype run_disk() {
end:
  do
  :: atomic { is_registered -> is_registered = false; has_left = true }
  :: atomic { !has_left || DEFECT == retired_disk_registers -> is_registered = true }
  :: atomic { has_left && !is_registered -> is_retired = true }
  :: atomic { is_retired && !is_recorded[0] && !is_recorded[1] -> is_logged = true }
  :: has_report = false /* Another monitor leads. */
  :: assert(!(is_logged && (has_key[0] || has_key[1])) &&
            !(is_registered && (has_tombstone[0] || has_tombstone[1])))
  od
}
