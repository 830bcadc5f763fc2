#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/timer.h"
#include "protocol/messages/membership.pb.h"
#include "server/disk/device_handle.h"
#include "server/disk_record.pb.h"
#include "server/server_options.h"
#include "storage/disk_store.h"

namespace kobalt {

enum class DiskStatus : std::uint8_t {
  /// Not opened yet, not working, or not this server's. It may return intact.
  kOffline,
  kBlank,
  /// Belongs to this server, but its contents are damaged, rolled back or outdated.
  kFailed,
  /// Failed, and open for reading so that its data can be salvaged.
  kReadOnly,
  kOpen,
};

enum class OpenMode : std::uint8_t {
  /// Only checks whose disk it is, which writes nothing.
  kInspect,
  kProbe,
  /// Formats the device if it is still the same blank or failed one.
  kFormat,
  /// Overwrites the device with zeros if it is still the same failed one.
  kErase,
  /// Gives a device that is still blank an unencrypted label, so that it needs an erasure also
  /// after a restart.
  kLabelForErasure,
  /// Opens a failed disk too: as *reinstated* if its store is intact, and otherwise read-only.
  kSalvage,
  /// Overwrites the key slots with zeros if the device is still the same disk, and has left.
  kEraseKeySlots,
};

class Disk;
class KeyRing;

/// What the disks of one server share.
struct DiskContext {
  EventLoop& loop;
  ClusterId cluster_id;
  const ServerOptions& options;
  KeyRing& keys;
  /// Whether the disks may hold what release 0.1.0 cannot read.
  bool is_finalized = false;
  /// Whether every program maintains a disk's SignatureRecord, which release 0.3.0 does not.
  bool may_record_signatures = false;
  /// No disk opens any more.
  bool is_stopping = false;
  /// The server's last registration came from another machine, which may still use the disks.
  bool follows_other_machine = false;
  /// No monitor has confirmed that the disks are this machine's, so none is taken over.
  bool is_ownership_unconfirmed = false;
  /// Returns the disk for which Disk::is_using holds, or null.
  std::function<const Disk*(std::uint64_t disk_id)> find_user;
  /// Whether the disk has left the server for good. See Registration.retired_disk_ids.
  std::function<bool(std::uint64_t disk_id)> is_retired;
  /// Judges a disk whose store has just opened. kCorrupted fails it; other errors keep it offline.
  std::function<Result<void>(const Disk&)> check_disk;
  /// Returns each disk's share of the server's memory.
  std::function<MemoryLimits()> get_memory_limits;
  /// Runs when a disk has closed, and after each attempt to open one.
  std::function<void()> handle_change;
};

/// One disk path of a server: the device, store and record there, across failures and replacements.
/// A store is destroyed only after it has completed every operation.
class Disk {
 public:
  Disk(const DiskContext& context, std::uint16_t index, std::string path);

  [[nodiscard]] std::uint16_t get_index() const { return index_; }
  /// Is escaped if it is not UTF-8, so that messages and records can hold it.
  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] DiskStatus get_status() const { return status_; }
  /// Whether the disk is open and a registration that covers it has taken effect.
  [[nodiscard]] bool is_serving() const { return is_serving_; }
  [[nodiscard]] bool is_reinstated() const { return is_reinstated_; }
  /// Whether another machine has taken the disk over, after which this process never writes to it.
  [[nodiscard]] bool is_taken_over() const { return is_taken_over_; }
  /// Returns why the disk is not open. kFailedPrecondition means that it is not this server's,
  /// kUnavailable that the path cannot be opened, and kInvalidArgument that it is too small.
  [[nodiscard]] const Error& get_error() const { return error_; }
  /// Returns the id of this server's disk that was last seen at the path, or 0.
  [[nodiscard]] std::uint64_t get_disk_id() const { return disk_id_; }
  /// Returns the id of the label that was last read at the path, even if the disk did not open.
  [[nodiscard]] std::uint64_t get_labeled_disk_id() const { return label_.disk_id; }
  /// Whether any label, or this server's, has been read at the path.
  [[nodiscard]] bool has_label() const { return label_.disk_id != 0; }
  [[nodiscard]] bool has_own_label() const {
    return label_.cluster_id == context_.cluster_id &&
           label_.server_id == context_.options.server_id;
  }
  /// Whether a store of the disk with that label is open here, or being opened.
  [[nodiscard]] bool is_using(std::uint64_t disk_id) const {
    return disk_id != 0 && disk_id == (is_closed() ? opening_disk_id_ : disk_id_);
  }
  /// Returns the device's size if OpenMode::kFormat would format it, and otherwise 0.
  [[nodiscard]] std::uint64_t get_formattable_bytes() const;
  [[nodiscard]] bool is_encrypted() const { return label_.is_encrypted; }
  /// Whether it is failed, and has unencrypted data that must not remain in an encrypted store.
  [[nodiscard]] bool needs_erasure() const;
  /// Whether its label is from OpenMode::kLabelForErasure, so that it has never served. Only those
  /// unencrypted disks have an even id.
  [[nodiscard]] bool is_labeled_for_erasure() const { return !is_encrypted() && disk_id_ % 2 == 0; }
  /// Whether it is this server's and encrypted, and the server has neither its key nor a tombstone.
  [[nodiscard]] bool lacks_key() const;
  /// Whether it is failed, and has served or has lost the record that would tell.
  [[nodiscard]] bool may_have_served() const;
  /// Whether this process has made the device blank.
  [[nodiscard]] bool was_erased() const { return was_erased_; }
  /// Whether a failed or read-only disk may hold a readable copy of the partition.
  [[nodiscard]] bool can_salvage(PartitionId partition_id) const;
  /// For a disk that is not open, returns the last known state.
  [[nodiscard]] proto::DiskState build_state() const;
  /// Returns the state in which the disk serves or last served, or an empty one.
  [[nodiscard]] proto::DiskState build_served_state() const;
  /// Leaves out the registration and the partitions.
  [[nodiscard]] proto::DiskReport build_report() const;

