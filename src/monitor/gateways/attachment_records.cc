#include "monitor/gateways/attachment_records.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <functional>
#include <set>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/catalog/export_sessions.h"
#include "monitor/catalog/volume_record.h"
#include "monitor/gateways/exports.h"
#include "monitor/state/access_grants.h"
#include "protocol/messages/access_methods.h"
#include "protocol/messages/export_address.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

constexpr int kMaxPageRecordCount = 500;
constexpr std::size_t kMaxGrantedVolumeCount = 8;
constexpr std::size_t kMaxRecordBytes = 2048;

using RecordFilter = absl::FunctionRef<bool(const proto::AttachmentRecord&)>;

/// Returns the end of `snapshots` if none has `snapshot_id`.
auto find_snapshot(auto& snapshots, std::uint32_t snapshot_id) {
  return std::find_if(snapshots.begin(), snapshots.end(), [&](const auto& snapshot) {
    return !snapshot.is_hidden() && get_top_layer(snapshot.layers()) + 1 == snapshot_id;
  });
}

/// Loads the volume of `attachment` into `volume`, and returns the snapshot within it.
Result<proto::SnapshotRecord*> load_snapshot(const ChangeDraft& draft,
                                             const proto::AttachmentRecord& attachment,
                                             proto::VolumeRecord& volume) {
  if (const proto::VolumeRecord* found = draft.find_volume(attachment.volume_id())) {
    volume = *found;
    auto& snapshots = *volume.mutable_snapshots();
    if (const auto snapshot = find_snapshot(snapshots, attachment.snapshot_id());
        snapshot != snapshots.end()) {
      return &*snapshot;
    }
  }
  return make_error(ErrorCode::kNotFound, "snapshot {} was deleted", quote_text(attachment.name()));
}

/// Returns whether `is_erased` has selected a record.
bool erase_records(proto::SnapshotRecord& snapshot, RecordFilter is_erased) {
  auto& records = *snapshot.mutable_attachments();
  const int record_count = records.size();
  records.erase(std::remove_if(records.begin(), records.end(), is_erased), records.end());
  return records.size() < record_count;
}

/// Erases the selected records of the snapshot of `attachment`. Returns whether there was one.
Result<bool> end_attachments(ChangeDraft& draft, const proto::AttachmentRecord& attachment,
                             std::uint64_t known_sequence, RecordFilter is_ended) {
  proto::VolumeRecord volume;
  const Result<proto::SnapshotRecord*> snapshot = load_snapshot(draft, attachment, volume);
  std::uint64_t commit_sequence = 0;
  if (!snapshot || !erase_records(**snapshot, [&](const proto::AttachmentRecord& record) {
        const bool is_selected = is_ended(record);
        commit_sequence = std::max(commit_sequence, is_selected ? record.commit_sequence() : 0);
        return is_selected;
      })) {
    return false;
  }
  return check_not_superseded("the attachment", commit_sequence, known_sequence).map([&] {
    (*snapshot)->set_detach_sequence(draft.get_next_sequence());
    draft.put_volume(volume);
    return true;
  });
}

/// Appends the gateway's records of the target of `key`.
void add_records(const ClusterState& state, const std::string& gateway_name,
                 const AttachmentIndex::Key& key, proto::AttachmentList& list) {
  const proto::VolumeRecord& volume = state.get_volumes().at(key.volume_id);
  if (key.snapshot_id == 0) {
    proto::AttachmentRecord& record = *list.add_attachments();
    record.set_volume_id(key.volume_id);
    record.set_name(volume.name());
    *record.mutable_export_record() = *find_export_session(volume, gateway_name);
    return;
  }
  for (const auto& record : find_snapshot(volume.snapshots(), key.snapshot_id)->attachments()) {
    if (const proto::GatewayIdentity& gateway = record.export_record().gateway();
        gateway.name() == gateway_name && gateway.lock_id() == key.lock_id) {
      *list.add_attachments() = record;
    }
  }
}

