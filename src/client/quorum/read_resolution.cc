#include "client/quorum/read_resolution.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/fragment_blocks.h"
#include "base/mutation.h"

namespace kobalt {
namespace {

/// One block of one reply.
struct BlockView : FragmentBlock {
  Version effective_version;
};

BlockView make_block_view(const FragmentBlock& block, Version seal) {
  BlockView view{block, is_mutated("r6_ignore_seal_in_read") ? Version() : seal};
  if (block.extent != nullptr) {
    view.effective_version = std::max(view.effective_version, block.extent->version);
  }
  return view;
}

bool lacks_data(const BlockExtent& extent) {
  return extent.content == BlockContent::kOmittedData || extent.content == BlockContent::kUnknown;
}

/// Returns a reply that is the whole result, which is the usual case and needs no copy, or null.
const ChunkFragment* find_complete_reply(std::span<const ChunkFragment* const> replies,
                                         ReadContent content) {
  const ChunkFragment* complete = nullptr;
  for (const ChunkFragment* reply : replies) {
    if (!has_same_versions(*reply, *replies.front()) && !is_mutated("r7_ignore_higher_version")) {
      return nullptr;
    }
    if (content == ReadContent::kVersionsOnly || std::ranges::none_of(reply->extents, lacks_data)) {
      complete = reply;
    }
  }
  return complete;
}

/// Returns the newest of `views`. A content version identifies its bytes, so any view with the same
/// one supplies the data.
BlockView select_newest(std::span<const BlockView> views) {
  const BlockView newest = *std::ranges::max_element(views, {}, &BlockView::effective_version);
  if (newest.extent != nullptr && lacks_data(*newest.extent)) {
    for (const BlockView& view : views) {
      if (view.data != nullptr && (view.extent->version == newest.extent->version ||
                                   (is_mutated("r7_fall_back_to_older_data") &&
                                    newest.extent->content == BlockContent::kUnknown))) {
        return view;
      }
    }
  }
  return newest;
}

Version get_content_version(const BlockView& view) {
  return view.extent != nullptr ? view.extent->version : Version();
}

bool is_block_final(std::span<const BlockView> views, const ReplicaSet& replica_set) {
  const Version version = get_content_version(select_newest(views));
  std::optional<Version> rival_version;
  for (const BlockView& view : views) {
    if (get_content_version(view) != version) {
      rival_version = std::max(rival_version.value_or(Version()), view.effective_version);
    }
  }
  MemberMask holders;
  for (std::size_t index = 0; index < views.size(); ++index) {
    const BlockView& view = views[index];
    holders[index] = get_content_version(view) == version &&
                     (view.extent == nullptr || view.extent->content != BlockContent::kUnknown) &&
                     (!rival_version || view.effective_version > *rival_version);
  }
  return replica_set.has_quorum(holders) || is_mutated("r6_read_unsealed_single_copy");
}

}  // namespace

bool is_result_final(std::span<const ChunkFragment* const> replies, BlockRange range,
                     const ReplicaSet& replica_set) {
  absl::InlinedVector<FragmentCursor, kMaxMemberCount> cursors;
  for (const ChunkFragment* reply : replies) {
    cursors.emplace_back(*reply);
  }
  for (std::uint32_t block = range.first_block; block < range.get_end_block(); ++block) {
    absl::InlinedVector<BlockView, kMaxMemberCount> views;
    for (std::size_t index = 0; index < replies.size(); ++index) {
      views.push_back(make_block_view(cursors[index].read_block(block), replies[index]->seal));
    }
    if (!is_block_final(views, replica_set)) {
      return false;
    }
  }
  return true;
}

bool has_same_versions(const ChunkFragment& left, const ChunkFragment& right) {
  return std::ranges::equal(left.extents, right.extents, [](const auto& first, const auto& second) {
    return first.range == second.range && first.version == second.version;
  });
}

std::optional<ChunkFragment> resolve_read(std::span<const ChunkFragment* const> replies,
                                          BlockRange range, ReadContent content) {
  if (const ChunkFragment* complete = find_complete_reply(replies, content)) {
    return ChunkFragment{.extents = complete->extents, .data = complete->data};
  }
  absl::InlinedVector<FragmentCursor, kMaxMemberCount> cursors;
  for (const ChunkFragment* reply : replies) {
    cursors.emplace_back(*reply);
  }
  ChunkFragment result;
  std::vector<const std::byte*> data_blocks;
  for (std::uint32_t block = range.first_block; block < range.get_end_block(); ++block) {
    absl::InlinedVector<BlockView, kMaxMemberCount> views;
    for (std::size_t index = 0; index < replies.size(); ++index) {
      views.push_back(make_block_view(cursors[index].read_block(block), replies[index]->seal));
    }
    const BlockView newest = select_newest(views);
    if (newest.extent == nullptr) {
      continue;
    }
    if (content == ReadContent::kData && lacks_data(*newest.extent)) {
      return std::nullopt;
    }
    append_extent_block(result, block, newest.extent->content, newest.extent->version);
    if (newest.data != nullptr) {
      data_blocks.push_back(newest.data);
    }
  }
  result.data = Buffer::allocate(data_blocks.size() * kBlockBytes);
  for (std::size_t index = 0; index < data_blocks.size(); ++index) {
    std::memcpy(result.data.data() + (index * kBlockBytes), data_blocks[index], kBlockBytes);
  }
  return result;
}

Buffer expand_fragment(ChunkFragment fragment, BlockRange range) {
  const std::size_t size_bytes = std::size_t{range.block_count} * kBlockBytes;
  if (fragment.data.size() == size_bytes) {
    return std::move(fragment.data);
  }
  Buffer output = Buffer::allocate(size_bytes);
  copy_fragment(fragment, range, output.get_span());
  return output;
}

void copy_fragment(const ChunkFragment& fragment, BlockRange range, std::span<std::byte> output) {
  FragmentCursor cursor(fragment);
  std::byte* destination = output.data();
  for (std::uint32_t block = range.first_block; block < range.get_end_block(); ++block) {
    if (const std::byte* data = cursor.read_block(block).data) {
      std::memcpy(destination, data, kBlockBytes);
    } else {
      std::memset(destination, 0, kBlockBytes);
    }
    destination += kBlockBytes;
  }
}

}  // namespace kobalt
