#include "monitor/servers/retained_source_sender.h"

#include "protocol/messages/retained_repair_methods.h"

namespace kobalt {

void RetainedSourceSender::offer_sources(ServerId server_id) {
  constexpr Duration kOfferTimeout = std::chrono::seconds(2);
  if (tracker_.get_view(server_id).heartbeat.scrub().findings().empty()) {
    return;
  }
  proto::RetainedSourceList list;
  for (const auto& [copy, leave_epoch] : state_.get_retained_copies()) {
    if (state_.get_map().rows[copy.partition_id].has_member(server_id) &&
        tracker_.is_up(copy.server_id)) {
      proto::RetainedSource& source = *list.add_sources();
      source.set_partition_id(copy.partition_id);
      source.set_server_id(copy.server_id);
    }
  }
  if (!list.sources().empty()) {
    const std::string& address = state_.get_map().servers.at(server_id).address;
    // The next heartbeat repeats an offer that fails.
    channels_.try_emplace(address, context_, address, RpcChannel::kMinSilenceTimeout)
        .first->second.call_method(kOfferRetainedSources, list, kOfferTimeout,
                                   [](const Result<proto::Empty>& /*reply*/) {});
  }
}

}  // namespace kobalt
