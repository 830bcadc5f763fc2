/* Rules R10 and R11 for one block. Its newer write is on B, where it is damaged, and C missed it.
 * B may also be damaged only later, while the others are full and can store no data.
 * It was acknowledged if A stored it too, which A may have lost with its last commits. */
mtype = { none, adopts_write, skips_write, third_replica_follows, omits_single_copy };

#define A 0
#define B 1
#define C 2
#define OLD 0
#define NEW 1
#define UNKNOWN 2
#define has_unknown_majority \
    ((content[A] == UNKNOWN) + (content[B] == UNKNOWN) + (content[C] == UNKNOWN) >= 2)

#define has_two_copies ((content[A] == NEW) + (content[B] == NEW) + (content[C] == NEW) >= 2)

byte content[3];
bool is_unverified[3], is_full[3];
bool is_acknowledged, is_loss_accepted, may_be_damaged;

inline merge_from_members(server) {
  if
  :: content[A] == NEW || content[B] == NEW || content[C] == NEW ->
     if
     :: !is_full[server] || content[server] == NEW ->
        content[server] = NEW; is_unverified[server] = false
     /* It stores the version without the data. */
     :: is_full[server] && content[server] == OLD && is_unverified[server] &&
        (has_two_copies || DEFECT == omits_single_copy) ->
        content[server] = UNKNOWN; is_unverified[server] = false
     :: else
     fi
  :: else ->
     if
     :: content[server] != OLD || content[B] == OLD -> is_unverified[server] = false
     :: else ->
        if
        :: has_unknown_majority || (DEFECT == adopts_write && is_unverified[server]) ||
           (DEFECT == third_replica_follows && !is_unverified[server]) ->
           content[server] = UNKNOWN; is_unverified[server] = false
        :: DEFECT == skips_write -> is_unverified[server] = false
        :: else
        fi
     fi
  fi
}

active proctype run_cluster() {
  byte first, second;
  atomic {
    if
    :: content[B] = UNKNOWN
    :: content[B] = NEW; may_be_damaged = true
    fi;
    select(first : 0 .. 3);
    is_full[A] = first & 1; is_full[C] = first >> 1;
    if
    :: is_acknowledged = true; content[A] = NEW
    :: is_acknowledged = true; is_unverified[A] = true
    :: skip
    fi
  }
  do
  :: atomic {
      select(first : A .. C);
      if
      /* Its machine restarts. */
      :: is_unverified[first] = true
      :: true -> merge_from_members(first)
      /* The positions of a holder that has run since before the write pass. */
      :: !is_acknowledged -> is_unverified[first] = false
      :: may_be_damaged && content[B] == NEW -> content[B] = UNKNOWN; may_be_damaged = false
      /* An operator gives the write up, and B takes the block of the others. */
      :: content[A] == OLD && content[B] == UNKNOWN && content[C] == OLD ->
         content[B] = OLD; is_loss_accepted = true
      /* A client seals what two voters agree on, and reads it. */
      :: select(second : A .. C);
         if
         :: first < second && !is_unverified[first] && !is_unverified[second] &&
            content[first] == OLD && content[second] == OLD ->
            assert(!is_acknowledged || is_loss_accepted);
            content[B] = OLD
         :: else
         fi
      fi;
      assert(is_acknowledged || content[A] == NEW || content[B] == NEW || content[C] == NEW ||
             (content[A] == OLD && content[C] == OLD));
      first = 0; second = 0
    }
  od
}
