#pragma once

#include <optional>
#include <string>

#include "protocol/messages/archive.pb.h"
#include "protocol/rpc/rpc_server.h"
#include "server/replica_context.h"

namespace kobalt {

/// Serves kAppendArchive, by which the monitors send their archive until the upgrade is finalized.
class ArchiveWriter {
 public:
  ArchiveWriter(const ReplicaContext& context, RpcServer& rpc_server);

 private:
  struct Log {
    std::uint64_t log_id;
    std::uint64_t disk_id;
    bool is_second_slot;
    std::uint64_t size_bytes = 0;
  };

  /// Returns the disk to write to.
  Result<Disk*> admit_request(const proto::AppendArchiveRequest& request);
  void append_content(const proto::AppendArchiveRequest& request, Responder responder);
  void finish_append(const Result<void>& result, Responder responder);

  const ReplicaContext& context_;
  std::optional<Log> log_;
  bool is_busy_ = false;
};

}  // namespace kobalt
