/* A policy backs up one volume of two blocks, while its target loses and damages packs
 * (docs/reference/backup-format.md). A backup has a pack of its own for each block that it sends.
 * backup_collection.pml checks the collection, so this model frees no pack. */

#define none 0
#define skip_object_check 1
#define skip_added_data 2
#define count_damaged 3

#define COUNT 4
#define BIT(index) (1 << (index))
#define PACK(id, block) BIT(2 * (id) + (block))
/* The packs of all backups for one block. */
#define PACKS_OF(block) (85 << (block))

/* Sets of packs. */
byte needed[COUNT];
byte written, missing, corrupted, suspect;
/* A set of backups. */
byte listed;
byte fault_count;

#define KNOWN_DAMAGE (missing | (corrupted & suspect))
#define IS_DAMAGED(id) ((needed[id] & KNOWN_DAMAGE) != 0)
#define RESTORES(id) ((listed & BIT(id)) && (needed[id] & (missing | corrupted)) == 0)

inline inject_faults() {
  do
  :: fault_count < 2 ->
    fault_count++;
    select (index : 0 .. 7);
    if
    :: missing = missing | (written & BIT(index))
    :: corrupted = corrupted | (written & BIT(index))
    fi
  :: break
  od
}

inline write_backup() {
  needed[id] = (id == 0 -> 0 : needed[id - 1]);
  for (index : 0 .. 1) {
    if
    :: needed[id] = (needed[id] & ~PACKS_OF(index)) | PACK(id, index)
    :: (needed[id] & PACKS_OF(index)) &&
       (DEFECT == skip_object_check || !(needed[id] & PACKS_OF(index) & KNOWN_DAMAGE))
    fi
  }
  written = written | needed[id];
  assert(!IS_DAMAGED(id));
  listed = listed | BIT(id)
}

inline apply_retention() {
  skip;
select_again:
  kept_count = 0;
  for (index : 0 .. id) {
    if
    :: kept_count < keep_count && (listed & BIT(id - index)) &&
       (DEFECT == count_damaged || !IS_DAMAGED(id - index)) ->
      kept_count++;
      oldest_kept = id - index
    :: else
    fi
  }
  for (index : 0 .. id) {
    if
    :: kept_count == keep_count && index < oldest_kept && (listed & BIT(index)) ->
      found = needed[oldest_kept] & ~needed[index] & corrupted & ~suspect;
      if
      :: found && !IS_DAMAGED(index) && DEFECT != skip_added_data ->
        suspect = suspect | found;
        goto select_again
      :: else ->
        assert(!RESTORES(index) || RESTORES(oldest_kept));
        listed = listed & ~BIT(index)
      fi
    :: else
    fi
  }
}

active proctype run_policy() {
  byte id, index, keep_count, kept_count, oldest_kept, found;
  select (keep_count : 1 .. 2);
  for (id : 0 .. COUNT - 1) {
    write_backup();
    inject_faults();
    apply_retention();
    inject_faults()
  }
}
