#include "server/repair/quarantine_catalog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "base/concurrent.h"
#include "protocol/messages/scrub_methods.h"

namespace kobalt {

void QuarantineCatalog::add_blocks(std::vector<QuarantinedBlock> blocks, Task done) {
  if (blocks.empty()) {
    done();
    return;
  }
  const auto add_block = [&](std::size_t index, Callback<void> finish) {
    QuarantinedBlock& block = blocks[index];
    const PartitionId partition_id = context_.locate_chunk(block.key);
    if (!context_.partitions.has_copy(partition_id) ||
        context_.view.is_deleted(block.key.volume_id)) {
      finish({});
      return;
    }
    spdlog::error("the other replicas outvoted the content of volume_id={} offset_bytes={}",
                  block.key.volume_id, get_volume_offset(block.key, block.block_index));
    auto count_block = [this, volume_id = block.key.volume_id,
                        finish = std::move(finish)](const Result<void>& result) mutable {
      if (result) {
        ++block_counts_[volume_id];
        ++addition_count_;
      }
      finish(result);
    };
    quarantine_block(context_.get_store(partition_id), std::move(block),
                     context_.lifetime.guard(std::move(count_block)));
  };
  run_concurrently(blocks.size(), add_block,
                   [this, done = std::move(done)](const Result<void>& result) mutable {
                     if (!result) {
                       spdlog::warn("cannot quarantine a block: {}", result.error().message);
                     }
                     load_findings(std::move(done));
                   });
}

void QuarantineCatalog::read_blocks(ChunkIndex first_copy_id, std::size_t max_count,
                                    Callback<std::vector<QuarantinedBlock>> callback) const {
  using Blocks = std::vector<QuarantinedBlock>;
  const DiskList& disks = context_.assignment.get_disks();
  collect_concurrently<Blocks>(
      disks.size(),
      [&](std::size_t index, Callback<Blocks> finish) {
        read_quarantined_blocks(disks[index]->get_store(), max_count,
                                context_.lifetime.guard(std::move(finish)), first_copy_id);
      },
      [max_count, callback = std::move(callback)](Result<std::vector<Blocks>> lists) mutable {
        callback(lists.map([&](std::vector<Blocks>& disk_lists) {
          Blocks blocks;
          for (Blocks& list : disk_lists) {
            std::ranges::move(list, std::back_inserter(blocks));
          }
          std::ranges::sort(blocks, {}, &QuarantinedBlock::copy_id);
          // Two disks may use one id, and the caller must see both copies before it deletes that
          // id.
          if (blocks.size() > max_count) {
            const ChunkIndex end_id = blocks[max_count].copy_id;
            std::erase_if(blocks, [&](const auto& block) { return block.copy_id >= end_id; });
          }
          return blocks;
        }));
      });
}

void QuarantineCatalog::delete_blocks(std::span<const ChunkIndex> copy_ids,
                                      Callback<void> callback) {
  if (copy_ids.size() > kMaxQuarantinedBlocksPerReply) {
    callback(make_error(ErrorCode::kInvalidArgument, "copy_count={} exceeds {}", copy_ids.size(),
                        kMaxQuarantinedBlocksPerReply));
    return;
  }
  const DiskList& disks = context_.assignment.get_disks();
  run_concurrently(
      disks.size() * copy_ids.size(),
      [&](std::size_t index, Callback<void> finish) {
        delete_quarantined_block(disks[index % disks.size()]->get_store(),
                                 copy_ids[index / disks.size()],
                                 context_.lifetime.guard(std::move(finish)));
      },
      [this, callback = std::move(callback)](const Result<void>& result) mutable {
        load_catalog(std::bind_front(std::move(callback), result));
      });
}

void QuarantineCatalog::load_catalog(Task done) {
  load_block_counts(0, {},
                    [this, done = std::move(done)]() mutable { load_findings(std::move(done)); });
}

void QuarantineCatalog::load_block_counts(ChunkIndex first_copy_id, VolumeBlockCounts counts,
                                          Task done) {
  read_blocks(first_copy_id, kMaxQuarantinedBlocksPerReply,
              [this, addition_count = addition_count_, counts = std::move(counts),
               done = std::move(done)](const Result<std::vector<QuarantinedBlock>>& page) mutable {
                if (!page) {
                  done();
                  return;
                }
                for (const QuarantinedBlock& block : *page) {
                  if (!block.data.empty()) {
                    ++counts[block.key.volume_id];
                  }
                }
                if (addition_count != addition_count_) {
                  load_block_counts(0, {}, std::move(done));
                } else if (page->empty()) {
                  block_counts_ = std::move(counts);
                  done();
                } else {
                  load_block_counts(page->back().copy_id + 1, std::move(counts), std::move(done));
                }
              });
}

void QuarantineCatalog::load_findings(Task done) {
  read_blocks(0, kMaxReportedFindings, [this, done = std::move(done)](auto blocks) mutable {
    if (blocks) {
      std::erase_if(*blocks, [](const QuarantinedBlock& block) { return block.data.empty(); });
      std::ranges::sort(*blocks, {}, [](const QuarantinedBlock& block) {
        return std::pair(block.key, block.block_index);
      });
      findings_.clear();
      for (const QuarantinedBlock& block : *blocks) {
        add_finding(findings_, proto::BlockFinding::QUARANTINED, block.key,
                    {static_cast<std::uint16_t>(block.block_index), 1});
      }
    }
    done();
  });
}

}  // namespace kobalt
