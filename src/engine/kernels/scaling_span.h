#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/arithmetic.h"
#include "compiler/program.h"
#include "engine/terms/linear_table.h"
#include "engine/terms/parity_set.h"

namespace paulimesh {

inline constexpr uint32_t kMaxScalingSpanWordCount = 32;
inline constexpr uint32_t kMaxRoundWordCount = kMaxRoundGateCount / 64;
static_assert(kMaxGroupRoundCount * kMaxRoundWordCount <= kMaxScalingSpanWordCount);

// Gates of earlier rounds, in one mask word and with one attenuation, that anticommute with a gate.
struct NeighborGroup {
  uint64_t bits = 0;
  Attenuation doubled_attenuation = 0;
  uint32_t word = 0;
};

// The first cache line has all that a branch without a gradient reads.
struct alignas(kCacheLineBytes) GateTable {
  GateConstants constants;
  double strength = 0;  // A term branches if its magnitude times this exceeds the branch cutoff.
  // With sparse keys: mode + 1 for the first modes of the generator, in 16-bit fields, then zeros. Otherwise its key.
  PackedKey generator{};
  double probe = 0;  // The gate's component of the direction of the tangent column; see assign_probes.
  // Multiplying a term by the generator changes its attenuation by this sum over all neighbor groups, less the doubled
  // attenuation of each neighbor that the term anticommutes with.
  Attenuation neighbor_attenuation = 0;
  uint32_t first_neighbor_group = 0;
  uint32_t neighbor_group_count = 0;
  uint32_t generator_length = 0;
  const CompiledGate* source = nullptr;
};

// Sums the attenuations of the gates whose bits are set in a mask.
struct AttenuationWeights {
  // For each word in which all gates have one attenuation, that attenuation; 0 for the other words.
  alignas(kCacheLineBytes) std::array<Attenuation, kMaxScalingSpanWordCount> uniform{};
  uint32_t word_count = 0;
  uint32_t mixed_word_count = 0;  // A prefix of ScalingSpan::mixed_words.
};

// A mask word whose gates differ in attenuation: the sum for each value of each group of four bits.
struct MixedWord {
  uint32_t word = 0;
  std::array<std::array<Attenuation, 16>, 16> sums{};
};

// The low 16 bits of a key's value are a hash that is equal for all strings that some gates connect. With at most
// kMaxListedGateCount gates, each higher bit tells whether the key anticommutes with one of them.
struct ComponentHash {
  static constexpr uint32_t kMaxListedGateCount = 48;
  LinearTable<uint64_t> table;
  bool lists_gates = false;
};

struct RoundTable {
  std::vector<GateTable> gates;
  std::vector<NeighborGroup> neighbor_groups;
  size_t operation_index = 0;  // In the growth step.
  uint32_t first_word = 0;     // Of the round's bits in the scaling span's masks.
  uint32_t word_count = 0;
  uint32_t max_generator_length = 0;
  uint32_t padded_group_count = 0;  // If not 0, every gate has this many neighbor groups, in the order of the gates.
  AttenuationWeights earlier_rounds;
  // Bit g is the sign of reordering the modes in the product of a term and generator g.
  LinearTable<uint64_t> reordering_signs;
  std::array<uint64_t, kMaxRoundWordCount> imaginary_generators{};  // See has_imaginary_phase.
  ComponentHash components;
  double max_strength = 0;
  double max_later_strength = 0;  // Over the later rounds of the scaling span.
  const Basis* weight_basis = nullptr;
  bool continues_group = false;
};

// Indices into RoundTable::gates.
struct GateRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// Returns RoundTable::components for a part of the round.
ComponentHash build_component_hash(const RoundTable& round, GateRange gates, const KeyFormat& format, Algebra algebra);

// Many gates with one attenuation. The scaling pass counts those that a term anticommutes with.
struct GateClass {
  ParitySet gates;
  Attenuation attenuation = 0;
};

struct ProbeSettings;

// Consecutive rounds whose cosines are applied lazily. Within a scaling span, a term's stored value is its coefficient
// divided by the cosines of the gates so far that it anticommutes with. The scaling pass that ends the scaling span
// multiplies them back.
struct ScalingSpan {
  std::vector<RoundTable> rounds;
  LinearTable<uint64_t> masks;  // One bit for each gate that a key anticommutes with. Rounds start at word boundaries.
  AttenuationWeights all_rounds;
  std::vector<MixedWord> mixed_words;
  // For the scaling pass, each gate is in a component or among the single gates, which have an attenuation each.
  std::vector<GateClass> gate_classes;
  ParitySet single_gates;
  std::vector<Attenuation> single_attenuations;
  uint32_t gate_count = 0;
  uint32_t max_mode_degree = 0;                   // The largest number of gates that one mode anticommutes with.
  const ProbeSettings* probe_settings = nullptr;  // Required by assign_probes.

  [[nodiscard]] size_t get_byte_count() const;
  // A bound on the number of gates that a term of `size_class` anticommutes with.
  [[nodiscard]] uint64_t bound_gate_count(const KeyFormat& format, SizeClass size_class) const {
    return std::min<uint64_t>(gate_count, uint64_t{format.get_max_length(size_class)} * max_mode_degree);
  }
};

// A round of a growth step, with its position there.
struct RoundReference {
  const Round* round = nullptr;
  size_t operation_index = 0;
  bool continues_group = false;  // Never set for RoundPath::kSingleRounds.
};

// Builds the scaling span of the longest suitable prefix of `rounds`, which may be empty. With `is_inverse`, each round
// is inverted: its gates are reversed and their angles negated.
ScalingSpan build_scaling_span(std::span<const RoundReference> rounds, bool is_inverse, const KeyFormat& format,
                               Algebra algebra);

}  // namespace paulimesh
