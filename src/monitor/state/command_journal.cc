#include "monitor/state/command_journal.h"

#include <algorithm>

#include "protocol/messages/access_methods.h"

namespace kobalt {
namespace {

std::size_t count_commands(std::uint64_t token) {
  return (token & kStageTokenMask) == kStageTokenMask ? 0 : 1;
}

}  // namespace

std::optional<std::uint64_t> CommandJournal::find_sequence(std::uint64_t token) const {
  const auto found =
      std::ranges::find(commands_.rbegin(), commands_.rend(), token, &Command::token);
  return found == commands_.rend() ? std::nullopt : std::optional(found->sequence);
}

void CommandJournal::add_command(std::uint64_t token, std::uint64_t sequence) {
  if (token != 0 && tokens_.insert(token).second) {
    commands_.push_back({token, sequence});
    ++end_position_;
    command_count_ += count_commands(token);
  }
  while (command_count_ > kCapacity || commands_.size() > kMaxTokenCount) {
    command_count_ -= count_commands(commands_.front().token);
    forgotten_sequence_ = std::max(forgotten_sequence_, commands_.front().sequence);
    tokens_.erase(commands_.front().token);
    commands_.pop_front();
  }
}

void CommandJournal::apply_change(const proto::StateChange& change) {
  forgotten_sequence_ = std::max(forgotten_sequence_, change.forgotten_command_sequence());
  for (const std::uint64_t token : change.command_tokens()) {
    add_command(token, change.sequence());
  }
  for (const proto::OlderCommand& command : change.older_commands()) {
    if (command_count_ + count_commands(command.token()) > kCapacity ||
        commands_.size() == kMaxTokenCount) {
      forgotten_sequence_ = std::max(forgotten_sequence_, command.sequence());
    } else if (tokens_.insert(command.token()).second) {
      commands_.push_front({command.token(), command.sequence()});
      command_count_ += count_commands(command.token());
    }
  }
}

std::optional<std::uint64_t> CommandJournal::write_older_commands(proto::StateChange& part,
                                                                  std::uint64_t position,
                                                                  std::size_t max_count) const {
  const std::uint64_t first_position = end_position_ - commands_.size();
  for (std::size_t count = 0; count < max_count && position > first_position; ++count) {
    const Command& command = commands_[--position - first_position];
    proto::OlderCommand& older = *part.add_older_commands();
    older.set_token(command.token);
    older.set_sequence(command.sequence);
  }
  part.set_forgotten_command_sequence(forgotten_sequence_);
  return position > first_position ? std::optional(position) : std::nullopt;
}

void CommandJournal::write_snapshot(proto::StateChange& snapshot, bool has_sequences) const {
  if (has_sequences) {
    write_older_commands(snapshot, end_position_, kMaxTokenCount);
    return;
  }
  for (const Command& command : commands_) {
    snapshot.add_command_tokens(command.token);
  }
}

}  // namespace kobalt
