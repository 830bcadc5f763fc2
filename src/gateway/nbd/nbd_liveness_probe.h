#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "base/types.h"
#include "gateway/nbd/nbd_reply_writer.h"

namespace kobalt::nbd {

/// The counts of a TCP connection's output have the same, arbitrary origin.
struct OutputProgress {
  std::uint64_t transmitted_bytes = 0;
  std::uint64_t acknowledged_bytes = 0;
  bool has_untransmitted_bytes = false;
};
using OutputQuery = std::function<OutputProgress()>;

/// Confirms that a TCP client still has its connection open after an attachment has started.
///
/// TCP delivers a close only after the client's unsent data, and cannot tell it from a shutdown of
/// the sending side. So the probe watches the next byte that is transmitted, and if none is waiting
/// sends one of the next reply early. An open socket acknowledges that byte, and a closed one
/// resets the connection.
class LivenessProbe {
 public:
  enum class Outcome { kConfirmed, kPending, kExhausted };

  /// Without `query_output`, every generation counts as confirmed.
  explicit LivenessProbe(OutputQuery query_output) : query_output_(std::move(query_output)) {}

  [[nodiscard]] bool is_enabled() const { return query_output_ != nullptr; }
  /// A connection without `query_output` never progresses.
  [[nodiscard]] OutputProgress query_output() const {
    return is_enabled() ? query_output_() : OutputProgress();
  }
  void mark_confirmed(Generation generation) { generation_ = generation; }

  [[nodiscard]] bool has_probed(Generation generation) const { return generation_ == generation; }
  /// As of the last poll_pending.
  [[nodiscard]] bool is_pending() const { return is_pending_; }

  /// Returns whether the client has acknowledged a byte that was transmitted after `ticket` was
  /// issued. Tickets are issued in increasing order, up to `last_ticket`. It sends no probe.
  bool has_outlived_ticket(std::uint64_t ticket, std::uint64_t last_ticket) {
    const OutputProgress progress = query_output();
    if (progress.acknowledged_bytes > ticket_offset_bytes_) {
      outlived_ticket_ = watched_ticket_;
    }
    if (outlived_ticket_ == watched_ticket_ && ticket > outlived_ticket_) {
      watched_ticket_ = last_ticket;
      ticket_offset_bytes_ = progress.transmitted_bytes;
    }
    return ticket <= outlived_ticket_;
  }

  /// Returns whether the last probe is still unacknowledged.
  bool poll_pending() {
    is_pending_ = is_pending_ && query_output_().acknowledged_bytes <= probe_offset_bytes_;
    return is_pending_;
  }

  /// Sends one probe per generation. Returns kExhausted if `writer` cannot send one.
  Outcome confirm_generation(Generation generation, ReplyWriter& writer) {
    if (is_enabled() && generation != generation_) {
      const OutputProgress progress = query_output_();
      if (!progress.has_untransmitted_bytes && !writer.send_prefix_byte()) {
        return Outcome::kExhausted;
      }
      generation_ = generation;
      probe_offset_bytes_ = progress.transmitted_bytes;
      is_pending_ = true;
    }
    return poll_pending() ? Outcome::kPending : Outcome::kConfirmed;
  }

 private:
  OutputQuery query_output_;
  Generation generation_ = 0;
  std::uint64_t probe_offset_bytes_ = 0;
  bool is_pending_ = false;
  std::uint64_t outlived_ticket_ = 0;
  /// The client has outlived it once it acknowledges the byte at `ticket_offset_bytes_`.
  std::uint64_t watched_ticket_ = 0;
  std::uint64_t ticket_offset_bytes_ = 0;
};

}  // namespace kobalt::nbd
