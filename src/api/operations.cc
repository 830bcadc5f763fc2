#include "api/operations.h"

#include <absl/cleanup/cleanup.h>

#include "api/backup_operations.h"
#include "api/cluster_operations.h"
#include "api/retries.h"
#include "api/sequences.h"
#include "api/volume_operations.h"

namespace kobalt {

const OperationTable& get_operations() {
  static const OperationTable kOperations = [] {
    OperationTable operations = list_cluster_operations();
    operations.merge(list_volume_operations());
    operations.merge(list_backup_operations());
    return operations;
  }();
  return kOperations;
}

HttpResponse run_operation(const std::string& operation_id, const ApiCall& call) {
  call.session.set_user_name("token " + call.token.name());
  call.session.set_caller_check([&]() -> Result<void> {
    if (call.request.is_abandoned()) {
      return make_error(ErrorCode::kUnavailable,
                        "a change needs its connection to stay open until the response");
    }
    return {};
  });
  const absl::Cleanup clear_check = [&] {
    call.session.set_caller_check(nullptr);
    call.session.clear_pins();
  };
  const auto run_attempt = [&, request_token = derive_request_token(call)] {
    call.session.set_next_request_token(request_token);
    return get_operations().at(operation_id)(call);
  };
  const auto run_attempts = [&] {
    Result<HttpResponse> result = run_attempt();
    if (const std::optional<ErrorCode> code = get_error_code(result);
        (code == ErrorCode::kInUse || code == ErrorCode::kFailedPrecondition) &&
        !call.token.is_read_only() && release_abandoned_attachments(call)) {
      result = run_attempt();
    }
    return result;
  };
  return run_with_sequence(operation_id, call, [&] { return track_outcome(call, run_attempts); });
}

}  // namespace kobalt
