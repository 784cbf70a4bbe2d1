#include "engine/groups/group_table.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {

GroupTable::GroupTable(const ScalingSpan& scaling_span, size_t first_round, size_t end_round, const OrbitMap& orbits,
                       const PartitionMap* map)
    : coset_hash_(std::span(scaling_span.rounds).subspan(first_round, end_round - first_round), orbits.get_mode_count(),
                  map),
      frame_hashes_(orbits.get_group(), coset_hash_.list_short_hashes()),
      word_count_(scaling_span.rounds[end_round - 1].first_word + scaling_span.rounds[end_round - 1].word_count),
      mask_rows_(size_t{orbits.get_mode_count()} * word_count_) {
  if (map != nullptr) labels_.emplace(orbits.get_group(), map->mode_labels);
  std::vector<Attenuation> attenuations(size_t{word_count_} * 64);
  for (size_t round_index = 0; round_index < end_round; ++round_index) {
    const RoundTable& round = scaling_span.rounds[round_index];
    for (size_t index = 0; index < round.gates.size(); ++index) {
      const size_t bit = size_t{round.first_word} * 64 + index;
      attenuations[bit] = round.gates[index].constants.attenuation;
      visit_anticommuting_modes(
          round.gates[index].source->generator, orbits.get_algebra(), orbits.get_mode_count(),
          [&](size_t mode) { mask_rows_[mode * word_count_ + bit / 64] |= uint64_t{1} << (bit % 64); });
    }
    if (round_index >= first_round) add_gates(round, attenuations, orbits.get_algebra());
  }
}

void GroupTable::add_gates(const RoundTable& round, std::span<const Attenuation> attenuations, Algebra algebra) {
  rounds_.push_back({round.first_word, round.first_word + round.word_count});
  gates_.resize(size_t{round.first_word - rounds_.front().begin} * 64);
  max_generator_length_ = std::max<size_t>(max_generator_length_, round.max_generator_length);
  std::array<uint64_t, kMaxScalingSpanWordCount> mask;
  for (const GateTable& source : round.gates) {
    Gate& gate = gates_.emplace_back();
    gate.generator = source.source->generator;
    gate.is_negative = source.constants.sine < 0;
    gate.has_imaginary_phase = has_imaginary_phase(algebra, gate.generator);

    const double sine = std::abs(source.constants.sine);
    gate.angle_index = static_cast<uint32_t>(std::ranges::find(angles_, sine, &GateConstants::sine) - angles_.begin());
    if (gate.angle_index == angles_.size())
      angles_.push_back({sine, source.constants.cosine, source.constants.attenuation});
    max_sine_ = std::max(max_sine_, sine);

    gate.first_neighbor = static_cast<uint32_t>(neighbors_.size());
    compute_mask(gate.generator, mask.data());
    for (uint32_t word = 0; word < round.first_word; ++word) {
      for (uint64_t bits = mask[word]; bits != 0; bits &= bits - 1) {
        const uint32_t neighbor = word * 64 + std::countr_zero(bits);
        neighbors_.push_back({attenuations[neighbor], neighbor});
        gate.neighbor_attenuation += attenuations[neighbor];
        ++gate.neighbor_count;
      }
    }
  }
}

size_t GroupTable::get_byte_count() const {
  return coset_hash_.get_byte_count() + mask_rows_.size() * sizeof(uint64_t) + 2 * frame_hashes_.get_byte_count() +
         gates_.size() * sizeof(Gate) + neighbors_.size() * sizeof(Neighbor);
}

}  // namespace paulimesh
