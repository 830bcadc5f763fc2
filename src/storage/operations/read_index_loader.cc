#include "storage/operations/read_index_loader.h"

namespace kobalt::storage {
namespace {

/// A server that has just started is catching up.
constexpr Duration kStartDelay = std::chrono::seconds(1);
constexpr int kPauseFactor = 3;
constexpr Duration kMinPause = std::chrono::milliseconds(1);

}  // namespace

ReadIndexLoader::ReadIndexLoader(StoreContext& context, OperationScheduler& scheduler)
    : context_(context), scheduler_(scheduler), timer_(context.loop) {
  if (context.read_index.is_enabled() && !context.state.is_read_only &&
      !context.state.is_version_1() && context.state.chunks.find_chunk_after({}) != nullptr) {
    timer_.start(kStartDelay, [this] { load_next_chunk(); });
  }
}

void ReadIndexLoader::load_next_chunk() {
  const Chunk* chunk = context_.state.chunks.find_chunk_after(last_key_);
  if (chunk == nullptr || !context_.read_index.has_room()) {
    return;
  }
  last_key_ = chunk->attributes.key;
  scheduler_.submit_request<void>(
      {.key = last_key_, .share = {estimate_cost(kSlotCount, 0), true}}, {},
      [this](ChunkView& view) {
        load_pages(view);
        return Result<void>();
      },
      [this, start_time = context_.loop.get_time()](Result<void> result) {
        pending_pause_ += kPauseFactor * (context_.loop.get_time() - start_time);
        if (result) {
          timer_.start(pending_pause_ >= kMinPause ? std::exchange(pending_pause_, {}) : Duration(),
                       [this] { load_next_chunk(); });
        }
      });
}

void ReadIndexLoader::load_pages(ChunkView& view) {
  // ChunkSequencer adds each page that it reads to the index. The layers in layer pages are left to
  // the first reads, because those pages would displace the ones in use.
  for (const Layer* layer : view.list_resident_layers()) {
    for (const BlockReference& page : layer->pages) {
      if (page.address != 0 && !view.is_bad(page) &&
          context_.read_index.find_page(page) == nullptr) {
        view.find_page({page, PageKind::kIndex, get_slots_at_address(layer->pages, page.address)});
      }
    }
  }
}

}  // namespace kobalt::storage
