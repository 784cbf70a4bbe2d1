#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/layers/source_scanner.h"
#include "engine/layers/task_exchange.h"

namespace paulimesh::layers {

// The sources of one stage and task of which other workers hold ghosts. For each peer, they have the order of its
// ghosts.
class ExportList {
 public:
  struct Export {
    uint32_t component_hash;
    Slot slot;
    Value value;  // The next two are those of the previous period.
    Value reply;
    uint32_t peer;
  };
  // For one thread.
  struct Scratch {
    explicit Scratch(const LayerContext& context);

    struct Streams {
      ByteWriter operands;
      ByteWriter sources;
      ByteWriter hubs;
    };
    std::vector<Streams> streams;     // By peer.
    std::vector<ByteReader> readers;  // By peer.
    Buffer<Export> exports;
    Buffer<Slot> removed_slots;
  };

  explicit ExportList(MemoryBudget& budget) : exports_(budget) {}

  [[nodiscard]] std::span<Export> get_exports() { return {exports_.data(), exports_.size()}; }
  // Adds the new sources, removes those that are no longer sources, and writes the task's requests. `announcements`
  // are those for other workers, by ascending component hash.
  void write_requests(const LayerContext& context, const Stage& stage, std::span<const Announcement> announcements,
                      Scratch& scratch, TaskSectionWriter& sections, StageTotals& totals);
  // Adds the branches of the sources' remote partners to them.
  void apply_replies(const LayerContext& context, std::span<const PeerSectionView> sections, Scratch& scratch,
                     StageTotals& totals);

 private:
  void prefetch_sources(const SlotStore& store) const;

  Buffer<Export> exports_;
};

}  // namespace paulimesh::layers
