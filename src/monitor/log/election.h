#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "base/lifetime.h"
#include "io/timer.h"
#include "monitor/log/echo_comparison.h"
#include "monitor/log/log_follower.h"

namespace kobalt {

/// Watches the head while another monitor leads. Its timing affects only availability: safety
/// rests on the compare-and-swap of ChangeLog.
class Election {
 public:
  using VacancyHandler = absl::AnyInvocable<void(const std::string& head_value)>;

  /// `follower` has the content of the head with which `handler` runs.
  Election(const KeyValueContext& context, LogFollower& follower, VacancyHandler handler);

  /// Runs the handler once, when the head is absent or is this process's, or when for the election
  /// timeout it has not changed or has shown that servers or gateways reach this monitor better
  /// than the leader. A small advantage must last longer; see EchoComparison.
  void wait_for_vacancy();

  /// Keeps the reason why a term ended, for the description of the next attempt.
  void record_failure(std::string message) { last_failure_ = std::move(message); }

  /// Says why this monitor does not lead.
  [[nodiscard]] const std::string& get_description() const { return description_; }

 private:
  void poll_head();
  void handle_head(Result<std::string> value);
  void compare_echoes(const proto::LogHead& head);
  [[nodiscard]] bool is_better_connected(const proto::LogHead& head) const;
  void take_over();
  void set_description(std::string description);

  const KeyValueContext& context_;
  LogFollower& follower_;
  VacancyHandler handler_;
  std::string head_value_;
  std::uint64_t term_ = 0;
  TimePoint change_time_;
  /// When the leader last had at least as many servers as this monitor.
  TimePoint connected_time_;
  EchoComparison echoes_;
  std::string description_ = "the election has not finished";
  std::string last_failure_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
