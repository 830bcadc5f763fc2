#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace kobalt {

/// The framing of MapHistory::encode_update. The views refer to the caller's bytes.
struct MapUpdate {
  Epoch epoch = 0;
  /// The last of them leads to `epoch`. Empty if the update has the whole map instead.
  std::vector<std::string_view> encoded_deltas;
  std::string_view encoded_map;

  /// Removes the deltas that a holder of `known_epoch`, which must be below `epoch`, has applied.
  void skip_deltas(Epoch known_epoch);
};

std::string encode_map_update(const MapUpdate& update);
/// Fails with kCorrupted. It does not examine the deltas or the map.
Result<MapUpdate> decode_map_update(std::string_view bytes);

}  // namespace kobalt
