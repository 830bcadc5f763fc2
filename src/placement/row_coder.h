#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "base/byte_codec.h"
#include "placement/cluster_map.h"

namespace kobalt {

/// Encodes a sequence of rows. A server set is one integer with a fixed number of bits per id, so
/// that a row takes five bytes at 1,000 servers.
///
/// The members after `begin_epoch` are the row's *attributes*. They follow the last row in a
/// *section*: a tag and a sized string. An empty section is omitted, so a reader of an earlier
/// version accepts every encoding that uses no later feature. It refuses an unknown section.
class RowCoder {
 public:
  using RowAccessor = absl::FunctionRef<PartitionRow&(std::size_t row_index)>;

  /// Writes the parameters that read_parameters needs. No row has a begin epoch above `epoch`.
  static RowCoder write_parameters(StringWriter& writer, Epoch epoch, ServerId max_server_id);
  static RowCoder read_parameters(ByteReader& reader, Epoch epoch);

  void write_row(StringWriter& writer, const PartitionRow& row);
  PartitionRow read_row(ByteReader& reader) const;

  /// Ends the encoding.
  void write_sections(StringWriter& writer) const;
  /// Consumes the rest of `reader`, and completes the rows that read_row has returned.
  static void read_sections(ByteReader& reader, std::size_t row_count, RowAccessor get_row);

 private:
  RowCoder(Epoch epoch, unsigned id_bits) : epoch_(epoch), id_bits_(id_bits) {}

  [[nodiscard]] std::uint64_t pack_servers(const ServerSet& servers) const;
  [[nodiscard]] ServerSet unpack_servers(std::uint64_t packed) const;
  void append_attributes(const PartitionRow& row);

  Epoch epoch_;
  unsigned id_bits_;
  std::string attributes_;
  /// The rows written since the last one with attributes.
  std::size_t skipped_row_count_ = 0;
  /// An attribute's epoch is stored as the XOR with the previous one, which is often equal.
  Epoch previous_forced_epoch_ = 0;
  Epoch previous_evidence_epoch_ = 0;
};

}  // namespace kobalt
