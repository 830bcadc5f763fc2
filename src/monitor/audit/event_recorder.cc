#include "monitor/audit/event_recorder.h"

#include "protocol/messages/user_name.h"

namespace kobalt {
namespace {

constexpr Duration kUpdateInterval = std::chrono::seconds(1);
/// Reached only while the pipeline is stalled.
constexpr std::size_t kMaxUnsavedCount = 8192;

}  // namespace

AuditAuthor EventRecorder::make_cluster_author() const {
  return {"cluster", sources_.options.read_unix_milliseconds()};
}

AuditAuthor EventRecorder::make_author(const Caller& caller,
                                       const google::protobuf::MessageLite& request) const {
  const std::string credential =
      fmt::format("{} {:016x}", get_role_name(caller.role), caller.credential_id);
  const std::string user_name = get_user_name(request);
  return {user_name.empty() ? credential : fmt::format("{} ({})", user_name, credential),
          sources_.options.read_unix_milliseconds()};
}

void EventRecorder::advance_time() {
  if (sources_.tracker.get_running_time() >= next_update_time_ && can_record()) {
    next_update_time_ = Duration::max();
    sources_.status.call_when_informed([this] { update_conditions(); });
  }
}

void EventRecorder::update_conditions() {
  next_update_time_ = sources_.tracker.get_running_time() +
                      sources_.tracker.get_scan_interval_factor() * kUpdateInterval;
  for (proto::AuditEntry& event :
       conditions_.update_conditions(sources_.get_status(), make_cluster_author())) {
    record_event(std::move(event));
  }
}

void EventRecorder::record_event(proto::AuditEntry event) {
  if (!can_record() || unsaved_events_.size() == kMaxUnsavedCount) {
    return;
  }
  if (unsaved_events_.empty()) {
    pipeline_.submit_operation(TransactionPipeline::Scope::kPositions,
                               [this](ChangeDraft& draft) -> Task {
                                 for (auto& unsaved : std::exchange(unsaved_events_, {})) {
                                   draft.add_audit_entry(std::move(unsaved));
                                 }
                                 return [] {};
                               });
  }
  unsaved_events_.push_back(std::move(event));
}

}  // namespace kobalt
