#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <span>

#include "base/buffer.h"
#include "engine/orbits/orbit_map.h"

// Most branches that cross in one use of a round group also cross in the next. Both workers therefore number the
// announcements that one sends the other about a shard. In the next use, that number replaces the partner's key. No
// worker learns another's term ids, so each frees its slots and evicts its branches without a message.
namespace paulimesh {

// The string that an announcement has named.
struct Link {
  TermId id;
  OrbitPosition position;
  uint16_t frame_count;  // Set only in an unfolded shard.
  uint16_t peer;         // The sender.
};

// The announcements that this worker received in the latest use of a shard.
class LinkTable {
 public:
  explicit LinkTable(MemoryBudget& budget) : links_(budget), peer_ends_(budget) {}

  [[nodiscard]] std::span<const Link> get_links() const { return links_; }
  // In the order of the announcements.
  [[nodiscard]] std::span<const Link> get_links(uint32_t peer) const {
    if (links_.empty()) return {};
    return {links_.data() + (peer == 0 ? 0 : peer_ends_[peer - 1]), links_.data() + peer_ends_[peer]};
  }
  void assign_links(std::span<const Link> links, size_t peer_count) {
    release_memory();
    if (links.empty()) return;
    uint32_t* ends = peer_ends_.reset_size(peer_count);
    std::fill_n(ends, peer_count, 0);
    for (const Link& link : links) ++ends[link.peer];
    std::exclusive_scan(ends, ends + peer_count, ends, 0U);
    links_.set_end(links_.reserve_tight_tail(links.size()) + links.size());
    for (const Link& link : links) links_[ends[link.peer]++] = link;
  }
  void release_memory() {
    links_.release_memory();
    peer_ends_.release_memory();
  }

 private:
  Buffer<Link> links_;
  Buffer<uint32_t> peer_ends_;
};

// The numbers that a sender keeps in Branch::partner. Each use of a shard continues after the numbers of the previous
// one, so those of earlier uses are recognized without being erased.
struct LinkNumbers {
  static constexpr uint32_t kEnd = TermStore::kSegmentSize;  // No term has a smaller id.

  // Of the first announcement to each peer in the previous use, and in the open or next use.
  uint32_t previous_begin = kNoTerm + 1;
  uint32_t begin = kNoTerm + 1;
};

}  // namespace paulimesh