/// Returns the record that a gateway resumes: its own, its predecessor's, or else the one that it
/// has saved before the upgrade was finalized.
Result<proto::AttachmentRecord> select_resumed_record(
    const proto::SnapshotRecord& snapshot, const GatewayTable& gateways,
    const proto::SnapshotAttachmentRequest& request) {
  const proto::AttachmentRecord& saved = request.attachment();
  const bool was_stored =
      saved.commit_sequence() != 0 && !is_mutated("attachment_resume_released_snapshot");
  Result<proto::AttachmentRecord> selected =
      make_error(ErrorCode::kFenced, "{} is not attached to {}", quote_text(saved.name()),
                 request.gateway().name());
  for (const proto::AttachmentRecord& record : snapshot.attachments()) {
    const proto::GatewayIdentity& recorded = record.export_record().gateway();
    if (recorded.name() != request.gateway().name()) {
      continue;
    }
    if (recorded.lock_id() == request.gateway().lock_id()) {
      return record;
    }
    if (!was_stored && !selected) {
      selected = check_successor(saved.name(), recorded, gateways, request.gateway(),
                                 request.is_duplicate())
                     .map([&] { return record; });
    }
  }
  return saved.has_export_record() && !was_stored ? saved : selected;
}

bool lacks_grant(const ClusterState& state, GatewayId gateway_id, const AttachmentIndex::Key& key) {
  return key.snapshot_id != 0 &&
         !has_grant(state.get_volumes().at(key.volume_id), gateway_id, key.snapshot_id);
}

Result<void> validate_request(const ChangeDraft& draft,
                              const proto::SnapshotAttachmentRequest& request) {
  const proto::AttachmentRecord& attachment = request.attachment();
  if (request.ByteSizeLong() > kMaxRecordBytes || !is_snapshot_name(attachment.name())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the attachment names no snapshot, or its record exceeds {} bytes",
                      kMaxRecordBytes);
  }
  const proto::VolumeRecord* volume = draft.find_volume(attachment.volume_id());
  if (!may_read_snapshot(draft.get_caller(), volume, attachment.snapshot_id())) {
    return make_error(ErrorCode::kNotFound, "no such snapshot is attached to this gateway");
  }
  return validate_holder(request.gateway().name());
}

}  // namespace

proto::AttachmentList list_attachments(const ClusterState& state,
                                       const proto::ListAttachmentsRequest& request) {
  const std::string& name = request.gateway().name();
  proto::AttachmentList list;
  std::pair last_ids(request.last_volume_id(), request.last_snapshot_id());
  const std::pair start_ids = last_ids;
  for (const AttachmentIndex::Key& key : state.get_catalog_totals().attachments.get_keys(name)) {
    const std::pair ids(key.volume_id, key.snapshot_id);
    if (ids > start_ids && (ids == last_ids || list.attachments_size() < kMaxPageRecordCount)) {
      add_records(state, name, key, list);
      last_ids = ids;
    }
  }
  return list;
}

bool has_ungranted_snapshot(const ClusterState& state, const std::string& gateway_name) {
  return std::ranges::any_of(
      state.get_catalog_totals().attachments.get_keys(gateway_name),
      std::bind_front(lacks_grant, std::cref(state), compute_gateway_id(gateway_name)));
}

void grant_attached_snapshots(ChangeDraft& draft, const std::string& gateway_name) {
  const ClusterState& state = draft.get_state();
  const GatewayId gateway_id = compute_gateway_id(gateway_name);
  std::set<VolumeId> volume_ids;
  for (const auto& key : state.get_catalog_totals().attachments.get_keys(gateway_name)) {
    if (volume_ids.size() < kMaxGrantedVolumeCount && lacks_grant(state, gateway_id, key) &&
        draft.find_volume(key.volume_id) != nullptr) {
      volume_ids.insert(key.volume_id);
    }
  }
  for (const VolumeId volume_id : volume_ids) {
    proto::VolumeRecord volume = *draft.find_volume(volume_id);
    for (const proto::SnapshotRecord& snapshot : volume.snapshots()) {
      for (const proto::AttachmentRecord& record : snapshot.attachments()) {
        if (record.export_record().gateway().name() == gateway_name &&
            !has_grant(volume, gateway_id, record.snapshot_id())) {
          proto::AccessGrant& grant = *volume.add_grants();
          grant.set_gateway_id(gateway_id);
          grant.set_snapshot_id(record.snapshot_id());
          grant.set_attached_name(record.name());
          grant.set_attach_sequence(record.attach_sequence());
        }
      }
    }
    draft.put_volume(std::move(volume));
  }
}

