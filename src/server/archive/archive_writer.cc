#include "server/archive/archive_writer.h"

#include "protocol/messages/server_methods.h"
#include "server/archive/archive_layout.h"

namespace kobalt {

ArchiveWriter::ArchiveWriter(const ReplicaContext& context, RpcServer& rpc_server)
    : context_(context) {
  rpc_server.register_method(kAppendArchive, std::bind_front(&ArchiveWriter::append_content, this));
}

Result<Disk*> ArchiveWriter::admit_request(const proto::AppendArchiveRequest& request) {
  if (is_busy_ || context_.is_stopping || context_.assignment.get_disks().empty()) {
    return make_error(ErrorCode::kOverloaded, "the archive is being written, or no disk is up");
  }
  Disk& disk = find_archive_disk(context_.assignment.get_disks());
  const proto::ArchiveLocation& stored = disk.get_record().archive();
  if (request.sequence() < stored.sequence() || disk.get_record().has_commit()) {
    return make_error(ErrorCode::kStaleMonitors, "sequence={} is older than the archive's {}",
                      request.sequence(), stored.sequence());
  }
  if (request.offset_bytes() == 0) {
    log_ = Log{request.log_id(), disk.get_disk_id(), !stored.is_second_slot()};
  }
  if (!log_ || log_->disk_id != disk.get_disk_id() || log_->log_id != request.log_id() ||
      log_->size_bytes != request.offset_bytes() || request.content().empty() ||
      request.offset_bytes() % kArchivePieceBytes + request.content().size() > kArchivePieceBytes) {
    return make_error(ErrorCode::kConflict, "offset_bytes={} does not continue the archive",
                      request.offset_bytes());
  }
  return &disk;
}

void ArchiveWriter::append_content(const proto::AppendArchiveRequest& request,
                                   Responder responder) {
  const Result<Disk*> admitted = admit_request(request);
  if (!admitted) {
    responder.send_error(admitted.error());
    return;
  }
  Disk& disk = **admitted;
  is_busy_ = true;
  log_->size_bytes += request.content().size();
  proto::ArchiveLocation location;
  location.set_sequence(request.sequence());
  location.set_is_second_slot(log_->is_second_slot);
  location.set_size_bytes(log_->size_bytes);
  auto finish = context_.lifetime.guard(
      [this, responder = std::move(responder)](const Result<void>& result) mutable {
        finish_append(result, std::move(responder));
      });
  append_to_slot(
      disk.get_store(), log_->is_second_slot, request.offset_bytes(), request.content(),
      context_.lifetime.guard([&disk, location, is_complete = request.is_complete(),
                               finish = std::move(finish)](const Result<void>& result) mutable {
        if (!result || !is_complete || disk.get_record().has_commit()) {
          finish(result);
          return;
        }
        *disk.get_record().mutable_archive() = location;
        disk.save_record(std::move(finish));
      }));
}

void ArchiveWriter::finish_append(const Result<void>& result, Responder responder) {
  is_busy_ = false;
  if (result) {
    responder.send_reply(proto::Empty());
  } else {
    log_.reset();
    responder.send_error(result.error());
  }
}

}  // namespace kobalt
