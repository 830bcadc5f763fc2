#pragma once

#include <cstdint>
#include <functional>

namespace kobalt {

namespace proto {
class AttachmentCheckpoint;
}  // namespace proto

/// Rule R14: each process that continues a generation has its own range of this many bits.
inline constexpr unsigned kProcessSequenceBits = 48;
inline constexpr std::uint32_t kMaxRestartCount = (1U << 14U) - 1;

/// Replaces the saved checkpoint before it returns. Null erases it, and so must a failed save.
using CheckpointHandler = std::function<void(const proto::AttachmentCheckpoint*)>;

}  // namespace kobalt