  /// Whether the disk is closed, and every operation on its device has completed.
  [[nodiscard]] bool is_quiescent() const;
  [[nodiscard]] bool is_opening() const { return !open_requests_.empty(); }
  /// Whether it is time to try a closed disk again. Repeated failures lengthen the interval.
  [[nodiscard]] bool is_probe_due() const;
  /// Tries to open the disk, unless it is open or its old operations have not ended. get_status has
  /// the result. Calls are carried out one at a time.
  void open_disk(OpenMode mode, Task done);
  /// Closes the disk and probes its path, unless it serves, is busy or has just been opened.
  void reopen_disk(Task done);
  /// Takes the disk offline, or fails it if `reason` is kCorrupted.
  void close_disk(const Error& reason);
  /// Unlocks the device of a closed disk, unless its operations have not ended.
  void release_device();
  /// Called when the disk that was last seen here has appeared at another path.
  void forget_identity() { disk_id_ = 0; }

  // The rest requires an open disk. get_store also accepts a read-only one.

  /// Notes in the record whether the disk may have lost its last commits. That must be durable
  /// before start_serving. `is_stopped` if the monitors have its final position.
  void record_log_end(bool is_stopped);
  /// `was_stopped_cleanly` refers to the previous incarnation.
  void start_serving(bool was_stopped_cleanly);
  /// Rule R15: whether the disk served in `incarnation` until an earlier process ended, and has
  /// lost no commit since.
  [[nodiscard]] bool can_resume(Incarnation incarnation) const;
  /// Reopens the incarnation in the record. Requires can_resume, and must precede resume_serving.
  void prepare_resumption(Callback<void> callback);
  /// Has no effect if the disk has closed since prepare_resumption.
  void resume_serving();
  /// Advances the record's settled revisions to the server's `revision`. See unverified_marks.h.
  void settle_generations(std::uint64_t revision, bool may_store_later_revision);
  /// Updates the header and the memory limits, raises the store's format once that is allowed,
  /// and extends it if the device has grown.
  void maintain_store();
  /// Creates the key of the next format, unless it exists. Returns whether the key store has it.
  bool reserve_key();
  /// An operator's decision to use the disk clears the evidence against it.
  void apply_directive(const proto::DiskDirective& directive);
  [[nodiscard]] bool is_draining() const { return goal_ != proto::DISK_GOAL_USE; }

  [[nodiscard]] DiskStore& get_store() const { return *store_; }
  /// Returns the store's log position, after recording it for the next process.
  [[nodiscard]] LogPosition publish_position() const;
  /// The record has the final positions of all earlier incarnations, so saving it is always safe.
  [[nodiscard]] proto::DiskRecord& get_record() { return record_; }
  [[nodiscard]] const proto::DiskRecord& get_record() const { return record_; }
  /// The record is durable before any later mutation of the store. An error closes the disk.
  void save_record(Callback<void> callback = [](const Result<void>& /*result*/) {});

 private:
  using Step = void (Disk::*)(const Result<void>&);

  [[nodiscard]] bool is_closed() const { return status_ < DiskStatus::kReadOnly; }
  [[nodiscard]] std::uint64_t count_bad_blocks() const;
  [[nodiscard]] std::string describe_defect() const;
  [[nodiscard]] const proto::IncarnationEntry* find_resumable_entry() const;
  void begin_service(bool was_stopped_cleanly);
  /// Returns the serialized sealed key that the key slots should have, or an empty string.
  [[nodiscard]] std::string get_expected_slot_key() const;
  void update_key_slots();

