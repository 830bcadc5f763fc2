#pragma once

#include <cstdint>

#include "io/event_loop.h"
#include "monitor/log/contact_counter.h"
#include "monitor/log/key_value_store.h"
#include "monitor/log/log_layout.h"
#include "monitor/state/monitor_options.h"

namespace kobalt {

/// What the classes that talk to the store share. The references outlive them.
struct KeyValueContext {
  EventLoop& loop;
  KeyValueStore& store;
  const MonitorOptions& options;
  LogLayout layout;
  /// Identifies this process in the head.
  std::uint64_t leader_token;
  /// See RpcContext::version.
  ClusterVersion version = kCurrentVersion;
  /// By any request. A server turns to a follower only while the leader does not answer it.
  ContactCounter server_contacts{2 * options.election_timeout};
  /// By a large echo, which servers and gateways send to every monitor.
  ContactCounter server_echoes{2 * options.election_timeout};
  ContactCounter gateway_echoes{2 * options.election_timeout};

  /// How often the leader rewrites the head, and how often followers read it.
  [[nodiscard]] Duration get_keepalive_interval() const { return options.election_timeout / 6; }
};

}  // namespace kobalt
