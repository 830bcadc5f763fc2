#include "placement/row_coder.h"

#include <bit>
#include <limits>
#include <utility>

namespace kobalt {
namespace {

enum class Section : std::uint8_t { kRowAttributes = 1 };

constexpr unsigned kStateMask = 3;
constexpr unsigned kPinnedFlag = 4;
constexpr unsigned kWasSalvagingFlag = 8;

void read_attributes(ByteReader& reader, std::size_t row_count, RowCoder::RowAccessor get_row) {
  Epoch forced_epoch = 0;
  Epoch evidence_epoch = 0;
  for (std::size_t index = 0; reader.get_remaining_bytes() > 0; ++index) {
    index += reader.read_bounded_varint(row_count);
    const unsigned flags = reader.read_bounded_varint(kStateMask | kPinnedFlag | kWasSalvagingFlag);
    if (index >= row_count || (flags & kStateMask) > static_cast<unsigned>(RowState::kSalvaging)) {
      reader.set_failed();
      return;
    }
    PartitionRow& row = get_row(index);
    row.state = static_cast<RowState>(flags & kStateMask);
    row.is_pinned = (flags & kPinnedFlag) != 0;
    row.was_salvaging = (flags & kWasSalvagingFlag) != 0;
    row.forced_epoch = forced_epoch ^= reader.read_varint();
    row.evidence_epoch = evidence_epoch ^= reader.read_varint();
  }
}

}  // namespace

RowCoder RowCoder::write_parameters(StringWriter& writer, Epoch epoch, ServerId max_server_id) {
  const unsigned id_bits = std::bit_width(max_server_id);
  writer.write_varint(id_bits);
  return {epoch, id_bits};
}

RowCoder RowCoder::read_parameters(ByteReader& reader, Epoch epoch) {
  return {epoch, reader.read_bounded_varint<unsigned>(std::numeric_limits<ServerId>::digits)};
}

void RowCoder::write_row(StringWriter& writer, const PartitionRow& row) {
  writer.write_varint(pack_servers(row.replicas) << 1U | (row.is_moving() ? 1U : 0U));
  if (row.is_moving()) {
    writer.write_varint(pack_servers(row.target));
    writer.write_varint(epoch_ - row.begin_epoch);
  }
  append_attributes(row);
}

void RowCoder::append_attributes(const PartitionRow& row) {
  const unsigned flags = static_cast<unsigned>(row.state) | (row.is_pinned ? kPinnedFlag : 0) |
                         (row.was_salvaging ? kWasSalvagingFlag : 0);
  if (flags == 0 && row.forced_epoch == 0 && row.evidence_epoch == 0) {
    ++skipped_row_count_;
    return;
  }
  StringWriter writer(attributes_);
  writer.write_varint(std::exchange(skipped_row_count_, 0));
  writer.write_varint(flags);
  writer.write_varint(row.forced_epoch ^ std::exchange(previous_forced_epoch_, row.forced_epoch));
  writer.write_varint(row.evidence_epoch ^
                      std::exchange(previous_evidence_epoch_, row.evidence_epoch));
}

PartitionRow RowCoder::read_row(ByteReader& reader) const {
  const std::uint64_t max_packed = (std::uint64_t{1} << (kReplicaCount * id_bits_)) - 1;
  const std::uint64_t first_word = reader.read_bounded_varint(max_packed << 1U | 1U);
  PartitionRow row{.replicas = unpack_servers(first_word >> 1U)};
  if ((first_word & 1U) != 0) {
    row.target = unpack_servers(reader.read_bounded_varint(max_packed));
    row.begin_epoch = epoch_ - reader.read_bounded_varint(epoch_);
  }
  return row;
}

void RowCoder::write_sections(StringWriter& writer) const {
  if (!attributes_.empty()) {
    writer.write_varint(static_cast<std::uint8_t>(Section::kRowAttributes));
    writer.write_string(attributes_);
  }
}

void RowCoder::read_sections(ByteReader& reader, std::size_t row_count, RowAccessor get_row) {
  while (reader.get_remaining_bytes() > 0) {
    reader.require_valid(reader.read_varint() ==
                         static_cast<std::uint8_t>(Section::kRowAttributes));
    ByteReader section(to_byte_span(reader.read_string()));
    read_attributes(section, row_count, get_row);
    reader.require_valid(section.is_complete());
  }
}

std::uint64_t RowCoder::pack_servers(const ServerSet& servers) const {
  std::uint64_t packed = 0;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    packed |= std::uint64_t{servers[index]} << (index * id_bits_);
  }
  return packed;
}

ServerSet RowCoder::unpack_servers(std::uint64_t packed) const {
  ServerSet servers;
  for (; packed != 0; packed >>= id_bits_) {
    servers.push_back(static_cast<ServerId>(packed & ((1U << id_bits_) - 1)));
  }
  return servers;
}

}  // namespace kobalt
