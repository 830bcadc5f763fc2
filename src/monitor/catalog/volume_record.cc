#include "monitor/catalog/volume_record.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/layers.h"
#include "base/mutation.h"
#include "base/shell_word.h"
#include "monitor/catalog/export_sessions.h"
#include "monitor/catalog/origins.h"
#include "protocol/messages/import_methods.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxQuotedBytes = 256;
constexpr std::size_t kMaxHolderBytes = 255;

tl::unexpected<Error> make_trashed_error(const std::string& name) {
  return make_error(ErrorCode::kNotFound,
                    "volume '{0}' is in the trash; `kobalt volume restore {0}` brings it back",
                    name);
}

}  // namespace

std::string quote_text(const std::string& text) {
  return fmt::format("'{}'", absl::Utf8SafeCHexEscape(text.substr(0, kMaxQuotedBytes)));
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

Result<void> check_name_available(const ChangeDraft& draft, const std::string& name) {
  if (draft.find_volume(name) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists; choose another name",
                      name);
  }
  return validate_name(name);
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

Result<proto::VolumeRecord> load_volume(const ChangeDraft& draft, const std::string& name,
                                        VolumeId volume_id) {
  if (const proto::VolumeRecord* volume = volume_id == 0 || is_mutated("identity_select_by_name")
                                              ? draft.find_volume(name)
                                              : draft.find_volume(volume_id);
      volume != nullptr && !volume->trash().is_hidden()) {
    return volume->has_trash() ? Result<proto::VolumeRecord>(make_trashed_error(volume->name()))
                               : *volume;
  }
  const auto& trash = draft.get_state().get_trash();
  if (const auto trashed = trash.lower_bound({name, 0});
      volume_id == 0 && trashed != trash.end() && trashed->first == name && validate_name(name)) {
    return make_trashed_error(name);
  }
  if (volume_id != 0) {
    return make_error(ErrorCode::kNotFound, "volume {} with volume_id={} was deleted",
                      quote_text(name), volume_id);
  }
  return make_error(ErrorCode::kNotFound, "volume {} does not exist; {}", quote_text(name),
                    is_snapshot_name(name) ? "give a volume's name, not a snapshot's"
                                           : "see `kobalt volume list`");
}

Result<void> check_verified(const proto::VolumeRecord& volume) {
  if (is_unverified(volume)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{0}' is unverified, because a recovery may have lost changes of it; "
                      "see `kobalt status`, then run `kobalt volume accept {0}`",
                      volume.name());
  }
  return {};
}

Result<void> check_detached(const proto::VolumeRecord& volume) {
  if (!volume.holder().empty()) {
    return make_error(ErrorCode::kInUse, "volume '{}' is attached to {}; detach it first",
                      volume.name(), volume.holder());
  }
  return {};
}

Result<void> check_ungrouped(const proto::VolumeRecord& volume) {
  if (volume.has_snapshot_group()) {
    return make_error(ErrorCode::kUnavailable,
                      "volume '{}' is in a snapshot of several volumes, which has not finished",
                      volume.name());
  }
  return {};
}

Result<void> check_no_import_marker(const proto::VolumeRecord& volume) {
  if (std::ranges::none_of(volume.snapshots(), [](const proto::SnapshotRecord& snapshot) {
        return snapshot.info().name() == kImportMarker;
      })) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "an import into volume '{0}' is incomplete; if that has stopped, {2}`kobalt "
                    "snapshot rollback {0}@{1}` and `kobalt snapshot delete {0}@{1}` restore the "
                    "earlier content",
                    volume.name(), kImportMarker,
                    volume.holder().empty()
                        ? ""
                        : fmt::format("`kobalt volume detach {} --force --gateway {}`, ",
                                      volume.name(), quote_shell_word(volume.holder())));
}

Result<void> check_no_import(const proto::VolumeRecord& volume) {
  if (!volume.importer().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the import of volume '{0}' by {1} is incomplete; if that has stopped, run "
                      "{2}`kobalt volume delete {0}`, and repeat the import",
                      volume.name(), volume.importer(),
                      volume.holder().empty()
                          ? ""
                          : fmt::format("`kobalt volume detach {} --force --gateway {}` and ",
                                        volume.name(), quote_shell_word(volume.holder())));
  }
  if (volume.has_import_base()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "an import into volume '{0}' by {1} is incomplete; if that has stopped, "
        "`kobalt volume detach {0} --force --gateway {2}` restores the earlier content",
        volume.name(), volume.holder(), quote_shell_word(volume.holder()));
  }
  return check_no_import_marker(volume);
}

