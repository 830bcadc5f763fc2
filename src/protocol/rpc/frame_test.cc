#include "protocol/rpc/frame.h"

#include <gtest/gtest.h>

#include <string>

#include "base/random.h"
#include "base/types.h"

namespace kobalt {
namespace {

std::string encode_frame(std::string_view metadata, std::string_view data,
                         ClusterVersion version = kCurrentVersion) {
  const Message message{to_byte_span(metadata), Buffer::copy_from(to_byte_span(data))};
  const EncodedFrameHeader header =
      encode_frame_header({FrameType::kRequest, 7, 9}, message, version);
  return std::string(to_string_view(header)).append(metadata).append(data);
}

std::string generate_text(Random& random, std::size_t size_bytes) {
  std::string text(size_bytes, 0);
  random.fill_bytes(std::as_writable_bytes(std::span(text)));
  return text;
}

TEST(FrameTest, ParsesContiguousMetadataInPlace) {
  const std::string encoded = encode_frame("metadata", "data");
  ByteSpan input = to_byte_span(encoded);
  Frame frame;
  ASSERT_TRUE(FrameDecoder().decode_frame(input, frame).value());
  EXPECT_EQ(frame.header.code, 7);
  EXPECT_EQ(frame.header.request_id, 9);
  EXPECT_EQ(frame.message.metadata.data(), &to_byte_span(encoded)[kExtendedHeaderBytes]);
  EXPECT_TRUE(input.empty());
}

TEST(FrameTest, ReassemblesFramesFromPiecesOfAnySize) {
  Random random(1);
  FrameDecoder decoder;
  for (int index = 0; index < 500; ++index) {
    const auto generate_size = [&] {
      return random.generate_below(1U << random.generate_below(18));
    };
    const std::string metadata = generate_text(random, generate_size());
    const std::string data = generate_text(random, generate_size());
    const std::string encoded =
        encode_frame(metadata, data, index < 250 ? ClusterVersion::kVersion1 : kCurrentVersion);
    Frame frame;
    for (ByteSpan remaining = to_byte_span(encoded); !remaining.empty();) {
      ByteSpan piece = remaining.first(std::min(remaining.size(), generate_size() + 1));
      remaining = remaining.subspan(piece.size());
      ASSERT_EQ(decoder.decode_frame(piece, frame).value(), remaining.empty());
      ASSERT_EQ(decoder.has_partial_frame(), !remaining.empty());
    }
    ASSERT_TRUE(to_string_view(frame.message.metadata) == metadata);
    ASSERT_TRUE(to_string_view(frame.message.data.get_span()) == data);
    const auto address = reinterpret_cast<std::uintptr_t>(frame.message.data.data());
    ASSERT_TRUE(data.size() < kBlockBytes || address % kBlockBytes == 0);
  }
}

TEST(FrameTest, OffersSpaceForTheDataInProportionToThePendingBytes) {
  Random random(1);
  const std::string data = generate_text(random, 1U << 20);
  const std::string encoded = encode_frame("metadata", data);
  FrameDecoder decoder;
  Frame frame;
  ByteSpan input = to_byte_span(encoded).first(kExtendedHeaderBytes + 4);
  ASSERT_FALSE(decoder.decode_frame(input, frame).value());
  EXPECT_TRUE(decoder.get_receive_space(data.size()).empty());

  input = to_byte_span(encoded).subspan(kExtendedHeaderBytes + 4, 4 + 100);
  ASSERT_FALSE(decoder.decode_frame(input, frame).value());
  EXPECT_LE(decoder.get_receive_space(100).size(), kBlockBytes);
  FrameDecoder discarding_decoder = decoder;
  discarding_decoder.discard_partial_frame();
  EXPECT_TRUE(discarding_decoder.get_receive_space(data.size()).empty());

  const Buffer space = decoder.get_receive_space(data.size() / 16);
  ASSERT_EQ(space.size(), data.size() - 100);
  copy_bytes(to_byte_span(data).subspan(100), space.data());
  input = space.get_span();
  ASSERT_TRUE(decoder.decode_frame(input, frame).value());
  EXPECT_EQ(frame.message.data.data() + 100, space.data());
  EXPECT_TRUE(to_string_view(frame.message.data.get_span()) == data);
}

TEST(FrameTest, NeverDeliversFrameWithFlippedBitInHeaderOrMetadata) {
  const std::string original = encode_frame("metadata", "", ClusterVersion::kVersion1);
  for (std::size_t bit_index = 0; bit_index < 8 * original.size(); ++bit_index) {
    std::string encoded = original + original;
    encoded[bit_index / 8] = static_cast<char>(encoded[bit_index / 8] ^ (1 << (bit_index % 8)));
    ByteSpan input = to_byte_span(encoded);
    Frame frame;
    EXPECT_FALSE(FrameDecoder().decode_frame(input, frame).value_or(false)) << bit_index;
  }
}

TEST(FrameTest, RefusesCorruptedExtendedHeaderWithoutAwaitingTheBody) {
  const std::string original = encode_frame("metadata", "data");
  // The first four bytes are the checksum that covers the metadata.
  for (std::size_t bit_index = 32; bit_index < 8 * kExtendedHeaderBytes; ++bit_index) {
    std::string header = original.substr(0, kExtendedHeaderBytes);
    header[bit_index / 8] = static_cast<char>(header[bit_index / 8] ^ (1 << (bit_index % 8)));
    const std::string encoded = original + header;
    ByteSpan input = to_byte_span(encoded);
    FrameDecoder decoder;
    Frame frame;
    ASSERT_TRUE(decoder.decode_frame(input, frame).value());
    EXPECT_FALSE(decoder.decode_frame(input, frame).has_value()) << bit_index;
  }
}

TEST(FrameTest, RefusesOversizedFrameByItsHeader) {
  const auto header =
      encode_frame_header({}, {{}, Buffer::allocate(kMaxDataBytes + 1)}, kCurrentVersion);
  ByteSpan input = header;
  Frame frame;
  EXPECT_FALSE(FrameDecoder().decode_frame(input, frame));
}

}  // namespace
}  // namespace kobalt
