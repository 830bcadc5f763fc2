#include "admin/damage.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <span>

#include "admin/audit_log.h"
#include "admin/polling.h"
#include "admin/trash.h"
#include "admin/volumes.h"
#include "base/content_hash.h"
#include "config/text_file.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/scrub_methods.h"

namespace kobalt {
namespace {

constexpr Duration kServerTimeout = std::chrono::seconds(60);

template <typename Request, typename Reply>
Result<Reply> call_server(Session& session, const proto::ServerStatus& server,
                          Method<Request, Reply> method, const Request& request) {
  RpcChannel channel(session.get_rpc_context(), server.address());
  return session.get_loop().wait_for_result<Reply>([&](Callback<Reply> callback) {
    channel.call_method(method, request, kServerTimeout, std::move(callback));
  });
}

/// Calls `visitor` for each server, until it fails.
Result<void> visit_servers(Session& session,
                           absl::FunctionRef<Result<void>(const proto::ServerStatus&)> visitor) {
  return session.call_monitor(kListServers, {}).and_then([&](const auto& reply) {
    Result<void> result;
    for (const proto::ServerStatus& server : reply.servers()) {
      result = result ? visitor(server) : result;
    }
    return result;
  });
}

bool awaits_accepted_loss(proto::BlockFinding::Kind kind) {
  return kind == proto::BlockFinding::INDEX_LOST || kind == proto::BlockFinding::UNDECIDED_WRITE;
}

Result<std::vector<proto::BlockFinding>> list_waiting_ranges(Session& session, VolumeId volume_id) {
  return list_findings(session).map([&](const FindingList& findings) {
    std::vector<proto::BlockFinding> ranges;
    std::ranges::copy_if(findings, std::back_inserter(ranges), [&](const auto& finding) {
      return awaits_accepted_loss(finding.kind()) && finding.volume_id() == volume_id;
    });
    return ranges;
  });
}

/// `name` is that of a finding, which may be a trashed or hidden volume's, or else of a volume.
Result<VolumeId> find_damaged_volume(Session& session, const std::string& name) {
  return list_findings(session).and_then([&](const FindingList& findings) -> Result<VolumeId> {
    const auto finding = std::ranges::find_if(findings, [&](const proto::BlockFinding& candidate) {
      return awaits_accepted_loss(candidate.kind()) && candidate.volume_name() == name;
    });
    if (finding != findings.end()) {
      return finding->volume_id();
    }
    return session.fetch_volume(name).map([](const auto& volume) { return volume.volume_id(); });
  });
}

Result<void> send_acceptance(Session& session, const proto::BlockFinding& finding) {
  proto::AcceptLostSlotsRequest request;
  request.set_volume_id(finding.volume_id());
  request.set_chunk_index(finding.offset_bytes() / kChunkBytes);
  return visit_servers(session, [&](const proto::ServerStatus& server) {
    return std::ranges::count(finding.server_ids(), server.server_id()) == 0
               ? Result<void>()
               : call_server(session, server, kAcceptLostSlots, request).map(kIgnoreReply);
  });
}

/// The file of one quarantined block. `path` is empty if the block is damaged.
struct BlockFile {
  const proto::QuarantinedBlock& block;
  std::filesystem::path path;
};

/// Reads the quarantines of all servers, one page at a time.
class QuarantineReader {
 public:
  using Visitor =
      absl::FunctionRef<Result<void>(const proto::ServerStatus&, std::span<const BlockFile>)>;

  QuarantineReader(Session& session, std::filesystem::path directory)
      : session_(session), directory_(std::move(directory)) {}

  /// Fails after the last page if a server or a disk could not be read.
  Result<void> visit_pages(Visitor visitor) {
    const auto add_name = [this](const proto::VolumeInfo& volume) {
      volume_names_[volume.volume_id()] = volume.name() + (volume.has_trash() ? ".trashed" : "");
    };
    return visit_volumes(session_, add_name)
        .and_then([&] { return visit_trash(session_, add_name); })
        .and_then([&] {
          return visit_servers(session_,
                               [&](const auto& server) { return read_server(server, visitor); });
        })
        .and_then([this]() -> Result<void> {
          if (omissions_.empty()) {
            return {};
          }
          return make_error(ErrorCode::kFailedPrecondition,
                            "part of the quarantine was skipped: {}; repeat the command later",
                            fmt::join(omissions_, ", "));
        });
  }

