/* A client of an ended export session reaches no later one, although no gateway can identify it.
 * See "Access tokens" in docs/operate/gateway.md. */
#define none 0
#define token_forced_detach_revokes_nothing 1
#define token_kept_at_revoked_gateway 2
#define token_shared_with_revoked_gateway 3
#define token_trust_missing_records 4
#define MAX_TOKEN 6

byte access_token = 1;
byte last_token = 1;
byte member_count;

active [2] proctype hypervisor() {
  /* Paths are tokens, and 0 is none. stale_paths has one bit for each. */
  byte path, stale_paths;
  bool has_client, has_record, is_revoked;
end:
  do
  :: d_step { /* Attach. */
       path == 0 && last_token < MAX_TOKEN;
       if
       :: is_revoked && member_count == 0 && DEFECT != token_kept_at_revoked_gateway ->
          last_token++; access_token = last_token; path = last_token; is_revoked = false
       :: is_revoked && member_count > 0 && DEFECT != token_shared_with_revoked_gateway ->
          last_token++; path = last_token
       :: else -> path = access_token
       fi;
       member_count++;
       assert((stale_paths & (1 << path)) == 0)
     }
  :: d_step { path != 0; has_client = true; has_record = true }
  :: d_step { has_client; has_client = false; has_record = false }
  :: d_step { /* The runtime directory is lost. */
       path != 0;
       has_record = false;
       is_revoked = is_revoked || DEFECT != token_trust_missing_records
     }
  :: d_step { /* Reboot. */
       stale_paths = 0; has_client = false; has_record = false; is_revoked = false
     }
  :: atomic { /* Detach, with a report or by force. */
       path != 0;
       if
       :: is_revoked = is_revoked || has_record
       :: is_revoked = is_revoked || DEFECT != token_forced_detach_revokes_nothing
       fi;
       stale_paths = stale_paths | (has_client << path);
       path = 0; has_client = false; has_record = false; member_count--
     }
  od
}
