#include "server/startup_guard.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "protocol/messages/monitor_methods.h"
#include "server/registrar.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryDelay = 250ms;
/// A killed process holds its address until it has exited.
constexpr Duration kBindTimeout = 2s;
/// A wrong disk is reported after this time, even if no monitor answers.
constexpr Duration kFirstQueryTimeout = 2s;
constexpr Duration kRepeatedQueryTimeout = 15s;
/// A server counts as down from its stop, and reports afterwards that it has closed its disks.
constexpr Duration kReleaseWait = 5s;

}  // namespace

StartupGuard::StartupGuard(const RpcContext& context, const ServerOptions& options,
                           MonitorChannel& monitors, DiskSet& disks)
    : context_(context),
      options_(options),
      monitors_(monitors),
      disks_(disks),
      retry_timer_(context.loop) {}

void StartupGuard::wait_until_exclusive(std::function<bool()> may_resume, Callback<void> callback) {
  may_resume_ = std::move(may_resume);
  callback_ = std::move(callback);
  retry_timer_.start({}, [this] { bind_address(context_.loop.get_time() + kBindTimeout); });
}

void StartupGuard::bind_address(TimePoint deadline) {
  auto listener = context_.network.listen(options_.address, [](std::unique_ptr<Stream>) {});
  if (listener) {
    listener_ = std::move(*listener);
    query_monitors(kFirstQueryTimeout);
  } else if (listener.error().code == ErrorCode::kAlreadyExists &&
             context_.loop.get_time() < deadline) {
    retry_timer_.start(kRetryDelay, [this, deadline] { bind_address(deadline); });
  } else {
    callback_(forward_error(listener));
  }
}

void StartupGuard::query_monitors(Duration timeout) {
  proto::GetRegistrationRequest request;
  request.set_server_id(options_.server_id);
  request.set_address(options_.address);
  request.set_machine_id(options_.machine_id);
  monitors_.call_method(
      kGetRegistration, request, timeout,
      lifetime_.guard([this](const Result<proto::Registration>& reply) {
        has_found_other_machine_ |= reply && !reply->other_machine_address().empty();
        if (!reply) {
          handle_error(reply.error());
        } else if (reply->is_other_machine_live()) {
          release_deadline_ = context_.loop.get_time() + kReleaseWait;
          repeat_query(fmt::format("server_id={} is in use by the server at {}", options_.server_id,
                                   reply->other_machine_address()));
        } else if (reply->may_other_machine_write() &&
                   reply->incarnation() > options_.takeover_incarnation &&
                   !is_mutated("identity_takeover_on_timeout")) {
          if (context_.loop.get_time() < release_deadline_) {
            repeat_query(fmt::format("the server at {} has not closed its disks",
                                     reply->other_machine_address()));
            return;
          }
          callback_(make_error(ErrorCode::kFailedPrecondition,
                               "server_id={0} belongs to the server at {1}, which is not known to "
                               "have closed its disks and may still write to them; "
                               "if that machine is off, run `kobalt cluster join` with --id {0} "
                               "--previous-machine-is-off, or add --take-over-incarnation={2}",
                               options_.server_id, reply->other_machine_address(),
                               reply->incarnation()));
        } else {
          if (!reply->other_machine_address().empty()) {
            disks_.take_over_disks();
          }
          disks_.learn_paths(reply->disk_paths());
          callback_({});
        }
      }));
}

void StartupGuard::handle_error(const Error& error) {
  if (error.code == ErrorCode::kStaleMonitors) {
    // Their recovery needs the archives on the disks. They cannot tell which machine has used
    // those.
    disks_.take_over_disks();
    callback_({});
  } else if (!std::exchange(has_inspected_paths_, true)) {
    disks_.inspect_paths(lifetime_.guard([this, error](const Result<void>& valid) {
      valid ? handle_error(error) : callback_(valid);
    }));
  } else if (const Result<void> accepted = check_refusal(error); !accepted) {
    callback_(accepted);
  } else if (!has_found_other_machine_ && may_resume_()) {
    disks_.assume_ownership();
    callback_({});
  } else {
    repeat_query(error.message);
  }
}

void StartupGuard::repeat_query(const std::string& reason) {
  if (std::exchange(logged_reason_, reason) != reason) {
    spdlog::warn("registration will be retried, and no disk is opened: {}", reason);
  }
  retry_timer_.start(kRetryDelay, [this] { query_monitors(kRepeatedQueryTimeout); });
}

}  // namespace kobalt
