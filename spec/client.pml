/* One attachment of the volume, and the properties that its reads and writes must have. */

#define LAST_UPDATE CLIENT.updates[CLIENT.sequence - 1]
#define LAST_VERSION MAKE_VERSION(id + 1, CLIENT.sequence)

/* Property 1: an acknowledged write is ordered after everything that was visible when it began. */
inline check_write() {
  assert(LAST_VERSION > CLIENT.write_floor);
  latest_visible = MAX(latest_visible, LAST_VERSION)
}

/*
 * Property 2: a read returns what was visible when it began, or a later write.
 * Property 3: once a generation has read the block, no write of an earlier one takes effect.
 */
inline check_read(returned, minimum) {
  assert(returned >= minimum);
  assert(returned <= last_read_content || GET_GENERATION(returned) >= last_reader_generation);
  latest_visible = MAX(latest_visible, returned);
  last_read_content = MAX(last_read_content, returned);
  last_reader_generation = MAX(last_reader_generation, id + 1)
}

#define HAS_QUERY (query.replies != 0 && query.client_id == id)

inline end_query() {
  query.replies = 0;
  query.client_id = 0;
  query.is_read = false;
  query.version = 0;
  query.result = 0;
  query.missed = 0;
  query.floor = 0
}

inline start_update() {
  CLIENT.current = CLIENT.current & CLIENT.update_acks;
  CLIENT.sequence++;
  CLIENT.is_update_pending = true;
  CLIENT.update_acks = 0;
  LAST_UPDATE.sent_epochs = BIT(CLIENT.epoch)
}

inline start_write() {
  start_update();
  CLIENT.write_floor = latest_visible;
  if
  :: HAS_QUERY && !CLIENT.is_reconciled -> end_query()
  :: else
  fi
}

inline start_seal() {
  start_update();
  LAST_UPDATE.is_seal = true;
  LAST_UPDATE.digest = query.result;
  end_query()
}

inline finish_update() {
  CLIENT.is_update_pending = false;
  if
  :: LAST_UPDATE.is_seal -> CLIENT.is_reconciled = true; CLIENT.current = (LEASES -> MEMBERS(CLIENT.epoch) : 0)
  :: else -> check_write()
  fi;
  if
  :: HAS_QUERY && !query.is_read && !HAS_DEFECT(r8_ignore_write_during_query) ->
     query.missed = query.missed | (MEMBERS(CLIENT.epoch) & ~CLIENT.update_acks)
  :: else
  fi;
  CLIENT.update_acks = CLIENT.update_acks & CLIENT.current;
  CLIENT.write_floor = 0
}

/* R5: replies of different epochs never add up. R8: a replica stays current unless it restarts. */
inline install_next_map() {
  CLIENT.epoch++;
  if
  :: HAS_QUERY -> end_query()
  :: else
  fi;
  if
  :: CLIENT.is_update_pending ->
     LAST_UPDATE.sent_epochs = LAST_UPDATE.sent_epochs | BIT(CLIENT.epoch);
     CLIENT.update_acks = (HAS_DEFECT(r5_mix_epochs) -> CLIENT.update_acks : 0)
  :: else
  fi;
  CLIENT.current = CLIENT.current & MEMBERS(CLIENT.epoch) & ~maps[CLIENT.epoch].restarted
}

/* A version of a later generation fences the client (R3), so the reply is of no use. */
#define ANSWERS_QUERY(index) \
  (ACCEPTS_REQUEST(index, BIT(CLIENT.epoch)) && COUNTS_REPLY(index) && \
   (GET_GENERATION(GET_VERSION(index)) <= id + 1 || HAS_DEFECT(r3_skip_generation_check)))

/* A query starts with its first reply, which is the strictest choice for property 2. */
#define CAN_ADD_REPLY(index, kind) \
  ((query.replies == 0 || (HAS_QUERY && query.is_read == kind)) && \
   !CONTAINS(query.replies, index) && ANSWERS_QUERY(index))

inline add_reply(index) {
  servers[index].generation = MAX(servers[index].generation, id + 1);
  query.replies = query.replies | BIT(index);
  query.client_id = id
}

