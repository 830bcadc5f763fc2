/* Backups of one volume are written, deleted and collected without locks (docs/reference/backup-format.md).
 * Backup 0 exists. Each later one is based on its predecessor, and refers to every earlier pack.
 * Each step is one request to the target, and a listing reads one backup's records at a time.
 * A process that crashes is one that is never scheduled again. */

#define none 0
#define skip_base_check 1
#define list_descending 2
#define collect_beside_pending 3
#define ignore_deleted_survivor 4

#define COUNT 3
#define BIT(index) (1 << (index))
#define NEEDED_PACKS(index) (BIT((index) + 1) - 1)

/* Sets of backups. */
byte begun = 1;
byte has_manifest = 1;
byte has_pack = 1;

#define IS_LISTED(index) ((begun & has_manifest & BIT(index)) != 0)
#define IS_INTACT(index) \
  (!IS_LISTED(index) || (has_pack & NEEDED_PACKS(index)) == NEEDED_PACKS(index))

proctype write_backup(byte id) {
  IS_LISTED(id - 1);
  begun = begun | BIT(id);
  if
  :: DEFECT == skip_base_check || (begun & BIT(id - 1)) ->
    has_pack = has_pack | BIT(id);
    has_manifest = has_manifest | BIT(id)
  :: else
  fi
}

/* A deletion, an abort or a release. backup_permit.pml checks when the last two may do this. */
proctype unlink_backups() {
end:
  do
  :: atomic { begun & BIT(0) -> begun = begun & ~BIT(0) }
  :: atomic { begun & BIT(1) -> begun = begun & ~BIT(1) }
  od
}

proctype collect_garbage() {
  byte garbage, listed, step, id;
  garbage = has_pack;
  for (step : 0 .. COUNT - 1) {
    atomic {
      id = (DEFECT == list_descending -> COUNT - 1 - step : step);
      if
      :: IS_LISTED(id) -> listed = listed | BIT(id)
      :: (begun & ~has_manifest & BIT(id)) && DEFECT != collect_beside_pending -> garbage = 0
      :: else
      fi
    }
  }
  for (id : 0 .. COUNT - 1) {
    if
    :: (listed & BIT(id)) -> garbage = garbage & ~NEEDED_PACKS(id)
    /* The index of a deleted backup may be gone. The collection then starts again. */
    :: (listed & ~begun & BIT(id)) -> garbage = (DEFECT == ignore_deleted_survivor -> garbage : 0)
    :: else
    fi
  }
  has_pack = has_pack & ~garbage
}

active proctype check_backups() {
end:
  atomic { !(IS_INTACT(0) && IS_INTACT(1) && IS_INTACT(2)) -> assert(false) }
}

init {
  atomic {
    run write_backup(1);
    run write_backup(2);
    run unlink_backups();
    run collect_garbage();
    run collect_garbage()
  }
}
