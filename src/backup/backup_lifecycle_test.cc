#include "backup/backup_lifecycle.h"

#include <gmock/gmock.h>

#include <map>
#include <mutex>
#include <semaphore>
#include <set>
#include <thread>

#include "backup/backup_assessment.h"
#include "backup/backup_retention.h"
#include "base/random.h"

namespace kobalt {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

/// Maps the index of each block that is not zeros to the value that fills it.
using Image = std::map<std::uint64_t, std::uint64_t>;
using Objects = std::map<std::string, std::string>;

constexpr std::uint64_t kVolumeBytes = std::uint64_t{2} << 40;
constexpr std::uint64_t kFamily = 1;
constexpr std::uint64_t kTemplateFamily = 2;
constexpr Secret kKey{};

/// One process's view of shared objects. Before one of its requests, other processes may run.
class MemoryStore final : public ObjectStore {
 public:
  explicit MemoryStore(Objects& objects) : objects_(objects) {}

  /// Calls `interruption` before the request with this index. If it returns false, the process has
  /// crashed, and that request and the later ones fail.
  void interrupt_at(int request_index, std::function<bool()> interruption) {
    remaining_count_ = request_index;
    interruption_ = std::move(interruption);
  }
  void refuse_puts() { is_full_ = true; }
  [[nodiscard]] bool was_interrupted() const { return remaining_count_ < 0; }

  Result<void> put_object(const std::string& key, ByteSpan data) override {
    const std::scoped_lock lock(mutex_);
    return begin_request().and_then([&]() -> Result<void> {
      if (is_full_) {
        return make_error(ErrorCode::kNoSpace, "no room for {}", key);
      }
      objects_[key] = to_string_view(data);
      return {};
    });
  }

  Result<std::string> get_object(const std::string& key, std::optional<ByteRange> range) override {
    const std::scoped_lock lock(mutex_);
    return begin_request().and_then([&]() -> Result<std::string> {
      if (!objects_.contains(key)) {
        return make_error(ErrorCode::kNotFound, "no object {}", key);
      }
      const std::string& object = objects_[key];
      return range ? object.substr(std::min(range->offset_bytes, object.size()), range->size_bytes)
                   : object;
    });
  }

  Result<void> delete_object(const std::string& key) override {
    const std::scoped_lock lock(mutex_);
    return begin_request().map([&] { objects_.erase(key); });
  }

  /// Each key is a page of its own.
  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             std::size_t max_count) override {
    const std::scoped_lock lock(mutex_);
    std::vector<std::string> keys;
    while (keys.size() < max_count) {
      if (const Result<void> begun = begin_request(); !begun) {
        return forward_error(begun);
      }
      const auto next = objects_.upper_bound(keys.empty() ? prefix : keys.back());
      if (next == objects_.end() || !next->first.starts_with(prefix)) {
        break;
      }
      keys.push_back(next->first);
    }
    return keys;
  }

 private:
  Result<void> begin_request() {
    if (interruption_ && remaining_count_-- == 0) {
      is_running_ = interruption_();
    }
    return is_running_ ? Result<void>() : make_error(ErrorCode::kUnavailable, "crashed");
  }

  Objects& objects_;
  std::mutex mutex_;
  int remaining_count_ = 0;
  std::function<bool()> interruption_;
  bool is_running_ = true;
  bool is_full_ = false;
};

class ImageSource final : public BackupSource {
 public:
  ImageSource(const Image& base, const Image& image) : base_(base), image_(image) {}

  Result<void> visit_changes(ChangeVisitor visitor) override {
    Image blocks = base_;
    blocks.insert(image_.begin(), image_.end());
    Result<void> result;
    for (const auto& [index, value] : blocks) {
      if (result && get_value(base_, index) != get_value(image_, index)) {
        // Half of the zeros have to be detected.
        result =
            visitor({index * kBlockBytes, kBlockBytes}, !image_.contains(index) && index % 2 == 0);
      }
    }
    return result;
  }

  Result<std::vector<Buffer>> read_ranges(std::span<const ByteRange> ranges) override {
    std::vector<Buffer> buffers;
    for (const ByteRange range : ranges) {
      const std::vector words(kBlockBytes / sizeof(std::uint64_t),
                              get_value(image_, range.offset_bytes / kBlockBytes));
      buffers.push_back(Buffer::copy_from(std::as_bytes(std::span(words))));
    }
    return buffers;
  }

 private:
  static std::uint64_t get_value(const Image& image, std::uint64_t index) {
    return image.contains(index) ? image.at(index) : 0;
  }

  const Image& base_;
  const Image& image_;
};

