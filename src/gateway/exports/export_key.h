#pragma once

#include <compare>
#include <optional>

#include "base/layers.h"
#include "base/types.h"
#include "gateway/exports/export_state.pb.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

/// Identifies a volume or a snapshot. Unlike a name, it never refers to anything else.
struct ExportKey {
  VolumeId volume_id = 0;
  std::optional<LayerId> snapshot_layer;

  /// Returns 0 for a volume.
  [[nodiscard]] std::uint32_t get_snapshot_id() const {
    return snapshot_layer ? *snapshot_layer + 1 : 0;
  }

  friend auto operator<=>(const ExportKey&, const ExportKey&) = default;
};

inline ExportKey get_export_key(const proto::VolumeInfo& target) {
  return {target.volume_id(), is_snapshot_name(target.name())
                                  ? std::optional(get_top_layer(target.layers()))
                                  : std::nullopt};
}

inline ExportKey get_export_key(const proto::LocalExport& state) {
  return {state.volume_id(),
          state.has_snapshot_layer() ? std::optional(state.snapshot_layer()) : std::nullopt};
}

}  // namespace kobalt
