/*
 * Rules R1 to R10 of docs/internals/replication.md, for one partition with one chunk of one block.
 * docs/internals/model-checking.md lists the bounds, the abstractions and the properties.
 *
 * The network is implicit. A write or a seal that was sent in an epoch can reach any server in
 * that epoch, at any later time and any number of times, or never. A crashed, paused or
 * disconnected process is one that the scheduler no longer selects.
 */

/* Bounds, which check.sh takes from scenarios.txt. */
#ifndef GENERATIONS
#error "define GENERATIONS, UPDATES, MOVES, RESTARTS, LEASES and DEFECT; see scenarios.txt"
#endif
#define SERVERS (3 + MOVES)
#define EPOCHS (1 + 2 * MOVES + RESTARTS)

/* Each seeded defect removes one clause of a rule. */
mtype:defect = {
  none, r1_store_older_version, r2_skip_epoch_check, r2_merge_across_epochs,
  r3_skip_generation_check, r3_epoch_lacks_generations, r4_reply_before_flush,
  r5_ignore_target, r5_mix_epochs, r6_always_clean, r6_reconcile_without_seal, r6_seal_any_digest,
  r7_accept_one_reply, r7_return_pending_write, r8_skip_lease_wait, r8_ignore_missed_write,
  r8_ignore_write_during_query,
  r9_commit_unsynchronized, r9_synchronize_with_one,
  r10_skip_rollback_check, r10_recover_from_one
};
#define HAS_DEFECT(name) (DEFECT == name)

/* Sets of servers are bit masks. */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define INITIAL_REPLICAS 7
#define MOVE_TARGET 11
#if MOVES
#define FOR_EACH_SERVER(option) :: option(0) :: option(1) :: option(2) :: option(3)
#else
#define FOR_EACH_SERVER(option) :: option(0) :: option(1) :: option(2)
#endif

/* A version is (generation, sequence), and a write's data is its version. 0 is an absent block. */
#define MAKE_VERSION(generation, sequence) ((generation) * 4 + (sequence))
#define GET_GENERATION(version) ((version) / 4)

typedef Map {
  byte replicas = INITIAL_REPLICAS;
  byte target;
  byte restarted;       /* The servers whose incarnation this epoch changed. */
  byte generation = 1;  /* The last one issued before this epoch. */
};

typedef Server {
  byte epoch;
  byte generation = 1;
  byte content;
  byte seal;
  byte unflushed_from;  /* With r4_reply_before_flush, the content that a restart reverts to. */
  bool has_failed_disk;
  byte recovery_sources;
  byte move_sources;
  bool is_synchronized;
};

/* A write or a seal. */
typedef Update {
  byte sent_epochs;
  bool is_seal;
  byte digest;
};

/* The one quorum read or digest request that is in progress. */
typedef Query {
  byte replies;  /* 0 if there is none. */
  byte client_id;
  bool is_read;
  byte version;
  byte result;  /* A digest, or the content that has `version`. */
  byte missed;  /* The servers that missed a write that was acknowledged during the query. */
  byte floor;   /* History variable: latest_visible at the start of the read. */
};

/* Client `id` has generation id + 1, and at most one pending update. */
typedef Client {
  bool is_active;
  bool has_lease;
  bool is_reconciled;
  byte epoch;
  byte current;  /* Current replicas, provided that they acknowledge the last finished update. */
  byte sequence;
  bool is_update_pending;
  byte update_acks;
  Update updates[UPDATES];
  byte write_floor;  /* History variable: latest_visible at the start of the pending write. */
};

Map maps[EPOCHS];
Server servers[SERVERS];
Client clients[GENERATIONS];
Query query;
byte last_epoch;
byte last_generation = 1;
byte move_count;
byte restart_count;

/* History variables. */
byte latest_visible;          /* The highest write that was acknowledged or read. */
byte last_reader_generation;  /* The highest generation that has completed a read. */
byte last_read_content;

#define LAST_MAP maps[last_epoch]
#define MEMBERS(epoch) (maps[epoch].replicas | maps[epoch].target)
#define HAS_MAJORITY(set, group) (COUNT((set) & (group)) >= 2)
/* R5. */
#define HAS_QUORUM(set, epoch) \
  (HAS_MAJORITY(set, maps[epoch].replicas) && \
   (maps[epoch].target == 0 || HAS_MAJORITY(set, maps[epoch].target) || \
    HAS_DEFECT(r5_ignore_target)))

#define IS_MEMBER(index) CONTAINS(MEMBERS(servers[index].epoch), index)
#define GET_VERSION(index) MAX(servers[index].content, servers[index].seal)
#define GET_DIGEST(index) (servers[index].seal * 16 + servers[index].content)

#include "server.pml"
#include "client.pml"
#include "monitor.pml"

init {
  byte index;
  atomic {
    clients[0].is_active = true;
    clients[0].has_lease = LEASES;
    clients[0].is_reconciled = true;
    run run_monitor();
    for (index : 0 .. SERVERS - 1) {
      run run_server(index)
    }
    for (index : 0 .. GENERATIONS - 1) {
      run run_client(index)
    }
    for (index : 0 .. GENERATIONS * UPDATES - 1) {
      run deliver_update(index / UPDATES, index % UPDATES + 1)
    }
  }
}
