#include "security/tls/record_cipher.h"

#ifdef __x86_64__

#include <immintrin.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <cstdint>
#include <utility>

// GCM as in NIST SP 800-38D. No branch and no address depends on the key or the data.
// NOLINTBEGIN(portability-simd-intrinsics,*-avoid-c-arrays): std::array drops a vector's alignment.
#define KOBALT_USES_VAES gnu::target("avx2,aes,pclmul,vaes,vpclmulqdq")

namespace kobalt {
namespace {

constexpr std::size_t kAesBlockBytes = 16;
constexpr std::size_t kRoundCount = 10;
/// A *stride* is eight blocks, which are encrypted in parallel and share one reduction of GHASH.
constexpr std::size_t kVectorCount = 4;
constexpr std::size_t kStrideBytes = kVectorCount * sizeof(__m256i);
/// The upper half of GCM's polynomial, with reflected bits.
constexpr auto kPolynomial = static_cast<std::int64_t>(0xc2ULL << 56);

using Stride = std::array<std::byte, kStrideBytes>;

struct ExpandedKey {
  /// Each in both lanes.
  __m256i round_keys[kRoundCount + 1];
  /// H^8 to H^1, and the XOR of each one's halves for Karatsuba's multiplication.
  __m256i hash_powers[kVectorCount];
  __m256i folded_powers[kVectorCount];
};

[[KOBALT_USES_VAES]] __m256i load_vector(const std::byte* stride, std::size_t index) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(stride) + index);
}

[[KOBALT_USES_VAES]] __m128i load_block(const std::byte* block) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(block));
}

[[KOBALT_USES_VAES]] void store_block(std::byte* block, __m128i value) {
  _mm_storeu_si128(reinterpret_cast<__m128i*>(block), value);
}

/// Reverses each lane. Counters and hashes are kept in that order.
[[KOBALT_USES_VAES]] __m256i reverse_bytes(__m256i blocks) {
  return _mm256_shuffle_epi8(blocks, _mm256_broadcastsi128_si256(_mm_set_epi8(
                                         0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)));
}

[[KOBALT_USES_VAES]] __m128i reverse_bytes(__m128i block) {
  return _mm256_castsi256_si128(reverse_bytes(_mm256_zextsi128_si256(block)));
}

[[KOBALT_USES_VAES]] __m256i swap_halves(__m256i blocks) {
  return _mm256_shuffle_epi32(blocks, _MM_SHUFFLE(1, 0, 3, 2));
}

template <int kRoundConstant>
[[KOBALT_USES_VAES]] __m128i derive_round_key(__m128i previous) {
  const __m128i word = _mm_shuffle_epi32(_mm_aeskeygenassist_si128(previous, kRoundConstant), 0xff);
  previous ^= _mm_slli_si128(previous, 4);
  return previous ^ _mm_slli_si128(previous, 8) ^ word;
}

template <int... kRoundConstants>
[[KOBALT_USES_VAES]] void expand_round_keys(__m128i key, __m256i* round_keys) {
  *round_keys = _mm256_broadcastsi128_si256(key);
  ((*++round_keys = _mm256_broadcastsi128_si256(key = derive_round_key<kRoundConstants>(key))),
   ...);
}

[[KOBALT_USES_VAES]] __m128i encrypt_block(const ExpandedKey& key, __m128i block) {
  block ^= _mm256_castsi256_si128(key.round_keys[0]);
  for (std::size_t round = 1; round < kRoundCount; ++round) {
    block = _mm_aesenc_si128(block, _mm256_castsi256_si128(key.round_keys[round]));
  }
  return _mm_aesenclast_si128(block, _mm256_castsi256_si128(key.round_keys[kRoundCount]));
}

/// XORs one stride with the key stream, and advances the two `counters` past it.
[[KOBALT_USES_VAES, gnu::always_inline]] inline void convert_stride(const ExpandedKey& key,
                                                                    __m256i& counters,
                                                                    const std::byte* input,
                                                                    std::byte* output) {
  __m256i blocks[kVectorCount];
#pragma GCC unroll 4
  for (__m256i& block : blocks) {
    block = reverse_bytes(counters) ^ key.round_keys[0];
    counters = _mm256_add_epi32(counters, _mm256_set_epi32(0, 0, 0, 2, 0, 0, 0, 2));
  }
#pragma GCC unroll 9
  for (std::size_t round = 1; round < kRoundCount; ++round) {
#pragma GCC unroll 4
    for (__m256i& block : blocks) {
      block = _mm256_aesenc_epi128(block, key.round_keys[round]);
    }
  }
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kVectorCount; ++index) {
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(output) + index,
                        _mm256_aesenclast_epi128(blocks[index], key.round_keys[kRoundCount]) ^
                            load_vector(input, index));
  }
}

