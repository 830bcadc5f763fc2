#pragma once

#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "io/timer.h"
#include "server/cluster_view.h"
#include "server/journal_file.h"

namespace kobalt {

/// What a ViewJournal of an earlier process holds.
struct SavedView {
  proto::Registration registration;
  /// See ViewRecord.
  bool is_stop_sent = false;
  std::vector<proto::ViewRecord> records;
};

/// Rule R15: a write-ahead log of a server's ClusterView and registration, for its next process.
/// The file is either complete or absent: an error removes it, and it is written again later.
class ViewJournal {
 public:
  /// `file` may be null. It and `view` outlive this object.
  ViewJournal(EventLoop& loop, JournalFile* file, ClusterView& view);
  ViewJournal(const ViewJournal&) = delete;
  ViewJournal& operator=(const ViewJournal&) = delete;
  ~ViewJournal() { view_.set_recorder(nullptr); }

  /// Returns nothing if the file is absent or damaged.
  [[nodiscard]] std::optional<SavedView> load_view() const;

  /// Must precede the first reply in the incarnation. The first call replaces the file, which stays
  /// absent until the upgrade is finalized.
  void record_registration(const proto::Registration& registration);
  /// Must precede a request that records a stop.
  void record_stop();
  [[nodiscard]] bool has_content() const { return has_content_; }
  /// Removes the file permanently, so that the next process needs the monitors.
  void discard_journal();

 private:
  void append_record(const proto::ViewRecord& record);
  /// Returns whether another page must follow.
  bool write_page();
  [[nodiscard]] int compute_page_size() const;
  void continue_compaction(Duration delay);
  void handle_error(const Error& error);
  void check_invariants() const;

  JournalFile* file_;
  ClusterView& view_;
  std::optional<proto::Registration> registration_;
  bool is_stop_sent_ = false;
  bool has_content_ = false;
  bool has_logged_error_ = false;
  /// The file's size, and that after the last compaction.
  std::size_t size_bytes_ = 0;
  std::size_t compacted_size_bytes_ = 0;
  /// How far the replacement has been written.
  std::uint64_t replacement_revision_ = 0;
  std::size_t replacement_size_bytes_ = 0;
  /// How many entries of the generation table were appended since the last page.
  std::size_t appended_entry_count_ = 0;
  Timer compaction_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
