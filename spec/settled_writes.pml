/* Rule R10: when a copy may vote for a volume after its machine's restart, while the only other
 * holder of a write is absent. The disk may return to any earlier state of its log that the
 * monitors have not seen the end of. */
mtype = { none, later_holder_verifies, later_detach_verifies, unclean_detach_ends_generation,
          later_restart_raises_revision, keep_stopped_disk, stop_clears_mark,
          resume_without_retraction, stop_record_on_disk, settle_partial_table };

#define MAX_GENERATION 2
#define MAX_REVISION 4
#define OPEN 255

typedef Record {
  bool has_write;
  bool is_marked;
  bool has_stop_record;
  byte settled_revision
}

/* The disk, and the state to which it may return. */
Record disk, image;
bool may_roll_back = true;
/* The generation table. */
byte revision, generation, ended_generation, end_revision, generation_revision;
bool is_attached;
/* The generation whose client runs, and that of the acknowledged write. */
byte running_generation, write_generation;
/* The monitors have the disk's final position. */
bool is_stopped;
bool is_running = true, has_position_file = true, is_verified;
byte known_revision;

#define get_end_revision(last) \
    ((last) <= ended_generation -> end_revision : ((last) < generation -> generation_revision : OPEN))

inline copy_record(target, source) {
  target.has_write = source.has_write; target.is_marked = source.is_marked;
  target.has_stop_record = source.has_stop_record; target.settled_revision = source.settled_revision
}

inline stop_process() { is_running = false; is_verified = false }

active proctype run_cluster() {
  do
  :: atomic {
      if
      :: generation < MAX_GENERATION && revision < MAX_REVISION ->
         revision++; generation++; generation_revision = revision;
         if
         :: ended_generation < generation - 1 ->
            ended_generation = generation - 1; end_revision = revision
         :: else
         fi;
         is_attached = true;
         /* The earlier client runs until a server refuses it, or until this one starts. */
         if :: running_generation = generation :: skip fi
      :: is_attached && running_generation != 0 -> running_generation = generation
      /* A clean detach. After an unclean one, a pending write may still complete. */
      :: is_attached && running_generation == generation && revision < MAX_REVISION ->
         is_attached = false;
         if
         :: running_generation = 0
         :: DEFECT == unclean_detach_ends_generation
         fi;
         revision++; ended_generation = generation; end_revision = revision
      :: running_generation = 0
      :: is_running -> known_revision = revision
      :: is_running && (!disk.is_marked || DEFECT == later_restart_raises_revision) ->
         /* A page of the table can have a later revision, and lack the volume's entry. */
         disk.settled_revision = (DEFECT == settle_partial_table -> revision : known_revision)
      :: is_running && write_generation == 0 && running_generation != 0 &&
         (running_generation == generation || known_revision < generation_revision &&
          ended_generation == running_generation && known_revision < end_revision) ->
         disk.has_write = true; write_generation = running_generation
      :: copy_record(image, disk); may_roll_back = true
      :: is_running -> stop_process()
      /* A stop that the monitors record, and one that they do not. */
      :: is_running -> stop_process(); is_stopped = true; may_roll_back = false
      :: is_running -> stop_process(); disk.has_stop_record = true
      :: stop_process(); has_position_file = false;
         if :: may_roll_back -> copy_record(disk, image) :: skip fi
      /* Rule R15. */
      :: !is_running && has_position_file ->
         is_running = true; disk.has_stop_record = false;
         is_stopped = is_stopped && DEFECT == resume_without_retraction
      :: !is_running ->
         is_running = true; may_roll_back = false; known_revision = revision;
         disk.is_marked = disk.is_marked && !(is_stopped && DEFECT == stop_clears_mark) ||
             !(has_position_file || is_stopped ||
               disk.has_stop_record && DEFECT == stop_record_on_disk);
         is_stopped = is_stopped && DEFECT == keep_stopped_disk;
         has_position_file = true; disk.has_stop_record = false;
         is_verified = get_end_revision(generation) <= disk.settled_revision ||
             DEFECT == later_detach_verifies && ended_generation == generation
      /* The holder's positions pass. The writer's would fail a disk without the write. */
      :: is_running && running_generation != 0 && running_generation == generation &&
         (disk.has_write || write_generation != generation) &&
         (get_end_revision(generation - 1) <= disk.settled_revision ||
          DEFECT == later_holder_verifies) -> is_verified = true
      /* The other members return. */
      :: is_running -> disk.has_write = write_generation != 0; disk.is_marked = false
      fi;
      assert(!is_running || disk.is_marked && !is_verified || disk.has_write ||
             write_generation == 0)
    }
  od
}
