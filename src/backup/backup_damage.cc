#include "backup/backup_damage.h"

#include <algorithm>

#include "backup/backup_content.h"

namespace kobalt {

Result<BackupDamage> DamageFinder::find_damage(const StoredBackup& backup) {
  BackupDamage damage;
  std::vector<FrameKey> entered_nodes;
  const auto record_problem = [&](const Error& error) -> Result<void> {
    if (error.code != ErrorCode::kCorrupted) {
      return tl::unexpected(error);
    }
    if (damage.problem.empty()) {
      damage.problem = error.message;
    }
    return {};
  };
  const auto enter_node = [&](const proto::FrameLocation& node) {
    const bool is_new = !intact_nodes_.contains(get_frame_key(node));
    if (is_new) {
      entered_nodes.push_back(get_frame_key(node));
    }
    return is_new;
  };
  const auto visit_leaf = [&](const std::vector<BackupExtent>& extents) {
    Result<void> result;
    for (auto extent = extents.begin(); result && extent != extents.end(); ++extent) {
      if (const Result<void> checked = check_frame(*extent->frame); !checked) {
        damage.lost_ranges.push_back(
            {extent->first_block * kBlockBytes, std::uint64_t{extent->block_count} * kBlockBytes});
        result = record_problem(checked.error());
      }
    }
    return result;
  };
  const auto handle_error = [&](const Error& error) {
    damage.has_lost_node = true;
    return record_problem(error);
  };
  return visit_index(repository_, backup.manifest.root(), {enter_node, visit_leaf, handle_error})
      .map([&] {
        if (damage.problem.empty()) {
          intact_nodes_.insert(entered_nodes.begin(), entered_nodes.end());
        }
        return std::move(damage);
      });
}

Result<void> DamageFinder::check_frame(const proto::FrameLocation& frame) {
  const FrameKey pack{frame.family(), frame.sequence(), frame.pack_index(), 0};
  if (pack == last_intact_pack_) {
    return {};
  }
  if (!pack_keys_.contains(frame.family())) {
    auto listed =
        repository_.get_store().list_keys(get_pack_prefix(frame.family()), ObjectStore::kAllKeys);
    if (!listed) {
      return forward_error(listed);
    }
    pack_keys_[frame.family()] = std::move(*listed);
  }
  const std::vector<std::string>& keys = pack_keys_[frame.family()];
  const std::string key = get_pack_key(frame);
  if (!std::ranges::binary_search(keys, key)) {
    return make_error(ErrorCode::kCorrupted, "object {} is missing", key);
  }
  if (!std::ranges::binary_search(keys, key + kSuspectSuffix)) {
    last_intact_pack_ = pack;
    return {};
  }
  // A restore's request includes the unused bytes between two frames, which must be readable too.
  const auto [pack_entry, is_new_pack] = pack_results_.try_emplace(key);
  if (is_new_pack) {
    if (const auto object = repository_.get_store().get_object(key, {});
        !object && object.error().code != ErrorCode::kNotFound) {
      pack_entry->second = forward_error(object);
    }
  }
  if (!pack_entry->second) {
    return pack_entry->second;
  }
  const auto [entry, is_new] = read_results_.try_emplace(get_frame_key(frame));
  if (is_new) {
    entry->second = repository_.read_frames({&frame, 1}).map([](const auto& /*plaintexts*/) {});
  }
  return entry->second;
}

Result<BackupDamage> find_all_damage(const Repository& repository, const StoredBackup& backup) {
  return verify_content(repository, backup, [](auto /*ranges*/) { return Result<void>(); })
      .and_then([&](const std::vector<std::string>& problems) -> Result<BackupDamage> {
        Result<BackupDamage> damage = DamageFinder(repository).find_damage(backup);
        if (damage && damage->problem.empty() && !problems.empty()) {
          return make_error(ErrorCode::kCorrupted, "{}", problems.front());
        }
        return damage;
      });
}

}  // namespace kobalt
