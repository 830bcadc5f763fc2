#include "server/service/admission.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "base/mutation.h"
#include "protocol/messages/founding_id.h"

namespace kobalt {
namespace {

/// Clients of release 0.2.0 send no founding id, and neither do those of a cluster that still has
/// its formats, whose id is 0. A cluster that was founded later has random volume ids, so a request
/// for a volume that it has attached is its own.
std::optional<std::uint64_t> infer_founding_id(const ClusterView& view,
                                               std::optional<std::uint64_t> founding_id,
                                               VolumeId volume_id) {
  const bool is_foreign = !founding_id && view.get_version() >= ClusterVersion::kVersion4 &&
                          view.get_issued_generation(volume_id) == 0 &&
                          !view.is_deleted(volume_id) &&
                          !is_mutated("founding_server_admits_request_without_id");
  return is_foreign ? 0 : founding_id;
}

/// Checks that the request is meant for this server, and installs its epoch if that is staged.
/// Otherwise the server asks for the epoch, above all the peers that `list_holders` returns. Fails
/// with kFenced for a later founding, and otherwise with kUnavailable.
Result<void> prepare_request(const ReplicaContext& context, std::uint32_t destination_id,
                             std::optional<std::uint64_t> founding_id, Epoch epoch,
                             absl::FunctionRef<MemberList()> list_holders) {
  if (const auto own_id = context.view.get_founding_id();
      founding_id && founding_id != own_id && !is_mutated("founding_server_admits_any_request")) {
    return make_error(founding_id > own_id ? ErrorCode::kFenced : ErrorCode::kUnavailable,
                      "the request has founding_id={}, and server {} has founding_id={}",
                      *founding_id, context.options.server_id, own_id.value_or(0));
  }
  if (epoch > context.view.get_epoch()) {
    context.peers.fetch_epoch(epoch, list_holders());
  }
  if (context.is_stopping || destination_id != context.options.server_id) {
    return make_error(ErrorCode::kUnavailable, "server {} is not serving at {}", destination_id,
                      context.options.address);
  }
  return {};
}

Result<void> check_epoch(const ReplicaContext& context, Epoch epoch) {
  const Epoch own_epoch = context.view.get_epoch();
  if (epoch == own_epoch) {
    return {};
  }
  return make_error(epoch < own_epoch ? ErrorCode::kStaleSenderEpoch : ErrorCode::kStaleServerEpoch,
                    "request_epoch={} does not match server_epoch={}", epoch, own_epoch);
}

/// Whether the server may have been replaced in the partition, and has nobody to learn that from.
bool is_row_in_doubt(const ReplicaContext& context, PartitionId partition_id) {
  if (!context.peers.may_be_replaced() || is_mutated("r2_isolated_server_stores_writes")) {
    return false;
  }
  return std::ranges::all_of(context.get_row(partition_id).get_members(), [&](ServerId member_id) {
    return member_id == context.options.server_id || context.peers.is_unreachable(member_id);
  });
}

tl::unexpected<Error> make_membership_error(std::uint32_t server_id, PartitionId partition_id) {
  return make_error(ErrorCode::kInvalidArgument, "server {} is not a member of partition_id={}",
                    server_id, partition_id);
}

tl::unexpected<Error> make_unconfirmed_error(PartitionId partition_id) {
  return make_error(ErrorCode::kRecovering, "the row of partition_id={} is not confirmed",
                    partition_id);
}

}  // namespace

Result<PartitionId> admit_client_request(const ReplicaContext& context,
                                         const BlockRequestHeader& header, Access access) {
  const PartitionId partition_id = context.locate_chunk(header.key);
  const auto list_members = [&] { return context.get_row(partition_id).get_members(); };
  if (Result<void> prepared =
          prepare_request(context, header.server_id,
                          infer_founding_id(context.view, header.founding_id, header.key.volume_id),
                          header.epoch, list_members);
      !prepared) {
    return forward_error(prepared);
  }
  const bool is_older_epoch_allowed =
      header.epoch < context.view.get_epoch() &&
      ((access == Access::kBlockRead && context.is_unchanged_since(partition_id, header.epoch)) ||
       is_mutated("r2_accept_older_epoch"));
  if (!is_older_epoch_allowed) {
    if (Result<void> checked = check_epoch(context, header.epoch); !checked) {
      return forward_error(checked);
    }
  }
  if (!context.partitions.is_member(partition_id)) {
    return make_membership_error(header.server_id, partition_id);
  }
  if (access == Access::kOther && is_row_in_doubt(context, partition_id)) {
    return make_error(
        ErrorCode::kRecovering,
        "server {} reaches neither the monitors nor another member of partition_id={}",
        header.server_id, partition_id);
  }
  const Result<void> admitted =
      access != Access::kOther && header.generation == 0
          ? context.view.admit_snapshot_read(header.key.volume_id, header.layers)
          : context.view.admit_generation(header.key.volume_id, header.generation);
  if (admitted && !context.partitions.may_serve_clients(partition_id)) {
    return make_unconfirmed_error(partition_id);
  }
  return admitted.map([&] { return partition_id; });
}

Result<void> admit_volume_request(const ReplicaContext& context, const proto::ClientHeader& header,
                                  const LayerSet& snapshot_layers) {
  return prepare_request(
             context, header.server_id(),
             infer_founding_id(context.view, find_founding_id(header), header.volume_id()),
             header.epoch(), [] { return MemberList(); })
      .and_then([&] { return check_epoch(context, header.epoch()); })
      .and_then([&] {
        return header.generation() == 0
                   ? context.view.admit_snapshot_read(header.volume_id(), snapshot_layers)
                   : context.view.admit_generation(header.volume_id(), header.generation());
      })
      .and_then([&] { return context.view.admit_process(header); });
}

Result<void> admit_peer_request(const ReplicaContext& context, const proto::PeerHeader& header,
                                PartitionId partition_id, Access access) {
  const auto sender_id = static_cast<ServerId>(header.sender_id());
  return prepare_request(context, header.server_id(), header.founding_id(), header.epoch(),
                         [&] { return MemberList{sender_id}; })
      // To a peer, kFenced would mean that a volume was deleted.
      .map_error(
          [](Error error) { return Error{ErrorCode::kUnavailable, std::move(error.message)}; })
      .and_then([&] {
        const bool is_older_epoch_allowed =
            (access == Access::kBlockRead && header.epoch() < context.view.get_epoch() &&
             context.is_unchanged_since(partition_id, header.epoch())) ||
            is_mutated("r2_repair_ignores_epoch");
        return is_older_epoch_allowed ? Result<void>() : check_epoch(context, header.epoch());
      })
      .and_then([&]() -> Result<void> {
        if (!context.partitions.is_member(partition_id)) {
          return make_membership_error(header.server_id(), partition_id);
        }
        if (!context.get_row(partition_id).has_member(sender_id)) {
          return make_membership_error(sender_id, partition_id);
        }
        if (context.get_row(partition_id).is_unconfirmed()) {
          return make_unconfirmed_error(partition_id);
        }
        return {};
      });
}

}  // namespace kobalt
