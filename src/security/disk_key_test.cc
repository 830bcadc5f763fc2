#include "security/disk_key.h"

#include <absl/strings/ascii.h>
#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <unistd.h>

#include "base/types.h"
#include "config/text_file.h"
#include "security/key_store.h"
#include "security/openssl_pointer.h"
#include "security/xts_cipher.h"

namespace kobalt {
namespace {

constexpr Secret kDiskKey{std::byte{1}};
constexpr Secret kRecoveryKey{std::byte{0}, std::byte{2}};
constexpr Secret kOtherKey{std::byte{0}, std::byte{3}};

TEST(XtsCipherTest, MatchesOpenSslWithTheBlockNumberAsTweak) {
  constexpr std::uint64_t kFirstBlock = (std::uint64_t{1} << 32) - 1;
  const Buffer content = Buffer::allocate(2 * kBlockBytes);
  generate_random_bytes(content.get_span());
  const Buffer stored = Buffer::allocate(content.size());
  XtsCipher cipher(kDiskKey);
  cipher.encrypt_blocks(kFirstBlock * kBlockBytes, content.get_span(), stored.get_span());

  const std::array keys{derive_secret(kDiskKey, "disk data key"),
                        derive_secret(kDiskKey, "disk tweak key")};
  std::string expected(content.size(), '\0');
  for (std::uint64_t index = 0; index < 2; ++index) {
    const std::array<std::uint64_t, 2> tweak{kFirstBlock + index, 0};
    const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
    int size_bytes = 0;
    ASSERT_EQ(EVP_EncryptInit(context.get(), EVP_aes_256_xts(),
                              reinterpret_cast<const unsigned char*>(keys.data()),
                              reinterpret_cast<const unsigned char*>(tweak.data())),
              1);
    ASSERT_EQ(EVP_EncryptUpdate(
                  context.get(), reinterpret_cast<unsigned char*>(&expected[index * kBlockBytes]),
                  &size_bytes,
                  reinterpret_cast<const unsigned char*>(content.data() + index * kBlockBytes),
                  kBlockBytes),
              1);
  }
  EXPECT_TRUE(to_string_view(stored.get_span()) == expected);
  cipher.decrypt_blocks(kFirstBlock * kBlockBytes, stored.get_span(), stored.get_span());
  EXPECT_TRUE(to_string_view(stored.get_span()) == to_string_view(content.get_span()));
}

TEST(DiskKeyTest, SealedKeyOpensOnlyIntactWithItsRecoveryKeyAndDiskId) {
  const std::uint64_t disk_id = derive_disk_id(kDiskKey);
  const std::string sealed =
      seal_disk_key(kDiskKey, derive_recovery_public_key(kRecoveryKey)).value();
  EXPECT_EQ(unseal_disk_key(sealed, kRecoveryKey, disk_id), kDiskKey);
  EXPECT_FALSE(unseal_disk_key(sealed, kOtherKey, disk_id));
  EXPECT_FALSE(unseal_disk_key(sealed, kRecoveryKey, derive_disk_id(kOtherKey)));
  EXPECT_FALSE(unseal_disk_key(sealed.substr(1), kRecoveryKey, disk_id));
  for (std::size_t index = 0; index < sealed.size(); ++index) {
    std::string damaged = sealed;
    damaged[index] ^= 1;
    EXPECT_FALSE(unseal_disk_key(damaged, kRecoveryKey, disk_id)) << index;
  }
}

TEST(DiskKeyTest, InvalidPublicKeyIsRefused) {
  EXPECT_FALSE(seal_disk_key(kDiskKey, "short"));
  EXPECT_FALSE(seal_disk_key(kDiskKey, std::string(sizeof(Secret), '\0')));
}

class KeyDirectoryTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(directory); }

  std::filesystem::path directory =
      std::filesystem::path(testing::TempDir()) / fmt::format("disk-keys-{}", ::getpid());
  std::unique_ptr<KeyStore> store = open_key_directory(directory);
};

// SEC-55.
TEST_F(KeyDirectoryTest, FileThatOthersCanAccessBecomesPrivate) {
  ASSERT_TRUE(store->write_file(0xab, "secret"));
  std::filesystem::permissions(directory / "00000000000000ab", std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_EQ(store->read_files().value().files, KeyFiles({{0xab, "secret"}}));
  EXPECT_EQ(read_private_file(directory / "00000000000000ab"), "secret");
}

TEST_F(KeyDirectoryTest, UnreadableFileIsAnErrorAndNotAbsent) {
  ASSERT_TRUE(store->write_file(0xab, "secret"));
  std::filesystem::create_directory(directory / "00000000000000cd");
  const KeyListing listing = store->read_files().value();
  EXPECT_EQ(listing.files, KeyFiles({{0xab, "secret"}}));
  EXPECT_TRUE(listing.read_errors.contains(0xcd));
}

TEST_F(KeyDirectoryTest, ErasureOverwritesTheFileAndItsTemporaryFiles) {
  EXPECT_EQ(store->read_files().value().files, KeyFiles());
  ASSERT_TRUE(store->write_file(0xab, "secret"));
  ASSERT_TRUE(store->write_file(0xcd, "other"));
  ASSERT_TRUE(write_private_file(directory / "00000000000000ab.Qx81zL", "secret"));
  EXPECT_EQ(store->read_files().value().files, KeyFiles({{0xab, "secret"}, {0xcd, "other"}}));
  // The link shows what remains in the file's blocks.
  std::filesystem::create_hard_link(directory / "00000000000000ab", directory / "link");

  ASSERT_TRUE(store->write_file(0xab, std::string(kKeyTombstone)));
  EXPECT_EQ(store->read_files().value().files, KeyFiles({{0xab, "erased\n"}, {0xcd, "other"}}));
  EXPECT_EQ(read_text_file(directory / "link"), std::string(6, '\0'));
  EXPECT_FALSE(std::filesystem::exists(directory / "00000000000000ab.Qx81zL"));
}

TEST_F(KeyDirectoryTest, RecoveryKeyIsCreatedOnceAndVerified) {
  ASSERT_TRUE(create_private_directory(directory));
  const std::string public_key = obtain_recovery_public_key(directory / "key").value();
  EXPECT_EQ(obtain_recovery_public_key(directory / "key"), public_key);
  std::string mistyped = read_text_file(directory / "key").value();
  mistyped[40] = mistyped[40] == '0' ? '1' : '0';
  for (const std::string& text : {mistyped, std::string(), std::string(200, 'z')}) {
    ASSERT_TRUE(write_private_file(directory / "key", text));
    EXPECT_EQ(get_error_code(obtain_recovery_public_key(directory / "key")),
              ErrorCode::kInvalidArgument);
  }
}

TEST_F(KeyDirectoryTest, RecoveryKeyMayBeTypedOrSavedByAnEditor) {
  ASSERT_TRUE(create_private_directory(directory));
  ASSERT_TRUE(save_recovery_key(directory / "key", kRecoveryKey));
  const std::string saved = read_text_file(directory / "key").value();
  for (const std::string& text : {"\xEF\xBB\xBF" + saved, absl::AsciiStrToUpper(saved),
                                  saved.substr(0, 80) + " \r\n" + saved.substr(80)}) {
    ASSERT_TRUE(write_private_file(directory / "key", text));
    EXPECT_EQ(load_recovery_key(directory / "key"), kRecoveryKey) << text;
  }
}

}  // namespace
}  // namespace kobalt
