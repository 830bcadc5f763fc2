#include "monitor/commit/archiver.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "protocol/messages/server_methods.h"

namespace kobalt {
namespace {

constexpr Duration kAppendTimeout = std::chrono::seconds(5);
constexpr std::size_t kMinChangeBytes = 64 << 10;

}  // namespace

Archiver::Archiver(const RpcContext& context, const ClusterState& state,
                   const ServerTracker& tracker, Duration max_wait)
    : context_(context),
      state_(state),
      tracker_(tracker),
      max_wait_(max_wait),
      wait_timer_(context.loop) {
  start_log();
}

void Archiver::archive_change(const proto::StateChange& change, Task completion) {
  if (log_.size() > 2 * snapshot_bytes_ + kMinChangeBytes) {
    start_log();
  }
  log_ += encode_change(change);
  sequence_ = change.sequence();
  for (auto& [server_id, holder] : holders_) {
    send_piece(server_id, holder);
  }
  if (change.volumes().empty() && change.map_delta().empty()) {
    completion();
    return;
  }
  completion_ = std::move(completion);
  wait_timer_.start(max_wait_, [this] { std::exchange(completion_, nullptr)(); });
  complete_unless_waiting();
}

void Archiver::update_holders() {
  absl::btree_map<ServerId, Holder> chosen;
  absl::flat_hash_set<std::string_view> racks;
  absl::flat_hash_set<std::string_view> hosts;
  for (const bool needs_new_rack : {true, false}) {
    for (const auto& [server_id, entry] : state_.get_map().servers) {
      // A server is up only once its heartbeat has shown that it knows no later state.
      if (chosen.size() < kCopyCount && tracker_.is_up(server_id) && !hosts.contains(entry.host) &&
          (racks.insert(entry.rack).second || !needs_new_rack)) {
        hosts.insert(entry.host);
        Holder& holder = chosen[server_id] = std::move(holders_[server_id]);
        if (holder.channel == nullptr || holder.channel->get_address() != entry.address) {
          holder = {std::make_unique<RpcChannel>(context_, entry.address)};
        }
      }
    }
  }
  holders_ = std::move(chosen);
  for (auto& [server_id, holder] : holders_) {
    holder.has_failed = false;
    send_piece(server_id, holder);
  }
}

void Archiver::start_log() {
  log_id_ = context_.loop.generate_random();
  log_ = state_.encode_snapshot();
  snapshot_bytes_ = log_.size();
  sequence_ = state_.get_sequence();
  for (auto& [server_id, holder] : holders_) {
    holder.size_bytes = 0;
  }
}

void Archiver::send_piece(ServerId server_id, Holder& holder) {
  if (holder.is_sending || holder.has_failed || holder.size_bytes == log_.size()) {
    return;
  }
  proto::AppendArchiveRequest request;
  request.set_log_id(log_id_);
  request.set_offset_bytes(holder.size_bytes);
  request.set_content(
      log_.substr(holder.size_bytes, kArchivePieceBytes - holder.size_bytes % kArchivePieceBytes));
  request.set_sequence(sequence_);
  const std::uint64_t end_bytes = holder.size_bytes + request.content().size();
  request.set_is_complete(end_bytes == log_.size());
  holder.is_sending = true;
  holder.channel->call_method(
      kAppendArchive, request, kAppendTimeout,
      [this, server_id, end_bytes, log_id = log_id_](const Result<proto::Empty>& reply) {
        Holder& replier = holders_.at(server_id);
        replier.is_sending = false;
        replier.has_failed = !reply;
        replier.size_bytes = reply && log_id == log_id_ ? end_bytes : 0;
        send_piece(server_id, replier);
        complete_unless_waiting();
      });
}

void Archiver::complete_unless_waiting() {
  const auto is_current = [&](const auto& entry) { return entry.second.size_bytes == log_.size(); };
  const auto is_sending = [](const auto& entry) { return entry.second.is_sending; };
  if (completion_ &&
      (std::ranges::any_of(holders_, is_current) || std::ranges::none_of(holders_, is_sending))) {
    wait_timer_.cancel();
    std::exchange(completion_, nullptr)();
  }
}

}  // namespace kobalt
