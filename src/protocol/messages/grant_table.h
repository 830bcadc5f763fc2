#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/layers.h"
#include "base/types.h"
#include "protocol/messages/common.pb.h"

namespace kobalt {

using GrantList = google::protobuf::RepeatedPtrField<proto::AccessGrant>;

/// The `gateway_id` of a grant whose `first_writable_layer` binds every role: the layers below it
/// belong to ready snapshots. No gateway has this id, since its serial bits are not zero.
inline constexpr std::uint64_t kAllCallersId = 1;

/// The grants of all volumes, indexed so that checking a gateway's request takes one lookup.
class GrantTable {
 public:
  /// Replaces the volume's grants. Ignores the one for kAllCallersId, which GenerationTable keeps.
  void set_grants(VolumeId volume_id, const GrantList& grants);
  /// Returns the grants of gateways, or null if the volume has none.
  [[nodiscard]] const GrantList* find_grants(VolumeId volume_id) const;

  /// Returns the lowest layer that the credential may write, or nothing unless its gateway holds or
  /// shares the volume.
  [[nodiscard]] std::optional<LayerId> find_writable_layer(std::uint64_t credential_id,
                                                           VolumeId volume_id) const;
  [[nodiscard]] bool allows_read(std::uint64_t credential_id, VolumeId volume_id,
                                 const LayerSet& layers) const;

 private:
  struct Permission {
    /// The volume that has the grant. For an origin it is the clone.
    VolumeId source_id = 0;
    std::optional<std::uint64_t> credential_id;
    /// If set, every layer is readable.
    std::optional<LayerId> first_writable_layer;
    LayerSet readable_layers;

    [[nodiscard]] bool accepts_credential(std::uint64_t id) const {
      return credential_id.value_or(id) == id;
    }
  };

  /// A GatewayId, and the volume that is accessed.
  using Key = std::pair<std::uint64_t, VolumeId>;

  static std::vector<std::pair<Key, Permission>> list_permissions(VolumeId volume_id,
                                                                  const GrantList& grants);

  absl::flat_hash_map<VolumeId, GrantList> grants_;
  absl::flat_hash_map<Key, std::vector<Permission>> permissions_;
};

}  // namespace kobalt
