#include "server/archive/archive_uploader.h"

#include <spdlog/spdlog.h>

#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/server_methods.h"
#include "server/archive/archive_layout.h"

namespace kobalt {
namespace {

constexpr Duration kOfferTimeout = std::chrono::seconds(2);

}  // namespace

void ArchiveUploader::offer_archive() {
  if (const DiskList open_disks = select_open_disks(disks_);
      !busy_timer_.is_pending() && !open_disks.empty()) {
    send_offer(build_offer(open_disks));
  }
}

proto::OfferArchiveRequest ArchiveUploader::build_offer(const DiskList& open_disks) const {
  proto::OfferArchiveRequest offer;
  offer.set_server_id(server_id_);
  *offer.mutable_known_state() = get_known_state(view_, open_disks);
  *offer.mutable_report() = build_commit_report(server_id_, view_, open_disks);
  offer.set_size_bytes(find_archive_disk(open_disks).get_record().archive().size_bytes());
  const proto::Registration registration = derive_registration(open_disks);
  offer.set_incarnation(registration.incarnation());
  *offer.mutable_disks() = registration.disks();
  const std::vector<proto::GenerationEntry> deletions = view_.list_recent_deletions();
  offer.mutable_deletions()->Add(deletions.begin(), deletions.end());
  for (const Disk* disk : open_disks) {
    offer.mutable_deletions()->MergeFrom(disk->get_record().deletions());
  }
  return offer;
}

void ArchiveUploader::send_offer(const proto::OfferArchiveRequest& request) {
  busy_timer_.start(kOfferTimeout, [] {});
  monitors_.call_method(kOfferArchive, request, kOfferTimeout,
                        [this](const Result<proto::OfferArchiveReply>& reply) {
                          if (reply && reply->has_next_offset_bytes()) {
                            read_piece(reply->next_offset_bytes());
                          }
                        });
}

void ArchiveUploader::read_piece(std::uint64_t offset_bytes) {
  const DiskList open_disks = select_open_disks(disks_);
  if (open_disks.empty()) {
    return;
  }
  const Disk& disk = find_archive_disk(open_disks);
  const proto::ArchiveLocation& location = disk.get_record().archive();
  if (offset_bytes >= location.size_bytes() || offset_bytes % kArchivePieceBytes != 0) {
    return;
  }
  proto::OfferArchiveRequest offer = build_offer(open_disks);
  offer.set_offset_bytes(offset_bytes);
  read_slot_piece(
      disk.get_store(), get_archive_slot(location.is_second_slot()), offset_bytes,
      location.size_bytes(), [this, offer = std::move(offer)](Result<std::string> piece) mutable {
        if (piece) {
          offer.set_content(std::move(*piece));
        } else {
          spdlog::error("the archive is unreadable at offset_bytes={}", offer.offset_bytes());
          offer.set_is_unreadable(true);
        }
        send_offer(offer);
      });
}

}  // namespace kobalt
