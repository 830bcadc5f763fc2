#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <type_traits>
#include <vector>

#include "base/byte_codec.h"
#include "io/file_descriptor.h"

/// The vhost-user protocol of QEMU's docs/interop/vhost-user.rst. The *front end* is the process
/// that owns the guest's memory.
namespace kobalt::vhost_user {

enum class RequestType : std::uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetQueueSize = 8,
  kSetQueueAddresses = 9,
  kSetQueueBase = 10,
  kGetQueueBase = 11,
  kSetQueueKick = 12,
  kSetQueueCall = 13,
  kSetQueueError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetQueueEnabled = 18,
  kSetBackEndChannel = 21,
  kGetConfig = 24,
  kSetConfig = 25,
  kGetMaxRegionCount = 36,
  kAddMemoryRegion = 37,
  kRemoveMemoryRegion = 38,
};

/// On the back end's channel: the front end is to read the configuration space again.
inline constexpr RequestType kConfigChangeRequest{2};

// The flags of a header.
inline constexpr std::uint32_t kVersionMask = 3;
inline constexpr std::uint32_t kVersion = 1;
inline constexpr std::uint32_t kReplyFlag = 1U << 2;
inline constexpr std::uint32_t kNeedReplyFlag = 1U << 3;

constexpr std::uint64_t make_feature(unsigned bit_index) { return std::uint64_t{1} << bit_index; }

// Negotiated together with the device's features.
inline constexpr std::uint64_t kProtocolFeaturesFeature = make_feature(30);

// Protocol features.
inline constexpr std::uint64_t kMultipleQueuesFeature = make_feature(0);
inline constexpr std::uint64_t kReplyAckFeature = make_feature(3);
inline constexpr std::uint64_t kBackEndChannelFeature = make_feature(5);
inline constexpr std::uint64_t kConfigFeature = make_feature(9);
inline constexpr std::uint64_t kMemorySlotsFeature = make_feature(15);

/// The messages that carry an eventfd have 8 bits for the queue's index.
inline constexpr std::uint32_t kMaxQueueCount = 256;
/// Beside that index: the message has no eventfd.
inline constexpr std::uint64_t kNoDescriptorFlag = 1U << 8;
inline constexpr std::uint32_t kMaxQueueSize = 32768;
inline constexpr std::size_t kMaxPayloadBytes = 512;

struct Header {
  RequestType type;
  std::uint32_t flags;
  std::uint32_t payload_bytes;
};

struct QueueValue {
  std::uint32_t queue_index;
  std::uint32_t value;
};

/// The rings' addresses are the front end's.
struct QueueAddresses {
  std::uint32_t queue_index;
  std::uint32_t flags;
  std::uint64_t descriptor_address;
  std::uint64_t used_address;
  std::uint64_t available_address;
  std::uint64_t unused_log_address;
};

struct RegionDescription {
  std::uint64_t guest_address;
  std::uint64_t size_bytes;
  std::uint64_t front_end_address;
  std::uint64_t file_offset_bytes;
};

struct FileRange {
  std::uint64_t size_bytes;
  std::uint64_t offset_bytes;
};

/// The payload and the descriptors of a request or a reply.
struct Body {
  std::string payload;
  std::vector<FileDescriptor> descriptors;
};

template <typename T>
  requires std::is_trivially_copyable_v<T>
std::string encode_struct(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

/// Returns zeros, and fails `reader`, if too few bytes remain.
template <typename T>
  requires std::is_trivially_copyable_v<T>
T read_struct(ByteReader& reader) {
  T value{};
  copy_bytes(reader.read_bytes(sizeof(T)), reinterpret_cast<std::byte*>(&value));
  return value;
}

}  // namespace kobalt::vhost_user
