/* Rule R3 for one chunk whose holder is fenced by `detach --force`, and may still run. Each replica
 * hears of the fence at any time, or never. Once the detach or a later attach has succeeded, no
 * quorum may acknowledge a write of that holder. */
mtype = { none, skips_check, counts_silent_server };

#define is_confirmed(server) \
    (has_confirmed[server] || (DEFECT == counts_silent_server && is_silent[server]))
#define has_fenced_quorum (is_confirmed(0) + is_confirmed(1) + is_confirmed(2) >= 2)

bool is_fenced[3], has_confirmed[3], is_silent[3];
bool is_released, has_command_succeeded, is_holder_running = true, is_end_recorded;

active proctype run_cluster() {
  byte server;
  do
  :: atomic {
      select(server : 0 .. 2);
      if
      :: is_released = true
      :: is_silent[server] = !is_silent[server]
      :: is_released && !is_silent[server] -> is_fenced[server] = true
      :: is_fenced[server] && !is_silent[server] -> has_confirmed[server] = true
      /* A new leader knows of no confirmation. */
      :: has_confirmed[0] = false; has_confirmed[1] = false; has_confirmed[2] = false
      :: is_holder_running = false
      /* An operator states that the holder's machine is off. */
      :: is_released && !is_holder_running -> is_end_recorded = true
      :: is_released && (has_fenced_quorum || is_end_recorded || DEFECT == skips_check) ->
         has_command_succeeded = true
      /* The holder's write reaches every replica. */
      :: is_holder_running && is_fenced[0] + is_fenced[1] + is_fenced[2] <= 1 ->
         assert(!has_command_succeeded)
      fi;
      server = 0
    }
  od
}
