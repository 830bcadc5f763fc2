#pragma once

#include "protocol/messages/chunk_listing_methods.h"
#include "protocol/messages/server_methods.h"
#include "protocol/rpc/rpc_server.h"
#include "server/repair/chunk_repairer.h"

namespace kobalt {

/// Answers the requests with which a client reconciles a chunk (rule R6): digests, merges and
/// seals.
class ReconcileService {
 public:
  ReconcileService(const ReplicaContext& context, ChunkRepairer& repairer, RpcServer& rpc_server);

 private:
  void get_chunk_digests(const proto::GetChunkDigestsRequest& request, Responder responder);
  void merge_chunk(const proto::MergeChunkRequest& request, Responder responder);
  void send_merged_digest(const proto::MergeChunkRequest& request, Responder responder);
  void seal_chunk(const proto::SealChunkRequest& request, Responder responder);
  void seal_chunks(const proto::SealChunksRequest& request, Responder responder);
  void store_seals(const proto::SealChunksRequest& request,
                   const std::vector<ChunkSummary>& summaries, Responder responder);

  /// Stores the seal if the copy votes and has `expected_digest`, and `caller` may seal it.
  void store_seal(const Caller& caller, const proto::ClientHeader& header, ChunkIndex chunk_index,
                  std::uint64_t sequence, Digest expected_digest, Callback<DiskPosition> callback);

  /// Like admit_client_request, but also fails with kRecovering.
  Result<PartitionId> admit_vote(const proto::ClientHeader& header, ChunkIndex chunk_index);

  const ReplicaContext& context_;
  ChunkRepairer& repairer_;
};

}  // namespace kobalt