void erase_granted_records(const ChangeDraft& draft, proto::VolumeRecord& volume,
                           const proto::AccessGrant& grant) {
  auto& snapshots = *volume.mutable_snapshots();
  const auto snapshot = find_snapshot(snapshots, grant.snapshot_id());
  const auto is_covered = [&](const proto::AttachmentRecord& record) {
    return compute_gateway_id(record.export_record().gateway().name()) == grant.gateway_id();
  };
  if (snapshot != snapshots.end() && erase_records(*snapshot, is_covered)) {
    snapshot->set_detach_sequence(draft.get_next_sequence());
  }
}

std::uint64_t compute_attachment_digest(const ClusterState& state,
                                        const proto::GatewayIdentity& gateway) {
  std::uint64_t digest = 0;
  for (const auto& key : state.get_catalog_totals().attachments.get_keys(gateway.name())) {
    if (key.lock_id == gateway.lock_id()) {
      digest += hash_attachment(key.volume_id, key.snapshot_id);
    }
  }
  return digest;
}

Result<proto::AttachmentRecord> open_snapshot_export(
    ChangeDraft& draft, const GatewayTable& gateways,
    const proto::SnapshotAttachmentRequest& request) {
  proto::VolumeRecord volume;
  const Result<proto::SnapshotRecord*> snapshot = validate_request(draft, request).and_then([&] {
    return load_snapshot(draft, request.attachment(), volume);
  });
  Result<proto::AttachmentRecord> record = snapshot.and_then([&](const auto* loaded) {
    return request.is_resumed() ? select_resumed_record(*loaded, gateways, request)
                                : request.attachment();
  });
  const proto::GatewayIdentity& sender = request.gateway();
  if (!record || (request.is_resumed() && record->commit_sequence() != 0 &&
                  record->export_record().gateway().lock_id() == sender.lock_id())) {
    return record;
  }
  if (const Result<void> validity = check_not_superseded(
          "the snapshot", (*snapshot)->detach_sequence(), request.known_sequence());
      !validity) {
    return forward_error(validity);
  }
  erase_records(**snapshot, [&](const proto::AttachmentRecord& other) {
    const proto::GatewayIdentity& recorded = other.export_record().gateway();
    return recorded.name() == sender.name() &&
           (recorded.lock_id() == sender.lock_id() ||
            draft.get_caller().role == PeerRole::kGateway ||
            gateways.get_liveness(recorded) == GatewayTable::Liveness::kSilent);
  });
  *record->mutable_export_record()->mutable_gateway() = sender;
  record->set_commit_sequence(draft.get_next_sequence());
  *(*snapshot)->add_attachments() = *record;
  draft.put_volume(std::move(volume));
  return record;
}

Result<proto::Empty> close_snapshot_export(ChangeDraft& draft, const GatewayTable& gateways,
                                           const proto::SnapshotAttachmentRequest& request) {
  const auto is_ended = [&](const proto::AttachmentRecord& record) {
    const proto::GatewayIdentity& recorded = record.export_record().gateway();
    return recorded.name() == request.gateway().name() &&
           (recorded.lock_id() == request.gateway().lock_id() ||
            gateways.get_liveness(recorded) == GatewayTable::Liveness::kSilent);
  };
  return end_attachments(draft, request.attachment(), request.known_sequence(), is_ended)
      .map([](bool /*has_ended*/) { return proto::Empty(); });
}

Result<bool> release_snapshot_exports(ChangeDraft& draft,
                                      const proto::GatewayAccessRequest& request,
                                      const proto::VolumeInfo& snapshot) {
  const ClusterState& state = draft.get_state();
  proto::AttachmentList list;
  for (const auto& key : state.get_catalog_totals().attachments.get_keys(request.gateway_name())) {
    add_records(state, request.gateway_name(), key, list);
  }
  const auto is_ended = [&](const proto::AttachmentRecord& record) {
    return record.export_record().gateway().name() == request.gateway_name() &&
           !is_later_attachment(record.attach_sequence(), request.start_sequence()) &&
           (record.volume_id() == snapshot.volume_id()
                ? record.snapshot_id() == snapshot.snapshot_id()
                : record.name() == request.name() &&
                      state.get_volumes().at(record.volume_id()).has_trash());
  };
  bool has_ended = false;
  for (const proto::AttachmentRecord& record : list.attachments()) {
    const Result<bool> ended =
        is_ended(record) ? end_attachments(draft, record, request.known_sequence(), is_ended)
                         : false;
    if (!ended) {
      return forward_error(ended);
    }
    has_ended |= *ended;
  }
  return has_ended;
}

}  // namespace kobalt
