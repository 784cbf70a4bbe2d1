#include "engine/kernels/scaling_span.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "compiler/round_profile.h"

namespace paulimesh {
namespace {

// A scaling span ends beyond this, since orbit rounds keep the deferred cosines before a group in single precision. A
// group adds at most kMaxGroupAttenuation, which bounds stored values, and their squares, far below overflow.
constexpr Attenuation kMaxScalingSpanAttenuation = 100 * kAttenuationUnit;
// Stored values overstate coefficients by their lazy cosines, so that more terms look large enough to branch. A scaling
// span ends once a single mode has this attenuation. With large angles every round is therefore scaled at once.
constexpr Attenuation kMaxModeAttenuation = kAttenuationUnit / 24;
// Counting a component costs about as much as adding the attenuations of this many single gates.
constexpr size_t kMinGateClassSize = 12;
// Up to this many, all gates of a round get equally many neighbor groups, which makes the loop over them predictable.
constexpr size_t kMaxPaddedGroupCount = 8;

RoundTable list_gates(const RoundReference& reference, bool is_inverse, const KeyFormat& format) {
  const std::vector<CompiledGate>& gates = reference.round->gates;
  RoundTable round;
  round.word_count = static_cast<uint32_t>((gates.size() + 63) / 64);
  round.operation_index = reference.operation_index;
  round.continues_group = reference.continues_group;
  round.weight_basis = reference.round->weight_basis.get();
  round.gates.resize(gates.size());
  const double direction = is_inverse ? -1 : 1;
  for (size_t index = 0; index < gates.size(); ++index) {
    const size_t source_index = is_inverse ? gates.size() - 1 - index : index;
    const CompiledGate& source = gates[source_index];
    GateTable& gate = round.gates[index];
    gate.source = &source;
    const bool repeats_angle = index > 0 && round.gates[index - 1].source->angle == source.angle;
    gate.constants =
        repeats_angle ? round.gates[index - 1].constants : compute_gate_constants(direction * source.angle);
    gate.strength = std::abs(gate.constants.sine);
    round.max_strength = std::max(round.max_strength, gate.strength);
    gate.generator_length = static_cast<uint32_t>(source.generator.size());
    round.max_generator_length = std::max(round.max_generator_length, gate.generator_length);
    if (format.is_sparse()) {
      std::array<uint16_t, sizeof(PackedKey) / sizeof(uint16_t)> fields{};
      for (size_t field = 0; field < std::min(fields.size(), source.generator.size()); ++field) {
        fields[field] = source.generator[field] + 1;
      }
      gate.generator = std::bit_cast<PackedKey>(fields);
    } else {
      std::array<uint64_t, kPackedWordCount> words{};
      gate.generator = format.pack_modes(source.generator, words.data());
    }
  }
  return round;
}

void build_signs(RoundTable& round, const KeyFormat& format, Algebra algebra) {
  // Each mode of a generator moves left past the higher modes of the term, and changes sign where they anticommute.
  const uint32_t stride = choose_stride(round.word_count);
  std::vector<uint64_t> rows(size_t{format.get_mode_count()} * stride);
  for (size_t index = 0; index < round.gates.size(); ++index) {
    const ModeList& generator = round.gates[index].source->generator;
    const uint64_t bit = uint64_t{1} << (index % 64);
    if (has_imaginary_phase(algebra, generator)) round.imaginary_generators[index / 64] |= bit;
    for (const size_t mode : generator) {
      const bool next_mode_anticommutes = algebra == Algebra::kMajorana || mode % 2 == 0;
      if (next_mode_anticommutes && mode + 1 < format.get_mode_count()) rows[(mode + 1) * stride + index / 64] ^= bit;
    }
  }
  if (algebra == Algebra::kMajorana) {
    for (size_t index = stride; index < rows.size(); ++index) rows[index] ^= rows[index - stride];
  }
  round.reordering_signs = LinearTable<uint64_t>(format, rows, stride);
}

// `attenuations` has one element for each bit of a mask.
void build_neighbor_groups(RoundTable& round, std::span<const uint64_t> mask_rows, uint32_t stride,
                           std::span<const Attenuation> attenuations) {
  std::vector<NeighborGroup> groups;
  size_t max_group_count = 0;
  for (GateTable& gate : round.gates) {
    gate.first_neighbor_group = static_cast<uint32_t>(groups.size());
    for (uint32_t word = 0; word < round.first_word; ++word) {
      uint64_t neighbors = 0;
      for (const size_t mode : gate.source->generator) neighbors ^= mask_rows[mode * stride + word];
      const auto first_of_word = static_cast<ptrdiff_t>(groups.size());
      for (; neighbors != 0; neighbors &= neighbors - 1) {
        const Attenuation attenuation = attenuations[word * 64 + std::countr_zero(neighbors)];
        gate.neighbor_attenuation += attenuation;
        auto group = std::find_if(groups.begin() + first_of_word, groups.end(), [&](const NeighborGroup& other) {
          return other.doubled_attenuation == 2 * attenuation;
        });
        if (group == groups.end()) group = groups.insert(group, {0, 2 * attenuation, word});
        group->bits |= neighbors & -neighbors;
      }
    }
    gate.neighbor_group_count = static_cast<uint32_t>(groups.size()) - gate.first_neighbor_group;
    max_group_count = std::max<size_t>(max_group_count, gate.neighbor_group_count);
  }
  if (max_group_count > kMaxPaddedGroupCount) {
    round.neighbor_groups = std::move(groups);
    return;
  }
  max_group_count += max_group_count % 2;
  round.padded_group_count = static_cast<uint32_t>(max_group_count);
  round.neighbor_groups.resize(round.gates.size() * max_group_count);
  for (size_t index = 0; index < round.gates.size(); ++index) {
    GateTable& gate = round.gates[index];
    std::copy_n(groups.data() + gate.first_neighbor_group, gate.neighbor_group_count,
                round.neighbor_groups.data() + index * max_group_count);
    gate.first_neighbor_group = static_cast<uint32_t>(index * max_group_count);
    gate.neighbor_group_count = static_cast<uint32_t>(max_group_count);
  }
}

void add_attenuation_words(ScalingSpan& scaling_span, const RoundTable& round) {
  AttenuationWeights& weights = scaling_span.all_rounds;
  for (size_t first = 0; first < round.gates.size(); first += 64) {
    const auto gates = std::span(round.gates).subspan(first, std::min<size_t>(64, round.gates.size() - first));
    const uint32_t word = weights.word_count++;
    const Attenuation first_attenuation = gates.front().constants.attenuation;
    if (std::all_of(gates.begin(), gates.end(),
                    [&](const GateTable& gate) { return gate.constants.attenuation == first_attenuation; })) {
      weights.uniform[word] = first_attenuation;
      continue;
    }
    MixedWord& mixed = scaling_span.mixed_words.emplace_back(MixedWord{word});
    ++weights.mixed_word_count;
    for (size_t bit = 0; bit < gates.size(); ++bit) {
      for (size_t value = 0; value < 16; ++value) {
        if ((value >> (bit % 4) & 1) != 0) mixed.sums[bit / 4][value] += gates[bit].constants.attenuation;
      }
    }
  }
}

void classify_gates(ScalingSpan& scaling_span, const KeyFormat& format, Algebra algebra) {
  std::map<Attenuation, std::vector<ModeList>> classes;
  for (const RoundTable& round : scaling_span.rounds) {
    for (const GateTable& gate : round.gates) {
      if (gate.constants.attenuation == 0) continue;
      ModeList& modes = classes[gate.constants.attenuation].emplace_back();
      visit_anticommuting_modes(gate.source->generator, algebra, format.get_mode_count(),
                                [&](uint32_t mode) { modes.push_back(static_cast<Mode>(mode)); });
    }
  }
  std::vector<ModeList> single_gates;
  for (auto& [attenuation, gates] : classes) {
    if (gates.size() >= kMinGateClassSize) {
      scaling_span.gate_classes.push_back({ParitySet(gates), attenuation});
      continue;
    }
    std::move(gates.begin(), gates.end(), std::back_inserter(single_gates));
    scaling_span.single_attenuations.resize(single_gates.size(), attenuation);
  }
  scaling_span.single_gates = ParitySet(single_gates);
  scaling_span.single_attenuations.resize(scaling_span.single_gates.get_group_count() * ParitySet::kGroupSize);
}

// Whether the masks have room for the round group with which `rounds` starts.
bool has_room_for_group(const ScalingSpan& scaling_span, std::span<const RoundReference> rounds) {
  size_t word_count = scaling_span.all_rounds.word_count;
  for (const RoundReference& reference : rounds) {
    word_count += (reference.round->gates.size() + 63) / 64;
    if (!reference.continues_group) return word_count <= kMaxScalingSpanWordCount;
  }
  return false;
}

// Whether a gate of the round group with which `rounds` starts changes a term's attenuation by more than
// kMaxNeighborAttenuation. `mode_attenuations` has the attenuation of each mode in the scaling span so far.
bool has_large_attenuation_change(std::span<const RoundReference> rounds,
                                  std::span<const Attenuation> mode_attenuations) {
  for (const RoundReference& reference : rounds) {
    for (const CompiledGate& gate : reference.round->gates) {
      Attenuation bound = 0;
      for (const Mode mode : gate.generator) bound += mode_attenuations[mode];
      if (bound > kMaxNeighborAttenuation * kAttenuationUnit) return true;
    }
    if (!reference.continues_group) break;
  }
  return false;
}

// Adds rounds to `scaling_span` until one of its limits is reached.
void select_rounds(ScalingSpan& scaling_span, std::span<const RoundReference> rounds, bool is_inverse,
                   const KeyFormat& format, Algebra algebra) {
  std::vector<Attenuation> mode_attenuations(format.get_mode_count());
  Attenuation total_attenuation = 0;
  bool continues_group = false;
  for (const RoundReference& reference : rounds) {
    // The cosines of a part of a round group are not symmetric, so a scaling span has whole groups.
    const bool starts_group = !std::exchange(continues_group, reference.continues_group);
    if (starts_group && !scaling_span.rounds.empty()) {
      const std::span later_rounds(&reference, rounds.data() + rounds.size());
      if (!has_room_for_group(scaling_span, later_rounds) ||
          has_large_attenuation_change(later_rounds, mode_attenuations))
        return;
    }
    RoundTable round = list_gates(reference, is_inverse, format);
    for (const GateTable& gate : round.gates) {
      total_attenuation += gate.constants.attenuation;
      visit_anticommuting_modes(gate.source->generator, algebra, format.get_mode_count(),
                                [&](uint32_t mode) { mode_attenuations[mode] += gate.constants.attenuation; });
    }
    round.first_word = scaling_span.all_rounds.word_count;
    round.earlier_rounds = scaling_span.all_rounds;
    add_attenuation_words(scaling_span, round);
    scaling_span.gate_count += round.gates.size();
    for (RoundTable& earlier : scaling_span.rounds) {
      earlier.max_later_strength = std::max(earlier.max_later_strength, round.max_strength);
    }
    scaling_span.rounds.push_back(std::move(round));
    if (continues_group) continue;
    if (total_attenuation > kMaxScalingSpanAttenuation) return;
    if (*std::max_element(mode_attenuations.begin(), mode_attenuations.end()) > kMaxModeAttenuation) return;
  }
}

}  // namespace

ComponentHash build_component_hash(const RoundTable& round, GateRange gates, const KeyFormat& format, Algebra algebra) {
  // The gates commute, so they change neither the set of gates that a string anticommutes with nor the modes outside
  // all generators.
  const bool lists_gates = gates.end - gates.begin <= ComponentHash::kMaxListedGateCount;
  std::vector<uint64_t> hashes(format.get_mode_count());
  for (size_t mode = 0; mode < hashes.size(); ++mode) hashes[mode] = static_cast<uint16_t>(mix_bits(~mode));
  for (size_t index = gates.begin; index < gates.end; ++index) {
    for (const Mode mode : round.gates[index].source->generator) hashes[mode] = 0;
  }
  for (size_t index = gates.begin; index < gates.end; ++index) {
    const uint64_t value =
        (mix_bits(index + 1) & UINT16_MAX) | (lists_gates ? uint64_t{1} << (16 + index - gates.begin) : 0);
    visit_anticommuting_modes(round.gates[index].source->generator, algebra, format.get_mode_count(),
                              [&](uint32_t mode) { hashes[mode] ^= value; });
  }
  return {{format, hashes}, lists_gates};
}

size_t ScalingSpan::get_byte_count() const {
  size_t byte_count = masks.get_byte_count() + mixed_words.size() * sizeof(MixedWord) + single_gates.get_byte_count();
  for (const GateClass& gate_class : gate_classes) byte_count += gate_class.gates.get_byte_count();
  for (const RoundTable& round : rounds) {
    byte_count += sizeof(round) + round.gates.size() * sizeof(GateTable) + round.reordering_signs.get_byte_count() +
                  round.neighbor_groups.size() * sizeof(NeighborGroup) + round.components.table.get_byte_count();
  }
  return byte_count;
}

ScalingSpan build_scaling_span(std::span<const RoundReference> rounds, bool is_inverse, const KeyFormat& format,
                               Algebra algebra) {
  ScalingSpan scaling_span;
  select_rounds(scaling_span, rounds, is_inverse, format, algebra);

  const uint32_t stride = choose_stride(scaling_span.all_rounds.word_count);
  std::vector<uint64_t> mask_rows(size_t{format.get_mode_count()} * stride);
  std::vector<uint32_t> mode_degrees(format.get_mode_count());
  std::vector<Attenuation> attenuations(size_t{scaling_span.all_rounds.word_count} * 64);
  for (RoundTable& round : scaling_span.rounds) {
    for (size_t index = 0; index < round.gates.size(); ++index) {
      const size_t bit = size_t{round.first_word} * 64 + index;
      attenuations[bit] = round.gates[index].constants.attenuation;
      visit_anticommuting_modes(
          round.gates[index].source->generator, algebra, format.get_mode_count(), [&](size_t mode) {
            mask_rows[mode * stride + bit / 64] |= uint64_t{1} << (bit % 64);
            scaling_span.max_mode_degree = std::max(scaling_span.max_mode_degree, ++mode_degrees[mode]);
          });
    }
    build_signs(round, format, algebra);
    round.components = build_component_hash(round, {0, static_cast<uint32_t>(round.gates.size())}, format, algebra);
    build_neighbor_groups(round, mask_rows, stride, attenuations);
  }
  classify_gates(scaling_span, format, algebra);
  scaling_span.masks = LinearTable<uint64_t>(format, mask_rows, stride);
  return scaling_span;
}

}  // namespace paulimesh
