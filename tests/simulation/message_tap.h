#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <string>

#include "base/types.h"
#include "io/network.h"
#include "protocol/messages/message.h"

namespace kobalt {

/// A Network that observes the requests that one process receives, and its replies.
///
/// It also checks rules R2 and R3 on the wire: once the process has served an epoch or generation,
/// it must refuse each write and repair of an earlier epoch, and each read and write of an earlier
/// generation.
class MessageTap final : public Network {
 public:
  /// Runs before the process handles a request, and when it queues a successful reply.
  using Observer = std::function<void(MethodId method_id, bool is_reply)>;

  using RequestObserver = std::function<void(MethodId method_id, const Message& message)>;

  /// Returns true to lose a request, which resets its connection.
  using Filter = std::function<bool(MethodId method_id)>;

  /// `request_observer` outlives the tap, and may be empty.
  MessageTap(Network& network, Observer observer, const RequestObserver& request_observer,
             Filter filter)
      : network_(network),
        observer_(std::move(observer)),
        request_observer_(request_observer),
        filter_(std::move(filter)) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override;
  std::unique_ptr<Stream> connect(const std::string& address) override {
    return network_.connect(address);
  }

 private:
  class TappedStream;

  struct Request {
    MethodId method_id = 0;
    /// These are 0 unless they are checked for the method.
    Epoch epoch = 0;
    VolumeId volume_id = 0;
    Generation generation = 0;
    bool must_be_refused = false;
  };

  Request observe_request(MethodId method_id, const Message& message);
  void observe_success(const Request& request);

  Network& network_;
  Observer observer_;
  const RequestObserver& request_observer_;
  Filter filter_;
  Epoch served_epoch_ = 0;
  absl::flat_hash_map<VolumeId, Generation> served_generations_;
};

}  // namespace kobalt
