#include "admin/disks.h"

#include <absl/strings/ascii.h>

#include <charconv>

#include "admin/polling.h"
#include "base/map_lookup.h"

namespace kobalt {
namespace {

/// Covers the timeout of a device that hangs.
constexpr Duration kAddTimeout = std::chrono::seconds(60);

Result<void> send_add_request(Session& session, ServerId server_id, const std::string& path) {
  const Result<ClusterMap> map =
      check_name_encoding(path).and_then([&] { return session.fetch_map(); });
  if (!map) {
    return forward_error(map);
  }
  const ServerEntry* server = find_value(map->servers, server_id);
  if (server == nullptr) {
    return make_error(ErrorCode::kNotFound, "server {} does not exist; see `kobalt server list`",
                      server_id);
  }
  proto::AddDiskRequest request;
  request.set_server_id(server_id);
  request.set_path(path);
  RpcChannel channel(session.get_rpc_context(), server->address);
  return session.get_loop()
      .wait_for_result<proto::Empty>([&](Callback<proto::Empty> callback) {
        channel.call_method(kAddDisk, request, kAddTimeout, std::move(callback));
      })
      .map(kIgnoreReply)
      .map_error([&](const Error& error) {
        return Error{error.code, fmt::format("server {}: {}", server_id, error.message)};
      });
}

}  // namespace

Result<std::uint64_t> parse_disk_id(const std::string& text) {
  std::uint64_t disk_id = 0;
  const char* end = text.data() + text.size();
  if (const auto parsed = std::from_chars(text.data(), end, disk_id, 16);
      text.size() != 16 || parsed.ptr != end) {
    return make_error(ErrorCode::kInvalidArgument,
                      "\"{}\" is not a disk id of 16 hexadecimal digits; see `kobalt disk list`",
                      text);
  }
  return disk_id;
}

Result<proto::ListDisksReply> fetch_disks(Session& session, ServerId server_id) {
  proto::ListDisksRequest request;
  request.set_server_id(server_id);
  return session.call_monitor(kListDisks, request);
}

Result<proto::ListedDisk> add_disk(Session& session, ServerId server_id, const std::string& path) {
  proto::ListedDisk added;
  const TimePoint erasure_deadline = std::chrono::steady_clock::now() + kAddTimeout / 2;
  const auto find_disk = [&](const proto::ListDisksReply& reply) -> PendingWork {
    for (const proto::ListedDisk& disk : reply.disks()) {
      // The erasure of a used device may take hours.
      if (disk.report().path() == path &&
          (disk.report().condition() == proto::DISK_UP ||
           (disk.report().is_erasing() && std::chrono::steady_clock::now() >= erasure_deadline))) {
        added = disk;
        return std::nullopt;
      }
    }
    return "the server has accepted the disk, and formats it once no disk of its own is missing";
  };
  return send_add_request(session, server_id, path)
      .and_then([&] {
        return poll_condition(
            session.get_front_end(), "the disk", kAddTimeout,
            [&](Duration /*timeout*/) { return fetch_disks(session, server_id).map(find_disk); });
      })
      .map([&] { return added; });
}

Result<void> set_disk_goal(Session& session, const std::string& disk_id, proto::DiskGoal goal,
                           bool is_data_loss_confirmed) {
  return parse_disk_id(disk_id).and_then([&](std::uint64_t parsed_id) {
    proto::SetDiskGoalRequest request;
    request.set_disk_id(parsed_id);
    request.set_goal(goal);
    request.set_is_data_loss_confirmed(is_data_loss_confirmed);
    return session.call_monitor(kSetDiskGoal, request).map(kIgnoreReply);
  });
}

}  // namespace kobalt
