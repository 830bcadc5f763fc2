#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <limits>
#include <list>
#include <optional>
#include <vector>

#include "gateway/block/executor.h"
#include "gateway/block/write_order.h"

namespace kobalt::nbd {

/// Stands for the generation of a write that no attachment has started.
inline constexpr Generation kUnstartedGeneration = std::numeric_limits<Generation>::max();

/// The unanswered writes of one connection of a kernel device.
///
/// The kernel repeats them on its next connection, unmarked, and later than its new requests. So
/// they are logged in memory that outlives the process. The next connection *inherits* the entries,
/// which head its WriteOrder until its *recovery* ends. An entry may belong to a write whose reply
/// was sent, so only the kernel's count of requests shows that no repetition will follow.
class WriteLog {
 public:
  /// Eight times the kernel's queue depth, because each crash during a recovery adds entries.
  static constexpr std::size_t kEntryCount = 1024;

  /// The next release must read this layout. It starts as zeros.
  struct Storage {
    struct Entry {
      /// One more than the BlockAction, or 0 if the entry is free.
      std::atomic<std::uint32_t> kind;
      std::atomic<Generation> generation;
      std::uint64_t offset_bytes;
      std::uint64_t size_bytes;
      std::uint64_t payload_hash;
    };

    /// Prepares it for a new device.
    void clear_entries();

    /// 0 while the kernel may repeat a write of a gateway that kept no log.
    std::atomic<std::uint32_t> is_complete;
    std::array<Entry, kEntryCount> entries;
  };

  struct Write {
    GuestRequest request;
    Buffer payload;
    /// Whether it may be a repetition. See get_repeated_generation.
    bool is_repeated = false;
  };

  /// The kernel has sent `in_flight_count` unanswered writes on earlier connections. `generation`
  /// is the volume's. `storage` outlives this object.
  WriteLog(Storage& storage, std::size_t in_flight_count, Generation generation);
  WriteLog(const WriteLog&) = delete;
  WriteLog& operator=(const WriteLog&) = delete;

  void add_write(const GuestRequest& request, Buffer payload);
  /// Returns null unless a write may start.
  [[nodiscard]] const GuestRequest* find_ready_request() const;
  /// Logs the write of find_ready_request, and returns it.
  Write take_ready_write();
  /// Must precede each start of a taken write on the volume.
  void record_start(Generation generation);
  /// The reply to a taken write is the connection's reply number `reply_number`.
  void record_reply(const GuestRequest& request, std::uint64_t reply_number);
  /// Erases the writes whose replies are among the first `reply_count`.
  void remove_answered_writes(std::uint64_t reply_count);

  /// The first one in which a repeated write may have started.
  [[nodiscard]] Generation get_repeated_generation() const { return repeated_generation_; }
  [[nodiscard]] std::size_t get_unanswered_count() const {
    return deferred_writes_.size() + ready_writes_.size() + running_writes_.size();
  }
  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  /// Whether each write that the kernel may repeat is logged, and an identical one has arrived.
  [[nodiscard]] bool has_matched_all_entries() const;
  /// If a write is deferred, starts no other one during the recovery, so that the kernel's count
  /// of requests settles.
  void quiesce_writes() { is_quiescing_ = !deferred_writes_.empty(); }
  /// Requires that this object has received every write that the kernel has in flight.
  void end_recovery();

 private:
  struct WaitingWrite {
    Write write;
    std::uint64_t payload_hash = 0;
    /// A write that is identical to an inherited entry shares it, and has no `write_id`.
    std::optional<std::size_t> entry_index;
    WriteOrder::WriteId write_id = 0;
  };
  struct TakenWrite {
    /// The request's source tag until the reply, and then the reply's number.
    std::uint64_t key;
    std::size_t entry_index;
  };
  struct EntryState {
    WriteOrder::WriteId write_id = 0;
    /// Counts the entry's writes, and the recovery if the entry is inherited.
    std::uint32_t reference_count = 0;
    bool is_matched = false;
  };

  void match_inherited_entries(WaitingWrite& waiting);
  void release_entry(std::size_t entry_index);

  Storage& storage_;
  WriteOrder write_order_;
  std::vector<EntryState> entry_states_{kEntryCount};
  std::vector<std::size_t> free_indexes_;
  std::vector<std::size_t> inherited_indexes_;
  std::list<WaitingWrite> deferred_writes_;
  std::list<WaitingWrite> ready_writes_;
  std::vector<TakenWrite> running_writes_;
  std::deque<TakenWrite> answered_writes_;
  Generation repeated_generation_ = kUnstartedGeneration;
  /// The kernel has writes of a gateway that kept no log.
  bool has_unlogged_writes_ = false;
  bool is_recovering_ = false;
  bool is_quiescing_ = false;
};

}  // namespace kobalt::nbd
