#pragma once

#include <cstdint>
#include <vector>

#include "engine/layers/hub_expander.h"

namespace paulimesh::layers {

// Components are divided among this many tasks by their hashes. No term belongs to two tasks of a stage.
inline constexpr uint32_t kTaskCount = 256;
inline uint32_t get_task(uint32_t component_hash) { return component_hash >> 24; }

// A new source or a hub, for one worker that owns some of its partners.
struct Announcement {
  const char* key_bytes = nullptr;
  uint32_t component_hash = 0;
  Slot slot = 0;    // On the source's owner.
  Value value = 0;  // Rounded for a source.
  uint16_t peer = 0;
  uint16_t length = 0;
  uint8_t orbit_code = 0;
  LayerOrder order = LayerOrder::kForward;
  bool is_hub = false;

  [[nodiscard]] KeyView get_key() const { return {key_bytes, length}; }
};

// The announcements that one thread has found for each task.
class SourceScanner {
 public:
  explicit SourceScanner(const LayerContext& context);

  // Announces the hubs of these blocks, and those of their sources that lack the stage's flag, which they then get.
  void scan_blocks(const Stage& stage, GroupTools& tools, size_t first_block, size_t end_block);
  // Returns the task's announcements for this worker, or those for the others.
  [[nodiscard]] std::vector<Announcement>& get_announcements(uint32_t task, bool is_local) {
    return announcements_[2 * task + (is_local ? 1 : 0)];
  }
  [[nodiscard]] size_t count_bytes() const;

 private:
  struct Candidate {
    Slot slot = 0;
    bool is_new_source = false;
    bool is_hub = false;
  };

  void prefetch_block(const Stage& stage, Slot first_slot) const;
  void scan_block(const Stage& stage, Slot first_slot);
  void announce_term(const Stage& stage, GroupTools& tools, const Candidate& candidate);

  const LayerContext& context_;
  std::vector<Candidate> candidates_;
  ModeList modes_;
  std::vector<uint64_t> peer_stamps_;  // By rank; equal to `stamp_` once the peer has the present announcement.
  uint64_t stamp_ = 0;
  std::vector<std::vector<Announcement>> announcements_;
};

}  // namespace paulimesh::layers