class BackupLifecycleTest : public testing::Test {
 protected:
  using Action = std::function<void(const Repository&)>;

  /// Changes blocks near the boundaries of leaves and directories.
  Image change_image(Image image) {
    for (int count = 0; count < 12; ++count) {
      const std::uint64_t index = (random_.generate_uint64() % 2 * kLeavesPerDirectory +
                                   random_.generate_uint64() % 2 + 1) *
                                      kBlocksPerLeaf +
                                  random_.generate_uint64() % 8 - 4;
      image[index] = random_.generate_uint64() | 1U;
      if (random_.generate_uint64() % 3 == 0) {
        image.erase(index);
      }
    }
    return image;
  }

  /// The expected content is found by `job_id`, also if the writer does not return.
  Result<StoredBackup> add_backup(const Repository& repository, const StoredBackup* base,
                                  std::uint64_t family = kFamily) {
    const Image base_image = base == nullptr ? Image() : images_.at(base->manifest.job_id());
    proto::BackupManifest manifest;
    manifest.set_size_bytes(kVolumeBytes);
    manifest.set_is_template(family == kTemplateFamily);
    manifest.set_job_id(images_.size());
    const Image& image = images_[manifest.job_id()] = change_image(base_image);
    ImageSource source(base_image, image);
    return write_backup(repository, family, manifest, base, source).map([&](StoredBackup backup) {
      if (!backup.manifest.is_template()) {
        confirmed_ids_.insert(backup.id);
      }
      return backup;
    });
  }

  void delete_backup(const Repository& repository, BackupId id) {
    confirmed_ids_.erase(id);
    std::ignore = unlink_backup(repository, id).and_then([&] {
      return collect_garbage(repository, id.family);
    });
  }

  void abort_backups(std::uint64_t family) {
    ASSERT_TRUE(abort_pending_backups(repository_, repository_.list_records(family).value()));
    ASSERT_TRUE(collect_garbage(repository_, family));
  }

  /// Like an abort that has listed each backup while it was pending.
  void abort_with_outdated_listing(std::uint64_t family) {
    BackupListing listing = repository_.list_records(family).value();
    for (auto& [id, records] : listing) {
      records.has_manifest = false;
    }
    ASSERT_TRUE(abort_pending_backups(repository_, listing));
  }

  void check_listed_backups() {
    std::set<BackupId> missing_ids = confirmed_ids_;
    const auto check_backup = [&](const Result<StoredBackup>& backup) {
      ASSERT_TRUE(backup);
      missing_ids.erase(backup->id);
      std::mutex mutex;
      Image image;
      const auto restored = download_content(repository_, *backup, [&](auto ranges) {
        const std::scoped_lock lock(mutex);
        for (const RestoredRange& range : ranges) {
          for (std::size_t offset = 0; offset < range.data.size(); offset += kBlockBytes) {
            std::memcpy(&image[(range.offset_bytes + offset) / kBlockBytes],
                        range.data.data() + offset, sizeof(std::uint64_t));
          }
        }
        return Result<void>();
      });
      ASSERT_TRUE(restored) << restored.error().message;
      EXPECT_EQ(image, images_.at(backup->manifest.job_id()));
    };
    ASSERT_TRUE(visit_backups(repository_, repository_.list_records({}).value(), check_backup));
    EXPECT_THAT(missing_ids, IsEmpty());
  }

  /// Runs `action` once for each of its requests, before which `interruption` runs.
  void try_each_interleaving(const std::function<void()>& prepare, const Action& action,
                             const std::function<bool()>& interruption) {
    for (int index = 0; !HasFailure(); ++index) {
      SCOPED_TRACE(index);
      objects_.clear();
      confirmed_ids_.clear();
      random_ = Random(1);
      prepare();
      const auto store = std::make_shared<MemoryStore>(objects_);
      store->interrupt_at(index, interruption);
      if (refuses_puts_of_action_) {
        store->refuse_puts();
      }
      action(Repository(store, kKey));
      check_listed_backups();
      if (!store->was_interrupted()) {
        EXPECT_GT(index, 2);
        return;
      }
    }
  }

  void prepare_chain() {
    first_ = add_backup(repository_, nullptr).value();
    second_ = add_backup(repository_, &first_).value();
  }

  void prepare_clone() {
    first_ = add_backup(repository_, nullptr, kTemplateFamily).value();
    second_ = add_backup(repository_, &first_).value();
  }

  /// Backs up a clone of each complete template, as a job does without the origin's lock.
  void use_listed_templates() {
    for (const auto& [id, records] :
         BackupListing(repository_.list_records(kTemplateFamily).value())) {
      if (records.is_complete()) {
        first_ = repository_.read_manifest(id).value();
        std::ignore = add_backup(repository_, &first_);
      }
    }
  }