/// Returns GHASH after one more stride.
[[KOBALT_USES_VAES, gnu::always_inline]] inline __m128i hash_stride(const ExpandedKey& key,
                                                                    __m128i hash,
                                                                    const std::byte* stride) {
  __m256i low{};
  __m256i middle{};
  __m256i high{};
#pragma GCC unroll 4
  for (std::size_t index = kVectorCount; index-- > 0;) {
    const __m256i blocks = reverse_bytes(load_vector(stride, index)) ^
                           (index == 0 ? _mm256_zextsi128_si256(hash) : __m256i{});
    low ^= _mm256_clmulepi64_epi128(blocks, key.hash_powers[index], 0x00);
    high ^= _mm256_clmulepi64_epi128(blocks, key.hash_powers[index], 0x11);
    middle ^= _mm256_clmulepi64_epi128(blocks ^ swap_halves(blocks), key.folded_powers[index], 0);
  }
  // A Montgomery reduction in two steps of 64 bits.
  const __m256i polynomial = _mm256_set1_epi64x(kPolynomial);
  middle ^= low ^ high ^ swap_halves(low) ^ _mm256_clmulepi64_epi128(low, polynomial, 0);
  high ^= swap_halves(middle) ^ _mm256_clmulepi64_epi128(middle, polynomial, 0);
  return _mm256_castsi256_si128(high) ^ _mm256_extracti128_si256(high, 1);
}

/// The same for up to one stride, whose last block is padded with zeros.
[[KOBALT_USES_VAES]] __m128i hash_bytes(const ExpandedKey& key, __m128i hash, ByteSpan bytes) {
  if (bytes.empty()) {
    return hash;
  }
  // Leading zero blocks do not change a hash of zero.
  Stride stride{};
  std::byte* start = &stride.at((kStrideBytes - bytes.size()) / kAesBlockBytes * kAesBlockBytes);
  copy_bytes(bytes, start);
  store_block(start, load_block(start) ^ reverse_bytes(hash));
  return hash_stride(key, __m128i{}, stride.data());
}

[[KOBALT_USES_VAES]] void expand_key(const RecordCipher::Key& bytes, ExpandedKey& key) {
  expand_round_keys<1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36>(load_block(bytes.data()),
                                                                    key.round_keys);
  // Shifting H by one bit compensates for the multiplication of reflected operands.
  const __m128i hash_key = reverse_bytes(encrypt_block(key, __m128i{}));
  const __m128i carry_mask = _mm_srai_epi32(_mm_shuffle_epi32(hash_key, 0xff), 31);
  __m128i power = _mm_slli_epi64(hash_key, 1) ^ _mm_slli_si128(_mm_srli_epi64(hash_key, 63), 8) ^
                  (carry_mask & _mm_set_epi64x(kPolynomial, 1));
  for (std::size_t index = 2 * kVectorCount; index-- > 0;) {
    store_block(reinterpret_cast<std::byte*>(key.hash_powers) + (index * kAesBlockBytes), power);
    key.folded_powers[index / 2] =
        key.hash_powers[index / 2] ^ swap_halves(key.hash_powers[index / 2]);
    // Hashing a zero block multiplies by H.
    power = hash_bytes(key, power, std::array<std::byte, kAesBlockBytes>{});
  }
}

/// The encryption or decryption of one record.
template <bool kIsEncrypting>
class RecordConversion {
 public:
  [[KOBALT_USES_VAES]] RecordConversion(const ExpandedKey& key, const RecordCipher::Nonce& nonce,
                                        ByteSpan header, std::byte* output)
      : hash_(hash_bytes(key, __m128i{}, header)),
        key_(key),
        header_bytes_(header.size()),
        output_(output) {
    std::array<std::byte, kAesBlockBytes> first_counter{};
    copy_bytes(nonce, first_counter.data());
    first_counter.back() = std::byte{1};
    tag_mask_ = encrypt_block(key, load_block(first_counter.data()));
    counters_ = _mm256_add_epi32(
        reverse_bytes(_mm256_broadcastsi128_si256(load_block(first_counter.data()))),
        _mm256_set_epi32(0, 0, 0, 2, 0, 0, 0, 1));
  }

