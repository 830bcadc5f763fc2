#include "gateway/vhost_user/virtqueue.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <utility>

namespace kobalt::vhost_user {
namespace {

// Indexes of a ring's 16-bit fields.
constexpr std::size_t kFlagsField = 0;
constexpr std::size_t kIndexField = 1;
constexpr std::size_t kFirstEntryField = 2;
constexpr std::size_t kFieldsPerUsedEntry = 4;

// Offsets of the fields within a used entry.
constexpr std::size_t kHeadHighField = 1;
constexpr std::size_t kLengthLowField = 2;
constexpr std::size_t kLengthHighField = 3;

constexpr std::uint16_t kNoInterruptFlag = 1;
constexpr std::uint16_t kNoNotificationFlag = 1;
/// In the high field of an unpublished entry's head, if the ring has no event index.
constexpr std::uint16_t kPendingMark = 0xFFFF;
/// In the high field of an unpublished entry's length: the low field names one more pending head.
constexpr std::uint16_t kMovingHeadMark = 0xFFFF;
/// In an unpublished entry's head: the request has not started.
constexpr std::uint16_t kUnstartedFlag = 0x8000;
static_assert(kMaxQueueSize <= kUnstartedFlag);

std::uint16_t load_field(std::uint16_t& field) { return std::atomic_ref(field).load(); }

/// Each side stores an index and then loads the other side's, to decide whether to sleep or to
/// notify. Only that load needs the earlier stores to be visible, and a fence waits for cache lines
/// that the guest's core holds.
std::uint16_t load_field_after_fence(std::uint16_t& field) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return load_field(field);
}

std::uint16_t* find_ring(const GuestMemory& memory, std::uint64_t address,
                         std::size_t entry_field_count, std::size_t alignment_bytes) {
  std::byte* const ring = memory.find_front_end_range(
      address, (kFirstEntryField + entry_field_count + 1) * sizeof(std::uint16_t));
  const bool is_aligned = reinterpret_cast<std::uintptr_t>(ring) % alignment_bytes == 0;
  return is_aligned ? reinterpret_cast<std::uint16_t*>(ring) : nullptr;
}

}  // namespace

Result<Virtqueue> Virtqueue::start_queue(const GuestMemory& memory, const QueueSettings& settings) {
  Virtqueue queue(memory, settings);
  if (!std::has_single_bit(settings.size) || settings.size > kMaxQueueSize) {
    return make_error(ErrorCode::kProtocolError, "invalid queue size={}", settings.size);
  }
  if (!queue.map_rings()) {
    return make_error(ErrorCode::kProtocolError, "a ring is unaligned or outside the memory");
  }
  return queue.recover_requests().map([&] {
    queue.skip_to_base();
    return std::move(queue);
  });
}

bool Virtqueue::map_rings() {
  if (std::exchange(memory_revision_, memory_->get_revision()) != memory_->get_revision()) {
    const QueueAddresses& addresses = settings_.addresses;
    descriptors_ = memory_->find_front_end_range(addresses.descriptor_address,
                                                 settings_.size * sizeof(Descriptor));
    available_ =
        find_ring(*memory_, addresses.available_address, settings_.size, alignof(std::uint16_t));
    used_ = find_ring(*memory_, addresses.used_address, settings_.size * kFieldsPerUsedEntry,
                      alignof(std::uint32_t));
  }
  return descriptors_ != nullptr && available_ != nullptr && used_ != nullptr &&
         !memory_->has_faulted();
}

// The record overrides an earlier base: after a crash the base equals the used index. A base of 0
// is the reply to a stop that a restart has interrupted.
void Virtqueue::skip_to_base() {
  const std::uint16_t skipped_count = settings_.next_available_index - available_index_;
  const std::uint16_t available_count = load_field(available_[kIndexField]) - available_index_;
  if (settings_.next_available_index != 0 && skipped_count <= available_count) {
    skipped_count_ = skipped_count;
  }
}

