#include "placement/cluster_map.h"

#include "placement/stable_hash.h"

namespace kobalt {

MemberList PartitionRow::get_members() const {
  // Which target is new differs from row to row, so branches on it would be mispredicted. The
  // unused elements of a set are 0, which is no server's id.
  std::array<ServerId, std::size_t{2} * kReplicaCount> ids{replicas[0], replicas[1], replicas[2]};
  static_assert(kReplicaCount == 3);
  std::size_t count = replicas.size();
  for (const ServerId server_id : target) {
    ids[count] = server_id;
    count += static_cast<std::size_t>(server_id != replicas[0]) &
             static_cast<std::size_t>(server_id != replicas[1]) &
             static_cast<std::size_t>(server_id != replicas[2]);
  }
  MemberList members(ids.begin(), ids.end());
  members.resize(count);
  return members;
}

PartitionId ClusterMap::locate_chunk(VolumeId volume_id, ChunkIndex chunk_index) const {
  KOBALT_CHECK(!rows.empty());
  return static_cast<PartitionId>(hash_pair(volume_id, chunk_index) % rows.size());
}

}  // namespace kobalt
