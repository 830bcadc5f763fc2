#pragma once

#include "admin/session.h"
#include "protocol/messages/import_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {

/// Fails with kFenced if a loss or a repair may have altered the content of any volume since
/// `read_sequence`, a StateSequence.sequence.
inline Result<void> check_unaltered_since(Session& session, std::uint64_t read_sequence) {
  return session.call_monitor(kGetSequence, {}).and_then([&](const proto::StateSequence& state) {
    return check_alteration_sequence(state.alteration_sequence(), read_sequence);
  });
}

}  // namespace kobalt
