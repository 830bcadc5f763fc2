#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "client/volume/volume.h"
#include "transfer/content_id.h"
#include "transfer/input.h"

namespace kobalt {

// A delta file holds the changes between two snapshots of a volume: from its *base* to its
// *result*. docs/reference/delta-format.md has the formats.

inline constexpr std::string_view kDeltaMagic = "KOBALTDF";

/// Returns the format version if `head`, the start of a file, is that of a delta file.
std::optional<std::uint32_t> find_delta_version(ByteSpan head);

struct DeltaHeader {
  std::uint64_t volume_bytes = 0;
  std::string base_snapshot;
  std::string snapshot;
};

/// Reads a delta file of one format version.
class DeltaFile {
 public:
  using ContentIdSource = absl::FunctionRef<Result<ContentId>()>;

  /// `file` must outlive the object.
  explicit DeltaFile(const InputFile& file) : file_(file) {}
  virtual ~DeltaFile() = default;

  /// Reads the whole file, and fails unless it is complete and intact. The other methods require
  /// that it has succeeded.
  virtual Result<DeltaHeader> verify_file(const Transfer& transfer) = 0;

  /// Returns whether `volume` holds the base, or what an interrupted apply_changes left of it.
  /// `get_volume_id` returns the id of the volume's present content.
  virtual Result<bool> matches_base(const Transfer& transfer, Volume& volume,
                                    ContentIdSource get_volume_id) = 0;

  /// Returns whether matches_base has proven that the volume holds none of the changes.
  [[nodiscard]] virtual bool has_matched_exact_base() const { return false; }

  /// Returns nothing if the format does not identify content.
  [[nodiscard]] virtual std::optional<ContentId> get_result_id() const = 0;

  Result<void> apply_changes(Transfer& transfer, Volume& volume);

 protected:
  struct Change {
    ByteRange range;
    /// Empty for a discard.
    Buffer data;
    /// One u64 per block. Empty in format 1.
    Buffer base_hashes;
  };
  using ChangeVisitor = absl::FunctionRef<Result<void>(const Change&)>;

  /// Validates each record before it passes the record's change to `visitor`.
  virtual Result<void> visit_changes(const Transfer& transfer, std::string_view activity,
                                     ChangeVisitor visitor) = 0;

  [[nodiscard]] const InputFile& get_file() const { return file_; }
  [[nodiscard]] tl::unexpected<Error> make_damage_error(std::uint64_t offset_bytes) const;

  /// Returns whether `range` consists of whole blocks of a volume of `volume_bytes`.
  static bool is_valid_range(ByteRange range, std::uint64_t volume_bytes);

 private:
  const InputFile& file_;
};

}  // namespace kobalt
