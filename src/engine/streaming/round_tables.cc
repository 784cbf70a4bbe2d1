#include "engine/streaming/round_tables.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "engine/support/arithmetic.h"

namespace paulimesh {
namespace {

constexpr uint64_t kCosetHashMask = 0xffffff;

// Fills `sums`, which is zero, with the sum of `values` over the set bits of each index.
template <typename T, size_t kSize, typename Addition>
void sum_subsets(std::span<const T> values, const Addition& add_values, std::array<T, kSize>& sums) {
  for (size_t bit = 0; bit < values.size(); ++bit) {
    const size_t lower_count = size_t{1} << bit;
    for (size_t lower = 0; lower < lower_count; ++lower)
      sums[lower_count + lower] = add_values(sums[lower], values[bit]);
  }
}

bool has_mode(const ModeBits& bits, size_t mode) { return (bits[mode / 64] >> (mode % 64) & 1) != 0; }

template <typename Visitor>
void visit_set_bits(std::span<const uint64_t> words, const Visitor& visit_position) {
  for (size_t word = 0; word < words.size(); ++word) {
    for (uint64_t bits = words[word]; bits != 0; bits &= bits - 1) visit_position(word * 64 + std::countr_zero(bits));
  }
}

ModeBits convert_to_bits(const ModeList& modes) {
  ModeBits bits{};
  for (const Mode mode : modes) bits[mode / 64] |= uint64_t{1} << (mode % 64);
  return bits;
}

}  // namespace

NibbleMatrix::NibbleMatrix(std::span<const WordPair> mode_values) {
  for (size_t byte = 0; byte < table_ends.size(); ++byte) {
    for (size_t first = 0; first < mode_values.size(); first += 4) {
      std::array<uint8_t, 4> bytes{};
      for (size_t mode = first; mode < std::min(first + 4, mode_values.size()); ++mode)
        bytes[mode - first] = reinterpret_cast<const uint8_t*>(&mode_values[mode])[byte];
      if (std::bit_cast<uint32_t>(bytes) == 0) continue;
      tables.push_back({{}, static_cast<uint32_t>(first / 4)});
      sum_subsets<uint8_t>(bytes, std::bit_xor(), tables.back().entries);
    }
    table_ends[byte] = static_cast<uint32_t>(tables.size());
  }
}

NibbleMatrix build_coset_hash(const Round& round, uint32_t mode_count) {
  // Gaussian elimination: the lowest mode of rows[mode] is `mode`, or the row is empty.
  std::vector<ModeBits> rows(mode_count);
  for (const CompiledGate& gate : round.gates) {
    ModeBits bits = convert_to_bits(gate.generator);
    for (size_t mode = gate.generator.front(); mode < mode_count; ++mode) {
      if (!has_mode(bits, mode)) continue;
      if (!has_mode(rows[mode], mode)) {
        rows[mode] = bits;
        break;
      }
      std::ranges::transform(bits, rows[mode], bits.begin(), std::bit_xor());
    }
  }
  std::vector<WordPair> hashes(mode_count);
  for (size_t mode = mode_count; mode-- > 0;) {
    uint64_t row_hash = 0;
    visit_set_bits(rows[mode], [&](size_t other) { row_hash ^= hashes[other].low; });
    hashes[mode].low = has_mode(rows[mode], mode) ? row_hash : mix_bits(mode + 1) & kCosetHashMask;
  }
  return NibbleMatrix(hashes);
}

StreamedRound::StreamedRound(const ScalingSpan& scaling_span, const RoundTable& round, const KeyFormat& format) {
  std::vector<Attenuation> gate_attenuations;
  for (size_t index = 0; index < round.gates.size(); ++index) {
    const GateTable& gate = round.gates[index];
    gates.push_back({.generator = convert_to_bits(gate.source->generator),
                     .strength = gate.strength,
                     .attenuation = gate.constants.attenuation,
                     .is_imaginary = (round.imaginary_generators[index / 64] >> (index % 64) & 1) != 0});
    gate_attenuations.push_back(gate.constants.attenuation);
  }
  if (std::ranges::adjacent_find(gate_attenuations, std::not_equal_to()) != gate_attenuations.end()) {
    gate_attenuations.resize((gates.size() + 15) / 16 * 16);
    for (size_t first = 0; first < gate_attenuations.size(); first += 8)
      sum_subsets<Attenuation>({&gate_attenuations[first], 8}, std::plus(), byte_attenuations.emplace_back());
  } else if (!gates.empty()) {
    uniform_attenuation = gates.front().attenuation;
  }

  std::vector<GateBits> mode_gates(format.get_mode_count());
  for (uint32_t mode = 0; mode < mode_gates.size(); ++mode) {
    const uint64_t* mask = scaling_span.masks.get_mode_row(format, mode) + round.first_word;
    mode_gates[mode] = {round.word_count > 0 ? mask[0] : 0, round.word_count > 1 ? mask[1] : 0};
    visit_set_bits({round.reordering_signs.get_mode_row(format, mode), round.word_count},
                   [&](size_t gate) { gates[gate].reordering_modes[mode / 64] |= uint64_t{1} << (mode % 64); });
  }
  anticommuting_gates = NibbleMatrix(mode_gates);
}

}  // namespace paulimesh