  /// Returns a callback that runs `step` outside the store's callbacks, where it may be destroyed.
  Callback<void> continue_with(Step step);
  void create_store();
  void wait_until_quiescent();
  void start_opening();
  void search_signatures(const Result<void>& label_read);
  void check_ownership(const Result<void>& label_read);
  void acquire_device();
  void check_embedded_signatures(const Result<void>& acquired);
  void open_store(const Result<void>& checked);
  void handle_key_slots_erased(const Result<void>& result);
  void check_blank_device();
  void handle_opened(const Result<void>& result);
  void adopt_label();
  void handle_unusable(DiskStatus status, Error reason, bool is_store_intact);
  void activate_store(const Result<void>& result);
  void format_device();
  void label_for_erasure();
  void handle_labeled(const Result<void>& result);
  /// Also creates the store, which has yet to be formatted.
  void set_new_label(std::uint64_t disk_id, bool has_key);
  void create_empty_store(const Result<void>& key_saved);
  void handle_erased(const Result<void>& result);
  void handle_salvaged(const Result<void>& result);
  void reinstate_disk();
  void check_position_file();
  void mark_copies_failed();
  void set_closed(DiskStatus status, Error reason);
  void abort_opening(DiskStatus status, Error reason);
  void finish_opening();

  const DiskContext& context_;
  std::uint16_t index_;
  std::string device_path_;
  std::string path_;

  DiskStatus status_ = DiskStatus::kOffline;
  /// When the status or the error code last changed.
  TimePoint status_time_;
  Error error_{ErrorCode::kUnavailable, "it has not been opened yet"};
  std::uint64_t disk_id_ = 0;
  bool is_serving_ = false;
  bool is_reinstated_ = false;
  bool is_taken_over_ = false;
  bool is_readable_ = false;
  /// The disk has been opened without a record of its last position, and does not serve yet.
  bool is_log_end_unknown_ = false;
  proto::DiskGoal goal_ = proto::DISK_GOAL_USE;
  DiskUsage last_usage_;
  proto::DiskState last_served_state_;
  /// The last result of publish_position. A reply may follow the closing of the disk.
  mutable LogPosition published_position_ = 0;
  std::uint64_t size_bytes_ = 0;
  /// The device's size when maintain_store last acted.
  std::uint64_t maintained_size_bytes_ = 0;
  /// DeviceSignatures::file_id and the size when the store was last opened.
  std::uint64_t used_file_id_ = 0;
  std::uint64_t used_size_bytes_ = 0;
  /// What the last attempt to open the disk found.
  DiskLabel label_;
  Result<DeviceSignatures> signatures_;
  bool is_search_recorded_ = false;
  /// Nonzero while that attempt has a store.
  std::uint64_t opening_disk_id_ = 0;
  /// The id of a key whose store has not opened yet. A repeated format uses it again.
  std::uint64_t unused_key_id_ = 0;
  bool is_erasing_ = false;
  bool was_erased_ = false;
  /// The store was damaged when it was last opened, and its record could not be salvaged.
  bool is_record_lost_ = false;
  /// The value of get_expected_slot_key that the slots were last seen to have, and when.
  std::string slot_key_;
  TimePoint slot_check_time_;
  bool is_updating_key_slots_ = false;

  /// The first one is running.
  std::deque<std::pair<OpenMode, Task>> open_requests_;
  TimePoint open_time_;
  TimePoint next_probe_time_;
  Duration probe_interval_{};
  std::uint32_t recent_outage_count_ = 0;
  TimePoint last_outage_time_;

  std::unique_ptr<DeviceHandle> device_;
  std::unique_ptr<DiskStore> store_;
  MemoryLimits memory_limits_;
  /// The store was open, and has not failed its operations yet.
  bool is_store_active_ = false;
  proto::DiskRecord record_;
  /// Null unless `store_` has been open.
  std::shared_ptr<PositionFile> position_file_;
  Timer step_timer_;
  Lifetime lifetime_;
};

using DiskList = std::vector<Disk*>;

template <typename Predicate>
DiskList select_disks(const DiskList& disks, Predicate predicate) {
  DiskList selected;
  std::ranges::copy_if(disks, std::back_inserter(selected), predicate);
  return selected;
}

DiskList select_open_disks(const DiskList& disks);

/// Returns the last incarnation that the records show as registered, with its disks at position 0.
proto::Registration derive_registration(const DiskList& open_disks);

}  // namespace kobalt
