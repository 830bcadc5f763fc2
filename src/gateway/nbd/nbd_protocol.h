#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

/// The constants of https://github.com/NetworkBlockDevice/nbd/blob/master/doc/proto.md.
namespace kobalt::nbd {

// The handshake phase.

inline constexpr std::uint64_t kInitialMagic = 0x4e42444d41474943;
inline constexpr std::uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr std::uint64_t kOptionReplyMagic = 0x3e889045565a9;

inline constexpr std::size_t kClientFlagsBytes = 4;
inline constexpr std::size_t kOptionHeaderBytes = 16;
inline constexpr std::size_t kExportNamePaddingBytes = 124;

inline constexpr std::uint16_t kHandshakeFixedNewstyle = 1U << 0;
inline constexpr std::uint16_t kHandshakeNoZeroes = 1U << 1;

enum class Option : std::uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReply : std::uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kErrorUnsupported = (1U << 31) + 1,
  kErrorPolicy = (1U << 31) + 2,
  kErrorInvalid = (1U << 31) + 3,
  kErrorUnknown = (1U << 31) + 6,
  kErrorTooBig = (1U << 31) + 9,
};

enum class InfoType : std::uint16_t { kExport = 0, kName = 1, kBlockSize = 3 };

inline constexpr std::uint16_t kExportHasFlags = 1U << 0;
inline constexpr std::uint16_t kExportReadOnly = 1U << 1;
inline constexpr std::uint16_t kExportSendFlush = 1U << 2;
inline constexpr std::uint16_t kExportSendFua = 1U << 3;
inline constexpr std::uint16_t kExportSendTrim = 1U << 5;
inline constexpr std::uint16_t kExportSendWriteZeroes = 1U << 6;
inline constexpr std::uint16_t kExportSendDontFragment = 1U << 7;
inline constexpr std::uint16_t kExportCanMultiConn = 1U << 8;
inline constexpr std::uint16_t kExportSendFastZero = 1U << 11;

inline constexpr std::string_view kBaseNamespace = "base:";
inline constexpr std::string_view kAllocationContext = "base:allocation";
/// Chosen by the server.
inline constexpr std::uint32_t kAllocationContextId = 1;
inline constexpr std::string_view kThinContext = "kobalt:thin";
inline constexpr std::string_view kKobaltNamespace = "kobalt:";
inline constexpr std::uint32_t kThinContextId = 2;
/// In kThinContext: a write may need new space, even if the extent is allocated.
inline constexpr std::uint32_t kStateThin = 1;
inline constexpr std::uint32_t kStateHole = 1U << 0;
inline constexpr std::uint32_t kStateZero = 1U << 1;

// The transmission phase.

inline constexpr std::uint32_t kRequestMagic = 0x25609513;
inline constexpr std::uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr std::uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr std::size_t kRequestHeaderBytes = 28;
inline constexpr std::size_t kSimpleReplyBytes = 16;
inline constexpr std::size_t kMaxStringBytes = 4096;

enum class Command : std::uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

inline constexpr std::uint16_t kCommandFua = 1U << 0;
inline constexpr std::uint16_t kCommandNoHole = 1U << 1;
inline constexpr std::uint16_t kCommandDontFragment = 1U << 2;
inline constexpr std::uint16_t kCommandRequestOne = 1U << 3;
inline constexpr std::uint16_t kCommandFastZero = 1U << 4;

inline constexpr std::uint16_t kReplyDone = 1U << 0;

enum class ChunkType : std::uint16_t {
  kNone = 0,
  kOffsetData = 1,
  kBlockStatus = 5,
  kError = (1U << 15) + 1,
};

enum class ErrorValue : std::uint32_t {
  kSuccess = 0,
  kNotPermitted = 1,
  kIoError = 5,
  kInvalidArgument = 22,
  kNoSpace = 28,
  kOverflow = 75,
  kNotSupported = 95,
};

}  // namespace kobalt::nbd
