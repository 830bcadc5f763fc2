#include "nbd_reply.h"

#include <gtest/gtest.h>

namespace kobalt::guests {
namespace {

constexpr std::uint64_t kCookie = 7;

TEST(NbdReplyTest, DecodesReadOnlyOnceItIsComplete) {
  const auto bytes =
      nbd::encode_fields(nbd::kStructuredReplyMagic, nbd::kReplyDone, nbd::ChunkType::kOffsetData,
                         kCookie, std::uint32_t{10}, std::uint64_t{512}, 'a', 'b', 'x');
  for (std::size_t size_bytes = 0; size_bytes + 1 < bytes.size(); ++size_bytes) {
    EXPECT_FALSE(decode_reply(ByteSpan(bytes).first(size_bytes)).value().has_value());
  }
  const NbdReply reply = decode_reply(bytes).value().value_or(NbdReply());
  EXPECT_EQ(reply.cookie, kCookie);
  EXPECT_EQ(reply.size_bytes, bytes.size() - 1);
  EXPECT_EQ(reply.offset_bytes, 512U);
  EXPECT_EQ(to_string_view(reply.data), "ab");
}

TEST(NbdReplyTest, FailsOnErrorReplies) {
  const auto decode_simple = [](nbd::ErrorValue value) {
    return decode_reply(nbd::encode_fields(nbd::kSimpleReplyMagic, value, kCookie));
  };
  EXPECT_EQ(decode_simple(nbd::ErrorValue::kSuccess).value().value_or(NbdReply()).cookie, kCookie);
  EXPECT_FALSE(decode_simple(nbd::ErrorValue::kIoError));
  EXPECT_FALSE(decode_reply(nbd::encode_fields(nbd::kStructuredReplyMagic, nbd::kReplyDone,
                                               nbd::ChunkType::kError, kCookie, std::uint32_t{6},
                                               nbd::ErrorValue::kIoError, std::uint16_t{0})));
}

}  // namespace
}  // namespace kobalt::guests
