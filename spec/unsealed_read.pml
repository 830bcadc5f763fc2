/* Rule R6 for one block of a chunk that no quorum has room to seal. Any replicas may have an
 * interrupted write or an interrupted seal. The client reads all three, while its reconciliation
 * continues, replicas merge when they have room, and one may be lost. After a read has returned
 * the block, every quorum's merge yields that content. */
mtype = { none, reads_single_copy, ignores_seals, ignores_sent_seal, seals_earlier_digests };

#define NO_RESULT 9
#define NEW_SEAL 5
#define AGREED 4
#define rank(server) (seal[server] > content[server] -> seal[server] : content[server])

byte content[3], seal[3];
byte lost_server = 3, result = NO_RESULT;
/* The replies of the running read, and the first one of the running round. */
byte read_content[3], read_rank[3], read_mask;
byte digest_content, digest_seal, digest_server = 3;
bool has_sent_seal, has_unsealed_read;

inline finish_read() {
  newest = (read_rank[1] > read_rank[0] -> 1 : 0);
  newest = (read_rank[2] > read_rank[newest] -> 2 : newest);
  for (first : 0 .. 2) {
    if
    :: read_content[first] != read_content[newest] && read_rank[first] + 1 > rival_bound ->
       rival_bound = read_rank[first] + 1
    :: else
    fi
  }
  for (first : 0 .. 2) {
    holder_count = holder_count + (read_content[first] == read_content[newest] &&
                                   (read_rank[first] >= rival_bound || DEFECT == ignores_seals))
  }
  if
  :: (holder_count >= 2 || DEFECT == reads_single_copy) &&
     (!has_sent_seal || DEFECT == ignores_sent_seal) ->
     result = read_content[newest];
     has_unsealed_read = true
  :: else
  fi;
  for (first : 0 .. 2) { read_content[first] = 0; read_rank[first] = 0 }
  read_mask = 0; newest = 0; rival_bound = 0; holder_count = 0
}

active proctype run_cluster() {
  byte first, second, newest, rival_bound, holder_count;
  atomic {
    /* Writes have the versions 1 and 3, and the earlier client's seal has 2 or 4. */
    for (first : 0 .. 2) {
      if :: skip :: content[first] = 1 :: content[first] = 3 fi
    }
    if :: skip :: content[0] < 2 -> seal[0] = 2 :: seal[0] = 4 fi
  }
  do
  :: atomic {
      select (first : 0 .. 2);
      select (second : 0 .. 2);
      if
      :: first == lost_server || second == lost_server
      :: else ->
         if
         :: first == second && lost_server == 3 -> lost_server = first
         /* A merge. */
         :: if
            :: rank(second) > rank(first) -> content[first] = content[second]
            :: else
            fi;
            seal[first] = (seal[second] > seal[first] -> seal[second] : seal[first])
         :: first == second && result == NO_RESULT && !(read_mask & 1 << first) ->
            read_content[first] = content[first];
            read_rank[first] = rank(first);
            read_mask = read_mask | 1 << first
         :: first == second && read_mask == 7 -> finish_read()
         /* A round begins, and finds a second member with the same digest. */
         :: first == second && !has_sent_seal ->
            has_unsealed_read = false;
            digest_server = first;
            digest_content = content[first];
            digest_seal = seal[first]
         :: first == digest_server && first != second && digest_content == content[second] &&
            digest_seal == seal[second] ->
            digest_server = AGREED
         :: digest_server == AGREED && (!has_unsealed_read || DEFECT == seals_earlier_digests) ->
            has_sent_seal = true
         :: first == second && has_sent_seal && content[first] == digest_content &&
            seal[first] == digest_seal ->
            seal[first] = NEW_SEAL
         fi
      fi;
      /* What the merge of each quorum would yield. */
      for (first : 0 .. 2) {
        second = (first + 1) % 3;
        assert(result == NO_RESULT || first == lost_server || second == lost_server ||
               content[(rank(second) > rank(first) -> second : first)] == result)
      }
      first = 0; second = 0
    }
  od
}
