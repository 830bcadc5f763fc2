#include "server/service/replica_services.h"

#include "protocol/messages/retained_repair_methods.h"
#include "protocol/messages/scrub_methods.h"
#include "server/archive/deletion_log.h"
#include "server/service/abandoned_copy_service.h"
#include "server/service/space_service.h"

namespace kobalt {
namespace {

proto::ReadQuarantineReply encode_quarantine(bool has_absent_disk,
                                             const std::vector<QuarantinedBlock>& blocks) {
  proto::ReadQuarantineReply reply;
  reply.set_has_absent_disk(has_absent_disk);
  for (const QuarantinedBlock& block : blocks) {
    proto::QuarantinedBlock& encoded = *reply.add_blocks();
    encoded.set_copy_id(block.copy_id);
    encoded.set_volume_id(block.key.volume_id);
    encoded.set_offset_bytes(get_volume_offset(block.key, block.block_index));
    encoded.set_data(std::string(to_string_view(block.data.get_span())));
  }
  return reply;
}

}  // namespace

ReplicaServices::ReplicaServices(const ReplicaContext& context, const RpcContext& rpc,
                                 RpcServer& rpc_server)
    : damage_repairer_(context),
      chunk_repairer_(context, damage_repairer_),
      quarantine_(context),
      content_checker_(context, damage_repairer_, quarantine_),
      scheduler_(context),
      scrubber_(context, {content_checker_, damage_repairer_, quarantine_, scheduler_}),
      block_service_(context, chunk_repairer_, damage_repairer_, rpc_server),
      forwarding_service_(context, rpc, block_service_, rpc_server),
      reconcile_service_(context, chunk_repairer_, rpc_server),
      listing_service_(context, rpc_server),
      repair_service_(context, content_checker_, damage_repairer_, rpc_server) {
  register_scrub_methods(rpc_server);
  register_abandoned_copy_methods(context, rpc_server);
  register_space_methods(context, rpc_server);
  register_deletion_log_method(context, rpc_server);
}

void ReplicaServices::register_scrub_methods(RpcServer& rpc_server) {
  rpc_server.register_method(kReadQuarantine, [this](const auto& request, Responder responder) {
    quarantine_.read_blocks(
        request.first_copy_id(), kMaxQuarantinedBlocksPerReply,
        [encode = std::bind_front(encode_quarantine, quarantine_.has_absent_disk()),
         responder = std::move(responder)](const auto& blocks) mutable {
          responder.send_result(blocks.map(encode));
        });
  });
  rpc_server.register_method(kClearQuarantine, [this](const auto& request, Responder responder) {
    quarantine_.delete_blocks(
        {request.copy_ids().data(), static_cast<std::size_t>(request.copy_ids_size())},
        [responder = std::move(responder)](const auto& result) mutable {
          responder.send_result(result.map([] { return proto::Empty(); }));
        });
  });
  rpc_server.register_method(kOfferRetainedSources, [this](auto list, Responder responder) {
    damage_repairer_.set_retained_sources(std::move(list));
    responder.send_reply(proto::Empty());
  });
  rpc_server.register_method(kAcceptLostSlots, [this](const auto& request, Responder responder) {
    damage_repairer_.accept_loss({request.volume_id(), request.chunk_index()});
    responder.send_reply(proto::Empty());
  });
}

}  // namespace kobalt
