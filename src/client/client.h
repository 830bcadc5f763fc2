#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "client/attachment/client_group.h"
#include "client/common/client_tuning.h"
#include "client/meter/client_statistics.h"
#include "client/volume/volume.h"
#include "protocol/messages/checkpoint.pb.h"
#include "protocol/rpc/rpc_channel.h"

namespace kobalt {

class Attacher;
class MapBootstrap;
class OriginCache;
struct ClientContext;

struct ClientOptions {
  std::vector<std::string> monitor_addresses;
  /// Identifies this client as the holder of its volumes.
  std::string holder_name;
  ClientTuning tuning;
  /// If nonzero, identifies a lock that the process holds until it exits. A successor with the same
  /// lock knows that this client is gone, and resumes its shareable volumes without a lease wait.
  std::uint64_t lock_id = 0;
  /// The Clients of one process share it. If it is null, the Client has one of its own.
  std::shared_ptr<OriginCache> origin_cache;
  /// If set, the Client joins the group as `thread`, and its busy volumes use several threads.
  ClientGroup* group = nullptr;
  ClientGroup::Thread thread;
};

struct DescribedVolume {
  std::unique_ptr<Volume> volume;
  /// The catalog's entry at the time of the attach.
  proto::VolumeInfo info;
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

  /// The general form, which fills in the fields of `request` that identify this client. With
  /// `since_snapshot`, the result lacks the blocks that it shares with that snapshot or with an
  /// origin, so that get_allocation reports only the changed extents as written.
  void attach_volume(proto::AttachVolumeRequest request, Callback<DescribedVolume> callback);

  /// Makes the attachments learn of a resize or a snapshot now, not at their next lease renewal.
  void refresh_settings();

  /// See MonitorChannel::exclude_pauses_from_timeouts.
  void exclude_pauses_from_timeouts();

  /// Like attach_volume, but the result is a SharedVolume, which can migrate. ATTACH_HANDOVER makes
  /// this client the second one of a migration. With that mode and with ATTACH_RESUME the call
  /// completes at once, and operations wait for the attachment. With the other modes,
  /// `known_sequence` is the StateSequence of a command that began in another process. A nonzero
  /// `volume_id` selects the volume, whatever its name. The same commit records `export_settings`.
  void attach_shareable_volume(const std::string& name, proto::AttachMode mode,
                               std::optional<std::uint64_t> known_sequence,
                               Callback<std::unique_ptr<Volume>> callback, VolumeId volume_id = 0,
                               const proto::ExportSettings* export_settings = nullptr);

  /// Returns a SharedVolume whose operations wait for the attachment. `volume` names this client as
  /// the holder or the standby.
  [[nodiscard]] std::unique_ptr<Volume> resume_volume(const proto::VolumeInfo& volume);

  // Rule R14.

  /// `handler` runs whenever the map has a new address.
  void set_address_handler(std::function<void(const proto::ServerAddresses&)> handler);
  /// Returns whether a server has supplied a map with which checkpoints can be continued. Until
  /// then, calls ask the servers at the first nonempty `addresses`.
  [[nodiscard]] bool poll_server_map(const proto::ServerAddresses& addresses);
  /// Attaches a snapshot without the monitors. Requires that poll_server_map has returned true.
  [[nodiscard]] std::unique_ptr<Volume> continue_snapshot(
      const proto::AttachmentCheckpoint& checkpoint);

  [[nodiscard]] ClientStatistics collect_statistics() const;

 private:
  RpcContext rpc_context_;
  std::unique_ptr<ClientContext> context_;
  std::unique_ptr<Attacher> attacher_;
  std::unique_ptr<MapBootstrap> map_bootstrap_;
};

}  // namespace kobalt
