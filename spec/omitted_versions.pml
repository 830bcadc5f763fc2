/* Rule R8 with replies that omit their versions: one block, three replicas and one read.
 *
 * The client has a lease that can end at any time. Its write 1 is acknowledged and has missed
 * replica 2, so replicas 0 and 1 are current. Write 2 can start before or during the read, and
 * reaches any replica at any time. A replica may omit the version whenever the request allows it;
 * one of release 0.2.0 never does.
 *
 * The read must return no write older than the last one acknowledged before it started, and none
 * that is unacknowledged, because the next client could discard that. */

#define none 0
#define omitted_counts_in_quorum 1
#define write_checked_only_at_request 2
#define upper_bound_counts_in_quorum 3

#define OMITTED 0

byte stored[3];
bool is_current[3];
byte acknowledged = 1;
bool is_write_pending;
bool has_lease = true;

active proctype write_block() {
  atomic { stored[0] = 1; stored[1] = 1; is_current[0] = true; is_current[1] = true }
  is_write_pending = true;
end:
  do
  :: stored[0] != 2 -> stored[0] = 2
  :: stored[1] != 2 -> stored[1] = 2
  :: stored[2] != 2 -> stored[2] = 2
  :: atomic {
       is_write_pending && (stored[0] == 2) + (stored[1] == 2) + (stored[2] == 2) >= 2 ->
       is_write_pending = false;
       acknowledged = 2;
       is_current[0] = is_current[0] && stored[0] == 2;
       is_current[1] = is_current[1] && stored[1] == 2
     }
  od
}

active proctype end_lease() { has_lease = false }

active proctype read_block() {
  byte oldest_allowed, first, data, version, bound, other_version;
  bool is_sufficient, is_optional, is_omitted, needs_versions;
  atomic { stored[0] != 0 -> oldest_allowed = acknowledged }

start_attempt:
  atomic {
    select (first : 0 .. 2);
    is_sufficient = has_lease && is_current[first];
    is_optional = is_sufficient && !is_write_pending && !needs_versions
  }
  atomic {
    data = stored[first];
    /* The highest version in the chunk, which another block may have. */
    select (bound : data .. 3);
    if
    :: is_omitted = false; version = data
    :: is_optional ->
       is_omitted = true;
       version = (DEFECT == upper_bound_counts_in_quorum -> bound : OMITTED)
    fi
  }
  atomic {
    is_sufficient = is_sufficient && has_lease;
    if
    :: is_omitted && is_sufficient ->
       version = (bound >= 2 && DEFECT != write_checked_only_at_request -> 2 : OMITTED);
       goto await_acknowledgement
    :: is_omitted && !is_sufficient &&
       (DEFECT == omitted_counts_in_quorum || DEFECT == upper_bound_counts_in_quorum) -> skip
    :: !is_omitted && is_sufficient -> goto await_acknowledgement
    :: !is_omitted && !is_sufficient -> skip
    :: else -> needs_versions = true; goto start_attempt
    fi
  }
  /* Rule R7. The data of a higher version is fetched from the replica that has it. */
  atomic {
    if
    :: other_version = stored[(first + 1) % 3]
    :: other_version = stored[(first + 2) % 3]
    fi;
    if
    :: other_version > version -> version = other_version; data = other_version
    :: else -> skip
    fi
  }

await_acknowledgement:
  !(version == 2 && is_write_pending);

return_data:
  assert(data >= oldest_allowed && data <= acknowledged)
}
