#pragma once

#include "protocol/rpc/rpc_server.h"
#include "server/repair/scrubber.h"
#include "server/service/block_service.h"
#include "server/service/forwarding_service.h"
#include "server/service/listing_service.h"
#include "server/service/reconcile_service.h"
#include "server/service/repair_service.h"

namespace kobalt {

/// Everything that serves a server's replicas to clients and peers, and that repairs them.
class ReplicaServices {
 public:
  /// Registers the methods with `rpc_server`.
  ReplicaServices(const ReplicaContext& context, const RpcContext& rpc, RpcServer& rpc_server);

  [[nodiscard]] RepairScheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] Scrubber& get_scrubber() { return scrubber_; }

 private:
  void register_scrub_methods(RpcServer& rpc_server);

  DamageRepairer damage_repairer_;
  ChunkRepairer chunk_repairer_;
  QuarantineCatalog quarantine_;
  ContentChecker content_checker_;
  RepairScheduler scheduler_;
  Scrubber scrubber_;
  BlockService block_service_;
  ForwardingService forwarding_service_;
  ReconcileService reconcile_service_;
  ListingService listing_service_;
  RepairService repair_service_;
};

}  // namespace kobalt