Result<void> Virtqueue::recover_requests() {
  pending_heads_.resize(settings_.size);
  ring_indexes_.resize(settings_.size);
  used_index_ = available_index_ = load_field(used_[kIndexField]);
  const std::uint16_t pending_count = load_pending_count();
  std::vector<std::uint16_t>& heads = repeated_heads_;
  for (std::uint16_t count = 0; count < pending_count; ++count) {
    const std::size_t field_index = get_entry_field(used_index_ + count);
    heads.push_back(load_field(used_[field_index]));
    if (load_field(used_[field_index + kLengthHighField]) == kMovingHeadMark) {
      heads.push_back(load_field(used_[field_index + kLengthLowField]));
    }
  }
  if (memory_->has_faulted()) {
    return make_error(ErrorCode::kProtocolError, "cannot read the rings");
  }
  std::vector<std::uint16_t> distinct_heads = heads;
  std::ranges::sort(distinct_heads);
  distinct_heads.erase(std::unique(distinct_heads.begin(), distinct_heads.end()),
                       distinct_heads.end());
  if (distinct_heads.size() != pending_count || std::ranges::any_of(heads, [&](std::uint16_t head) {
        return std::cmp_greater_equal(head % kUnstartedFlag, settings_.size);
      })) {
    return make_error(ErrorCode::kProtocolError,
                      "the used ring does not name pending_count={} requests", pending_count);
  }
  heads.assign(distinct_heads.rbegin(), distinct_heads.rend());
  // A head stays in its entry. The second entry of a duplicate gets the head that was moving.
  std::vector<std::uint16_t> unplaced_heads = heads;
  std::optional<std::uint16_t> vacant_index;
  for (std::uint16_t count = 0; count < pending_count; ++count, ++available_index_) {
    const std::uint16_t head_index = load_field(used_[get_entry_field(available_index_)]);
    if (std::erase(unplaced_heads, head_index) == 1) {
      store_pending_head(available_index_, head_index);
    } else {
      vacant_index = available_index_;
    }
  }
  if (vacant_index) {
    store_pending_head(*vacant_index, unplaced_heads.back());
  }
  for (std::uint16_t count = 0; count < pending_count; ++count) {
    store_used_field(get_entry_field(used_index_ + count) + kLengthHighField, 0);
  }
  if (settings_.has_event_index) {
    store_used_field(get_event_field(), available_index_);
  }
  store_used_field(kFlagsField, 0);
  return {};
}

std::uint16_t Virtqueue::load_pending_count() const {
  const auto max_count =
      std::min<std::uint16_t>(load_field(available_[kIndexField]) - used_index_, settings_.size);
  if (settings_.has_event_index) {
    const std::uint16_t count = load_field(used_[get_event_field()]) - used_index_;
    // Another kind of device may have left the event index behind.
    return count <= max_count ? count : 0;
  }
  for (std::uint16_t count = max_count; count > 0; --count) {
    if (load_field(used_[get_entry_field(used_index_ + count - 1) + kHeadHighField]) ==
        kPendingMark) {
      return count;
    }
  }
  return max_count > 0 && load_field(used_[kFlagsField]) == kNoNotificationFlag ? 1 : 0;
}

Result<bool> Virtqueue::take_request(DescriptorChain& chain) {
  if (!map_rings()) {
    return make_error(ErrorCode::kProtocolError, "the memory of a ring was removed");
  }
  if (!repeated_heads_.empty()) {
    chain.head_index = repeated_heads_.back() % kUnstartedFlag;
    repeated_heads_.pop_back();
    return read_chain(chain).map([] { return true; });
  }
  // The event index already asks the guest to notify the device of the next request.
  const std::uint16_t next_index = get_next_available_index();
  std::uint16_t available_count = load_field(available_[kIndexField]) - next_index;
  if (available_count == 0) {
    available_count = load_field_after_fence(available_[kIndexField]) - next_index;
  }
  if (available_count == 0) {
    return false;
  }
  if (std::uint32_t{available_count} + get_pending_count() > settings_.size) {
    return make_error(ErrorCode::kProtocolError,
                      "available_count={} and pending_count={} exceed the queue's size",
                      available_count, get_pending_count());
  }
  chain.head_index = load_field(available_[kFirstEntryField + (next_index & (settings_.size - 1))]);
  return read_chain(chain).map([&] {
    store_used_field(get_entry_field(available_index_) + kLengthHighField, 0);
    store_pending_head(available_index_++, chain.head_index | kUnstartedFlag);
    if (settings_.has_event_index) {
      store_used_field(get_event_field(), available_index_);
    }
    return true;
  });
}

Result<void> Virtqueue::read_chain(DescriptorChain& chain) const {
  chain.readable_ranges.clear();
  chain.writable_ranges.clear();
  chain.readable_bytes = chain.writable_bytes = 0;
  std::optional<GuestRange> indirect_table;
  std::uint16_t index = chain.head_index;
  for (std::size_t length = 0; length <= kMaxChainLength; ++length) {
    const std::optional<Descriptor> descriptor = read_descriptor(indirect_table, index);
    if (!descriptor) {
      break;
    }
    const GuestRange range{descriptor->address, descriptor->size_bytes};
    if ((descriptor->flags & Descriptor::kIsIndirect) != 0) {
      if (std::exchange(indirect_table, range)) {
        break;
      }
      index = 0;
      continue;
    }
    const bool is_writable = (descriptor->flags & Descriptor::kIsWritable) != 0;
    (is_writable ? chain.writable_ranges : chain.readable_ranges).push_back(range);
    (is_writable ? chain.writable_bytes : chain.readable_bytes) += range.size_bytes;
    if ((descriptor->flags & Descriptor::kHasNext) == 0) {
      return {};
    }
    index = descriptor->next_index;
  }
  return make_error(
      ErrorCode::kProtocolError,
      "the chain with head_index={} is invalid at index={}, or exceeds {} descriptors",
      chain.head_index, index, kMaxChainLength);
}

