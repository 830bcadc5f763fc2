#pragma once

#include <cstdint>
#include <vector>

#include "base/lifetime.h"
#include "client/attachment.h"
#include "client/block_writer.h"
#include "client/client_meter.h"
#include "client/depth_limiter.h"
#include "client/flattener.h"
#include "client/rate_limiter.h"
#include "client/volume.h"

namespace kobalt {

/// Validates the operations of a Volume and splits them into those of an Attachment.
class AttachedVolume final : public Volume {
 public:
  AttachedVolume(ClientContext& context, const proto::VolumeInfo& volume, bool is_clean);

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return size_bytes_; }
  [[nodiscard]] Generation get_generation() const override { return attachment_.get_generation(); }
  [[nodiscard]] bool is_fenced() const override { return attachment_.is_fenced(); }

  void read_data(std::uint64_t offset_bytes, std::uint32_t size_bytes,
                 Callback<Buffer> callback) override;
  void write_data(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) override;
  void discard_range(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                     Callback<void> callback) override;
  void get_allocation(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                      Callback<std::vector<AllocationExtent>> callback) override;
  void drain_replication(Callback<void> callback) override;
  void detach_volume(Callback<void> callback) override;
  void suspend_volume(Callback<void> callback) override;

  /// Like suspend_volume, but another client is waiting, so slow replicas get less time.
  void hand_over_volume(Callback<void> callback);
  void set_settings_handler(Attachment::SettingsHandler handler) {
    settings_handler_ = std::move(handler);
  }

 private:
  enum class Access : std::uint8_t { kRead, kWrite };
  enum class DetachKind : std::uint8_t { kFinal, kSuspension, kHandOver };

  /// A read, write or discard that both limiters have admitted.
  struct Transfer {
    VolumeMeter::Operation metered;
    DepthLimiter::IntervalIndex start_interval;
  };

  [[nodiscard]] Result<void> validate_operation(Access access, ByteRange range,
                                                std::uint64_t max_bytes) const;
  /// Counts the operation as pending and returns true, or else schedules its completion.
  template <typename T>
  [[nodiscard]] bool admit_operation(Access access, ByteRange range, std::uint64_t max_bytes,
                                     Callback<T>& callback);
  template <typename T>
  void complete_operation(Callback<T>& callback, std::type_identity_t<Result<T>> result);
  /// Calls `start(transfer)` when the limiters allow it.
  template <typename Function>
  void submit_transfer(RequestKind kind, std::uint64_t size_bytes, Function start);
  template <typename T>
  void complete_transfer(const Transfer& transfer, Callback<T>& callback,
                         std::type_identity_t<Result<T>> result);

  bool apply_settings(const proto::VolumeInfo& volume);
  void read_range(ByteRange range, Transfer transfer, Callback<Buffer> callback);
  void submit_write(ByteRange range, Buffer data, Callback<void> callback);
  void read_chunks(ByteRange range, Transfer transfer, Callback<Buffer> callback);
  void write_range(ByteRange range, Buffer data, Transfer transfer, Callback<void> callback);
  void request_detach(DetachKind kind, Callback<void> callback);
  void stop_before_detach();
  void drain_before_detach();
  void sweep_before_detach();
  void release_attachment();

  Attachment attachment_;
  BlockWriter writer_;
  std::optional<Flattener> flattener_;
  RateLimiter rate_limiter_;
  DepthLimiter depth_limiter_;
  VolumeMeter meter_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t pending_count_ = 0;
  bool is_detaching_ = false;
  DetachKind detach_kind_ = DetachKind::kFinal;
  Attachment::SettingsHandler settings_handler_;
  Callback<void> detach_callback_;
  Timer drain_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
