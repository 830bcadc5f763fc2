#pragma once

#include "protocol/rpc/rpc_server.h"
#include "server/repair/content_checker.h"

namespace kobalt {

void send_fragment(Responder& responder, const ChunkFragment& fragment);

/// The source's side of repair: answers the requests of repair_methods.h.
class RepairService {
 public:
  RepairService(const ReplicaContext& context, ContentChecker& content_checker,
                DamageRepairer& damage_repairer, RpcServer& rpc_server);

 private:
  void get_partition_digests(const proto::GetPartitionDigestsRequest& request, Responder responder);
  void compare_partition(const proto::ComparePartitionRequest& request, Responder responder);
  /// Adds one page to `reply` and sends it, or all pages for a sender that does not request one.
  void list_differing_chunks(const proto::ComparePartitionRequest& request,
                             const ChunkKey& first_key, proto::ComparePartitionReply reply,
                             Responder responder);
  void compare_chunk(const proto::CompareChunkRequest& request, Responder responder);
  void inspect_chunk(const proto::InspectChunkRequest& request, Responder responder);
  void fetch_blocks(const proto::FetchBlocksRequest& request, Responder responder);
  void read_blocks(const proto::FetchBlocksRequest& request, Responder responder);
  void hash_blocks(const proto::HashBlocksRequest& request, Responder responder);

  [[nodiscard]] proto::CopyState get_copy_state(PartitionId partition_id) const;
  /// Whether a member that may lack an acknowledged write waits for one that has lost its copy.
  [[nodiscard]] bool is_lost_copy_awaited(PartitionId partition_id) const;
  template <typename Request>
  [[nodiscard]] Result<DiskStore*> admit_chunk_request(const Request& request) const;

  const ReplicaContext& context_;
  ContentChecker& content_checker_;
  DamageRepairer& damage_repairer_;
};

}  // namespace kobalt
