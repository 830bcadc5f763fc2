/* Rules R10 and R11 for one block. Its newer write is on B, where it is damaged, and C missed it.
 * It was acknowledged if A stored it too, which A may have lost with its last commits. */
mtype = { none, adopts_write, skips_write, third_replica_follows };

#define A 0
#define B 1
#define C 2
#define OLD 0
#define NEW 1
#define UNKNOWN 2
#define has_unknown_majority \
    ((content[A] == UNKNOWN) + (content[B] == UNKNOWN) + (content[C] == UNKNOWN) >= 2)

byte content[3];
bool is_unverified[3];
bool is_acknowledged, is_loss_accepted;

inline merge_from_members(server) {
  if
  :: content[A] == NEW || content[B] == NEW || content[C] == NEW ->
     content[server] = NEW; is_unverified[server] = false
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
    content[B] = UNKNOWN;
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
      assert(is_acknowledged || (content[A] == OLD && content[C] == OLD));
      first = 0; second = 0
    }
  od
}
