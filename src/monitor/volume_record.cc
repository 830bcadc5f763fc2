#include "monitor/volume_record.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/layers.h"

namespace kobalt {
namespace {

constexpr int kMaxRecentTokens = 16;
constexpr std::size_t kMaxHolderBytes = 255;

}  // namespace

std::string quote_text(const std::string& text) {
  return fmt::format("'{}'", absl::CHexEscape(text.substr(0, 2 * kMaxNameBytes)));
}

Result<void> validate_name(const std::string& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (name.empty() || name.size() > kMaxNameBytes || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the name {} is invalid: use 1 to {} ASCII letters, digits, '.', '_' and "
                      "'-', starting with a letter or a digit",
                      quote_text(name), kMaxNameBytes);
  }
  return {};
}

Result<void> validate_holder(const std::string& holder) {
  if (holder.empty() || holder.size() > kMaxHolderBytes ||
      std::ranges::any_of(holder, absl::ascii_iscntrl)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "holder {} is invalid: use 1 to {} bytes without control characters",
                      quote_text(holder), kMaxHolderBytes);
  }
  return {};
}

Result<proto::VolumeRecord> load_volume(const ChangeDraft& draft, const std::string& name) {
  if (const proto::VolumeRecord* volume = draft.find_volume(name)) {
    return *volume;
  }
  return make_error(ErrorCode::kNotFound, "volume {} does not exist; {}", quote_text(name),
                    is_snapshot_name(name) ? "give a volume's name, not a snapshot's"
                                           : "see `kobalt volume list`");
}

Result<void> check_detached(const proto::VolumeRecord& volume) {
  if (!volume.holder().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is attached to {}; detach it first", volume.name(),
                      volume.holder());
  }
  return {};
}

proto::VolumeInfo describe_volume(const proto::VolumeRecord& volume) {
  proto::VolumeInfo info;
  info.set_volume_id(volume.volume_id());
  info.set_name(volume.name());
  info.set_size_bytes(volume.size_bytes());
  info.set_generation(volume.generation());
  info.set_holder(volume.holder());
  info.set_is_attached(volume.is_attached());
  info.set_sharer(volume.sharer());
  info.set_is_turn_requested(volume.is_turn_requested());
  info.set_writer(volume.writer());
  info.set_exclusive_generation(volume.exclusive_generation());
  info.set_is_clean(volume.is_clean());
  info.set_settings_revision(volume.settings_revision());
  *info.mutable_layers() = volume.layers();
  if (volume.uses_origins()) {
    *info.mutable_origins() = volume.origins();
  }
  info.set_is_flattening(volume.is_flattening());
  info.set_has_pending_snapshot(std::ranges::any_of(
      volume.snapshots(), [](const auto& snapshot) { return !snapshot.info().is_ready(); }));
  info.set_snapshot_count(volume.snapshots_size());
  if (volume.has_limits()) {
    *info.mutable_limits() = volume.limits();
  }
  info.set_is_holder_behind(volume.is_attached() &&
                            volume.applied_revision() != volume.settings_revision());
  return info;
}

bool has_recent_token(const proto::VolumeRecord& volume, std::uint64_t request_token) {
  return std::ranges::count(volume.recent_tokens(), request_token) > 0;
}

void record_command(const ChangeDraft& draft, proto::VolumeRecord& volume,
                    std::uint64_t request_token) {
  volume.set_command_sequence(draft.get_next_sequence());
  if (request_token != 0) {
    auto& tokens = *volume.mutable_recent_tokens();
    tokens.Add(request_token);
    tokens.erase(tokens.begin(), tokens.end() - std::min(tokens.size(), kMaxRecentTokens));
  }
}

Result<void> check_not_superseded(const proto::VolumeRecord& volume, std::uint64_t known_sequence) {
  return check_not_superseded(fmt::format("volume '{}'", volume.name()), volume.command_sequence(),
                              known_sequence);
}

Result<proto::VolumeInfo> update_volume(ChangeDraft& draft, const std::string& name,
                                        std::uint64_t request_token, std::uint64_t known_sequence,
                                        VolumeEdit edit) {
  Result<proto::VolumeRecord> volume = load_volume(draft, name);
  if (!volume || has_recent_token(*volume, request_token)) {
    return volume.map(describe_volume);
  }
  const Result<void> result =
      check_not_superseded(*volume, known_sequence).and_then([&] { return edit(*volume); });
  return result.map([&] {
    record_command(draft, *volume, request_token);
    volume->set_settings_revision(volume->settings_revision() + 1);
    draft.put_volume(*volume);
    return describe_volume(*volume);
  });
}

}  // namespace kobalt
