#include "monitor/upgrade/migration_guard.h"

#include <utility>

#include "monitor/log/log_layout.h"
#include "protocol/messages/upgrade_methods.h"

namespace kobalt {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(250);

}  // namespace

MigrationGuard::MigrationGuard(RpcContext context, KeyValueStore& store,
                               std::vector<std::string> monitor_addresses, Task refusal_handler)
    : context_(std::move(context)),
      store_(store),
      monitor_addresses_(std::move(monitor_addresses)),
      refusal_handler_(std::move(refusal_handler)),
      retry_timer_(context_.loop) {
  retry_timer_.start({}, [this] { read_head(); });
}

void MigrationGuard::read_head() {
  auto handle_head = [this](const Result<std::string>& value) {
    if (!value) {
      retry_timer_.start(kRetryDelay, [this] { read_head(); });
    } else if (const Result<proto::LogHead> head = decode_head(*value, context_.version);
               !value->empty() && head &&
               head->schema_version() < static_cast<std::uint32_t>(kMinPeerVersion)) {
      probe_monitors();
    }
  };
  LogLayout(context_.cluster_id).read_head(store_, lifetime_.guard(handle_head));
}

void MigrationGuard::probe_monitors() {
  for (const std::string& address : monitor_addresses_) {
    RpcChannel& channel = channels_.emplace_back(context_, address);
    channel.call_method(
        kGetUpgradeStatus, {}, RpcChannel::kDefaultSilenceTimeout,
        [this, &channel](const Result<proto::UpgradeStatus>& /*reply*/) {
          if (channel.get_last_peer_version().value_or(kCurrentVersion) < kCurrentVersion) {
            refusal_handler_();
          }
        });
  }
}

}  // namespace kobalt
