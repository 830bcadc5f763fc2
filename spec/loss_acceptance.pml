/* Rule R13 for one block and one attachment. Copies 0 to 2 are the old row, and copy 3 is that of a
 * deposed server, with a write that was refused. Run it with check_loss_acceptance.sh. */
#define none 0
#define serve_before_merge 1
#define merge_abandoned_copy 2
#define skip_fence 3
#define merge_superseded_copy 4
#define acknowledge_alone 5
#define skip_unreadable_copy 6

#define REFUSED_VERSION 9
#define MAX_VERSION 3
#define HAS(set, index) (((set) >> (index)) & 1)
#define MERGE(index) merged = (version[index] > merged -> version[index] : merged)

byte version[4];
byte pending, abandoned, merged, member_count = 1;
byte last_version, acknowledged, last_read;
bool is_accepted, is_serving, has_read, has_given_up, is_fenced, has_confirmed;
/* The last write that was acknowledged while the new row served. */
byte floor;

inline write_old_row(first, second) {
  last_version++;
  version[first] = last_version;
  version[second] = last_version;
  acknowledged = last_version;
  floor = (is_serving -> last_version : floor)
}

/* A copy that was given up may never learn the new epoch. */
#define IN_OLD_EPOCH(index) (!is_accepted || HAS(abandoned, index))
#define CAN_WRITE(first, second) \
  (last_version < MAX_VERSION && !has_confirmed && IN_OLD_EPOCH(first) && IN_OLD_EPOCH(second))

active proctype run_partition() {
  byte index;
  version[3] = REFUSED_VERSION;
end:
  do
  :: atomic { CAN_WRITE(0, 1) -> write_old_row(0, 1) }
  :: atomic { CAN_WRITE(0, 2) -> write_old_row(0, 2) }
  :: atomic { CAN_WRITE(1, 2) -> write_old_row(1, 2) }
  :: atomic { !is_accepted ->
       select(pending : 0 .. 7);
       has_given_up = pending != 7;
       pending = (pending == 0 || DEFECT == merge_superseded_copy -> pending | 8 : pending);
       abandoned = 15 - pending;
       is_accepted = true }
  :: index = (index + 1) % 4
  :: atomic { HAS(pending, index) ->
       pending = pending - (1 << index);
       if
       :: MERGE(index)
       :: abandoned = abandoned | (1 << index); has_given_up = true /* A repeated command. */
       :: DEFECT == skip_unreadable_copy
       fi }
  :: atomic { DEFECT == merge_abandoned_copy && index < 3 && HAS(abandoned, index) -> MERGE(index) }
  :: atomic { is_accepted && !is_fenced -> has_confirmed = true }
  :: atomic { is_accepted && !has_confirmed -> is_fenced = true }
  :: atomic { is_accepted && (pending == 0 || DEFECT == serve_before_merge) &&
              (!has_given_up || is_fenced || has_confirmed || DEFECT == skip_fence) &&
              !is_serving -> is_serving = true }
  :: atomic { is_serving -> member_count = 2 }
  :: atomic { is_serving && !is_fenced && last_version < MAX_VERSION && merged != REFUSED_VERSION &&
              (member_count > 1 || DEFECT == acknowledge_alone) ->
       assert(member_count > 1);
       last_version++;
       merged = last_version; acknowledged = merged; floor = merged; has_read = false }
  :: atomic { is_serving && !is_fenced ->
       assert(merged >= floor);
       assert(has_given_up || merged >= acknowledged);
       assert(!has_read || merged == last_read);
       assert(merged != REFUSED_VERSION || (abandoned & 7) == 7);
       has_read = true; last_read = merged }
  od
}