  [[KOBALT_USES_VAES]] void add_input(ByteSpan input) {
    while (!input.empty()) {
      std::size_t size_bytes = input.size() / kStrideBytes * kStrideBytes;
      if (partial_bytes_ == 0 && size_bytes > 0) {
        convert_strides(input.first(size_bytes));
      } else {
        size_bytes = std::min(input.size(), kStrideBytes - partial_bytes_);
        copy_bytes(input.first(size_bytes), &partial_stride_[partial_bytes_]);
        partial_bytes_ = (partial_bytes_ + size_bytes) % kStrideBytes;
        if (partial_bytes_ == 0) {
          convert_strides(partial_stride_);
        }
      }
      input = input.subspan(size_bytes);
    }
  }

  /// Stores the rest of the output, and the tag.
  [[KOBALT_USES_VAES]] void finish_record(std::byte* tag) {
    Stride converted;  // NOLINT(*-member-init)
    convert_stride(key_, counters_, partial_stride_.data(), converted.data());
    copy_bytes(ByteSpan(converted).first(partial_bytes_), output_ + converted_bytes_);
    const ByteSpan ciphertext = kIsEncrypting ? converted : partial_stride_;
    hash_ = hash_bytes(key_, hash_, ciphertext.first(partial_bytes_));
    std::array<std::byte, kAesBlockBytes> bit_counts{};
    store_block(bit_counts.data(),
                reverse_bytes(_mm_set_epi64x(
                    static_cast<std::int64_t>(8 * header_bytes_),
                    static_cast<std::int64_t>(8 * (converted_bytes_ + partial_bytes_)))));
    store_block(tag, reverse_bytes(hash_bytes(key_, hash_, bit_counts)) ^ tag_mask_);
  }

 private:
  [[KOBALT_USES_VAES]] void convert_strides(ByteSpan input) {
    // Local copies stay in registers, since the output could alias the members.
    const ExpandedKey& key = key_;
    __m256i counters = counters_;
    __m128i hash = hash_;
    std::byte* output = output_ + converted_bytes_;
    const std::byte* ciphertext = kIsEncrypting ? output : input.data();
    // The hash trails by one stride, so that it does not wait for the encryption.
    convert_stride(key, counters, input.data(), output);
    for (std::size_t offset = kStrideBytes; offset < input.size(); offset += kStrideBytes) {
      prefetch_output(output + offset, kStrideBytes);
      hash = hash_stride(key, hash, ciphertext + offset - kStrideBytes);
      convert_stride(key, counters, input.data() + offset, output + offset);
    }
    hash_ = hash_stride(key, hash, ciphertext + input.size() - kStrideBytes);
    counters_ = counters;
    converted_bytes_ += input.size();
  }

  __m256i counters_{};
  __m128i hash_;
  __m128i tag_mask_{};
  const ExpandedKey& key_;
  std::size_t header_bytes_;
  std::byte* output_;
  std::size_t converted_bytes_ = 0;
  /// The input that does not fill a stride yet.
  Stride partial_stride_{};
  std::size_t partial_bytes_ = 0;
};

class Avx2Cipher final : public RecordCipher {
 public:
  explicit Avx2Cipher(const Key& key) { expand_key(key, key_); }
  ~Avx2Cipher() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  [[KOBALT_USES_VAES]] void encrypt_record(const Nonce& nonce, ByteSpan header,
                                           std::span<const ByteSpan> pieces,
                                           std::byte* output) override {
    RecordConversion<true> conversion(key_, nonce, header, output);
    for (const ByteSpan piece : pieces) {
      conversion.add_input(piece);
      output += piece.size();
    }
    conversion.finish_record(output);
  }

  [[KOBALT_USES_VAES]] bool decrypt_record(const Nonce& nonce, ByteSpan header, ByteSpan ciphertext,
                                           std::byte* output) override {
    RecordConversion<false> conversion(key_, nonce, header, output);
    conversion.add_input(ciphertext.first(ciphertext.size() - kTagBytes));
    std::array<std::byte, kTagBytes> tag{};
    conversion.finish_record(tag.data());
    return CRYPTO_memcmp(tag.data(), ciphertext.last(kTagBytes).data(), kTagBytes) == 0;
  }

 private:
  alignas(32) ExpandedKey key_{};
};

}  // namespace

std::unique_ptr<RecordCipher> create_avx2_cipher(const RecordCipher::Key& key) {
  const bool is_supported = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("vaes") &&
                            __builtin_cpu_supports("vpclmulqdq");
  return is_supported ? std::make_unique<Avx2Cipher>(key) : nullptr;
}

}  // namespace kobalt

// NOLINTEND(portability-simd-intrinsics,*-avoid-c-arrays)
#endif
