// A restore must deliver whole blocks or fail, whatever a backup's index holds. The frames are
// encrypted with the right key, because any other byte fails the authentication.

#include "backup/backup_content.h"
#include "fuzz_target.h"

namespace kobalt {
namespace {

/// Every key names the same object.
class SinglePackStore final : public ObjectStore {
 public:
  std::string pack;

  Result<void> put_object(const std::string& /*key*/, ByteSpan /*data*/) override { return {}; }
  Result<std::string> get_object(const std::string& /*key*/,
                                 std::optional<ByteRange> range) override {
    return range ? pack.substr(std::min(range->offset_bytes, pack.size()), range->size_bytes)
                 : pack;
  }
  Result<void> delete_object(const std::string& /*key*/) override { return {}; }
  Result<std::vector<std::string>> list_keys(const std::string& /*prefix*/,
                                             std::size_t /*max_count*/) override {
    return {};
  }
};

enum class FrameKind : std::uint8_t { kData, kLeaf, kDirectory, kRaw, kCount };

/// Appends frames that refer to earlier ones.
class PackGenerator {
 public:
  PackGenerator(ByteReader& input, const Repository& repository, std::string& pack)
      : input_(input), codec_(repository.make_codec(get_pack_key({}))), pack_(pack) {}

  void append_frame() {
    const std::string plaintext = generate_plaintext();
    proto::FrameLocation& location = locations_.emplace_back();
    location.set_offset_bytes(pack_.size());
    codec_.append_frame(to_byte_span(plaintext), pack_);
    location.set_size_bytes(pack_.size() - location.offset_bytes());
  }

  proto::BackupDirectory generate_directory() {
    proto::BackupDirectory directory;
    for (std::uint32_t count = read_number() % 4; count > 0; --count) {
      (*directory.mutable_children())[read_number()] = select_location();
    }
    return directory;
  }

 private:
  /// Mostly a small one.
  std::uint32_t read_number() {
    const auto value = input_.read_fixed<std::uint8_t>();
    return value < 240 ? value % 8 : input_.read_fixed<std::uint32_t>();
  }

  proto::FrameLocation select_location() {
    if (const std::uint32_t distance = read_number(); distance < locations_.size()) {
      return locations_[locations_.size() - 1 - distance];
    }
    proto::FrameLocation location;
    location.set_offset_bytes(read_number());
    location.set_size_bytes(read_number());
    return location;
  }

  std::string generate_plaintext() {
    proto::BackupLeaf leaf;
    switch (static_cast<FrameKind>(read_number() % static_cast<int>(FrameKind::kCount))) {
      case FrameKind::kData:
        return std::string(read_number() % 8 * kBlockBytes, 'x');
      case FrameKind::kLeaf:
        for (std::uint32_t count = read_number() % 4; count > 0; --count) {
          *leaf.add_frames() = select_location();
        }
        for (std::uint32_t count = input_.read_fixed<std::uint8_t>() % 16; count > 0; --count) {
          leaf.add_extents(read_number());
        }
        return leaf.SerializeAsString();
      case FrameKind::kDirectory:
        return generate_directory().SerializeAsString();
      default:
        return std::string(to_string_view(read_short_bytes(input_)));
    }
  }

  ByteReader& input_;
  FrameCodec codec_;
  std::string& pack_;
  std::vector<proto::FrameLocation> locations_;
};

Result<void> check_ranges(std::span<const RestoredRange> ranges) {
  for (const RestoredRange& range : ranges) {
    KOBALT_CHECK(range.offset_bytes % kBlockBytes == 0 && range.data.size() % kBlockBytes == 0);
    KOBALT_CHECK(std::ranges::count(range.data.get_span(), std::byte{'x'}) ==
                 std::ssize(range.data.get_span()));
  }
  return {};
}

}  // namespace

void test_input(ByteReader& input) {
  const auto store = std::make_shared<SinglePackStore>();
  const Repository repository(store, Secret{});
  PackGenerator generator(input, repository, store->pack);
  for (int count = input.read_fixed<std::uint8_t>() % 8; count > 0; --count) {
    generator.append_frame();
  }
  std::array<StoredBackup, 2> backups;
  for (StoredBackup& backup : backups) {
    *backup.manifest.mutable_root() = generator.generate_directory();
  }
  const auto problems = verify_content(repository, backups[0], check_ranges);
  KOBALT_CHECK(download_content(repository, backups[0], check_ranges).has_value() ==
               problems.value().empty());
  std::ignore =
      visit_index_differences(repository, backups[0].manifest.root(), backups[1].manifest.root(),
                              [](ByteRange /*range*/) { return Result<void>(); });
  absl::flat_hash_set<FrameKey> verified_frames;
  std::ignore = verify_added_content(repository, backups[0], backups[1], verified_frames);
  std::ignore = BackupId::parse_text(to_string_view(input.read_bytes(input.get_remaining_bytes())));
}

}  // namespace kobalt
