#include "storage/operations/chunk_sequencer.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"

namespace kobalt::storage {

bool ChunkSequencer::run_or_enqueue(ChunkOperation&& operation) {
  context_.state.chunks.limit_memory();
  const auto entry = queues_.empty() ? queues_.end() : queues_.find(operation.key);
  ChunkQueue* queue = entry != queues_.end() ? &entry->second : run_or_load_pages(operation, {});
  if (queue != nullptr) {
    queue->operations.push_back(std::move(operation));
  }
  return queue == nullptr;
}

void ChunkSequencer::fail_operations() {
  // The queues remain, because their loads are still running.
  std::vector<ChunkOperation> operations;
  for (auto& [key, queue] : queues_) {
    std::ranges::move(std::exchange(queue.operations, {}), std::back_inserter(operations));
  }
  std::ranges::sort(operations, {}, &ChunkOperation::sequence);
  for (ChunkOperation& operation : operations) {
    operation.execute(nullptr);
  }
}

ChunkSequencer::ChunkQueue* ChunkSequencer::run_or_load_pages(ChunkOperation& operation,
                                                              LoadedPages loaded_pages) {
  ChunkView view(context_.state.chunks.find_chunk(operation.key), context_.page_cache, loaded_pages,
                 context_.damage.get_bad_blocks());
  if (operation.resolution == Resolution::kRequired) {
    context_.resolve_writes(view);
  }
  if (view.is_complete()) {
    operation.execute(&view);
  }
  if (view.is_complete()) {
    return nullptr;
  }
  ChunkQueue& queue = queues_[operation.key];
  queue.key = operation.key;
  queue.missing_pages.assign(view.get_missing_pages().begin(), view.get_missing_pages().end());
  queue.references.resize(queue.missing_pages.size());
  std::ranges::transform(queue.missing_pages, queue.references.begin(), &MissingPage::reference);
  context_.damage.read_blocks(queue.references, kBlocksPerChunk,
                              [this, &queue](const VerifiedBlocks& blocks) {
                                if (!context_.pipeline.get_failure()) {
                                  store_loaded_pages(queue, blocks.data);
                                }
                                if (!context_.pipeline.get_failure()) {
                                  run_queue(queue);
                                }
                              });
  return &queue;
}

void ChunkSequencer::store_loaded_pages(ChunkQueue& queue, const Buffer& data) {
  const ChunkKey& key = queue.key;
  BadBlockSet& bad_blocks = context_.damage.get_bad_blocks();
  // Maintenance and repair visit each chunk once, and must not displace the guests' pages.
  const ChunkOperation& operation = queue.operations.front();
  const bool is_scan =
      operation.resolution == Resolution::kRequired || operation.share.is_background;
  SlotMask lost_slots;
  queue.loaded_pages.reserve(queue.loaded_pages.size() + queue.missing_pages.size());
  for (std::size_t index = 0; index < queue.missing_pages.size(); ++index) {
    const auto& [reference, kind, slots] = queue.missing_pages[index];
    std::optional<Page> page =
        bad_blocks.contains(reference)
            ? std::nullopt
            : decode_page(kind, reference, data.slice(index * kBlockBytes, kBlockBytes),
                          context_.state.superblock.geometry);
    if (!page) {
      bad_blocks.insert_block(reference);
      lost_slots |= slots;
      continue;
    }
    if (!is_scan || kind == PageKind::kLayers || !context_.page_cache.is_nearly_full()) {
      context_.page_cache.offer_page(*page);
    }
    is_scan ? context_.read_index.add_page(*page) : context_.read_index.offer_page(*page);
    queue.loaded_pages.push_back(std::move(*page));
  }
  if (lost_slots.none() || is_mutated("store_ignores_lost_page")) {
    return;
  }
  spdlog::warn("an index page of volume_id={} chunk_index={} is damaged", key.volume_id,
               key.chunk_index);
  ChunkAttributes attributes = context_.state.chunks.find_chunk(key)->attributes;
  attributes.lost_slot_bits |= lost_slots.to_ulong();
  context_.update_chunk({attributes});
}

void ChunkSequencer::run_queue(ChunkQueue& queue) {
  for (ChunkOperation& operation : queue.operations) {
    if (run_or_load_pages(operation, queue.loaded_pages) != nullptr) {
      queue.operations.erase(queue.operations.begin(), &operation);
      return;
    }
    finish_handler_(operation);
    // The next operation may need the same pages, which the cache has possibly refused. A mutation
    // may have freed them.
    if (operation.demand.log_bytes > 0 || queue.loaded_pages.size() > kSlotCount) {
      queue.loaded_pages.clear();
    }
  }
  queues_.erase(ChunkKey(queue.key));
}

}  // namespace kobalt::storage
