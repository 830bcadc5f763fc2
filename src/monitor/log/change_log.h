#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "io/timer.h"
#include "monitor/log/key_value_context.h"

namespace kobalt {

/// The durable log of one term of leadership. Every transaction swaps the head for a value that
/// never occurs again, so a deposed leader commits nothing, and repeating a transaction whose
/// outcome is unknown reveals that outcome.
///
/// One operation runs at a time. It either completes, or the failure handler runs and the log is
/// dead; the operation may then still take effect, atomically, until the next leader claims the
/// log.
class ChangeLog {
 public:
  using FailureHandler = absl::AnyInvocable<void(const Error&)>;

  /// `head_value` is the valid head to take over from.
  ChangeLog(const KeyValueContext& context, std::string head_value, FailureHandler failure_handler);

  [[nodiscard]] std::uint64_t get_term() const { return head_.term(); }

  /// Succeeds only if the head is unchanged. `end_hash` is the hash chain over its pages.
  void claim_log(std::uint64_t end_hash, Task completion);

  /// The head takes this schema version atomically with the next bytes that are written.
  void set_next_schema(ClusterVersion schema) { next_schema_ = schema; }

  /// Empty `bytes` only confirm that no other monitor had claimed the log when the call began.
  void append_bytes(std::string bytes, Task completion);

  /// From the next transaction on, and for a while, the followers wait longer for a silent leader:
  /// as long as the processing of a whole state of `state_bytes` can occupy its thread.
  void extend_election_timeout(std::uint64_t state_bytes);
  [[nodiscard]] bool has_timeout_extension() const { return timeout_extension_.count() > 0; }

  /// Takes effect with the next transaction.
  void raise_term(std::uint64_t min_term) { head_.set_term(std::max(head_.term(), min_term)); }

  /// Atomically replaces the content with `snapshot`.
  void replace_content(std::string snapshot, Task completion);

  /// Marks the present end as the start of a checkpoint.
  void begin_checkpoint();
  /// Drops the content before that mark.
  void finish_checkpoint(Task completion);

  /// Returns whether loading a snapshot of at least `min_snapshot_bytes` would be much cheaper than
  /// loading the log.
  [[nodiscard]] bool is_snapshot_due(std::size_t min_snapshot_bytes) const;
  [[nodiscard]] std::size_t get_page_bytes() const { return context_.options.log_page_bytes; }

  /// Returns whether the followers need to see the head change.
  [[nodiscard]] bool is_keepalive_due() const;

 private:
  struct PageWrite {
    std::string bytes;
    bool is_snapshot = false;
    Task completion;
    std::size_t written_page_count = 0;
    /// The hash chain after those pages.
    std::optional<std::uint64_t> end_hash;
  };

  void drop_pages_before_checkpoint(Transaction& transaction);
  void write_next_page(PageWrite write);
  /// Commits `transaction` together with `head_`.
  void swap_head(Transaction transaction, Task completion);
  void send_transaction();
  void handle_outcome(const Result<TransactionOutcome>& outcome);
  void compact_history(std::int64_t revision);

  const KeyValueContext& context_;
  FailureHandler failure_handler_;
  /// The last value that is known to be committed.
  std::string head_value_;
  /// Ahead of `head_value_` while a transaction is pending.
  proto::LogHead head_;
  std::optional<ClusterVersion> next_schema_;
  Transaction pending_transaction_;
  Task pending_completion_;
  TimePoint transaction_start_time_;
  std::chrono::seconds timeout_extension_{0};
  std::uint32_t logged_extension_seconds_ = 0;
  TimePoint extension_end_time_ = TimePoint::min();
  /// The hash chain, which `head_` holds only once the upgrade is finalized.
  std::uint64_t first_hash_ = 0;
  std::uint64_t end_hash_ = 0;
  std::uint64_t checkpoint_page_ = 0;
  std::uint64_t checkpoint_hash_ = 0;
  std::size_t snapshot_bytes_ = 0;
  std::size_t appended_bytes_ = 0;
  std::uint64_t appended_page_count_ = 0;
  std::int64_t compacted_revision_ = 0;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