std::optional<Descriptor> Virtqueue::read_descriptor(const std::optional<GuestRange>& table,
                                                     std::uint16_t index) const {
  Descriptor descriptor{};
  const auto bytes = std::as_writable_bytes(std::span(&descriptor, 1));
  if (table) {
    const bool is_read = memory_->read_bytes({&*table, 1}, index * sizeof(descriptor), bytes);
    return is_read ? std::optional(descriptor) : std::nullopt;
  }
  if (index >= settings_.size) {
    return std::nullopt;
  }
  copy_bytes({descriptors_ + index * sizeof(descriptor), sizeof(descriptor)}, bytes.data());
  // Keeps the compiler from reading the guest's copy again after a check.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return memory_->has_faulted() ? std::nullopt : std::optional(descriptor);
}

bool Virtqueue::has_interrupted_requests() const {
  return has_repeated_requests() && repeated_heads_.back() < kUnstartedFlag;
}

void Virtqueue::mark_started(std::uint16_t head_index) {
  if (map_rings()) {
    store_pending_head(ring_indexes_[head_index], head_index);
  }
}

void Virtqueue::complete_request(std::uint16_t head_index, std::uint32_t written_bytes) {
  completions_.push_back({head_index, written_bytes});
  KOBALT_CHECK(completions_.size() <= get_pending_count());
}

bool Virtqueue::publish_completions() {
  // The previous process may have ended between publishing completions and the interrupt.
  const bool is_first_call = !std::exchange(has_published_, true);
  if (completions_.empty() || !map_rings()) {
    return is_first_call;
  }
  const std::uint16_t previous_index = used_index_;
  for (const UsedEntry& entry : completions_) {
    mark_started(entry.head_index);
    const std::size_t field_index = get_entry_field(used_index_);
    const std::uint16_t displaced_head = pending_heads_[used_index_ & (settings_.size - 1)];
    if (displaced_head != entry.head_index) {
      // Exchanges two entries, such that the record names both heads after each store.
      const std::uint16_t vacated_index = ring_indexes_[entry.head_index];
      store_used_field(field_index + kLengthLowField, displaced_head);
      store_used_field(field_index + kLengthHighField, kMovingHeadMark);
      store_pending_head(used_index_, entry.head_index);
      store_pending_head(vacated_index, displaced_head);
    }
    store_used_field(field_index + kLengthHighField,
                     std::min<std::uint16_t>(entry.written_bytes >> 16, kMovingHeadMark - 1));
    store_used_field(field_index + kLengthLowField,
                     static_cast<std::uint16_t>(entry.written_bytes));
    ++used_index_;
  }
  store_used_index(previous_index);
  completions_.clear();
  if (is_first_call || !settings_.has_event_index) {
    return is_first_call || (load_field(available_[kFlagsField]) & kNoInterruptFlag) == 0;
  }
  const std::uint16_t event_index =
      load_field_after_fence(available_[kFirstEntryField + settings_.size]);
  return static_cast<std::uint16_t>(event_index - previous_index) <
         static_cast<std::uint16_t>(used_index_ - previous_index);
}

void Virtqueue::store_used_index(std::uint16_t previous_index) {
  if (settings_.has_event_index) {
    store_used_field(kIndexField, used_index_);
    return;
  }
  // The guest must see no mark, so the last one is cleared only while the flag replaces it.
  for (std::uint16_t index = previous_index; index != used_index_; ++index) {
    if (static_cast<std::uint16_t>(index + 1) == available_index_) {
      store_used_field(kIndexField, index);
      store_used_field(kFlagsField, kNoNotificationFlag);
    }
    store_used_field(get_entry_field(index) + kHeadHighField, 0);
  }
  // One store sets the index and clears the flag.
  static_assert(std::endian::native == std::endian::little);
  std::atomic_ref(reinterpret_cast<std::uint32_t&>(used_[kFlagsField]))
      .store(std::uint32_t{used_index_} << 16);
  has_missed_notification_ =
      used_index_ == available_index_ && load_field(available_[kIndexField]) != available_index_;
}

void Virtqueue::store_used_field(std::size_t field_index, std::uint16_t value) {
  if (load_field(used_[field_index]) != value) {
    std::atomic_ref(used_[field_index]).store(value, std::memory_order_release);
  }
}

std::size_t Virtqueue::get_entry_field(std::uint16_t ring_index) const {
  return kFirstEntryField + (ring_index & (settings_.size - 1)) * kFieldsPerUsedEntry;
}

std::size_t Virtqueue::get_event_field() const {
  return kFirstEntryField + settings_.size * kFieldsPerUsedEntry;
}

void Virtqueue::store_pending_head(std::uint16_t ring_index, std::uint16_t head_index) {
  pending_heads_[ring_index & (settings_.size - 1)] = head_index;
  ring_indexes_[head_index % kUnstartedFlag] = ring_index;
  store_used_field(get_entry_field(ring_index), head_index);
  store_used_field(get_entry_field(ring_index) + kHeadHighField,
                   settings_.has_event_index ? 0 : kPendingMark);
}

}  // namespace kobalt::vhost_user
