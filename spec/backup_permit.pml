/* The permit of one backup (docs/reference/backup-format.md). Each step is one request to the target.
 * A tombstone may not fit, so no step reads one. Any request of the writer may fail.
 * A process that crashes is one that is never scheduled again. */

#define none 0
#define permit_after_begin 1
#define writer_ignores_permit 2
#define clone_ignores_permit 3
#define attempt_ignores_permit 4
#define failed_writer_unlinks 5
#define duplicate_with_permit 6
#define duplicate_after_report 7

bool is_template;
bool has_permit, has_begin, has_manifest, has_pin;
/* A job has reported this backup as a success, or one that has it as the template. */
bool is_needed;
/* The latest attempt of the job. The leader accepts only its report. The writer's is 0. */
byte current_attempt;

inline unlink_unless(is_used) {
  if
  :: has_begin ->
    has_permit = false;
    if
    :: is_used
    :: else -> has_begin = false
    fi
  :: else
  fi
}

inline release_template() {
  if
  :: is_template && !has_pin && has_manifest -> unlink_unless(has_pin)
  :: else
  fi
}

proctype write_backup() {
  if
  :: DEFECT == permit_after_begin -> has_begin = true; has_permit = true
  :: else -> has_permit = true; has_begin = true
  fi;
  if
  :: has_permit ->
    has_manifest = true;
    if
    /* The manifest was stored, but the reply was lost. */
    :: true -> unlink_unless(has_manifest)
    :: has_permit || DEFECT == writer_ignores_permit ->
      has_begin;
      is_needed = is_needed || (!is_template && current_attempt == 0);
      goto finished
    :: true
    fi
  :: true -> unlink_unless(has_manifest)
  fi;
  if
  :: DEFECT == failed_writer_unlinks -> unlink_unless(false)
  :: else -> release_template()
  fi;
finished:
  skip
}

proctype abort_backup() {
  has_begin && !has_manifest;
  unlink_unless(has_manifest)
}

proctype collect_records() {
  has_permit && !has_begin;
  has_permit = false
}

proctype repeat_attempt() {
  byte attempt;
  atomic { !is_template -> current_attempt++; attempt = current_attempt };
  has_begin && has_manifest;
  has_permit || DEFECT == attempt_ignores_permit;
  is_needed = is_needed || attempt == current_attempt
}

/* An attempt that has stored another backup. The leader confirms it only while the job is running. */
proctype delete_duplicate() {
  byte attempt;
  atomic { !is_template -> current_attempt++; attempt = current_attempt };
  has_begin && has_manifest;
  !has_permit || DEFECT == duplicate_with_permit;
  (attempt == current_attempt && !is_needed) || DEFECT == duplicate_after_report;
  unlink_unless(false)
}

proctype back_up_clone() {
  is_template && has_begin && has_manifest;
  has_pin = true;
  if
  :: has_permit || DEFECT == clone_ignores_permit -> has_begin; is_needed = true
  :: else -> has_pin = false
  fi
}

proctype delete_other_clone() {
  release_template()
}

active proctype check_backup() {
end:
  atomic { is_needed && !has_begin -> assert(false) }
}

init {
  atomic {
    if
    :: is_template = true
    :: is_template = false
    fi;
    run write_backup();
    run abort_backup();
    run collect_records();
    run repeat_attempt();
    run delete_duplicate();
    run back_up_clone();
    run delete_other_clone()
  }
}
