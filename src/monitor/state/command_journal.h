#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>
#include <optional>

#include "monitor/state/monitor_state.pb.h"

namespace kobalt {

/// The request tokens of the latest commands on volumes, by which a repetition is recognized.
class CommandJournal {
 public:
  static constexpr std::size_t kCapacity = std::size_t{1} << 17;
  /// Includes the tokens of stages, which do not count towards kCapacity. An API request records at
  /// most seven.
  static constexpr std::size_t kMaxTokenCount = 8 * kCapacity;
  /// About the size of a token in a checkpoint.
  static constexpr std::size_t kCommandBytes = 16;

  [[nodiscard]] bool has_token(std::uint64_t token) const { return tokens_.contains(token); }
  /// Takes linear time, starting at the latest command.
  [[nodiscard]] std::optional<std::uint64_t> find_sequence(std::uint64_t token) const;
  /// Every command with a higher sequence is in the journal.
  [[nodiscard]] std::uint64_t get_forgotten_sequence() const { return forgotten_sequence_; }

  [[nodiscard]] std::size_t estimate_encoded_bytes() const {
    return commands_.size() * kCommandBytes;
  }

  /// Ignores token 0.
  void add_command(std::uint64_t token, std::uint64_t sequence);
  void apply_change(const proto::StateChange& change);
  /// `has_sequences` is false for a schema that lacks their fields.
  void write_snapshot(proto::StateChange& snapshot, bool has_sequences) const;

  /// Positions count the commands that were ever added.
  [[nodiscard]] std::uint64_t get_end_position() const { return end_position_; }
  /// Writes up to `max_count` of the commands before `position` as part of a checkpoint. Returns
  /// the position to continue from, or nothing at the end.
  std::optional<std::uint64_t> write_older_commands(proto::StateChange& part,
                                                    std::uint64_t position,
                                                    std::size_t max_count) const;

 private:
  struct Command {
    std::uint64_t token;
    std::uint64_t sequence;
  };

  /// The oldest first.
  std::deque<Command> commands_;
  absl::flat_hash_set<std::uint64_t> tokens_;
  /// Without the stages.
  std::size_t command_count_ = 0;
  std::uint64_t forgotten_sequence_ = 0;
  /// Leaves room for the older commands of a checkpoint.
  std::uint64_t end_position_ = kMaxTokenCount;
};

}  // namespace kobalt
