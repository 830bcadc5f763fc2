#pragma once

#include "base/types.h"
#include "protocol/messages/repair.pb.h"

namespace kobalt {

inline ChunkKey decode_chunk_id(const proto::ChunkId& chunk) {
  return {chunk.volume_id(), chunk.chunk_index()};
}

inline proto::ChunkId encode_chunk_id(const ChunkKey& key) {
  proto::ChunkId chunk;
  chunk.set_volume_id(key.volume_id);
  chunk.set_chunk_index(key.chunk_index);
  return chunk;
}

}  // namespace kobalt
