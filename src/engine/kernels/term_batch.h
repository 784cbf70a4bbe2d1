#pragma once

#include <array>
#include <cstdint>
#include <memory_resource>
#include <string_view>
#include <vector>

#include "base/arithmetic.h"
#include "base/buffer.h"
#include "engine/terms/term_store.h"
#include "partition/partition_map.h"

namespace paulimesh {

// An element of a term's list of anticommuting gates in a round: the gate's index and these flags.
using GateItem = uint16_t;
inline constexpr GateItem kGateIndexMask = 0x1ff;
inline constexpr GateItem kLastGateFlag = 1 << 13;
inline constexpr GateItem kCrossingGateFlag = 1 << 14;  // The gate maps some partition to another worker.
inline constexpr GateItem kNegativeGateFlag = 1 << 15;  // i G P is minus the partner's string.

// A term that is large enough to branch at some gate of the round, at a position in its list of gates.
struct alignas(32) ActiveTerm {
  double* columns;
  Attenuation attenuation;  // Before the gate at `item_index`.
  TermId id;
  uint32_t item_index;
  uint32_t signature;  // Of the stored values at the start of the sub-round.
  uint16_t size_class;
  Label label;
};

// A term that may be large enough to branch at the gates from `first_gate_index` on.
struct Activation {
  TermId id;
  uint32_t first_gate_index;
};

// A string that a sub-round creates, waiting for room in the index.
struct NewTerm {
  PackedKey key;
  uint64_t hash;
  std::array<double, kMaxColumnCount> columns;
  double coefficient;
  uint16_t gate_index;
  bool is_active;
  float tangent;  // Including its factor, like `coefficient`. Set only with a gradient.
};

// One term batch's part of a message. kBitStreamPadding readable bytes follow it.
struct Section {
  uint32_t peer = 0;
  std::string_view bytes;
};

// The active terms of some components. A component is a set of strings that the round's gates connect. All of its
// strings have the same list of gates, so in sub-round j they form disjoint pairs under their j-th gate. A term batch
// therefore runs the whole round without regard to other term batches, and waits only where its next gates may cross to
// other workers.
struct alignas(kCacheLineBytes) TermBatch {
  explicit TermBatch(MemoryBudget& budget)
      : running(budget),
        blocked(budget),
        waiting(budget),
        items(budget),
        attenuation_changes(budget),
        new_terms(budget),
        activations(budget),
        output(budget) {}

  Buffer<ActiveTerm> running;
  Buffer<ActiveTerm> blocked;  // Their next gate is a crossing one.
  Buffer<ActiveTerm> waiting;  // For a reply, in the order of their requests.
  Buffer<GateItem> items;
  // For each item, the partner's attenuation less the term's. Empty if the round has no neighbor groups.
  Buffer<Attenuation> attenuation_changes;
  Buffer<NewTerm> new_terms;
  Buffer<Activation> activations;  // They join `running` before the next sub-round.
  std::pmr::monotonic_buffer_resource long_keys;

  // Peer p's requests or replies are the bytes of `output` from output_offsets[p] to output_offsets[p + 1].
  Buffer<char> output;
  std::vector<size_t> output_offsets;
  std::vector<uint32_t> request_counts;  // By peer.
  std::vector<Section> input;            // In ascending order of peers.
};

}  // namespace paulimesh
