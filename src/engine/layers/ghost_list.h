#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "engine/layers/source_scanner.h"

namespace paulimesh::layers {

// A source of this or another worker, on a worker that owns some of its partners.
struct Ghost {
  uint32_t component_hash;
  Value value;             // Rounded.
  uint32_t slot_or_reply;  // The slot of a local source, and otherwise the previous period's reply.
  int32_t max_magnitude;   // Up to this one, the entries include every branch that is applied.
  uint16_t entry_count;
  uint16_t peer;
  uint16_t length;
  uint8_t orbit_code;
  LayerOrder order;
};

// The entries of consecutive ghosts, each a partner's slot and a code. They follow from the keys and the map.
struct Entries {
  explicit Entries(MemoryBudget& budget) : slots(budget), codes(budget) {}

  Buffer<Slot> slots;
  Buffer<EntryCode> codes;
};

// The ghosts of one stage and task, by ascending component hash, and among equal ones in the order of their arrival.
class GhostList {
 public:
  explicit GhostList(MemoryBudget& budget) : ghosts(budget), remote_keys(budget) {}
  GhostList(const GhostList&) = delete;
  GhostList& operator=(const GhostList&) = delete;
  ~GhostList() { take_entries(); }

  // The entries are a cache, which any thread may take at any time. Returns null if there are none.
  std::unique_ptr<Entries> take_entries() { return std::unique_ptr<Entries>(entries_.exchange(nullptr)); }
  void store_entries(std::unique_ptr<Entries> entries) { entries_ = entries.release(); }

  Buffer<Ghost> ghosts;
  Buffer<char> remote_keys;

 private:
  std::atomic<Entries*> entries_ = nullptr;
};

}  // namespace paulimesh::layers