proto::VolumeInfo describe_volume(const proto::VolumeRecord& volume) {
  proto::VolumeInfo info;
  info.set_volume_id(volume.volume_id());
  info.set_name(volume.name());
  info.set_size_bytes(volume.size_bytes());
  info.set_generation(volume.generation());
  info.set_holder(volume.holder());
  info.set_is_attached(volume.is_attached());
  info.set_standby(volume.standby());
  info.set_is_handover_requested(volume.is_handover_requested());
  info.set_address(get_holder_address(volume));
  info.set_writer(volume.writer());
  info.set_writer_generation(volume.writer_generation());
  info.set_previous_writer_generation(volume.previous_writer_generation());
  info.set_exclusive_generation(volume.exclusive_generation());
  info.set_is_unverified(is_unverified(volume));
  info.set_is_clean(volume.is_clean());
  info.set_settings_revision(volume.settings_revision());
  *info.mutable_layers() = volume.layers();
  if (volume.uses_origins()) {
    *info.mutable_origins() = volume.origins();
  }
  info.set_is_flattening(volume.is_flattening());
  info.set_flatten_failure(volume.flatten_failure());
  info.set_has_pending_snapshot(volume.is_import_base_pending() ||
                                std::ranges::any_of(volume.snapshots(), [](const auto& snapshot) {
                                  return !snapshot.info().is_ready();
                                }));
  info.set_hidden_snapshot_count(
      std::ranges::count_if(volume.snapshots(), &proto::SnapshotRecord::is_hidden));
  info.set_snapshot_count(volume.snapshots_size() - info.hidden_snapshot_count());
  if (volume.has_limits()) {
    *info.mutable_limits() = volume.limits();
  }
  if (volume.has_trash()) {
    *info.mutable_trash() = volume.trash();
  }
  info.set_command_sequence(volume.command_sequence());
  info.set_group_attempt_id(volume.snapshot_group().attempt_id());
  info.set_is_holder_behind(volume.is_attached() &&
                            volume.applied_revision() != volume.settings_revision());
  return info;
}

proto::VolumeInfo describe_volume(const ChangeDraft& draft, const proto::VolumeRecord& volume) {
  proto::VolumeInfo info = describe_volume(volume);
  resolve_origin_names(draft, *info.mutable_origins());
  return info;
}

bool has_taken_effect(const ChangeDraft& draft, const proto::VolumeRecord& volume,
                      std::uint64_t request_token) {
  return draft.has_command(request_token) ||
         std::ranges::count(volume.recent_tokens(), request_token) > 0;
}

Result<void> check_within_journal(const ChangeDraft& draft, std::uint64_t known_sequence) {
  // Not kConflict, after which the sender would repeat the command with a new sequence.
  if (known_sequence < draft.get_state().get_commands().get_forgotten_sequence()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "over {} commands followed known_sequence={}, so this one may have taken "
                      "effect already; check the volume before repeating it",
                      CommandJournal::kCapacity, known_sequence);
  }
  return {};
}

Result<void> check_not_superseded(const ChangeDraft& draft, const proto::VolumeRecord& volume,
                                  std::uint64_t known_sequence) {
  return check_within_journal(draft, known_sequence).and_then([&] {
    return check_not_superseded(fmt::format("volume '{}'", volume.name()),
                                volume.command_sequence(), known_sequence);
  });
}

void record_command(ChangeDraft& draft, proto::VolumeRecord& volume, std::uint64_t request_token) {
  volume.set_command_sequence(draft.get_next_sequence());
  draft.add_command(request_token);
  volume.clear_recent_tokens();
  volume.clear_is_unchanged_since_acceptance();
}

Result<proto::VolumeInfo> update_volume(ChangeDraft& draft, const VolumeCommand& command,
                                        VolumeEdit edit) {
  Result<proto::VolumeRecord> volume = load_volume(draft, command.name, command.volume_id);
  if (!volume || has_taken_effect(draft, *volume, command.request_token)) {
    return volume.map([&](const auto& record) { return describe_volume(draft, record); });
  }
  const Result<void> result =
      check_not_superseded(draft, *volume, command.known_sequence).and_then([&] {
        return check_verified(*volume).and_then([&] { return edit(*volume); });
      });
  return result.map([&] {
    if (!command.action.empty()) {
      // Under the name from before the edit.
      draft.log_action({command.action, draft.find_volume(volume->volume_id())->name(),
                        command.detail, volume->volume_id()});
    }
    record_command(draft, *volume, command.request_token);
    volume->set_settings_revision(volume->settings_revision() + 1);
    proto::VolumeInfo info = describe_volume(draft, *volume);
    draft.put_volume(std::move(*volume));
    return info;
  });
}

}  // namespace kobalt
