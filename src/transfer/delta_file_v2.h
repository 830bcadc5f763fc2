#pragma once

#include <initializer_list>

#include "transfer/delta_file.h"
#include "transfer/output.h"

namespace kobalt {

enum class DeltaRecordKind : std::uint32_t { kData = 1, kDiscard = 2, kEnd = 3, kHeader = 4 };

/// Format 2. It has the content id of its result, and a hash of each base block that it replaces.
/// matches_base therefore proves both that the changes yield exactly the result, and that they
/// overwrite nothing but the base.
class DeltaFileV2 final : public DeltaFile {
 public:
  static constexpr std::uint32_t kVersion = 2;

  using DeltaFile::DeltaFile;

  /// Returns whether `head`, the start of a file, is that of a full copy, which has no base.
  static bool is_full_copy(ByteSpan head);

  Result<DeltaHeader> verify_file(const Transfer& transfer) override;
  Result<bool> matches_base(const Transfer& transfer, Volume& volume,
                            ContentIdSource get_volume_id) override;
  [[nodiscard]] bool has_matched_exact_base() const override { return is_exact_base_; }
  [[nodiscard]] std::optional<ContentId> get_result_id() const override { return result_id_; }

 private:
  struct Record {
    DeltaRecordKind kind;
    ByteRange range;
    Buffer payload;
  };
  struct Cursor {
    std::uint64_t offset_bytes = kDeltaMagic.size() + sizeof(kVersion);
    /// The hash of the previous record, which covers all earlier ones.
    std::uint64_t chain_hash = 0;
  };

  /// Verifies the record's hash, and advances `cursor`.
  Result<Record> read_record(Cursor& cursor) const;
  Result<void> read_header();
  /// Returns nothing if the record is invalid.
  [[nodiscard]] std::optional<Change> decode_change(const Record& record) const;
  [[nodiscard]] bool accept_end(const Record& record, const Cursor& cursor);
  Result<void> visit_changes(const Transfer& transfer, std::string_view activity,
                             ChangeVisitor visitor) override;

  DeltaHeader header_;
  Cursor first_change_;
  std::optional<ContentId> result_id_;
  bool is_exact_base_ = false;
  /// Every pass must end with the hash of the first, also on a device that has no modification
  /// time.
  std::optional<std::uint64_t> end_hash_;
};

/// Writes format 2 in one pass, without seeking.
class DeltaWriter {
 public:
  explicit DeltaWriter(Output& output) : output_(output) {}

  /// Must be called first. `base_id` is the content id of the base.
  Result<void> write_header(const DeltaHeader& header, ContentId base_id);

  /// Records that `range`, of at most kTransferBytes and after all earlier ones, changes from
  /// `base_data` to `data`. The base has zeros after the end of `base_data`, and an empty `data`
  /// is a discard.
  Result<void> write_change(ByteRange range, ByteSpan base_data, ByteSpan data);

  /// Commits the output, and returns the content id of the result.
  Result<ContentId> finish_file();

 private:
  Result<void> write_record(DeltaRecordKind kind, ByteRange range,
                            std::initializer_list<ByteSpan> payload_parts);

  Output& output_;
  ContentId result_id_;
  std::uint64_t chain_hash_ = 0;
  std::uint64_t previous_end_bytes_ = 0;
};

}  // namespace kobalt
