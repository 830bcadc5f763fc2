#include "admin/disk_erasure.h"

#include <algorithm>

#include "admin/disks.h"
#include "admin/polling.h"
#include "base/units.h"
#include "deploy/disk_check.h"
#include "io/file_block_device.h"

namespace kobalt {
namespace {

constexpr std::uint64_t kPieceBytes = kMiB;
/// A server closes a removed disk shortly after it has stopped reporting it.
constexpr Duration kLockTimeout = std::chrono::seconds(5);
/// A new leader counts no copy as complete until its server has reported.
constexpr Duration kReportTimeout = std::chrono::seconds(10);

/// Fails while a recovery may have lost the records of the server's copies.
Result<proto::ListDisksReply> fetch_removed_disks(Session& session, ServerId server_id) {
  proto::ListDisksRequest request;
  request.set_server_id(server_id);
  request.set_lists_removed_disks(true);
  Result<proto::ListDisksReply> reply;
  const auto fetch_reply = [&](Duration /*timeout*/) -> Result<PendingWork> {
    reply = session.call_monitor(kListDisks, request);
    return get_error_code(reply) == ErrorCode::kInUse ? PendingWork(reply.error().message)
                                                      : PendingWork();
  };
  const Result<void> waited =
      poll_condition(session.get_front_end(), "the servers' reports", kReportTimeout, fetch_reply);
  return reply.and_then([&](const auto& disks) { return waited.map([&] { return disks; }); });
}

/// That the monitors do not list a disk proves nothing: blank servers can form a new cluster in an
/// erased etcd.
Result<void> check_disk_removed(Session& session, const DiskLabel& label) {
  return fetch_removed_disks(session, label.server_id)
      .and_then([&](const auto& reply) -> Result<void> {
        if (std::ranges::count(reply.removed_disk_ids(), label.disk_id) > 0) {
          return {};
        }
        return make_error(
            ErrorCode::kFailedPrecondition,
            "the monitors cannot say whether it is needed: they have no record of disk "
            "{} of server {}. If etcd was lost, start that server with the disk and run "
            "`kobalt cluster recover`. If no cluster needs it, add --cluster-is-gone",
            format_disk_id(label.disk_id), label.server_id);
      });
}

Result<void> check_disk_unneeded(Session& session, const DiskLabel& label) {
  if (label.cluster_id != session.get_config().cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "it belongs to another cluster, {:016x}; name that cluster with --config, or "
                      "add --cluster-is-gone",
                      label.cluster_id);
  }
  // A leader sends the map only after a commit quorum has accepted its state, so a restored etcd
  // does not answer.
  const Result<proto::ListServersReply> servers =
      session.call_monitor(kGetMonitorMap, {})
          .and_then(
              [&](const auto& /*map*/) { return fetch_removed_disks(session, label.server_id); })
          .and_then([&](const auto& /*disks*/) { return session.call_monitor(kListServers, {}); });
  if (get_error_code(servers) == ErrorCode::kInUse) {
    return forward_error(servers);
  }
  // Fewer than three blank servers in an erased etcd have a quorum, but no partition.
  if (!servers || std::ranges::none_of(servers->servers(), &proto::ServerStatus::partition_count)) {
    return make_error(ErrorCode::kUnavailable, "the monitors cannot say whether it is needed: {}",
                      servers ? "they know no server with a partition, so etcd may have been erased"
                              : servers.error().message);
  }
  const auto server =
      std::ranges::find(servers->servers(), label.server_id, &proto::ServerStatus::server_id);
  if (server == servers->servers().end() ||
      std::ranges::count(server->disks(), label.disk_id, &proto::DiskState::disk_id) == 0) {
    return check_disk_removed(session, label);
  }
  return fetch_disks(session, label.server_id).and_then([&](const auto& reply) -> Result<void> {
    const bool is_drained = std::ranges::any_of(reply.disks(), [&](const proto::ListedDisk& disk) {
      return disk.report().disk_id() == label.disk_id && disk.state() == proto::DISK_STATE_DRAINED;
    });
    if ((is_drained || server->partition_count() == 0) && server->retained_copy_count() == 0) {
      return {};
    }
    return make_error(ErrorCode::kInUse,
                      "server {} may still need copies on it; run `kobalt disk remove {}` or "
                      "`kobalt server remove {}`, and then `kobalt wait --healthy`",
                      label.server_id, format_disk_id(label.disk_id), label.server_id);
  });
}

Result<void> check_erasable(FrontEnd& front_end, const std::string& config_path,
                            const EraseOptions& options, const std::optional<DiskLabel>& label) {
  if (!label || options.is_cluster_gone) {
    return {};
  }
  return Session::open_session(front_end, config_path, {PeerRole::kAdmin, PeerRole::kServer})
      .and_then([&](const auto& session) { return check_disk_unneeded(*session, *label); });
}

/// Calls `visit(offset_bytes, zeros)` for each piece that is not all zeros. The label comes last,
/// so that an interrupted erasure can be repeated.
template <typename Visit>
Result<void> visit_nonzero_pieces(FrontEnd& front_end, std::string_view activity,
                                  LinuxEventLoop& loop, BlockDevice& device, Visit visit) {
  ProgressScope progress(front_end);
  const std::uint64_t size_bytes = device.get_size_bytes();
  for (std::uint64_t end_bytes = size_bytes; end_bytes > 0;) {
    const std::uint64_t offset_bytes = (end_bytes - 1) / kPieceBytes * kPieceBytes;
    const Buffer piece = Buffer::allocate(std::exchange(end_bytes, offset_bytes) - offset_bytes);
    const Buffer zeros = Buffer::allocate_zeroed(piece.size());
    Result<void> result = loop.wait_for_result<void>([&](Callback<void> callback) {
      device.read_blocks(offset_bytes, piece, std::move(callback));
    });
    if (result && to_string_view(piece.get_span()) != to_string_view(zeros.get_span())) {
      result = visit(offset_bytes, zeros);
    }
    if (!result) {
      return result;
    }
    if (offset_bytes % kGiB == 0) {
      progress.set_text(fmt::format("{}: {} of {}", activity, format_size(size_bytes - end_bytes),
                                    format_size(size_bytes)));
    }
  }
  return {};
}

/// A disk that returns zeros for some reads may have hidden its label.
Result<void> check_blank(FrontEnd& front_end, LinuxEventLoop& loop, BlockDevice& device) {
  const auto refuse_data = [](std::uint64_t offset_bytes, const Buffer&) -> Result<void> {
    return make_error(ErrorCode::kFailedPrecondition,
                      "it shows no label, but has data at offset_bytes={}; if no cluster needs it, "
                      "add --cluster-is-gone",
                      offset_bytes);
  };
  return visit_nonzero_pieces(front_end, "verifying", loop, device, refuse_data);
}

Result<void> overwrite_device(FrontEnd& front_end, LinuxEventLoop& loop, BlockDevice& device) {
  const auto write_zeros = [&](std::uint64_t offset_bytes, const Buffer& zeros) {
    return loop.wait_for_result<void>([&](Callback<void> callback) {
      device.write_blocks(offset_bytes, zeros, std::move(callback));
    });
  };
  const auto report_remainder = [](std::uint64_t offset_bytes, const Buffer&) -> Result<void> {
    return make_error(ErrorCode::kIoError, "data remains at offset_bytes={}; destroy the device",
                      offset_bytes);
  };
  return visit_nonzero_pieces(front_end, "erasing", loop, device, write_zeros)
      .and_then([&] {
        return loop.wait_for_result<void>(
            [&](Callback<void> callback) { device.flush_writes(std::move(callback)); });
      })
      .and_then([&] {
        return visit_nonzero_pieces(front_end, "verifying", loop, device, report_remainder);
      });
}

}  // namespace

Result<std::uint64_t> erase_disk(FrontEnd& front_end, const std::string& config_path,
                                 const EraseOptions& options) {
  const auto loop = LinuxEventLoop::create();
  if (!loop) {
    return forward_error(loop);
  }
  // The lock keeps a server from starting to use the disk after the check.
  const Result<std::unique_ptr<BlockDevice>> device =
      open_block_device(**loop, options.path, kLockTimeout);
  if (!device) {
    return device.error().code == ErrorCode::kFailedPrecondition
               ? make_error(ErrorCode::kInUse, "{}; `kobalt disk remove` makes a server release it",
                            device.error().message)
               : forward_error(device);
  }
  return identify_disk(**loop, **device, options.path)
      .and_then([&](const auto& label) {
        if (!label && !options.is_cluster_gone) {
          return check_blank(front_end, **loop, **device);
        }
        return check_erasable(front_end, config_path, options, label).and_then([&] {
          return overwrite_device(front_end, **loop, **device);
        });
      })
      .map([&] { return (*device)->get_size_bytes(); })
      .map_error([&](const Error& error) {
        return Error{error.code,
                     fmt::format("disk {} is not erased: {}", options.path, error.message)};
      });
}

}  // namespace kobalt
