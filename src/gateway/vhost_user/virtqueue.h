#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "gateway/vhost_user/guest_memory.h"

namespace kobalt::vhost_user {

// The split virtqueue of the virtio specification, section 2.7.

struct Descriptor {
  static constexpr std::uint16_t kHasNext = 1;
  static constexpr std::uint16_t kIsWritable = 2;
  static constexpr std::uint16_t kIsIndirect = 4;

  std::uint64_t address;
  std::uint32_t size_bytes;
  std::uint16_t flags;
  std::uint16_t next_index;
};

inline constexpr std::uint64_t kIndirectDescriptorsFeature = make_feature(28);
inline constexpr std::uint64_t kEventIndexFeature = make_feature(29);
inline constexpr std::uint64_t kVersion1Feature = make_feature(32);
inline constexpr std::size_t kMaxChainLength = 1024;

/// A copy of one request's descriptors. Its ranges need not be mapped.
struct DescriptorChain {
  std::uint16_t head_index = 0;
  std::vector<GuestRange> readable_ranges;
  std::vector<GuestRange> writable_ranges;
  std::uint64_t readable_bytes = 0;
  std::uint64_t writable_bytes = 0;
};

/// What a front end sets before it starts a queue.
struct QueueSettings {
  std::uint32_t size = 0;
  QueueAddresses addresses{};
  std::uint16_t next_available_index = 0;
  bool has_event_index = false;
};

/// The device's side of one started queue. It trusts nothing in the guest's memory.
///
/// Requests complete out of order, so the device that follows a crash must be told which ones are
/// pending. That record is in the used ring: the unpublished entries name the pending heads, and
/// the ring's event index marks their end. A head carries a flag until its request starts. Later
/// releases must read this layout.
///
/// A driver without event indexes may have no room for one. Each pending entry then has a mark,
/// and the last mark is the end. The ring's flag stands in for it while that entry is published.
class Virtqueue {
 public:
  /// Takes again the requests that were left pending. `memory` outlives the queue.
  static Result<Virtqueue> start_queue(const GuestMemory& memory, const QueueSettings& settings);

  /// Returns false if there is no request; the guest then notifies the device of the next one.
  /// Fails if the guest has broken the queue.
  Result<bool> take_request(DescriptorChain& chain);
  /// Records that a request may take effect from now on.
  void mark_started(std::uint16_t head_index);
  /// The guest sees the completion after publish_completions.
  void complete_request(std::uint16_t head_index, std::uint32_t written_bytes);
  /// Returns whether the guest is to be interrupted.
  [[nodiscard]] bool publish_completions();
  /// Whether publish_completions may have kept the guest from notifying the device of a request.
  /// Resets that state.
  [[nodiscard]] bool take_missed_notification() {
    return std::exchange(has_missed_notification_, false);
  }

  /// Returns the number of requests that were taken, by this process or its predecessor, and whose
  /// completions are not published.
  [[nodiscard]] std::uint16_t get_pending_count() const { return available_index_ - used_index_; }
  [[nodiscard]] bool has_repeated_requests() const { return !repeated_heads_.empty(); }
  /// Whether the next request is one that the predecessor had started. Those are taken first.
  [[nodiscard]] bool has_interrupted_requests() const;
  [[nodiscard]] std::uint16_t get_next_available_index() const {
    return available_index_ + skipped_count_;
  }
  /// Whether the event index lags behind the available ring, so that the guest may not notify.
  [[nodiscard]] bool needs_polling() const { return skipped_count_ != 0; }

 private:
  struct UsedEntry {
    std::uint16_t head_index;
    std::uint32_t written_bytes;
  };

  Virtqueue(const GuestMemory& memory, const QueueSettings& settings)
      : memory_(&memory), settings_(settings) {}

  /// Returns whether the three pointers are valid.
  bool map_rings();
  Result<void> recover_requests();
  void skip_to_base();
  [[nodiscard]] std::uint16_t load_pending_count() const;
  /// Makes the completions from `previous_index` on visible to the guest.
  void store_used_index(std::uint16_t previous_index);
  [[nodiscard]] Result<void> read_chain(DescriptorChain& chain) const;
  [[nodiscard]] std::optional<Descriptor> read_descriptor(const std::optional<GuestRange>& table,
                                                          std::uint16_t index) const;
  void store_used_field(std::size_t field_index, std::uint16_t value);
  /// Returns the index of the first field of the used ring's entry for `ring_index`.
  [[nodiscard]] std::size_t get_entry_field(std::uint16_t ring_index) const;
  [[nodiscard]] std::size_t get_event_field() const;
  /// Makes the entry for `ring_index`, which is not published, name `head_index`.
  void store_pending_head(std::uint16_t ring_index, std::uint16_t head_index);

  const GuestMemory* memory_;
  QueueSettings settings_;

  std::uint64_t memory_revision_ = 0;
  const std::byte* descriptors_ = nullptr;
  /// Both rings start with their flags and their index, and end with an event index.
  std::uint16_t* available_ = nullptr;
  std::uint16_t* used_ = nullptr;

  std::uint16_t available_index_ = 0;
  std::uint16_t used_index_ = 0;
  /// The available entries that the front end's base has excluded. available_index_ omits them.
  std::uint16_t skipped_count_ = 0;
  bool has_published_ = false;
  bool has_missed_notification_ = false;
  /// Trusted copies of the record: the heads by entry, and the ring indexes by head.
  std::vector<std::uint16_t> pending_heads_;
  std::vector<std::uint16_t> ring_indexes_;
  std::vector<std::uint16_t> repeated_heads_;
  std::vector<UsedEntry> completions_;
};

}  // namespace kobalt::vhost_user