  void delete_all_backups() {
    for (const auto& [id, records] : BackupListing(repository_.list_records(kFamily).value())) {
      delete_backup(repository_, id);
    }
  }

  Objects objects_;
  Repository repository_{std::make_shared<MemoryStore>(objects_), kKey};
  Random random_{1};
  std::map<std::uint64_t, Image> images_;
  /// The backups whose writers have reported a success, and that were not deleted.
  std::set<BackupId> confirmed_ids_;
  StoredBackup first_;
  StoredBackup second_;
  /// See try_each_interleaving. The interruption finds room on the target.
  bool refuses_puts_of_action_ = false;
};

TEST_F(BackupLifecycleTest, RandomDeletionsKeepTheOtherBackupsAndFinallyNoObject) {
  std::vector<StoredBackup> backups{add_backup(repository_, nullptr).value()};
  for (int step = 0; step < 24 || !backups.empty(); ++step) {
    const auto selected =
        backups.begin() + static_cast<std::ptrdiff_t>(random_.generate_uint64() % backups.size());
    if (step >= 24 || (backups.size() > 1 && random_.generate_uint64() % 3 == 0)) {
      delete_backup(repository_, selected->id);
      backups.erase(selected);
    } else {
      backups.push_back(add_backup(repository_, &*selected).value());
    }
    check_listed_backups();
  }
  EXPECT_THAT(objects_, IsEmpty());
}

TEST_F(BackupLifecycleTest, WriterCrashesAtAnyRequest) {
  try_each_interleaving([&] { prepare_clone(); },
                        [&](const Repository& writer) {
                          std::ignore = add_backup(writer, &second_);
                          check_listed_backups();
                          abort_backups(kFamily);
                          check_listed_backups();
                          delete_all_backups();
                          EXPECT_THAT(objects_, IsEmpty());
                        },
                        [] { return false; });
}

TEST_F(BackupLifecycleTest, DeletionCrashesAtAnyRequest) {
  try_each_interleaving([&] { prepare_chain(); },
                        [&](const Repository& deleter) {
                          delete_backup(deleter, first_.id);
                          check_listed_backups();
                          delete_all_backups();
                          EXPECT_THAT(objects_, IsEmpty());
                        },
                        [] { return false; });
}

TEST_F(BackupLifecycleTest, BaseIsDeletedAtAnyRequestOfAWriter) {
  for (const bool is_clone : {false, true}) {
    try_each_interleaving(
        [&] { is_clone ? prepare_clone() : prepare_chain(); },
        [&](const Repository& writer) { std::ignore = add_backup(writer, &second_); },
        [&] {
          delete_backup(repository_, second_.id);
          if (!is_clone) {
            delete_backup(repository_, first_.id);
          }
          return true;
        });
  }
}

TEST_F(BackupLifecycleTest, WriterIsAbortedAtAnyRequest) {
  try_each_interleaving(
      [&] { prepare_chain(); },
      [&](const Repository& writer) { std::ignore = add_backup(writer, &second_); },
      [&] {
        abort_backups(kFamily);
        return true;
      });
}

TEST_F(BackupLifecycleTest, FullTargetIsEmptiedAfterAWriterCrashesAtAnyRequest) {
  const auto store = std::make_shared<MemoryStore>(objects_);
  store->refuse_puts();
  const Repository full(store, kKey);
  try_each_interleaving([&] { prepare_chain(); },
                        [&](const Repository& writer) {
                          std::ignore = add_backup(writer, &second_);
                          const BackupListing listing = full.list_records(kFamily).value();
                          ASSERT_TRUE(abort_pending_backups(full, listing));
                          check_listed_backups();
                          for (const auto& [id, records] : listing) {
                            if (records.is_complete()) {
                              delete_backup(full, id);
                            }
                          }
                          EXPECT_THAT(objects_, IsEmpty());
                        },
                        [] { return false; });
}

