#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "client/client_statistics.h"
#include "client/client_tuning.h"
#include "client/volume.h"
#include "protocol/rpc_channel.h"
#include "protocol/volume.pb.h"

namespace kobalt {

class Attacher;
struct ClientContext;

struct ClientOptions {
  std::vector<std::string> monitor_addresses;
  /// Identifies this client as the holder of its volumes.
  std::string holder_name;
  ClientTuning tuning;
  /// If nonzero, identifies a lock that the process holds until it exits. A successor with the same
  /// lock knows that this client is gone, and resumes its shareable volumes without a lease wait.
  std::uint64_t lock_id = 0;
};

/// The connections and the map that the attachments of one thread share. It outlives its volumes.
class Client {
 public:
  Client(const RpcContext& context, ClientOptions options);
  ~Client();

  /// `name` may be VOLUME@SNAPSHOT, which is read-only and has any number of attachments.
  /// Completes once every earlier lease on the volume has been released or has expired (rule R8).
  void attach_volume(const std::string& name, proto::AttachMode mode,
                     Callback<std::unique_ptr<Volume>> callback);

  /// Attaches VOLUME@SNAPSHOT without the blocks that it shares with the earlier `since_snapshot`
  /// or with an origin, so that get_allocation reports only the changed extents as written.
  void attach_changes(const std::string& name, const std::string& since_snapshot,
                      Callback<std::unique_ptr<Volume>> callback);

  /// Like attach_volume, but the result is a SharedVolume, which can migrate. ATTACH_TURN makes
  /// this client the second one of a migration. With that mode and with ATTACH_RESUME the call
  /// completes at once, and operations wait for the attachment. With the other modes,
  /// `known_sequence` is the StateSequence of a command that began in another process.
  void attach_shareable_volume(const std::string& name, proto::AttachMode mode,
                               std::optional<std::uint64_t> known_sequence,
                               Callback<std::unique_ptr<Volume>> callback);

  [[nodiscard]] ClientStatistics collect_statistics() const;

 private:
  std::unique_ptr<ClientContext> context_;
  std::unique_ptr<Attacher> attacher_;
};

}  // namespace kobalt
