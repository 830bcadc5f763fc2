#include "simulation/node.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace kobalt {
namespace {

constexpr ClusterId kClusterId = 0x51;

}  // namespace

Node::Node(Environment& environment, std::string host)
    : environment_(environment),
      host_(std::move(host)),
      release_(environment.parameters.initial_release) {}

void Node::install_release(ClusterVersion release) {
  KOBALT_CHECK(!is_running());
  spdlog::info("{} gets release {}", host_, static_cast<int>(release));
  release_ = release;
}

void Node::start_process() {
  if (is_running() || is_retired_) {
    return;
  }
  spdlog::info("{} starts", host_);
  ++start_count_;
  record_disruption();
  environment_.network.set_host_powered_off(host_, false);
  process_ =
      std::make_unique<SimulatedProcess>(environment_.scheduler, environment_.network, host_);
  const std::int64_t max_drift = environment_.parameters.max_clock_drift_parts_per_million;
  process_->loop.set_clock_drift(max_drift *
                                 environment_.scheduler.get_random().choose_value({-1, 0, 1}));
  tap_ = std::make_unique<MessageTap>(
      *process_->network, std::bind_front(&Node::report_message, this),
      environment_.request_observer, [this](MethodId method_id) {
        const auto entry = loss_probabilities_.find(method_id);
        return entry != loss_probabilities_.end() &&
               environment_.scheduler.get_random().generate_bool(entry->second);
      });
  RpcContext context{process_->loop, *tap_, kClusterId, environment_.authenticator.get(), release_};
  if (host_.starts_with("server")) {
    context.memory_budget =
        std::make_shared<MemoryBudget>(environment_.parameters.request_memory_bytes);
  }
  start_components(context);
}

void Node::crash_process() {
  if (is_running()) {
    spdlog::info("{} terminates", host_);
    destroy_components();
    process_.reset();
    tap_.reset();
  }
}

void Node::lose_power() {
  spdlog::info("{} loses power", host_);
  environment_.network.set_host_powered_off(host_, true);
  crash_process();
  drop_volatile_caches();
}

void Node::retire_node() {
  spdlog::info("{} is destroyed", host_);
  is_retired_ = true;
  lose_power();
}

void Node::set_paused(bool is_paused) {
  if (is_running() && process_->loop.is_paused() != is_paused) {
    spdlog::info("{} {}", host_, is_paused ? "pauses" : "resumes");
    process_->loop.set_paused(is_paused);
    record_disruption();
  }
}

void Node::set_loss_probability(MethodId method_id, double probability) {
  spdlog::info("{} loses method_id={} with probability={}", host_, method_id, probability);
  disruption_time_ = get_disruption_time();
  loss_probabilities_[method_id] = probability;
}

void Node::clear_loss_probabilities() {
  disruption_time_ = get_disruption_time();
  loss_probabilities_.clear();
}

Duration Node::get_disruption_time() const {
  const bool is_disrupted =
      !is_running() || process_->loop.is_paused() ||
      std::ranges::any_of(loss_probabilities_, [](const auto& entry) { return entry.second > 0; });
  return is_disrupted ? environment_.scheduler.get_time() : disruption_time_;
}

void Node::report_message(MethodId method_id, bool is_reply) {
  if (environment_.message_observer) {
    environment_.message_observer(*this, method_id, is_reply);
  }
}

void Node::advance_clock(Duration step) {
  if (is_running()) {
    process_->loop.advance_clock(step);
    record_disruption();
  }
}

}  // namespace kobalt
