#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "gateway/exports/export_server.h"
#include "io/event_loop.h"

namespace kobalt {

// For the tests and the fuzzers of the protocols' servers.

/// A volume whose operations take effect when the test completes them.
class MemoryVolume final : public Volume {
 public:
  explicit MemoryVolume(std::size_t size_bytes) : contents(size_bytes, '\0') {}

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return contents.size(); }
  [[nodiscard]] Generation get_generation() const override { return 1; }
  [[nodiscard]] bool is_fenced() const override { return failure == ErrorCode::kFenced; }
  [[nodiscard]] bool may_be_fenced() const override { return !has_lease; }
  [[nodiscard]] bool has_other_writer_since(Generation generation) const override {
    return other_writer_generation != 0 && other_writer_generation >= generation;
  }

  void read_data(std::uint64_t offset_bytes, std::uint32_t size_bytes,
                 Callback<Buffer> callback) override {
    queue_operation(std::move(callback), [=, this] {
      return Buffer::copy_from(to_byte_span(contents).subspan(offset_bytes, size_bytes));
    });
  }
  void write_data(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) override {
    queue_operation(std::move(callback), [=, this] {
      contents.replace(offset_bytes, data.size(), to_string_view(data.get_span()));
      return Result<void>();
    });
  }
  void discard_range(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                     Callback<void> callback) override {
    ++discard_count;
    write_data(offset_bytes, Buffer::allocate_zeroed(size_bytes), std::move(callback));
  }
  void discard_observed_range(ByteRange range, const DiscardObserver& observer,
                              Callback<void> callback) override {
    if (!defers_discards) {
      Volume::discard_observed_range(range, observer, std::move(callback));
      return;
    }
    queue_operation(std::move(callback), [=, this]() -> Result<void> {
      if (observer.begin_piece(range) != DiscardObserver::Action::kWrite) {
        return make_error(ErrorCode::kFailedPrecondition, "the discard was abandoned");
      }
      contents.replace(range.offset_bytes, range.size_bytes, range.size_bytes, '\0');
      return {};
    });
  }
  void get_allocation(std::uint64_t /*offset_bytes*/, std::uint64_t size_bytes,
                      Callback<std::vector<AllocationExtent>> callback) override {
    queue_operation(std::move(callback), [=] {
      return std::vector<AllocationExtent>{{kBlockBytes, true}, {size_bytes - kBlockBytes, false}};
    });
  }
  void drain_replication(Callback<void> /*callback*/) override { std::abort(); }
  void detach_volume(Callback<void> /*callback*/) override { std::abort(); }
  void suspend_volume(Callback<void> /*callback*/) override { std::abort(); }

  void complete_newest() {
    Task operation = std::move(pending_operations.back());
    pending_operations.pop_back();
    operation();
  }
  void complete_all() {
    while (!pending_operations.empty()) {
      complete_newest();
    }
  }

  std::string contents;
  std::deque<Task> pending_operations;
  std::optional<ErrorCode> failure;
  bool has_lease = true;
  Generation other_writer_generation = 0;
  int discard_count = 0;
  /// A discard begins its piece only when the test completes it, as after a stalled earlier chunk.
  bool defers_discards = false;

 private:
  template <typename T, typename Function>
  void queue_operation(Callback<T> callback, const Function& apply) {
    pending_operations.emplace_back([this, apply, callback = std::move(callback)]() mutable {
      callback(failure ? Result<T>(make_error(*failure, "injected failure")) : Result<T>(apply()));
    });
  }
};

class CountingGate final : public ClientGate {
 public:
  [[nodiscard]] bool admit_client(const proto::ClientId& /*client*/) override {
    connection_count += is_refusing ? 0 : 1;
    return !is_refusing;
  }
  void release_client(const proto::ClientId& /*client*/) override {
    KOBALT_CHECK(connection_count-- > 0);
  }

  bool is_refusing = false;
  int connection_count = 0;
};

inline proto::ClientId make_local_client() {
  proto::ClientId client;
  client.mutable_process()->set_pid(1);
  return client;
}

}  // namespace kobalt
