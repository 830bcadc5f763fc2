#include "protocol/messages/grant_table.h"

#include <algorithm>

#include "base/map_lookup.h"
#include "protocol/gateway_id.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {

std::vector<std::pair<GrantTable::Key, GrantTable::Permission>> GrantTable::list_permissions(
    VolumeId volume_id, const GrantList& grants) {
  std::vector<std::pair<Key, Permission>> permissions;
  for (const proto::AccessGrant& grant : grants) {
    const auto add_permission = [&](VolumeId accessed_id) -> Permission& {
      auto& [key, permission] = permissions.emplace_back();
      key = {grant.gateway_id(), accessed_id};
      permission.source_id = volume_id;
      if (grant.has_credential_id()) {
        permission.credential_id = grant.credential_id();
      }
      return permission;
    };
    if (grant.snapshot_id() == 0) {
      add_permission(volume_id).first_writable_layer = grant.first_writable_layer();
    }
    for (const proto::AccessGrant::ReadableLayers& readable : grant.readable()) {
      add_permission(readable.volume_id()).readable_layers = decode_layer_set(readable.layers());
    }
  }
  return permissions;
}

void GrantTable::set_grants(VolumeId volume_id, const GrantList& grants) {
  if (const auto previous = grants_.extract(volume_id)) {
    for (const auto& [key, permission] : list_permissions(volume_id, previous.mapped())) {
      std::vector<Permission>& remaining = permissions_[key];
      std::erase_if(remaining,
                    [&](const Permission& other) { return other.source_id == volume_id; });
      if (remaining.empty()) {
        permissions_.erase(key);
      }
    }
  }
  GrantList gateway_grants;
  for (const proto::AccessGrant& grant : grants) {
    if (grant.gateway_id() != kAllCallersId) {
      *gateway_grants.Add() = grant;
    }
  }
  if (!gateway_grants.empty()) {
    for (auto& [key, permission] : list_permissions(volume_id, gateway_grants)) {
      permissions_[key].push_back(std::move(permission));
    }
    grants_.emplace(volume_id, std::move(gateway_grants));
  }
}

const GrantList* GrantTable::find_grants(VolumeId volume_id) const {
  return find_value(grants_, volume_id);
}

std::optional<LayerId> GrantTable::find_writable_layer(std::uint64_t credential_id,
                                                       VolumeId volume_id) const {
  if (const auto* found = find_value(permissions_, Key(get_gateway_id(credential_id), volume_id))) {
    for (const Permission& permission : *found) {
      if (permission.first_writable_layer && permission.accepts_credential(credential_id)) {
        return permission.first_writable_layer;
      }
    }
  }
  return std::nullopt;
}

bool GrantTable::allows_read(std::uint64_t credential_id, VolumeId volume_id,
                             const LayerSet& layers) const {
  const auto* found = find_value(permissions_, Key(get_gateway_id(credential_id), volume_id));
  const auto covers_layers = [&](const Permission& permission) {
    const auto is_readable = [&](LayerRange range) {
      return permission.readable_layers.contains(range);
    };
    return permission.accepts_credential(credential_id) &&
           (permission.first_writable_layer ||
            std::ranges::all_of(layers.get_ranges(), is_readable));
  };
  return found != nullptr && std::ranges::any_of(*found, covers_layers);
}

}  // namespace kobalt