 private:
  Result<void> read_server(const proto::ServerStatus& server, Visitor visitor) {
    if (!server.is_up()) {
      omissions_.insert(fmt::format("server {} is down", server.server_id()));
      return {};
    }
    for (proto::ReadQuarantineRequest request;;) {
      const auto page = call_server(session_, server, kReadQuarantine, request);
      if (page && page->has_absent_disk()) {
        omissions_.insert(fmt::format("server {} has an absent disk", server.server_id()));
      }
      if (!page || page->blocks().empty()) {
        return page.map(kIgnoreReply);
      }
      std::vector<BlockFile> files;
      for (const proto::QuarantinedBlock& block : page->blocks()) {
        files.push_back({block, get_path(server, block)});
      }
      if (Result<void> visited = visitor(server, files); !visited) {
        return visited;
      }
      request.set_first_copy_id(files.back().block.copy_id() + 1);
    }
  }

  [[nodiscard]] std::filesystem::path get_path(const proto::ServerStatus& server,
                                               const proto::QuarantinedBlock& block) const {
    if (block.data().empty()) {
      return {};
    }
    // The listing also misses a volume that was renamed or restored between its pages.
    const auto listed = volume_names_.find(block.volume_id());
    const std::string name = listed == volume_names_.end()
                                 ? fmt::format("volume-{}.unlisted", block.volume_id())
                                 : listed->second;
    // The hash separates the versions and layers of one offset.
    return directory_ / fmt::format("{}.offset-{}.server-{}.{:016x}", name, block.offset_bytes(),
                                    server.server_id(),
                                    compute_content_hash(to_byte_span(block.data())));
  }

  Session& session_;
  std::filesystem::path directory_;
  absl::flat_hash_map<VolumeId, std::string> volume_names_;
  std::set<std::string> omissions_;
};

}  // namespace

Result<FindingList> list_findings(Session& session) {
  return session.call_monitor(kGetScrubStatus, {}).map([](const proto::ScrubStatus& status) {
    return status.findings();
  });
}

Result<std::vector<std::string>> export_quarantine(Session& session,
                                                   const std::filesystem::path& output_directory) {
  std::vector<std::string> paths;
  const auto write_files = [&](const auto& /*server*/, std::span<const BlockFile> files) {
    Result<void> result;
    for (const auto& [block, path] : files) {
      if (result && !path.empty()) {
        result = write_private_file(paths.emplace_back(path), block.data());
      }
    }
    return result;
  };
  return QuarantineReader(session, output_directory).visit_pages(write_files).map([&] {
    return paths;
  });
}

Result<void> clear_quarantine(Session& session, const std::filesystem::path& export_directory) {
  std::size_t kept_count = 0;
  const auto delete_exported = [&](const auto& server, std::span<const BlockFile> files) {
    // Copies on different disks may share an id.
    std::set<std::uint32_t> kept_ids;
    for (const auto& [block, path] : files) {
      std::error_code error;
      if (!path.empty() && std::filesystem::file_size(path, error) != block.data().size()) {
        kept_ids.insert(block.copy_id());
        ++kept_count;
      }
    }
    proto::ClearQuarantineRequest request;
    for (const BlockFile& file : files) {
      if (!kept_ids.contains(file.block.copy_id())) {
        request.add_copy_ids(file.block.copy_id());
      }
    }
    return call_server(session, server, kClearQuarantine, request).map(kIgnoreReply);
  };
  return QuarantineReader(session, export_directory)
      .visit_pages(delete_exported)
      .and_then([&]() -> Result<void> {
        if (kept_count == 0) {
          return {};
        }
        return make_error(
            ErrorCode::kFailedPrecondition,
            "kept {} blocks that are not in {}; run `kobalt damage export-quarantine` first",
            kept_count, export_directory.string());
      });
}

Result<void> accept_volume_loss(Session& session, const std::string& volume_name) {
  const auto ranges = find_damaged_volume(session, volume_name).and_then([&](VolumeId volume_id) {
    return list_waiting_ranges(session, volume_id);
  });
  if (!ranges) {
    return forward_error(ranges);
  }
  if (ranges->empty()) {
    return make_error(
        ErrorCode::kNotFound,
        "no range of volume {} is index_lost or undecided_write; see `kobalt damage list`",
        volume_name);
  }
  log_command(session, "damage.accept-loss", volume_name, fmt::format("{} ranges", ranges->size()),
              ranges->front().volume_id());
  // A second server may report the same range a little later than the first.
  return poll_condition(session.get_front_end(), "the restoration", kServerTimeout, [&](Duration) {
    return list_waiting_ranges(session, ranges->front().volume_id())
        .and_then([&](const auto& remaining) {
          Result<void> sent;
          for (const proto::BlockFinding& range : remaining) {
            sent = sent ? send_acceptance(session, range) : sent;
          }
          return sent.map([&] {
            return remaining.empty() ? PendingWork()
                                     : fmt::format("{} ranges remain", remaining.size());
          });
        });
  });
}

}  // namespace kobalt
