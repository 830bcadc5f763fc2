#include "gateway/nbd/nbd_write_log.h"

#include <algorithm>
#include <utility>

#include "base/content_hash.h"

namespace kobalt::nbd {
namespace {

std::uint32_t get_entry_kind(const GuestRequest& request) {
  return static_cast<std::uint32_t>(request.action) + 1;
}

}  // namespace

void WriteLog::Storage::clear_entries() {
  for (Entry& entry : entries) {
    entry.kind = 0;
  }
  is_complete = 1;
}

WriteLog::WriteLog(Storage& storage, std::size_t in_flight_count, Generation generation)
    : storage_(storage) {
  for (std::size_t index = 0; index < kEntryCount; ++index) {
    const Storage::Entry& entry = storage_.entries[index];
    if (entry.kind == 0) {
      free_indexes_.push_back(index);
      continue;
    }
    inherited_indexes_.push_back(index);
    entry_states_[index] = {write_order_.add_write({entry.offset_bytes, entry.size_bytes}), 1};
    repeated_generation_ = std::min(repeated_generation_, entry.generation.load());
  }
  has_unlogged_writes_ = storage_.is_complete == 0 && in_flight_count > 0;
  storage_.is_complete = has_unlogged_writes_ ? 0 : 1;
  if (has_unlogged_writes_) {
    repeated_generation_ = std::min(repeated_generation_, generation);
  }
  is_recovering_ = has_unlogged_writes_ || !inherited_indexes_.empty();
}

void WriteLog::add_write(const GuestRequest& request, Buffer payload) {
  const std::uint64_t payload_hash = compute_content_hash(payload.get_span());
  const auto waiting = deferred_writes_.insert(
      deferred_writes_.end(), {{request, std::move(payload), has_unlogged_writes_}, payload_hash});
  match_inherited_entries(*waiting);
  const auto mark_ready = [this, waiting] {
    ready_writes_.splice(ready_writes_.end(), deferred_writes_, waiting);
  };
  if (waiting->entry_index) {
    mark_ready();
  } else {
    waiting->write_id =
        write_order_.add_write({request.offset_bytes, request.size_bytes}, mark_ready);
  }
}

void WriteLog::match_inherited_entries(WaitingWrite& waiting) {
  const GuestRequest& request = waiting.write.request;
  for (const std::size_t index : inherited_indexes_) {
    const Storage::Entry& entry = storage_.entries[index];
    if (entry.kind != get_entry_kind(request) || entry.offset_bytes != request.offset_bytes ||
        entry.size_bytes != request.size_bytes) {
      continue;
    }
    // A page may change while it is written, so a repetition can have another payload.
    waiting.write.is_repeated = true;
    if (entry.payload_hash == waiting.payload_hash) {
      waiting.entry_index = index;
      entry_states_[index].is_matched = true;
      ++entry_states_[index].reference_count;
      return;
    }
  }
}

const GuestRequest* WriteLog::find_ready_request() const {
  if (ready_writes_.empty() || is_quiescing_ || free_indexes_.empty()) {
    return nullptr;
  }
  return &ready_writes_.front().write.request;
}

WriteLog::Write WriteLog::take_ready_write() {
  WaitingWrite waiting = std::move(ready_writes_.front());
  ready_writes_.pop_front();
  const GuestRequest& request = waiting.write.request;
  if (!waiting.entry_index) {
    waiting.entry_index = free_indexes_.back();
    free_indexes_.pop_back();
    entry_states_[*waiting.entry_index] = {waiting.write_id, 1};
    Storage::Entry& entry = storage_.entries[*waiting.entry_index];
    entry.offset_bytes = request.offset_bytes;
    entry.size_bytes = request.size_bytes;
    entry.payload_hash = waiting.payload_hash;
    entry.generation.store(waiting.write.is_repeated ? repeated_generation_ : kUnstartedGeneration,
                           std::memory_order_relaxed);
    entry.kind.store(get_entry_kind(request), std::memory_order_release);
  }
  running_writes_.push_back({request.source_tag, *waiting.entry_index});
  return std::move(waiting.write);
}

void WriteLog::record_start(Generation generation) {
  for (const TakenWrite& write : running_writes_) {
    if (auto& logged = storage_.entries[write.entry_index].generation; generation < logged) {
      logged.store(generation, std::memory_order_relaxed);
    }
  }
}

void WriteLog::record_reply(const GuestRequest& request, std::uint64_t reply_number) {
  const auto write = std::ranges::find(running_writes_, request.source_tag, &TakenWrite::key);
  answered_writes_.push_back({reply_number, write->entry_index});
  running_writes_.erase(write);
}

void WriteLog::remove_answered_writes(std::uint64_t reply_count) {
  while (!answered_writes_.empty() && answered_writes_.front().key <= reply_count) {
    release_entry(answered_writes_.front().entry_index);
    answered_writes_.pop_front();
  }
}

void WriteLog::release_entry(std::size_t entry_index) {
  if (EntryState& state = entry_states_[entry_index]; --state.reference_count == 0) {
    storage_.entries[entry_index].kind.store(0, std::memory_order_release);
    free_indexes_.push_back(entry_index);
    write_order_.remove_write(state.write_id);
  }
}

bool WriteLog::has_matched_all_entries() const {
  return !has_unlogged_writes_ &&
         std::ranges::all_of(inherited_indexes_,
                             [this](std::size_t index) { return entry_states_[index].is_matched; });
}

void WriteLog::end_recovery() {
  is_recovering_ = is_quiescing_ = has_unlogged_writes_ = false;
  storage_.is_complete = 1;
  for (const std::size_t index : std::exchange(inherited_indexes_, {})) {
    release_entry(index);
  }
}

}  // namespace kobalt::nbd
