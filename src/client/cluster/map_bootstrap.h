#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/cluster/server_pool.h"
#include "io/timer.h"

namespace kobalt {

/// Obtains a client's first map from servers whose addresses an earlier process has saved.
class MapBootstrap {
 public:
  /// Asks one of the nonempty `addresses` after another until a server reports a cluster version in
  /// which attachments may be continued. `servers` outlives this object.
  MapBootstrap(const RpcContext& context, ServerPool& servers, std::vector<std::string> addresses);

  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  void send_request();

  RpcContext context_;
  ServerPool& servers_;
  std::vector<std::string> addresses_;
  std::size_t next_index_;
  bool is_complete_ = false;
  std::optional<RpcChannel> channel_;
  Timer timer_;
};

}  // namespace kobalt