// The abort begins before any request of the writer, and pauses before any of its own requests
// until the writer has returned.
TEST_F(BackupLifecycleTest, AbortOnAFullTargetKeepsAConfirmedBackup) {
  bool has_paused = true;
  for (int pause_index = 0; std::exchange(has_paused, false); ++pause_index) {
    std::binary_semaphore writer_turn(0);
    std::binary_semaphore abort_turn(0);
    std::thread abort_thread;
    const auto run_abort = [&] {
      const auto store = std::make_shared<MemoryStore>(objects_);
      store->refuse_puts();
      store->interrupt_at(pause_index, [&] {
        has_paused = true;
        writer_turn.release();
        abort_turn.acquire();
        return true;
      });
      EXPECT_TRUE(abort_pending_backups(Repository(store, kKey),
                                        repository_.list_records(kFamily).value()));
      if (!store->was_interrupted()) {
        writer_turn.release();
        abort_turn.acquire();
      }
    };
    try_each_interleaving([&] { prepare_chain(); },
                          [&](const Repository& writer) {
                            std::ignore = add_backup(writer, &second_);
                            if (abort_thread.joinable()) {
                              abort_turn.release();
                              abort_thread.join();
                            }
                          },
                          [&] {
                            abort_thread = std::thread(run_abort);
                            writer_turn.acquire();
                            return true;
                          });
  }
}

TEST_F(BackupLifecycleTest, SurvivorIsReplacedAtAnyRequestOfADeletion) {
  try_each_interleaving([&] { prepare_chain(); },
                        [&](const Repository& deleter) { delete_backup(deleter, first_.id); },
                        [&] {
                          for (int count = 0; count < 2; ++count) {
                            const StoredBackup next = add_backup(repository_, &second_).value();
                            delete_backup(repository_, std::exchange(second_, next).id);
                          }
                          return true;
                        });
}

TEST_F(BackupLifecycleTest, TemplateIsReleasedAndUsedAtOnce) {
  const Action release = [&](const Repository& deleter) { delete_backup(deleter, second_.id); };
  const Action use = [&](const Repository& writer) {
    std::ignore = add_backup(writer, &first_, kTemplateFamily + 1);
  };
  for (const auto& actions : {std::pair(release, use), std::pair(use, release)}) {
    try_each_interleaving([&] { prepare_clone(); }, actions.first,
                          [&] {
                            actions.second(repository_);
                            return true;
                          });
  }
}

TEST_F(BackupLifecycleTest, TemplateIsUsedAtAnyRequestOfItsReleaseOnAFullTarget) {
  refuses_puts_of_action_ = true;
  try_each_interleaving([&] { prepare_clone(); },
                        [&](const Repository& deleter) { delete_backup(deleter, second_.id); },
                        [&] {
                          use_listed_templates();
                          return true;
                        });
}

TEST_F(BackupLifecycleTest, FullTargetReleasesAnUnusedTemplate) {
  prepare_clone();
  const auto store = std::make_shared<MemoryStore>(objects_);
  store->refuse_puts();
  delete_backup(Repository(store, kKey), second_.id);
  EXPECT_THAT(objects_, IsEmpty());
}

TEST_F(BackupLifecycleTest, FailingWriterKeepsATemplateThatIsInUse) {
  try_each_interleaving([] {},
                        [&](const Repository& writer) {
                          std::ignore = add_backup(writer, nullptr, kTemplateFamily);
                          ASSERT_TRUE(collect_garbage(repository_, kTemplateFamily));
                        },
                        [&] {
                          use_listed_templates();
                          abort_with_outdated_listing(kTemplateFamily);
                          return true;
                        });
}

// A job's next attempt reports the success of a complete backup that has its permit.
TEST_F(BackupLifecycleTest, FailingWriterKeepsABackupThatAnotherAttemptHasReported) {
  try_each_interleaving(
      [] {}, [&](const Repository& writer) { std::ignore = add_backup(writer, nullptr); },
      [&] {
        for (const auto& [id, records] : BackupListing(repository_.list_records(kFamily).value())) {
          if (records.is_complete() && records.has_permit) {
            confirmed_ids_.insert(id);
          }
        }
        abort_with_outdated_listing(kFamily);
        return true;
      });
}

// The template's manifest arrives before any request of the abort.
TEST_F(BackupLifecycleTest, AbortOnAFullTargetKeepsATemplateThatIsInUse) {
  refuses_puts_of_action_ = true;
  Objects::node_type manifest;
  try_each_interleaving(
      [&] {
        first_ = add_backup(repository_, nullptr, kTemplateFamily).value();
        manifest = objects_.extract(get_record_key(first_.id, BackupRecordKind::kManifest));
      },
      [&](const Repository& full) {
        ASSERT_TRUE(abort_pending_backups(full, repository_.list_records(kTemplateFamily).value()));
        ASSERT_TRUE(collect_garbage(repository_, kTemplateFamily));
      },
      [&] {
        objects_.insert(std::move(manifest));
        use_listed_templates();
        return true;
      });
}

