#include "monitor/log/election.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace kobalt {

Election::Election(const KeyValueContext& context, LogFollower& follower, VacancyHandler handler)
    : context_(context),
      follower_(follower),
      handler_(std::move(handler)),
      echoes_(context.options.election_timeout),
      timer_(context.loop) {}

void Election::wait_for_vacancy() {
  timer_.start(context_.get_keepalive_interval() / 2, [this] { poll_head(); });
}

void Election::poll_head() {
  context_.layout.read_head(context_.store, lifetime_.guard([this](Result<std::string> value) {
    handle_head(std::move(value));
  }));
}

void Election::handle_head(Result<std::string> value) {
  const Result<proto::LogHead> head =
      value.and_then([&](const std::string& text) { return decode_head(text, context_.version); });
  if (!head) {
    // The leader may have been cut off from the store too, so it gets a full timeout afterwards.
    head_value_.clear();
    set_description(head.error().message);
    wait_for_vacancy();
    return;
  }
  const TimePoint now = context_.loop.get_time();
  // The servers also turn to other monitors while the leader's thread is occupied.
  const std::chrono::seconds extension(head->timeout_extension_seconds());
  if (head_value_.empty() || head->term() != term_ || !is_better_connected(*head)) {
    connected_time_ = now;
  }
  compare_echoes(*head);
  term_ = head->term();
  if (*value != head_value_) {
    head_value_ = *value;
    change_time_ = now;
  }
  const bool is_vacant = value->empty() || head->leader_token() == context_.leader_token ||
                         (echoes_.is_follower_ahead() && extension.count() == 0) ||
                         now - std::min(change_time_, connected_time_) >=
                             context_.options.election_timeout + extension;
  if (!is_vacant) {
    set_description(fmt::format("the leader is {}", head->leader_address()));
  }
  // Without the hash chain, a copy could outlast the restoring of an older etcd unnoticed.
  if (!is_vacant && head->end_hash() == 0) {
    follower_.discard_log();
    wait_for_vacancy();
    return;
  }
  follower_.follow_head(*head, [this, is_vacant](const Result<void>& followed) {
    if (is_vacant && followed) {
      take_over();
      return;
    }
    if (is_vacant) {
      set_description(followed.error().message);
    }
    wait_for_vacancy();
  });
}

void Election::compare_echoes(const proto::LogHead& head) {
  if (head_value_.empty() || head.term() != term_ ||
      head.schema_version() == static_cast<std::uint32_t>(ClusterVersion::kVersion1)) {
    echoes_.reset_samples();
    return;
  }
  const TimePoint now = context_.loop.get_time();
  echoes_.record_counts(
      {context_.server_echoes.count_contacts(now), context_.gateway_echoes.count_contacts(now)},
      {head.server_echo_count(), head.gateway_echo_count()}, now);
}

bool Election::is_better_connected(const proto::LogHead& head) const {
  const TimePoint now = context_.loop.get_time();
  const bool has_more_servers = context_.server_contacts.count_contacts(now) > head.server_count();
  if (head.schema_version() == static_cast<std::uint32_t>(ClusterVersion::kVersion1)) {
    return has_more_servers;
  }
  // The counts are samples. The margins keep two monitors from taking turns.
  const std::uint32_t server_count = context_.server_echoes.count_contacts(now);
  const std::uint32_t gateway_count = context_.gateway_echoes.count_contacts(now);
  if (server_count > 2 * head.server_echo_count()) {
    return true;
  }
  return 2 * server_count >= head.server_echo_count() &&
         2 * gateway_count >= head.gateway_echo_count() &&
         (has_more_servers || gateway_count > 2 * head.gateway_echo_count());
}

void Election::take_over() {
  set_description(last_failure_.empty()
                      ? "it is taking over"
                      : "it is taking over, after this failure: " + last_failure_);
  last_failure_.clear();
  handler_(head_value_);
}

void Election::set_description(std::string description) {
  if (description != description_) {
    description_ = std::move(description);
    spdlog::info("monitor {} does not lead: {}", context_.options.address, description_);
  }
}

}  // namespace kobalt
