#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.h"
#include "security/tls/record_cipher.h"
#include "security/tls/record_layer.h"

#ifdef __x86_64__
namespace kobalt {
namespace {

class Avx2CipherTest : public testing::Test {
 protected:
  void SetUp() override {
    if (create_avx2_cipher(key) == nullptr) {
      GTEST_SKIP() << "the processor lacks VAES";
    }
  }

  std::vector<std::byte> generate_bytes(std::size_t size_bytes) {
    std::vector<std::byte> bytes(size_bytes);
    random.fill_bytes(bytes);
    return bytes;
  }

  std::vector<std::byte> encrypt_pieces(CipherFactory create_cipher, ByteSpan header,
                                        const std::vector<ByteSpan>& pieces) {
    std::size_t size_bytes = RecordCipher::kTagBytes;
    for (const ByteSpan piece : pieces) {
      size_bytes += piece.size();
    }
    std::vector<std::byte> output(size_bytes);
    create_cipher(key)->encrypt_record(nonce, header, pieces, output.data());
    return output;
  }

  Random random{1};
  RecordCipher::Key key{};
  RecordCipher::Nonce nonce{};
};

// The control flow depends only on the sizes.
TEST_F(Avx2CipherTest, MatchesOpenSslAtEveryRecordSize) {
  for (std::size_t size_bytes = 1; size_bytes <= RecordLayer::kMinOutputBytes; ++size_bytes) {
    random.fill_bytes(key);
    random.fill_bytes(nonce);
    const std::vector<std::byte> header = generate_bytes(1 + random.generate_below(32));
    const std::vector<std::byte> plaintext = generate_bytes(size_bytes);
    std::vector<ByteSpan> pieces;
    for (ByteSpan rest = plaintext; !rest.empty(); rest = rest.subspan(pieces.back().size())) {
      const std::size_t piece_bytes = random.generate_below(2U << random.generate_below(14));
      pieces.push_back(rest.first(std::min(piece_bytes, rest.size())));
    }
    const auto expected = encrypt_pieces(create_openssl_cipher, header, {plaintext});
    ASSERT_TRUE(encrypt_pieces(create_avx2_cipher, header, pieces) == expected) << size_bytes;
    std::vector<std::byte> decrypted(size_bytes);
    ASSERT_TRUE(create_avx2_cipher(key)->decrypt_record(nonce, header, expected, decrypted.data()));
    ASSERT_TRUE(decrypted == plaintext) << size_bytes;
  }
}

TEST_F(Avx2CipherTest, RejectsEveryFlippedBit) {
  std::vector<std::byte> header = generate_bytes(5);
  std::vector<std::byte> plaintext = generate_bytes(300);
  std::vector<std::byte> ciphertext = encrypt_pieces(create_avx2_cipher, header, {plaintext});
  const auto cipher = create_avx2_cipher(key);
  for (const auto field : {std::span<std::byte>(nonce), std::span(header), std::span(ciphertext)}) {
    for (std::size_t bit = 0; bit < 8 * field.size(); ++bit) {
      field[bit / 8] ^= std::byte{1} << (bit % 8);
      ASSERT_FALSE(cipher->decrypt_record(nonce, header, ciphertext, plaintext.data())) << bit;
      field[bit / 8] ^= std::byte{1} << (bit % 8);
    }
  }
  EXPECT_TRUE(cipher->decrypt_record(nonce, header, ciphertext, plaintext.data()));
}

}  // namespace
}  // namespace kobalt
#endif
