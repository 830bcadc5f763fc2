/* A candidate rule for HANG-115, which the product does not implement. One chunk is on A, B and S.
 * A and B are silent, which the monitors cannot tell from lost, and the chunk is rebuilt from S
 * alone if its holder, or the record of the last detach, shows that S has every acknowledged write. */
mtype = { none, trust_complete_report, trust_clean_detach, skip_epoch_promise, ignore_trailing_write,
          keep_record_at_attach, ignore_restart, prove_whole_partition };

/* The number of the last acknowledged write, and of the last one that S has. */
byte acknowledged_write, survivor_write;
bool is_attached = true, is_clean;
/* The holder knows that S has all acknowledged writes, except a trailing one. */
bool is_current = true, has_trailing_write;
/* The holder no longer uses the epoch in which A and B are a quorum. */
bool has_left_epoch;
/* What the monitors have stored. */
bool is_reported_complete, is_recorded_current, has_proof;
bool is_rebuilt;

active proctype run_cluster() {
  end: do
  :: atomic {
      if
      /* A and B acknowledge a write, possibly to a holder that is cut off with them. */
      :: is_attached && !has_left_epoch && acknowledged_write < 2 ->
         acknowledged_write++; is_current = is_current && !has_trailing_write; has_trailing_write = true
      :: has_trailing_write && !is_rebuilt ->
         has_trailing_write = false;
         if
         :: survivor_write == acknowledged_write - 1 -> survivor_write++
         :: is_current = false
         fi
      /* Repair, and the holder's comparison of digests, while A or B is reachable. */
      :: !is_rebuilt -> survivor_write = acknowledged_write; is_reported_complete = true
      :: is_attached && survivor_write == acknowledged_write -> is_current = true
      :: is_attached ->
         is_attached = false; is_clean = true; is_recorded_current = is_current && !has_trailing_write;
         is_current = false; has_trailing_write = false
      /* The holder crashes. */
      :: is_attached -> is_attached = false; is_current = false; has_trailing_write = false
      /* An attachment uses no epoch before its first. */
      :: !is_attached ->
         is_attached = true; is_clean = false; is_current = is_recorded_current;
         is_recorded_current = is_recorded_current && DEFECT == keep_record_at_attach;
         has_left_epoch = is_rebuilt; has_proof = has_proof && is_rebuilt
      /* S restarts, and may have lost its last commit. */
      :: !is_rebuilt && survivor_write > 0 ->
         survivor_write--;
         if
         :: DEFECT != ignore_restart -> is_current = false; is_recorded_current = false; has_proof = false
         :: else
         fi
      :: is_attached && is_current && (!has_trailing_write || DEFECT == ignore_trailing_write) ->
         has_proof = true; has_left_epoch = has_left_epoch || DEFECT != skip_epoch_promise
      :: has_proof || is_recorded_current || (DEFECT == trust_complete_report && is_reported_complete) ||
         (DEFECT == trust_clean_detach && is_clean) ||
         /* Another chunk of the partition has a proof. */
         DEFECT == prove_whole_partition ->
         is_rebuilt = true
      fi;
      assert(!is_rebuilt || survivor_write == acknowledged_write)
    }
  od
}
