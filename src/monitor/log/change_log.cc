#include "monitor/log/change_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/units.h"
#include "monitor/log/page_codec.h"

namespace kobalt {
namespace {

constexpr std::int64_t kCompactionIntervalRevisions = 1024;
/// A step of a recovery takes up to 0.2 s per MiB on a busy machine.
constexpr std::uint64_t kStateBytesPerSecond = kMiB;
constexpr std::uint64_t kMaxExtensionSeconds = 60;

Error make_deposed_error() { return {ErrorCode::kNotLeader, "another monitor claimed the log"}; }

}  // namespace

ChangeLog::ChangeLog(const KeyValueContext& context, std::string head_value,
                     FailureHandler failure_handler)
    : context_(context),
      failure_handler_(std::move(failure_handler)),
      head_value_(std::move(head_value)),
      head_(decode_head(head_value_, context.version).value()),
      retry_timer_(context.loop) {
  KOBALT_CHECK(context.options.log_page_bytes <= kMaxTransactionBytes / 2);
}

void ChangeLog::claim_log(std::uint64_t end_hash, Task completion) {
  head_.set_term(head_.term() + 1);
  head_.set_leader_token(context_.leader_token);
  head_.set_leader_address(context_.options.address);
  appended_page_count_ = head_.end_page() - head_.first_page();
  first_hash_ = head_.first_hash();
  end_hash_ = end_hash;
  swap_head({}, std::move(completion));
}

void ChangeLog::extend_election_timeout(std::uint64_t state_bytes) {
  const std::chrono::seconds extension(
      std::min(state_bytes / kStateBytesPerSecond, kMaxExtensionSeconds));
  const TimePoint now = context_.loop.get_time();
  if (now >= extension_end_time_ || extension >= timeout_extension_) {
    timeout_extension_ = extension;
    // One long step can follow another before the next call.
    extension_end_time_ = now + 2 * extension;
  }
}

void ChangeLog::append_bytes(std::string bytes, Task completion) {
  if (!bytes.empty()) {
    appended_bytes_ += bytes.size();
    write_next_page({.bytes = std::move(bytes), .completion = std::move(completion)});
  } else {
    // A paused etcd member can answer a linearizable read with an old value, but commits no write.
    swap_head({}, std::move(completion));
  }
}

void ChangeLog::replace_content(std::string snapshot, Task completion) {
  // A head without the hash chain implies that it starts from 0.
  end_hash_ = 0;
  begin_checkpoint();
  appended_bytes_ = snapshot.size();
  write_next_page(
      {.bytes = std::move(snapshot), .is_snapshot = true, .completion = std::move(completion)});
}

void ChangeLog::begin_checkpoint() {
  checkpoint_page_ = head_.end_page();
  checkpoint_hash_ = end_hash_;
  appended_bytes_ = 0;
}

void ChangeLog::finish_checkpoint(Task completion) {
  Transaction transaction;
  drop_pages_before_checkpoint(transaction);
  swap_head(std::move(transaction), std::move(completion));
}

void ChangeLog::drop_pages_before_checkpoint(Transaction& transaction) {
  transaction.deleted_range = context_.layout.get_page_range(head_.first_page(), checkpoint_page_);
  head_.set_first_page(checkpoint_page_);
  first_hash_ = checkpoint_hash_;
  snapshot_bytes_ = std::exchange(appended_bytes_, 0);
  appended_page_count_ = 0;
}

bool ChangeLog::is_snapshot_due(std::size_t min_snapshot_bytes) const {
  // Small pages are cheap to read, so a large catalog is not written again for a few of them.
  constexpr std::size_t kPagesPerSnapshotPage = 8;
  return appended_page_count_ >=
             context_.options.snapshot_interval_pages +
                 kPagesPerSnapshotPage * (min_snapshot_bytes / get_page_bytes()) ||
         appended_bytes_ > std::max({snapshot_bytes_, min_snapshot_bytes, 8 * get_page_bytes()});
}

bool ChangeLog::is_keepalive_due() const {
  return context_.loop.get_time() - transaction_start_time_ >=
         context_.get_keepalive_interval() / 2;
}

void ChangeLog::write_next_page(PageWrite write) {
  const std::size_t page_bytes = context_.options.log_page_bytes;
  const std::size_t offset_bytes = write.written_page_count * page_bytes;
  const std::uint64_t page_index = head_.end_page() + write.written_page_count++;
  const std::string_view content = std::string_view(write.bytes).substr(offset_bytes, page_bytes);
  // A recovery can restore a state of version 1, whose head cannot describe compressed pages.
  const bool is_uncompressed = write.is_snapshot && next_schema_ == ClusterVersion::kVersion1;
  Transaction transaction;
  transaction.puts.push_back(
      {context_.layout.get_page_key(page_index),
       is_uncompressed ? std::string(content) : encode_page(head_, page_index, content)});
  write.end_hash =
      extend_page_hash(write.end_hash.value_or(end_hash_), transaction.puts.back().value);
  if (offset_bytes + page_bytes < write.bytes.size()) {
    // Pages beyond end_page are invisible until the last one moves it.
    swap_head(std::move(transaction),
              [this, write = std::move(write)]() mutable { write_next_page(std::move(write)); });
    return;
  }
  if (write.is_snapshot) {
    drop_pages_before_checkpoint(transaction);
  } else {
    appended_page_count_ += write.written_page_count;
  }
  if (is_uncompressed) {
    head_.clear_first_compressed_page();
  }
  head_.set_end_page(page_index + 1);
  end_hash_ = *write.end_hash;
  if (next_schema_) {
    head_.set_schema_version(static_cast<std::uint32_t>(*next_schema_));
  }
  swap_head(std::move(transaction), std::move(write.completion));
}

void ChangeLog::swap_head(Transaction transaction, Task completion) {
  head_.set_sequence(head_.sequence() + 1);
  const TimePoint now = context_.loop.get_time();
  head_.set_server_count(context_.server_contacts.count_contacts(now));
  head_.set_timeout_extension_seconds(now < extension_end_time_ ? timeout_extension_.count() : 0);
  // A refused migration leaves the head as release 0.1.0 wrote it.
  const bool is_migrated =
      head_.schema_version() > static_cast<std::uint32_t>(ClusterVersion::kVersion1);
  if (is_migrated && !head_.has_first_compressed_page()) {
    head_.set_first_compressed_page(head_.end_page());
  }
  head_.set_first_hash(is_migrated ? first_hash_ : 0);
  head_.set_end_hash(is_migrated ? end_hash_ : 0);
  head_.set_server_echo_count(is_migrated ? context_.server_echoes.count_contacts(now) : 0);
  head_.set_gateway_echo_count(is_migrated ? context_.gateway_echoes.count_contacts(now) : 0);
  transaction.guard_key = context_.layout.get_head_key();
  transaction.expected_value = head_value_;
  transaction.puts.push_back({transaction.guard_key, head_.SerializeAsString()});
  pending_transaction_ = std::move(transaction);
  pending_completion_ = std::move(completion);
  transaction_start_time_ = context_.loop.get_time();
  send_transaction();
}

void ChangeLog::send_transaction() {
  context_.store.commit_transaction(
      pending_transaction_,
      lifetime_.guard([this](Result<TransactionOutcome> outcome) { handle_outcome(outcome); }));
}

void ChangeLog::handle_outcome(const Result<TransactionOutcome>& outcome) {
  if (!outcome) {
    if (context_.loop.get_time() - transaction_start_time_ <
        2 * context_.options.election_timeout) {
      retry_timer_.start(context_.get_keepalive_interval() / 4, [this] { send_transaction(); });
    } else {
      failure_handler_(outcome.error());
    }
    return;
  }
  // Finding the new value in the head means that an earlier attempt was applied.
  const std::string& new_value = pending_transaction_.puts.back().value;
  if (!outcome->is_applied && outcome->guard_value != new_value) {
    failure_handler_(make_deposed_error());
    return;
  }
  head_value_ = new_value;
  if (const std::uint32_t seconds = head_.timeout_extension_seconds();
      std::exchange(logged_extension_seconds_, seconds) < seconds) {
    spdlog::info("monitor {} extends the election timeout by {} s, for a recovery",
                 context_.options.address, seconds);
  }
  compact_history(outcome->revision);
  std::exchange(pending_completion_, nullptr)();
}

void ChangeLog::compact_history(std::int64_t revision) {
  if (revision - compacted_revision_ < kCompactionIntervalRevisions) {
    return;
  }
  compacted_revision_ = revision;
  context_.store.compact_history(revision, [revision](Result<void> result) {
    if (!result) {
      spdlog::warn("cannot compact etcd at revision={}: {}", revision, result.error().message);
    }
  });
}

}  // namespace kobalt
