#include "capi/handles.h"

#include <pthread.h>

#include <new>

#include "capi/error_status.h"

using kobalt::Duration;
using kobalt::Result;

namespace {

constexpr std::size_t kMemoryReserveBytes = 32 << 20;

/// Returns a number that is higher in a forked child. Unlike getpid, it makes no system call.
std::uint64_t get_fork_count() {
  static std::uint64_t fork_count = 0;
  static const int kStatus = ::pthread_atfork(nullptr, nullptr, [] { ++fork_count; });
  if (kStatus != 0) {
    throw std::bad_alloc();
  }
  return fork_count;
}

}  // namespace

kobalt_client::kobalt_client(std::unique_ptr<kobalt::ClusterRuntime> runtime,
                             const kobalt::ClusterConfig& config, std::string holder_name)
    : runtime_(std::move(runtime)),
      loop_(runtime_->get_loop()),
      agent_(*runtime_, "client " + holder_name),
      client_(runtime_->get_context(), {.monitor_addresses = config.monitor_addresses,
                                        .holder_name = std::move(holder_name),
                                        .tuning = {.site = config.site}}),
      fork_count_(get_fork_count()) {
  // The loop runs only inside kobalt_wait_completions.
  client_.exclude_pauses_from_timeouts();
}

bool kobalt_client::is_inherited() const { return fork_count_ != get_fork_count(); }

std::optional<kobalt::Buffer> kobalt_client::copy_write_data(kobalt::ByteSpan data) {
  try {
    if (memory_reserve_.empty() && operation_count_ > 0) {
      memory_reserve_ = kobalt::Buffer::allocate(kMemoryReserveBytes);
    }
    return kobalt::Buffer::copy_from(data);
  } catch (const std::bad_alloc&) {
    memory_reserve_ = {};
    return std::nullopt;
  }
}

Result<void> kobalt_client::begin_operation(kobalt_volume* volume) {
  if (operation_count_ == KOBALT_MAX_PENDING_OPERATIONS) {
    return kobalt::make_error(kobalt::ErrorCode::kOverloaded,
                              "{} operations are pending; call kobalt_wait_completions first",
                              operation_count_);
  }
  ++operation_count_;
  if (volume != nullptr) {
    ++volume->operation_count;
  }
  return {};
}

void kobalt_client::finish_operation(kobalt_volume* volume, void* user_data,
                                     const Result<void>& result) {
  completions_.push_back({volume, user_data, result});
}

void kobalt_client::attach_volume(kobalt::proto::AttachVolumeRequest request,
                                  kobalt_volume** volume, void* user_data) {
  client_.attach_volume(std::move(request),
                        [this, volume, user_data](Result<kobalt::DescribedVolume> result) {
                          finish_operation(nullptr, user_data, result.map([&](auto& described) {
                            volumes_.push_back({*this, std::move(described.volume)});
                            *volume = &volumes_.back();
                          }));
                        });
}

std::size_t kobalt_client::wait_for_completions(std::span<kobalt_completion> output,
                                                Duration timeout) {
  error_messages_.clear();
  const kobalt::TimePoint start_time = loop_.get_time();
  loop_.run_once(completions_.empty() ? timeout : Duration::zero());
  while (completions_.empty()) {
    const Duration elapsed = loop_.get_time() - start_time;
    if (elapsed >= timeout) {
      return 0;
    }
    loop_.run_once(timeout - elapsed);
  }
  const std::size_t count = std::min(output.size(), completions_.size());
  for (kobalt_completion& completion : output.first(count)) {
    completion = collect_completion();
  }
  return count;
}

const std::string& kobalt_client::format_metrics() {
  metrics_text_ = client_.collect_statistics().format_metrics();
  return metrics_text_;
}

kobalt_completion kobalt_client::collect_completion() {
  auto [volume, user_data, result] = std::move(completions_.front());
  completions_.pop_front();
  --operation_count_;
  if (volume != nullptr && --volume->operation_count == 0 && volume->is_detached) {
    volumes_.remove_if([detached = volume](const auto& other) { return &other == detached; });
  }
  if (result) {
    return {user_data, 0, ""};
  }
  return {user_data, kobalt::convert_to_status(result.error().code),
          error_messages_.emplace_back(std::move(result.error().message)).c_str()};
}
