/* Rule R10 for one write during a move. It reaches any members, is damaged wherever it is stored,
 * and one replica may lose it with its last commits. An unverified replica votes without it if no
 * replica has it, which must imply that it was not acknowledged. */
mtype = { none, skips_write_of_one_replica, asks_only_reachable_replicas };

#define count_replicas(array) (array[0] + array[1] + array[2])

bool has_write[3], is_reported[3];
bool is_acknowledged;

active proctype run_cluster() {
  byte server;
  for (server : 0 .. 2) { if :: has_write[server] = true :: skip fi }
  if :: count_replicas(has_write) >= 2 -> is_acknowledged = true :: skip fi;
  if :: has_write[0] = false :: skip fi;
  for (server : 1 .. 2) {
    if
    :: is_reported[server] = has_write[server]
    :: DEFECT == asks_only_reachable_replicas
    fi
  }
  if
  :: !has_write[0] && count_replicas(is_reported) <= (DEFECT == skips_write_of_one_replica) ->
     assert(!is_acknowledged)
  :: else
  fi
}
