#include "monitor/commit/deletion_collector.h"

#include <spdlog/spdlog.h>

#include "protocol/messages/deletion_log_methods.h"

namespace kobalt {
namespace {

constexpr Duration kReadTimeout = std::chrono::seconds(10);
constexpr std::size_t kMaxVolumesPerChange = 256;

}  // namespace

void DeletionCollector::record_heartbeat(ServerId server_id) {
  const proto::LostChanges& lost = state_.get_commits().lost_changes();
  if (lost.ranges().empty() || lost.ranges().rbegin()->recovery_revision() == 0 ||
      (lost.is_accepted() && !state_.get_servers().at(server_id).needs_inventory())) {
    return;
  }
  // A disk that returns starts an incarnation.
  const ServerEntry& entry = state_.get_map().servers.at(server_id);
  if (std::exchange(read_incarnations_[server_id], entry.incarnation) != entry.incarnation) {
    proto::ReadDeletionLogRequest request;
    request.set_server_id(server_id);
    request.set_after_revision(lost.ranges().rbegin()->source_revision());
    request.set_before_revision(lost.ranges().rbegin()->recovery_revision());
    read_page(entry.address, request);
  }
}

void DeletionCollector::read_page(const std::string& address,
                                  const proto::ReadDeletionLogRequest& request) {
  ++running_count_;
  const auto handle_page = [this, address, request](const Result<proto::GenerationUpdate>& page) {
    --running_count_;
    if (!page) {
      spdlog::warn("cannot read the deletion log of server {}: {}", request.server_id(),
                   page.error().message);
      read_incarnations_.erase(static_cast<ServerId>(request.server_id()));
      return;
    }
    for (const proto::GenerationEntry& entry : page->entries()) {
      deletions_.add_entry(entry);
      has_pending_deletions_ = true;
    }
    if (page->is_partial() && page->revision() > request.after_revision()) {
      proto::ReadDeletionLogRequest next_request = request;
      next_request.set_after_revision(page->revision());
      read_page(address, next_request);
    }
  };
  channels_.try_emplace(address, context_, address, RpcChannel::kMinSilenceTimeout)
      .first->second.call_method(kReadDeletionLog, request, kReadTimeout, handle_page);
}

void DeletionCollector::repeat_deletions(ChangeDraft& draft, LeaseTable& leases) {
  // Only a pass without an edit shows that the previous edits have been committed.
  has_pending_deletions_ =
      has_pending_deletions_ &&
      deletions_.repeat_deletions(draft, leases, LostDeletions::Scope::kRecoveredState,
                                  kMaxVolumesPerChange) > 0;
}

Result<void> DeletionCollector::check_complete() const {
  if (running_count_ > 0 || has_pending_deletions_) {
    return make_error(ErrorCode::kUnavailable,
                      "the leader is repeating the deletions that the recovery has lost");
  }
  return {};
}

}  // namespace kobalt
