#pragma once

#include <functional>
#include <utility>

#include "base/types.h"
#include "gateway/nbd/nbd_reply_writer.h"

namespace kobalt::nbd {

/// Returns whether the peer of a TCP connection has acknowledged every byte that was sent to it.
using AcknowledgementCheck = std::function<bool()>;

/// Confirms that a TCP client still has its connection open after an attachment has started.
///
/// TCP delivers a close only after the client's unsent data, and cannot tell it from a shutdown of
/// the sending side. So the probe sends one byte of the next reply early. An open socket
/// acknowledges that byte, and a closed one resets the connection.
class LivenessProbe {
 public:
  enum class Outcome { kConfirmed, kPending, kExhausted };

  /// Without `is_output_acknowledged`, every generation counts as confirmed.
  explicit LivenessProbe(AcknowledgementCheck is_output_acknowledged)
      : is_output_acknowledged_(std::move(is_output_acknowledged)) {}

  [[nodiscard]] bool is_enabled() const { return is_output_acknowledged_ != nullptr; }
  void mark_confirmed(Generation generation) { generation_ = generation; }

  /// Returns whether the last probe is still unacknowledged.
  bool poll_pending() {
    is_pending_ = is_pending_ && !is_output_acknowledged_();
    return is_pending_;
  }

  /// Sends one probe per generation. Returns kExhausted if `writer` cannot send one.
  Outcome confirm_generation(Generation generation, ReplyWriter& writer) {
    if (is_enabled() && generation != generation_) {
      if (!writer.send_prefix_byte()) {
        return Outcome::kExhausted;
      }
      generation_ = generation;
      is_pending_ = true;
    }
    return poll_pending() ? Outcome::kPending : Outcome::kConfirmed;
  }

 private:
  AcknowledgementCheck is_output_acknowledged_;
  Generation generation_ = 0;
  bool is_pending_ = false;
};

}  // namespace kobalt::nbd
