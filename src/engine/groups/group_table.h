#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/groups/coset_hash.h"
#include "engine/orbits/orbit_map.h"

namespace paulimesh {

// What the expansion of terms needs to know about one round group. A gate's number is its bit in the masks of the
// scaling span.
//
// Of the images of a coset under the symmetry group, only those with the least short hash are computed. The elements
// that lead there are the frames of its strings.
class GroupTable {
 public:
  struct Gate {
    std::span<const Mode> generator;
    Attenuation neighbor_attenuation = 0;  // The sum over its neighbors.
    uint32_t first_neighbor = 0;
    uint32_t neighbor_count = 0;
    uint32_t angle_index = 0;  // Into get_angles.
    bool is_negative = false;  // Of the angle.
    bool has_imaginary_phase = false;
  };
  // A gate of an earlier round that anticommutes with a gate.
  struct Neighbor {
    Attenuation attenuation = 0;
    uint32_t gate = 0;
  };
  struct WordRange {
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  // The group is the rounds [first_round, end_round) of `scaling_span`. `map` is null on a single worker.
  GroupTable(const ScalingSpan& scaling_span, size_t first_round, size_t end_round, const OrbitMap& orbits,
             const PartitionMap* map);

  // The mask words of each round of the group.
  [[nodiscard]] std::span<const WordRange> get_rounds() const { return rounds_; }
  [[nodiscard]] const Gate& get_gate(uint32_t gate) const { return gates_[gate - rounds_.front().begin * 64]; }
  // The distinct magnitudes of the angles.
  [[nodiscard]] std::span<const GateConstants> get_angles() const { return angles_; }
  [[nodiscard]] double get_max_sine() const { return max_sine_; }
  [[nodiscard]] const CosetHash& get_coset_hash() const { return coset_hash_; }
  [[nodiscard]] const ImageHashes& get_frame_hashes() const { return frame_hashes_; }
  // The labels of the partition map. Null on a single worker.
  [[nodiscard]] const ImageHashes* get_labels() const { return labels_ ? &*labels_ : nullptr; }
  [[nodiscard]] size_t get_max_generator_length() const { return max_generator_length_; }
  [[nodiscard]] size_t get_byte_count() const;

  // Sets the bits of the gates, up to the end of the group, that `modes` anticommutes with.
  void compute_mask(std::span<const Mode> modes, uint64_t* mask) const {
    const size_t word_count = word_count_;
    std::fill_n(mask, word_count, 0);
    for (const size_t mode : modes) {
      const uint64_t* __restrict row = &mask_rows_[mode * word_count];
      for (size_t word = 0; word < word_count; ++word) mask[word] ^= row[word];
    }
  }
  // Returns the attenuation of the partner under `gate` of a string with `mask`, less that of the string.
  [[nodiscard]] int64_t get_attenuation_change(const Gate& gate, const uint64_t* mask) const {
    Attenuation removed = 0;
    for (const Neighbor& neighbor : std::span(neighbors_).subspan(gate.first_neighbor, gate.neighbor_count))
      removed += neighbor.attenuation & -(mask[neighbor.gate / 64] >> (neighbor.gate % 64) & 1);
    return static_cast<int64_t>(gate.neighbor_attenuation - 2 * removed);
  }

 private:
  void add_gates(const RoundTable& round, std::span<const Attenuation> attenuations, Algebra algebra);

  CosetHash coset_hash_;
  ImageHashes frame_hashes_;
  std::optional<ImageHashes> labels_;
  uint32_t word_count_;
  std::vector<uint64_t> mask_rows_;
  std::vector<WordRange> rounds_;
  std::vector<Gate> gates_;
  std::vector<Neighbor> neighbors_;
  std::vector<GateConstants> angles_;
  double max_sine_ = 0;
  size_t max_generator_length_ = 0;
};

}  // namespace paulimesh