TEST_F(BackupLifecycleTest, VerificationNamesEachDamagedPack) {
  const StoredBackup backup = add_backup(repository_, nullptr).value();
  const Objects intact = objects_;
  const std::vector<std::function<void(const std::string&)>> faults{
      [&](const std::string& key) { objects_.erase(key); },
      [&](const std::string& key) { objects_[key].pop_back(); },
      [&](const std::string& key) { objects_[key][20] ^= 1; }};
  const auto keys = repository_.get_store().list_keys(get_pack_prefix(kFamily), 10).value();
  ASSERT_EQ(keys.size(), 2);
  for (const std::string& key : keys) {
    for (const auto& apply_fault : faults) {
      objects_ = intact;
      apply_fault(key);
      EXPECT_THAT(verify_content(repository_, backup, [](auto) { return Result<void>(); }).value(),
                  testing::Contains(HasSubstr(key)));
    }
  }
}

TEST_F(BackupLifecycleTest, BackupThatWouldLackAPackIsNotStored) {
  first_ = add_backup(repository_, nullptr).value();
  const Objects intact = objects_;
  const auto keys = repository_.get_store().list_keys(get_pack_prefix(kFamily), 10).value();
  for (const std::string& key : keys) {
    objects_ = intact;
    objects_.erase(key);
    EXPECT_EQ(get_error_code(add_backup(repository_, &first_)), ErrorCode::kCorrupted);
    const std::vector<StoredBackup> backups = assess_backups(repository_, kFamily).value();
    ASSERT_EQ(backups.size(), 1);
    EXPECT_TRUE(backups[0].is_damaged);
  }
}

TEST_F(BackupLifecycleTest, RetentionExpiresNoBackupThatRestoresUnlessAKeptOneDoes) {
  const auto is_restorable = [&](const StoredBackup& backup) {
    // A restore would mark the pack as suspect.
    Objects copy = objects_;
    const Repository repository(std::make_shared<MemoryStore>(copy), kKey);
    return download_content(repository, backup, [](auto) { return Result<void>(); }).has_value();
  };
  std::vector<StoredBackup> backups{add_backup(repository_, nullptr).value()};
  for (int count = 0; count < 4; ++count) {
    backups.push_back(add_backup(repository_, &backups.back()).value());
  }
  EXPECT_THAT(select_expired_backups(repository_, backups.back(), 3).value(),
              testing::ElementsAre(backups[0].id, backups[1].id));
  const Objects intact = objects_;
  const auto keys = repository_.get_store().list_keys(get_pack_prefix(kFamily), 100).value();
  for (int round = 0; round < 60; ++round) {
    objects_ = intact;
    const std::string& key = keys[random_.generate_uint64() % keys.size()];
    objects_[key][random_.generate_uint64() % objects_[key].size()] ^= 1;
    objects_.erase(round % 4 == 0 ? keys[random_.generate_uint64() % keys.size()] : "");
    const auto store = std::make_shared<MemoryStore>(objects_);
    if (round % 3 == 0) {
      store->refuse_puts();
    }
    const std::size_t expired_count =
        select_expired_backups(Repository(store, kKey), backups.back(), 1 + round / 30)
            .value_or(std::vector<BackupId>())
            .size();
    EXPECT_EQ(std::ranges::any_of(backups, is_restorable),
              std::ranges::any_of(std::span(backups).subspan(expired_count), is_restorable));
  }
}

TEST_F(BackupLifecycleTest, HoldKeepsAnExpiredBackupUntilItsTimeout) {
  prepare_chain();
  objects_[get_hold_key(first_.id, 1, 1000)] = "";
  for (const bool has_timed_out : {false, true}) {
    const std::uint64_t time = 999 + kHoldTimeout.count() + (has_timed_out ? 1 : 0);
    ASSERT_TRUE(unlink_expired_backups(repository_, {first_.id}, time));
    EXPECT_EQ(repository_.read_backup(first_.id).has_value(), !has_timed_out);
  }
}

TEST(FrameCodecTest, FrameIsBoundToItsKeyObjectAndOffset) {
  std::string object;
  FrameCodec(kKey, "a").append_frame(to_byte_span("text"), object);
  const ByteSpan frame = to_byte_span(object);
  EXPECT_EQ(to_string_view(FrameCodec(kKey, "a").decode_frame(frame, 0).value().get_span()),
            "text");
  EXPECT_FALSE(FrameCodec(kKey, "a").decode_frame(frame, 1));
  EXPECT_FALSE(FrameCodec(kKey, "b").decode_frame(frame, 0));
  EXPECT_FALSE(FrameCodec(Secret{std::byte{1}}, "a").decode_frame(frame, 0));
}

}  // namespace
}  // namespace kobalt
