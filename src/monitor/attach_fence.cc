#include "monitor/attach_fence.h"

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/catalog/attachments.h"
#include "monitor/catalog/export_sessions.h"
#include "monitor/catalog/volume_record.h"

namespace kobalt {
namespace {

Result<void> check_fence(const ClusterMap& map, const proto::VolumeRecord& volume,
                         absl::FunctionRef<bool(ServerId)> is_unfenced) {
  absl::btree_set<ServerId> unfenced_ids;
  for (const auto& [server_id, entry] : map.servers) {
    if (is_unfenced(server_id)) {
      unfenced_ids.insert(server_id);
    }
  }
  const auto is_exposed = [&](const PartitionRow& row) {
    return row.has_quorum([&](ServerId server_id) { return unfenced_ids.contains(server_id); });
  };
  if (unfenced_ids.empty() || std::ranges::none_of(map.rows, is_exposed)) {
    return {};
  }
  for (ChunkIndex index = 0; std::uint64_t{index} * kChunkBytes < volume.size_bytes(); ++index) {
    const PartitionRow& row = map.rows[map.locate_chunk(volume.volume_id(), index)];
    if (is_exposed(row)) {
      std::vector<ServerId> server_ids;
      std::ranges::copy_if(row.get_members(), std::back_inserter(server_ids), is_unfenced);
      return make_error(
          ErrorCode::kUnavailable,
          "cannot fence the holder of volume '{}': servers {} do not answer, and could still "
          "acknowledge its writes. Bring one of them back. If the holder's machine is off, use "
          "`kobalt volume detach --force --machine-is-off` and attach without --force",
          volume.name(), fmt::join(server_ids, " and "));
    }
  }
  return {};
}

/// Checks the fence of every attachment that was taken from its holder.
Result<void> check_takeover_fence(Leader& leader, const proto::VolumeRecord& volume) {
  if (volume.is_clean() || is_mutated("r3_skip_takeover_fence")) {
    return {};
  }
  const std::uint64_t revision = get_takeover_revision(volume);
  return check_fence(leader.get_state().get_map(), volume, [&](ServerId server_id) {
    return leader.get_distributor().is_unfenced(server_id, revision);
  });
}

/// Returns whether no attach command has succeeded for the holder's export. A forced attach that
/// fails leaves this state, and the gateway then resumes the export by itself.
bool has_unclaimed_holder(const proto::VolumeRecord& volume) {
  const proto::ExportRecord* record = find_export_session(volume, volume.holder());
  return record != nullptr && record->is_unclaimed() && volume.standby().empty();
}

/// Refuses the attachment with which a gateway would serve an export that no command has claimed.
/// A gateway that has closed the export needs one only to detach.
Result<void> check_resumption_fenced(Leader& leader, const ChangeDraft& draft,
                                     const proto::AttachVolumeRequest& request) {
  const proto::VolumeRecord* volume = draft.find_volume(request.volume_id());
  if (volume == nullptr || volume->holder() != request.holder() || !has_unclaimed_holder(*volume) ||
      find_export_session(*volume, request.holder())->phase() == proto::PHASE_CLOSED ||
      is_repetition(volume->attach_token(), request.request_token())) {
    return {};
  }
  // The gateway asks again after its next watch. With kUnavailable, the request would be repeated
  // until its timeout, and delay a detach or a stop.
  return check_takeover_fence(leader, *volume).map_error([](const Error& error) {
    return Error{ErrorCode::kFailedPrecondition, error.message};
  });
}

}  // namespace

Result<void> check_fence_possible(Leader& leader, const ChangeDraft& draft,
                                  const proto::AttachVolumeRequest& request) {
  if (request.mode() == proto::ATTACH_HANDOVER) {
    return check_resumption_fenced(leader, draft, request);
  }
  const bool is_forced = request.mode() == proto::ATTACH_FORCE;
  if ((!is_forced && request.mode() != proto::ATTACH_EXCLUSIVE) ||
      is_snapshot_name(request.name()) || request.snapshot_id() != 0 ||
      !request.since_snapshot().empty()) {
    return {};
  }
  const Result<proto::VolumeRecord> volume =
      load_volume(draft, request.name(), request.volume_id());
  // The attach itself refuses an unverified volume, and names the remedy.
  if (!volume || volume->is_clean() || (!is_forced && !check_verified(*volume)) ||
      is_repetition(volume->attach_token(), request.request_token())) {
    return {};
  }
  if (!is_forced) {
    return volume->holder().empty() ? check_takeover_fence(leader, *volume) : Result<void>();
  }
  return check_fence(leader.get_state().get_map(), *volume, [&](ServerId server_id) {
    const ServerView& view = leader.get_tracker().get_view(server_id);
    return view.liveness == Liveness::kDown && !view.is_stopped;
  });
}

Result<void> check_join_fenced(Leader& leader, const ChangeDraft& draft,
                               const proto::SharingRequest& request) {
  const Result<proto::VolumeRecord> volume =
      load_volume(draft, request.name(), request.volume_id());
  return volume && (volume->holder().empty() || has_unclaimed_holder(*volume))
             ? check_takeover_fence(leader, *volume)
             : Result<void>();
}

Result<void> check_claim_fenced(Leader& leader, const ChangeDraft& draft,
                                const proto::OpenExportRequest& request) {
  const proto::VolumeRecord* volume = draft.find_volume(request.volume_id());
  // Only an attach command sets tcp_address. A gateway that resumes its export leaves it unset.
  const bool is_claim = volume != nullptr && request.settings().has_tcp_address() &&
                        volume->holder() == request.gateway().name() &&
                        has_unclaimed_holder(*volume);
  return is_claim ? check_takeover_fence(leader, *volume) : Result<void>();
}

void distribute_fence(Leader& leader, proto::AttachMode mode, proto::AttachVolumeReply reply,
                      Callback<proto::AttachVolumeReply> callback) {
  const proto::VolumeRecord* volume =
      find_value(leader.get_state().get_volumes(), reply.volume().volume_id());
  if (reply.was_clean() || volume == nullptr) {
    callback(std::move(reply));
    return;
  }
  // The previous holder may be alive, and should find itself fenced as soon as this one proceeds.
  const bool needs_round = mode == proto::ATTACH_FORCE || mode == proto::ATTACH_RESUME ||
                           reply.volume().has_pending_snapshot();
  Task finish = [&leader, mode, volume = *volume, reply = std::move(reply),
                 callback = std::move(callback)]() mutable {
    const ClusterMap& map = leader.get_state().get_map();
    const auto is_unfenced = [&](ServerId server_id) {
      return leader.get_distributor().is_unfenced(server_id, volume.revision());
    };
    reply.set_has_unfenced_server(
        leader.get_distributor().has_unfenced_server(get_takeover_revision(volume)));
    const Result<void> fence =
        mode == proto::ATTACH_FORCE ? check_fence(map, volume, is_unfenced) : Result<void>();
    callback(fence.map([&] { return std::move(reply); }).map_error([&](Error error) {
      error.message += fmt::format(
          ". The other servers refuse that holder already, and the volume now belongs to {}; "
          "repeat this command",
          volume.holder());
      return error;
    }));
  };
  needs_round ? leader.get_distributor().distribute_generations(std::move(finish)) : finish();
}

void confirm_fence(Leader& leader, proto::VolumeRecord volume, Callback<proto::Empty> callback) {
  leader.get_distributor().distribute_generations(
      [&leader, volume = std::move(volume), callback = std::move(callback)]() mutable {
        callback(check_takeover_fence(leader, volume).map([] { return proto::Empty(); }));
      });
}

}  // namespace kobalt
