#include "server/view_journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "base/buffer.h"
#include "base/content_hash.h"
#include "base/units.h"

namespace kobalt {
namespace {

/// A compaction starts when the file has grown by this much, and by half.
constexpr std::size_t kMinGrowthBytes = 256 * kKiB;
/// Guests wait while a page is encoded, and a series of snapshots makes a compaction due on all
/// servers at once. So it takes about 1% of the time, unless the changes arrive faster.
constexpr std::size_t kMinPageSize = 256;
constexpr Duration kPageInterval = std::chrono::milliseconds(20);
/// A compaction encodes the whole map, and a series of epochs makes it due on all servers at once.
constexpr std::chrono::milliseconds kMinMapCompactionDelay = std::chrono::seconds(5);
constexpr Duration kRetryDelay = std::chrono::seconds(10);

struct RecordHeader {
  std::uint64_t size_bytes = 0;
  /// Tells a damaged size from a record that a crash has cut short.
  std::uint64_t inverted_size_bytes = 0;
  std::uint64_t hash = 0;
};

std::string encode_record(const proto::ViewRecord& record) {
  const std::string payload = record.SerializeAsString();
  const RecordHeader header{payload.size(), ~std::uint64_t{payload.size()},
                            compute_content_hash(to_byte_span(payload))};
  std::string bytes(sizeof(header), 0);
  std::memcpy(bytes.data(), &header, sizeof(header));
  return bytes + payload;
}

/// Returns a delay that outlasts most series of epochs, and differs from server to server.
Duration select_map_compaction_delay(const proto::Registration& registration) {
  const std::uint64_t hash = compute_content_hash(to_byte_span(registration.SerializeAsString()));
  return kMinMapCompactionDelay + std::chrono::milliseconds(hash % kMinMapCompactionDelay.count());
}

}  // namespace

ViewJournal::ViewJournal(EventLoop& loop, JournalFile* file, ClusterView& view)
    : file_(file), view_(view), compaction_timer_(loop) {}

std::optional<SavedView> ViewJournal::load_view() const {
  const std::string content = file_ == nullptr ? "" : file_->read_content();
  SavedView saved;
  // The server has not acted on an incomplete last record.
  for (std::string_view rest = content; rest.size() >= sizeof(RecordHeader);) {
    RecordHeader header;
    std::memcpy(&header, rest.data(), sizeof(header));
    rest.remove_prefix(sizeof(header));
    if (header.size_bytes != ~header.inverted_size_bytes) {
      return std::nullopt;
    }
    if (header.size_bytes > rest.size()) {
      break;
    }
    const std::string_view payload = rest.substr(0, header.size_bytes);
    rest.remove_prefix(payload.size());
    proto::ViewRecord& record = saved.records.emplace_back();
    if (compute_content_hash(to_byte_span(payload)) != header.hash ||
        !record.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
      return std::nullopt;
    }
    if (record.has_registration()) {
      saved.registration = record.registration();
    }
    saved.is_stop_sent |= record.is_stop_sent();
  }
  return saved.registration.incarnation() == 0 ? std::nullopt : std::optional(std::move(saved));
}

void ViewJournal::record_registration(const proto::Registration& registration) {
  if (file_ == nullptr) {
    return;
  }
  if (std::exchange(registration_, registration)) {
    proto::ViewRecord record;
    *record.mutable_registration() = registration;
    append_record(record);
    return;
  }
  view_.set_recorder(std::bind_front(&ViewJournal::append_record, this));
  if (!view_.is_enabled(Feature::kResumption)) {
    file_->remove_content();
    view_.call_when_enabled(Feature::kResumption,
                            lifetime_.guard([this] { continue_compaction({}); }));
    return;
  }
  while (write_page()) {
  }
}

void ViewJournal::record_stop() {
  is_stop_sent_ = true;
  proto::ViewRecord record;
  record.set_is_stop_sent(true);
  append_record(record);
}

void ViewJournal::discard_journal() {
  if (file_ != nullptr) {
    std::exchange(file_, nullptr)->remove_content();
  }
  has_content_ = false;
  compaction_timer_.cancel();
}

void ViewJournal::append_record(const proto::ViewRecord& record) {
  if (!has_content_) {
    return;
  }
  const std::string bytes = encode_record(record);
  if (const Result<void> appended = file_->append_content(bytes); !appended) {
    handle_error(appended.error());
    return;
  }
  size_bytes_ += bytes.size();
  if (replacement_revision_ != 0) {
    appended_entry_count_ += record.update().generations().entries_size();
  }
  if (size_bytes_ - compacted_size_bytes_ > std::max(kMinGrowthBytes, compacted_size_bytes_ / 2) &&
      !compaction_timer_.is_pending()) {
    continue_compaction(record.update().map_update().empty()
                            ? Duration()
                            : select_map_compaction_delay(*registration_));
  }
  check_invariants();
}

int ViewJournal::compute_page_size() const {
  constexpr std::size_t kMaxPageSize = GenerationTable::kDefaultPageSize;
  // Without content, a restart needs the monitors until the last page is written.
  return static_cast<int>(has_content_
                              ? std::min(kMinPageSize + 2 * appended_entry_count_, kMaxPageSize)
                              : kMaxPageSize);
}

// An entry that changes between two pages has a later revision, and so is in a later page.
bool ViewJournal::write_page() {
  proto::ViewRecord record = view_.build_record(replacement_revision_, compute_page_size());
  appended_entry_count_ = 0;
  const bool is_last = !record.update().generations().is_partial();
  if (is_last) {
    *record.mutable_registration() = *registration_;
    record.set_is_stop_sent(is_stop_sent_);
  }
  const std::string bytes = encode_record(record);
  if (const Result<void> written = file_->append_replacement(bytes).and_then(
          [&] { return is_last ? file_->commit_replacement() : Result<void>(); });
      !written) {
    handle_error(written.error());
    return false;
  }
  replacement_revision_ = is_last ? 0 : record.update().generations().revision();
  replacement_size_bytes_ += bytes.size();
  if (is_last) {
    size_bytes_ = compacted_size_bytes_ = std::exchange(replacement_size_bytes_, 0);
    has_content_ = true;
  }
  check_invariants();
  return !is_last;
}

void ViewJournal::continue_compaction(Duration delay) {
  compaction_timer_.start(delay, [this] {
    if (file_ != nullptr && write_page()) {
      continue_compaction(kPageInterval);
    }
  });
}

void ViewJournal::handle_error(const Error& error) {
  if (!std::exchange(has_logged_error_, true)) {
    spdlog::warn("a restart will need the monitors: {}", error.message);
  }
  file_->remove_content();
  has_content_ = false;
  replacement_revision_ = 0;
  replacement_size_bytes_ = 0;
  continue_compaction(kRetryDelay);
}

void ViewJournal::check_invariants() const {
  KOBALT_CHECK(!has_content_ || (registration_ && size_bytes_ >= compacted_size_bytes_ &&
                                 view_.is_enabled(Feature::kResumption)));
  KOBALT_CHECK((replacement_revision_ == 0) == (replacement_size_bytes_ == 0));
}

}  // namespace kobalt
