#include "monitor/catalog/volume_watches.h"

#include "base/map_lookup.h"
#include "monitor/catalog/sharing.h"
#include "monitor/catalog/volume_record.h"

namespace kobalt {
namespace {

/// Bounds how late a standby learns that the holder's lease has expired, which commits nothing.
constexpr Duration kWatchTimeout = std::chrono::milliseconds(250);
/// Every commit examines every watch.
constexpr std::size_t kMaxWatchCount = 4096;

}  // namespace

void VolumeWatches::add_watch(const proto::VolumeInfo& known, Responder responder) {
  if (watches_.size() == kMaxWatchCount) {
    responder.send_error({ErrorCode::kOverloaded, "too many volumes are migrating"});
    return;
  }
  const auto watch = watches_.emplace(watches_.end(), known, std::move(responder), loop_);
  if (has_changed(*watch)) {
    finish_watch(watch);
  } else {
    watch->timer.start(kWatchTimeout, [this, watch] { finish_watch(watch); });
  }
}

void VolumeWatches::handle_commit() {
  for (auto next = watches_.begin(); next != watches_.end();) {
    if (const auto watch = next++; has_changed(*watch)) {
      finish_watch(watch);
    }
  }
}

const proto::VolumeRecord* VolumeWatches::find_volume(const Watch& watch) const {
  return find_value(state_.get_volumes(), watch.volume_id);
}

bool VolumeWatches::has_changed(const Watch& watch) const {
  const proto::VolumeRecord* volume = find_volume(watch);
  return volume == nullptr || describe_volume(*volume).SerializeAsString() != watch.encoded_volume;
}

void VolumeWatches::finish_watch(std::list<Watch>::iterator watch) {
  if (const proto::VolumeRecord* volume = find_volume(*watch)) {
    proto::WatchVolumeReply reply;
    *reply.mutable_volume() = describe_volume(*volume);
    reply.set_can_take_over(leases_.is_holder_silent(*volume, loop_.get_time()));
    watch->responder.send_reply(reply);
  } else {
    watch->responder.send_error({ErrorCode::kNotFound, "the volume was deleted"});
  }
  watches_.erase(watch);
}

}  // namespace kobalt
