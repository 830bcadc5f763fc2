#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/check.h"
#include "base/result.h"
#include "io/network.h"
#include "sim/scheduler.h"

namespace kobalt {

/// Calls `start(callback)`, which must not run the callback itself, and runs the simulation until
/// the callback has run. Returns the callback's argument.
template <typename Value, typename Start>
Result<Value> run_until_result(Scheduler& scheduler, Start start) {
  std::optional<Result<Value>> result;
  start([&result](Result<Value> value) { result = std::move(value); });
  KOBALT_CHECK(!result.has_value());
  KOBALT_CHECK(scheduler.run_until([&] { return result.has_value(); }));
  return std::move(*result);
}

/// One end of a connection, which records what it receives.
struct RecordingPeer : StreamHandler {
  void attach_stream(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    stream->set_handler(*this);
  }

  void handle_bytes(ByteSpan bytes) override { received += to_string_view(bytes); }
  void handle_close(const Error& /*error*/) override { ++close_count; }

  std::unique_ptr<Stream> stream;
  std::string received;
  int close_count = 0;
};

}  // namespace kobalt
