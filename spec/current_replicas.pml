/*
 * Rule R8 across moves, for one client and one write. A server that joins a row starts with an
 * empty copy. The client converts its current replicas to a new epoch only when it uses them, and
 * its writes and checks may end in a later epoch than they began in.
 */

#define SERVERS 4
#define LAST_EPOCH 3
#define LAST_VERSION 1

#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define FOR_EACH_SERVER(option) :: option(0) :: option(1) :: option(2) :: option(3)
#define MEMBERS(at) (replicas[at] | target[at])
#define HAS_QUORUM(set, at) \
  (COUNT((set) & replicas[at]) >= 2 && (target[at] == 0 || COUNT((set) & target[at]) >= 2))
#define SELECT_AT_LEAST(minimum) \
  ((stored[0] >= (minimum)) | (stored[1] >= (minimum)) << 1 | (stored[2] >= (minimum)) << 2 | \
   (stored[3] >= (minimum)) << 3)
#define DURABLE_VERSION (HAS_QUORUM(write_acks, write_epoch) -> version : acknowledged_version)

/* The servers that have been members in every epoch from `at` on. */
#ifdef KEEP_REJOINED_MEMBER
#define CONTINUOUS(at) (MEMBERS(at) & MEMBERS(epoch))
#else
#define MEMBERS_FROM(at, later) ((at) <= (later) && (later) <= epoch -> MEMBERS(later) : 15)
#define CONTINUOUS(at) \
  (MEMBERS_FROM(at, 0) & MEMBERS_FROM(at, 1) & MEMBERS_FROM(at, 2) & MEMBERS_FROM(at, 3))
#endif

byte epoch;
byte replicas[LAST_EPOCH + 1];
byte target[LAST_EPOCH + 1];
byte stored[SERVERS];

byte version;
byte acknowledged_version;
byte write_epoch;
byte write_acks;
byte trailing;

byte current;
byte candidates;
byte entry_epoch;

bool is_checking;
byte check_epoch;
byte check_digest;
byte check_holders;

inline translate_entry() {
  current = current & CONTINUOUS(entry_epoch);
  candidates = candidates & CONTINUOUS(entry_epoch);
  entry_epoch = epoch
}

inline disqualify_members(members) {
  translate_entry();
  current = current & ~(members);
  candidates = candidates & ~(members)
}

inline commit_epoch(next_replicas, next_target) {
  replicas[epoch + 1] = next_replicas;
  target[epoch + 1] = next_target;
  epoch++
}

inline begin_move(leaving, joining) {
  d_step {
    epoch < LAST_EPOCH && target[epoch] == 0 && CONTAINS(replicas[epoch], leaving);
    stored[joining] = 0;
    commit_epoch(replicas[epoch], 15 & ~BIT(leaving))
  }
}

/* Rule R2: a member stores a write only in its epoch. */
inline deliver_write(index) {
  d_step {
    version > acknowledged_version && write_epoch == epoch && CONTAINS(MEMBERS(epoch), index);
    stored[index] = version;
    write_acks = write_acks | BIT(index)
  }
}

/* A completed write is sent again in any epoch. */
inline deliver_trailing_write(index) {
  d_step {
    CONTAINS(trailing & MEMBERS(epoch), index);
    stored[index] = version;
    trailing = trailing & ~BIT(index)
  }
}

/* Repair copies the latest acknowledged write. */
inline repair_copy(index) {
  d_step {
    CONTAINS(MEMBERS(epoch), index) && stored[index] < acknowledged_version;
    stored[index] = acknowledged_version
  }
}

inline report_digest(index) {
  d_step {
    is_checking && check_epoch == epoch && CONTAINS(MEMBERS(epoch), index) &&
    (check_holders == 0 || check_digest == stored[index]);
    check_digest = stored[index];
    check_holders = check_holders | BIT(index)
  }
}

active proctype run_steps() {
  replicas[0] = 7;
end:
  do
  :: begin_move(2, 3)
  :: begin_move(3, 2)
  :: d_step { epoch < LAST_EPOCH && target[epoch] != 0 -> commit_epoch(replicas[epoch], 0) }
  :: d_step {
       /* Rule R9: a write that may still complete is on a majority of the target too. */
       epoch < LAST_EPOCH && target[epoch] != 0 &&
       COUNT(target[epoch] & SELECT_AT_LEAST(DURABLE_VERSION)) >= 2;
       commit_epoch(target[epoch], 0)
     }

  :: d_step {
       version == acknowledged_version && trailing == 0 && version < LAST_VERSION;
       version++;
       write_epoch = epoch
     }
  :: d_step { version > acknowledged_version -> write_epoch = epoch; write_acks = 0 }
  FOR_EACH_SERVER(deliver_write)
  :: d_step {
       HAS_QUORUM(write_acks, write_epoch);
       acknowledged_version = version;
       trailing = MEMBERS(write_epoch) & ~write_acks;
       write_acks = 15 & ~CONTINUOUS(write_epoch);
       disqualify_members(write_acks);
       write_acks = 0;
       write_epoch = 0
     }
  FOR_EACH_SERVER(deliver_trailing_write)
  :: d_step {
       trailing != 0;
#ifndef FORGET_REFUSED_WRITE
       disqualify_members(trailing);
#endif
       trailing = 0
     }
  FOR_EACH_SERVER(repair_copy)

  :: d_step {
       !is_checking;
       translate_entry();
       is_checking = true;
       check_epoch = epoch;
       candidates = 15
     }
  FOR_EACH_SERVER(report_digest)
  :: d_step {
       is_checking;
       translate_entry();
       current = current | (HAS_QUORUM(check_holders, check_epoch) ->
                            check_holders & CONTINUOUS(check_epoch) & candidates : 0);
       is_checking = false;
       candidates = 0;
       check_epoch = 0;
       check_digest = 0;
       check_holders = 0
     }

  /* A read from any one current replica. */
  :: d_step {
       translate_entry();
       assert((current & ~trailing & ~SELECT_AT_LEAST(acknowledged_version)) == 0)
     }
  od
}