/* R7. */
inline read_version(index) {
  d_step {
    CLIENT.is_reconciled && CAN_ADD_REPLY(index, true);
    query.floor = (query.replies == 0 -> latest_visible : query.floor);
    query.is_read = true;
    add_reply(index);
    if
    :: GET_VERSION(index) > query.version ->
       query.version = GET_VERSION(index);
       query.result = servers[index].content
    :: else
    fi
  }
}

/* R7 and R8: a read waits for the acknowledgement of the client's own write. */
#define CAN_RETURN(version) \
  (!CLIENT.is_update_pending || version != LAST_VERSION || HAS_DEFECT(r7_return_pending_write))

/* R8. */
inline read_from_replica(index) {
  d_step {
    CLIENT.is_reconciled && CLIENT.has_lease && CONTAINS(CLIENT.current, index) &&
    (CLIENT.is_update_pending || CONTAINS(CLIENT.update_acks, index) ||
     HAS_DEFECT(r8_ignore_missed_write)) &&
    ANSWERS_QUERY(index) && CAN_RETURN(GET_VERSION(index));
    check_read(servers[index].content, latest_visible)
  }
}

/*
 * R6 and R8. Only the replies that equal the first one are collected. Writes continue during the
 * query unless it is to reconcile the chunk.
 */
inline request_digest(index) {
  d_step {
    (CLIENT.is_reconciled -> LEASES : !CLIENT.is_update_pending) && CAN_ADD_REPLY(index, false) &&
    (query.replies == 0 || query.result == GET_DIGEST(index));
    add_reply(index);
    query.result = GET_DIGEST(index)
  }
}

#define MATCHING_REPLICAS (LEASES -> query.replies & ~query.missed : 0)

inline add_current_replicas() {
  if
  :: CLIENT.is_update_pending -> CLIENT.current = CLIENT.current | MATCHING_REPLICAS
  :: else ->
     CLIENT.current = (CLIENT.current & CLIENT.update_acks) | MATCHING_REPLICAS;
     CLIENT.update_acks = CLIENT.current
  fi
}

#define HAS_QUERY_QUORUM (HAS_QUERY && HAS_QUORUM(query.replies, CLIENT.epoch))
#define CAN_START_UPDATE (CLIENT.is_active && !CLIENT.is_update_pending && CLIENT.sequence < UPDATES)

proctype run_client(byte id) {
end:
  do
  :: d_step { CLIENT.is_active && CLIENT.epoch < last_epoch -> install_next_map() }
  :: d_step { CAN_START_UPDATE -> start_write() }
  :: d_step {
       CLIENT.is_update_pending && HAS_QUORUM(CLIENT.update_acks, CLIENT.epoch) -> finish_update()
     }

  FOR_EACH_SERVER(read_version)
  FOR_EACH_SERVER(read_from_replica)
  :: d_step {
       query.is_read && (HAS_QUERY_QUORUM || (HAS_QUERY && HAS_DEFECT(r7_accept_one_reply))) &&
       CAN_RETURN(query.version);
       check_read(query.result, query.floor);
       end_query()
     }
  :: d_step { HAS_QUERY -> end_query() }

  /* R6 and R8: digests reconcile the chunk, and show which replicas are current. */
  FOR_EACH_SERVER(request_digest)
  :: d_step {
       !query.is_read && HAS_QUERY_QUORUM &&
       (CLIENT.is_reconciled || query.replies == MEMBERS(CLIENT.epoch) ||
        HAS_DEFECT(r6_reconcile_without_seal));
       CLIENT.is_reconciled = true;
       add_current_replicas();
       end_query()
     }
  :: d_step {
       !query.is_read && HAS_QUERY_QUORUM && !CLIENT.is_reconciled && CAN_START_UPDATE -> start_seal()
     }
  :: d_step {
       /* A seal that fails starts over, with a newer version. */
       CLIENT.is_update_pending && LAST_UPDATE.is_seal && CLIENT.sequence < UPDATES;
       CLIENT.is_update_pending = false;
       CLIENT.update_acks = 0
     }
  od
}
