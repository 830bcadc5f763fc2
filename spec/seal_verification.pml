/* Rule R6 for one block of a snapshot, which replicas A and B store and C has missed. A restricted
 * gateway sends any seal to any replica. B may lose its copy, and does not vote until it is refilled.
 * No replica with the highest seal may lack the block. */
mtype = { none, trusts_seal, counts_recovering_member, counts_later_seal };

#define A 0
#define B 1
#define C 2
#define is_voter(server) (server != B || !is_recovering)
#define has_highest_seal(server) \
    (seal[server] >= seal[A] && seal[server] >= seal[B] && seal[server] >= seal[C])

bool has_block[3];
byte seal[3];
bool is_recovering;

active proctype run_cluster() {
  byte first, second, sequence;
  atomic { has_block[A] = true; has_block[B] = true }
  do
  :: atomic {
      select(first : A .. C); select(second : A .. C); select(sequence : 1 .. 3);
      if
      /* `first` gets a seal, and asks `second` for its versions. */
      :: first != second && is_voter(first) && sequence > seal[first] &&
         (DEFECT == trusts_seal || (DEFECT == counts_later_seal && seal[second] == sequence) ||
          (has_block[first] == has_block[second] &&
           (is_voter(second) || DEFECT == counts_recovering_member))) ->
         seal[first] = sequence
      /* `first` merges from `second`. */
      :: is_voter(first) && is_voter(second) && seal[second] > seal[first] ->
         has_block[first] = has_block[second]; seal[first] = seal[second]
      :: is_voter(first) && is_voter(second) && seal[second] == 0 && seal[first] == 0 ->
         has_block[first] = has_block[first] || has_block[second]
      :: is_recovering = true; has_block[B] = false; seal[B] = 0
      :: is_recovering -> is_recovering = false; has_block[B] = has_block[A] || has_block[C];
         seal[B] = (seal[A] > seal[C] -> seal[A] : seal[C])
      fi;
      assert(seal[first] == 0 || !has_highest_seal(first) || has_block[first]);
      first = 0; second = 0; sequence = 0
    }
  od
}
