#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "gateway/vhost_user/queue_service.h"

namespace kobalt::vhost_user {

/// The device that one front end configures with its requests.
class Session {
 public:
  /// Unset for a request that has no reply of its own.
  using Reply = std::optional<Body>;

  /// `executor` and `identity` outlive the session. After a fault in the guest's memory, the
  /// session starts and completes no request, and `fault_handler` runs, which must destroy it.
  Session(LinuxEventLoop& loop, Executor& executor, const DiskIdentity& identity,
          Task fault_handler);

  /// Runs when the front end turns out to run a guest, and returns whether it may.
  using GuestHandler = absl::AnyInvocable<bool()>;
  void set_guest_handler(GuestHandler handler) { guest_handler_ = std::move(handler); }

  /// Handles one request at a time. `callback` may run inside the call, and may destroy the
  /// session. The session cannot continue after kInUse.
  void handle_request(RequestType type, Body request, Callback<Reply> callback);

  /// Whether the device is stopped or stopping, and the front end will send all of its settings
  /// with the next start. A new session that has the same back-end channel can then replace this
  /// one.
  [[nodiscard]] bool is_idle() const { return !has_memory_slots_ && !is_starting_; }
  [[nodiscard]] bool has_guest() const { return has_guest_; }
  [[nodiscard]] bool has_memory_slots() const { return has_memory_slots_; }
  [[nodiscard]] const FileDescriptor& get_back_end_channel() const { return back_end_channel_; }
  void set_back_end_channel(FileDescriptor channel) { back_end_channel_ = std::move(channel); }

  /// Tells the front end soon if the volume's size is not the one that it has read.
  void schedule_size_report();

 private:
  Result<Reply> answer_query(RequestType type, ByteReader& reader, Body& request);
  Result<void> configure_device(RequestType type, ByteReader& reader, Body& request);
  Result<void> configure_queue(RequestType type, ByteReader& reader, Body& request);
  Result<void> admit_guest();
  Result<void> add_region(const RegionDescription& region, const FileDescriptor& file);
  Result<void> set_features(std::uint64_t features);
  Result<void> set_memory_table(ByteReader& reader, const Body& request);
  Reply read_config(ByteReader& reader);
  void report_size();
  void schedule_fault_report();
  /// Whether a queue may still take a request that an earlier gateway has started.
  [[nodiscard]] bool is_recovering() const;
  void schedule_queues();

  [[nodiscard]] std::uint64_t get_offered_features() const;
  /// Creates the queue on first use.
  Result<QueueService*> find_queue(std::uint32_t queue_index);

  LinuxEventLoop& loop_;
  GuestMemory memory_;
  RequestAdmission admission_;
  DeviceContext context_;
  bool has_owner_ = false;
  bool has_guest_ = false;
  /// The front end sends each memory region only once.
  bool has_memory_slots_ = false;
  /// It has set the features, with which a start begins, and has stopped no queue since.
  bool is_starting_ = false;
  std::uint64_t features_ = 0;
  std::map<std::uint32_t, QueueService> queues_;
  /// Pending while the front end may start further queues.
  Timer queue_start_timer_;

  /// Carries the gateway's requests to the front end.
  FileDescriptor back_end_channel_;
  /// 0 until the front end reads it, which it does not do when it reconnects.
  std::uint64_t reported_size_bytes_ = 0;
  Timer size_report_timer_;
  GuestHandler guest_handler_;
  Task fault_handler_;
  Timer fault_report_timer_;
};

}  // namespace kobalt::vhost_user
