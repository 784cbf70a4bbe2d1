#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "engine/streaming/chunk_writer.h"
#include "engine/streaming/round_tables.h"
#include "engine/support/buffer.h"

namespace paulimesh {

// A streamed key has 2 or kMaxStreamedWordCount words, and lies in a slot of the size class with as many.
inline bool has_short_streamed_keys(const KeyFormat& format) { return format.get_mode_count() <= 128; }

// Where a pass puts the terms.
struct StreamTarget {
  // With a hash, stream k gets the terms of bucket k, with streamed keys. Without one, stream k gets the terms of size
  // class k, as the table stores them.
  const NibbleMatrix* bucket_hash = nullptr;
  uint32_t stream_count = kSizeClassCount;
};

struct StreamedPass {
  const StreamedRound& round;
  std::span<const StreamedRound> earlier_rounds;  // Of the same scaling span.
  // If set, the pass ends the scaling span as the scaling pass with this ScalingContext::cutoff would.
  std::optional<double> scaling_cutoff;
  StreamTarget target;
  bool keeps_adjoints = false;  // As in ScalingContext.
};

// Whole connected components, as a structure of arrays with a hash index of its own. Term 0 is zero, and stands for
// every absent string.
struct ComponentBatch {
  explicit ComponentBatch(MemoryBudget& budget)
      : keys(budget),
        columns{Buffer<double>(budget), Buffer<double>(budget), Buffer<double>(budget)},
        earlier_attenuations(budget),
        round_attenuations(budget),
        rotation_marks(budget),
        index(budget) {}

  Buffer<uint64_t> keys;
  std::array<Buffer<double>, kMaxColumnCount> columns;  // Stored values.
  Buffer<Attenuation> earlier_attenuations;             // Valid if there are StreamedPass::earlier_rounds.
  Buffer<Attenuation> round_attenuations;
  Buffer<uint16_t> rotation_marks;  // The last sub-round, counted from 1, in which the term was a target.
  Buffer<uint32_t> index;           // Linear probing; 0 for a free entry.
};

// The terms of a ComponentBatch that may pass the branch test of one of their remaining gates.
struct ActiveTermArrays {
  explicit ActiveTermArrays(MemoryBudget& budget)
      : terms(budget), low_gates(budget), high_gates(budget), attenuations(budget) {}

  Buffer<uint64_t> terms;
  Buffer<uint64_t> low_gates;
  Buffer<uint64_t> high_gates;
  Buffer<Attenuation> attenuations;  // Before the first of these gates.
};

// What a sub-round finds for the elements of ActiveTermArrays.
struct BranchTests {
  explicit BranchTests(MemoryBudget& budget)
      : gates(budget), factors(budget), sources{Buffer<uint32_t>(budget), Buffer<uint32_t>(budget)} {}

  Buffer<uint8_t> gates;
  Buffer<double> factors;
  std::array<Buffer<uint32_t>, 2> sources;  // The elements that pass, with positive and with negative branches.
};

// One thread's memory for streamed rounds.
struct alignas(kCacheLineBytes) StreamWorkspace {
  explicit StreamWorkspace(MemoryBudget& budget)
      : pool(budget),
        input(budget),
        output(budget),
        chunks(budget),
        batch_offsets(budget),
        sorted_slots(budget),
        batch(budget),
        active_terms{ActiveTermArrays(budget), ActiveTermArrays(budget)},
        tests(budget) {}

  ChunkPool pool;
  ChunkWriter input;  // The output of the previous pass, which all threads read.
  ChunkWriter output;

  Buffer<InputChunk> chunks;  // Of the present bucket.
  Buffer<uint32_t> batch_offsets;
  Buffer<const double*> sorted_slots;
  ComponentBatch batch;
  std::array<ActiveTermArrays, 2> active_terms;  // Of two consecutive sub-rounds.
  BranchTests tests;
};

}  // namespace paulimesh
