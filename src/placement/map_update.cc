#include "placement/map_update.h"

#include <algorithm>

#include "base/byte_codec.h"

namespace kobalt {

// An update is the sender's epoch, a delta count, and then that many deltas or, for 0, the map.

void MapUpdate::skip_deltas(Epoch known_epoch) {
  const auto new_count =
      static_cast<std::ptrdiff_t>(std::min<Epoch>(epoch - known_epoch, encoded_deltas.size()));
  encoded_deltas.erase(encoded_deltas.begin(), encoded_deltas.end() - new_count);
}

std::string encode_map_update(const MapUpdate& update) {
  std::string bytes;
  StringWriter writer(bytes);
  writer.write_varint(update.epoch);
  writer.write_varint(update.encoded_deltas.size());
  for (const std::string_view delta : update.encoded_deltas) {
    writer.write_string(delta);
  }
  if (update.encoded_deltas.empty()) {
    writer.write_string(update.encoded_map);
  }
  return bytes;
}

Result<MapUpdate> decode_map_update(std::string_view bytes) {
  ByteReader reader(to_byte_span(bytes));
  MapUpdate update;
  update.epoch = reader.read_bounded_varint<Epoch>();
  update.encoded_deltas.resize(reader.read_count());
  std::ranges::generate(update.encoded_deltas, [&] { return reader.read_string(); });
  if (update.encoded_deltas.empty()) {
    update.encoded_map = reader.read_string();
  }
  if (!reader.is_complete()) {
    return make_error(ErrorCode::kCorrupted, "map update of size_bytes={} is malformed",
                      bytes.size());
  }
  return update;
}

}  // namespace kobalt
