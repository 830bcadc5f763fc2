#pragma once

#include <cstdint>
#include <map>

#include "gateway/host/connection_keeper.h"

namespace kobalt {

/// Carries the back-end channels of one vhost-user export to the next gateway process, even if
/// their connections close. A QEMU 7.2 that misses the disconnect sends no new channel, and would
/// not learn of a resize.
class KeptChannels {
 public:
  /// The references outlive this object.
  KeptChannels(ConnectionKeeper& keeper, ConnectionHandoff& handoff)
      : keeper_(keeper), handoff_(handoff) {}
  KeptChannels(const KeptChannels&) = delete;
  KeptChannels& operator=(const KeptChannels&) = delete;
  ~KeptChannels() { release_channels(false); }

  /// Replaces the channel of the session's client, unless `channel` is closed.
  void add_channel(const proto::NbdSession& session, const FileDescriptor& channel);
  /// The result is closed unless the client still has its end of a channel.
  [[nodiscard]] FileDescriptor duplicate_channel(const proto::ClientId& client) const;
  /// Leaves the channels to the next process if `is_suspended`, and otherwise closes them.
  void release_channels(bool is_suspended);

 private:
  ConnectionKeeper& keeper_;
  ConnectionHandoff& handoff_;
  /// By pid.
  std::map<std::uint32_t, SuspendedConnection> channels_;
};

}  // namespace kobalt
