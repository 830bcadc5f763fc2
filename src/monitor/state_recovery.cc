#include "monitor/state_recovery.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/map_lookup.h"
#include "monitor/snapshots.h"
#include "placement/map_codec.h"
#include "protocol/layer_codec.h"

namespace kobalt {
namespace {

/// More than monitors issue in the time for which they can run without archiving.
constexpr std::uint32_t kCounterGap = 1 << 20;
constexpr std::uint32_t kPerVolumeGap = 1 << 12;
constexpr std::size_t kMaxListedServers = 20;

/// Makes a volume safe to use although some of its attachments and snapshots may be unknown.
void assume_unarchived_changes(proto::VolumeRecord& volume, std::uint64_t revision) {
  LayerSet layers = decode_layer_set(volume.layers());
  layers.add_range({layers.get_top(), layers.get_top() + kPerVolumeGap});
  *volume.mutable_layers() = encode_layer_set(layers);
  update_layer_map(volume, revision);
  volume.set_settings_revision(volume.settings_revision() + kPerVolumeGap);
  volume.set_is_clean(false);
  volume.set_has_fenced_lease(true);
}

}  // namespace

proto::OfferArchiveReply StateRecovery::handle_offer(proto::OfferArchiveRequest request) {
  Offer& offer = offers_[request.server_id()];
  std::string& content = offer.received_content;
  const std::uint64_t sequence = request.known_state().archive_sequence();
  if (request.offset_bytes() == content.size() &&
      sequence == offer.request.known_state().archive_sequence()) {
    content += request.content();
  } else {
    content.clear();
  }
  request.clear_content();
  offer.request = std::move(request);

  proto::OfferArchiveReply reply;
  if (sequence <= (archive_ ? archive_->get_sequence() : 0)) {
    content = {};
  } else if (content.size() < offer.request.size_bytes()) {
    reply.set_next_offset_bytes(content.size());
  } else if (Result<ClusterState> state = ClusterState::load_log(std::exchange(content, {}))) {
    archive_ = std::move(*state);
  }
  return reply;
}

proto::RecoverClusterReply StateRecovery::check_request(const proto::RecoverClusterRequest& request,
                                                        std::uint64_t outage_token) const {
  proto::RecoverClusterReply reply;
  if (!archive_) {
    reply.set_refusal_reason("no server has sent its copy of the state; start the servers");
    return reply;
  }
  if (!request.has_outage_token() || request.outage_token() != outage_token) {
    reply.set_refusal_reason(describe_uncertainty());
    reply.set_outage_token(outage_token);
  }
  reply.set_was_recovered(reply.refusal_reason().empty());
  reply.set_volume_count(archive_->get_volume_ids().size());
  return reply;
}

std::string StateRecovery::describe_uncertainty() const {
  std::vector<ServerId> silent_ids;
  for (const auto& [server_id, entry] : archive_->get_map().servers) {
    if (!offers_.contains(server_id) && !archive_->get_servers().at(server_id).is_replaced() &&
        silent_ids.size() < kMaxListedServers) {
      silent_ids.push_back(server_id);
    }
  }
  if (!silent_ids.empty()) {
    return fmt::format("servers {} have not reported, and may hold a later copy",
                       fmt::join(silent_ids, ", "));
  }
  for (const auto& [server_id, offer] : offers_) {
    const proto::KnownState& known = offer.request.known_state();
    if (archive_->is_behind(known)) {
      return fmt::format("server {} knows a later state (epoch={}) than the best copy (epoch={})",
                         server_id, known.epoch(), archive_->get_map().epoch);
    }
  }
  return {};
}

proto::StateChange StateRecovery::build_snapshot() const {
  proto::StateChange snapshot = archive_->build_snapshot();
  ClusterMap map = archive_->get_map();
  std::uint64_t revision = archive_->get_generation_revision();
  for (const auto& [server_id, offer] : offers_) {
    const proto::KnownState& known = offer.request.known_state();
    map.epoch = std::max(map.epoch, known.epoch());
    revision = std::max(revision, known.generation_revision());
    snapshot.set_sequence(std::max(snapshot.sequence(), known.archive_sequence()));
  }
  map.epoch += kCounterGap;
  revision += kCounterGap;
  snapshot.set_sequence(snapshot.sequence() + kCounterGap);
  adopt_incarnations(map, snapshot);
  snapshot.set_map(encode_map(map));

  const bool may_be_outdated = !describe_uncertainty().empty();
  for (proto::VolumeRecord& volume : *snapshot.mutable_volumes()) {
    volume.set_min_next_generation(std::max(volume.generation(), volume.min_next_generation()) +
                                   kPerVolumeGap);
    volume.set_command_sequence(snapshot.sequence());
    if (may_be_outdated) {
      assume_unarchived_changes(volume, ++revision);
    }
  }
  // Ids and revisions continue from the highest in the catalog.
  proto::GenerationEntry& tombstone = *snapshot.add_tombstones();
  tombstone.set_volume_id(archive_->get_last_volume_id() + kCounterGap);
  tombstone.set_is_deleted(true);
  tombstone.set_revision(++revision);
  return snapshot;
}

void StateRecovery::adopt_incarnations(ClusterMap& map, proto::StateChange& snapshot) const {
  for (proto::ServerRecord& record : *snapshot.mutable_servers()) {
    // The server may have started again, unknown to the archive.
    record.set_is_stopped_cleanly(false);
    const Offer* offer = find_value(offers_, record.server_id());
    const auto entry = map.servers.find(static_cast<ServerId>(record.server_id()));
    if (offer != nullptr && entry != map.servers.end() &&
        offer->request.incarnation() > entry->second.incarnation) {
      entry->second.incarnation = offer->request.incarnation();
      *record.mutable_disks() = offer->request.disks();
    }
  }
}

}  // namespace kobalt
