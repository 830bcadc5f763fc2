/* Rule R10 for a block beside an undecided write, in its chunk or in another of its partition. The
 * copy of A is unverified, and has lost version 1 of the block, which only B has. */
mtype = { none, partial_merge_skips_member, unmerged_chunk_votes, failed_copy_acknowledges };

#define A 0
#define B 1
#define C 2
#define is_voter(server) (server == A -> !is_failed && has_recovered : !is_down[server])

byte version[3];
byte acknowledged_version = 1;
bool is_down[3], is_partially_merged[3];
/* The block is in the chunk that the merge from B leaves out. */
bool is_in_damaged_chunk, is_chunk_listed;
bool has_recovered, is_failed;

active proctype run_cluster() {
  byte first, second;
  atomic { version[B] = 1; if :: is_in_damaged_chunk = true :: skip fi }
  do
  :: atomic {
      select(first : B .. C);
      if
      :: is_down[first] = !is_down[first]
      :: !is_down[first] && !is_failed ->
         is_partially_merged[first] = true;
         if
         :: first == B && is_in_damaged_chunk -> is_chunk_listed = true
         :: else -> version[A] = (version[first] > version[A] -> version[first] : version[A])
         fi
      :: (is_partially_merged[B] || DEFECT == partial_merge_skips_member) &&
         is_partially_merged[C] && (!is_chunk_listed || DEFECT == unmerged_chunk_votes) ->
         has_recovered = true
      :: acknowledged_version == 1 -> is_failed = true
      /* A acknowledges a new write, although it does not vote. A failed copy is no source, and is
       * replaced by what the others have. */
      :: acknowledged_version == 1 && !is_down[first] &&
         (!is_failed || DEFECT == failed_copy_acknowledges) ->
         version[A] = (is_failed -> 0 : 2); version[first] = 2; acknowledged_version = 2;
         assert((version[A] == 2) + (version[B] == 2) + (version[C] == 2) >= 2)
      :: select(second : A .. B);
         if
         :: second < first && is_voter(first) && is_voter(second) ->
            assert(version[first] == acknowledged_version || version[second] == acknowledged_version)
         :: else
         fi
      fi;
      first = 0; second = 0
    }
  od
}
