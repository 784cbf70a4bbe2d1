#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/matrix/gate_lanes.h"
#include "engine/matrix/layer_schedule.h"
#include "engine/matrix/matrix_context.h"

namespace paulimesh::matrix {

// The gates of several layers, indexed by the modes that they anticommute with.
class BranchTable {
 public:
  struct Gate {
    std::span<const Mode> generator;
    double angle = 0;
    uint32_t layer = 0;  // Index into get_layers().
    uint32_t angle_class = 0;
    bool is_negated = false;
    bool has_imaginary_phase = false;
  };

  BranchTable(const MatrixContext& context, std::vector<Layer> layers);

  [[nodiscard]] const OrbitHasher& get_hasher() const { return hasher_; }
  [[nodiscard]] const std::vector<Layer>& get_layers() const { return layers_; }
  [[nodiscard]] const std::vector<Gate>& get_gates() const { return gates_; }
  // The result of OrbitHasher::hash_images for the gate's generator.
  [[nodiscard]] const uint64_t* get_hashes(uint32_t gate) const { return &hashes_[gate * hasher_.get_hash_count()]; }
  // The result of ImageSigns::compute_signs for it.
  [[nodiscard]] const ImageSigns::Chunk* get_signs(uint32_t gate) const {
    return &signs_[gate * hasher_.get_signs().get_chunk_count()];
  }
  [[nodiscard]] std::span<const uint32_t> get_mode_gates(Mode mode) const {
    return {mode_gates_.data() + mode_offsets_[mode], mode_gates_.data() + mode_offsets_[mode + 1]};
  }
  // It is empty without AVX-512.
  [[nodiscard]] const GateLanes& get_gate_lanes() const { return gate_lanes_; }
  // Returns an upper bound on the sum of the sizes of get_mode_gates for this many distinct modes.
  [[nodiscard]] size_t bound_gate_count(size_t mode_count) const {
    return std::min(mode_count * max_mode_gate_count_, mode_gates_.size());
  }

 private:
  const OrbitHasher& hasher_;
  std::vector<Layer> layers_;
  std::vector<Gate> gates_;
  Reservation gate_reservation_;
  Buffer<uint64_t> hashes_;
  Buffer<ImageSigns::Chunk> signs_;
  std::vector<size_t> mode_offsets_;
  Buffer<uint32_t> mode_gates_;
  size_t max_mode_gate_count_ = 0;
  GateLanes gate_lanes_;
};

// Lists the branches of one string at a time, for one thread. Results are valid until the next call of their method.
class BranchFinder {
 public:
  explicit BranchFinder(const BranchTable& table);

  // Returns the gates that anticommute with the string.
  template <bool kRecordsPositions = false>
  std::span<const uint32_t> list_gates(std::span<const Mode> modes) {
    const size_t count = table_.bound_gate_count(modes.size()) + GateLanes::kPaddingCount;
    if (count > gates_.size()) gates_.resize(count);
    if (kRecordsPositions) positions_.resize(gates_.size());
    uint32_t* const positions = positions_.data();
    uint32_t* const gates = gates_.data();
    if (const GateLanes& lanes = table_.get_gate_lanes(); !lanes.is_empty())
      return {gates, lanes.list_gates(modes, gates, kRecordsPositions ? positions : nullptr)};
    uint16_t* const parities = parities_.data();
    uint32_t* end = gates;
    for (const Mode mode : modes) {
      for (const uint32_t gate : table_.get_mode_gates(mode)) {
        parities[gate] ^= 1;
        *end++ = gate;
      }
    }
    uint32_t* odd_end = gates;
    for (const uint32_t* candidate = gates; candidate != end; ++candidate) {
      const uint32_t gate = *candidate;
      *odd_end = gate;
      if (kRecordsPositions) positions[odd_end - gates] = candidate - gates;
      odd_end += parities[gate];
      parities[gate] = 0;
    }
    return {gates, odd_end};
  }
  // After list_gates<true>: for each gate, its ascending index in the concatenated get_mode_gates of the modes.
  [[nodiscard]] const uint32_t* get_positions() const { return positions_.data(); }

  // Must precede get_source_hashes and locate_branch.
  void hash_source(std::span<const Mode> modes) { table_.get_hasher().hash_images(modes, source_hashes_.data()); }
  [[nodiscard]] const uint64_t* get_source_hashes() const { return source_hashes_.data(); }
  [[nodiscard]] OrbitLocation locate_branch(uint32_t gate) const {
    return table_.get_hasher().locate_product(table_.get_hashes(gate), source_hashes_.data());
  }

  // Returns the image under `element` of the gate's generator times the string with these `modes`.
  std::span<const Mode> map_branch(std::span<const Mode> modes, uint32_t gate, ElementIndex element) {
    return mapper_.map_product(element, table_.get_gates()[gate].generator, modes).modes;
  }

  // Must precede is_branch_negative.
  void compute_source_signs(std::span<const Mode> modes) {
    table_.get_hasher().get_signs().compute_signs(modes, true, source_signs_);
    has_imaginary_source_ = has_imaginary_phase(algebra_, modes);
  }
  // Returns the sign between the coefficients of i G P and of its image, for the generator G and the source P.
  [[nodiscard]] bool is_branch_negative(std::span<const Mode> modes, uint32_t gate, ElementIndex element) const {
    const BranchTable::Gate& details = table_.get_gates()[gate];
    // The product is Hermitian. So the factor i and the phases of the three strings give -1 unless G and P have none.
    return table_.get_hasher().get_signs().is_product_negative(element, details.generator, table_.get_signs(gate),
                                                               modes, source_signs_) !=
           (details.has_imaginary_phase || has_imaginary_source_);
  }

 private:
  const BranchTable& table_;
  Algebra algebra_;
  StringMapper mapper_;
  std::vector<uint16_t> parities_;  // By gate; all 0 between calls.
  std::vector<uint32_t> gates_;
  std::vector<uint32_t> positions_;
  AlignedVector<uint64_t> source_hashes_;
  ImageSigns::Factor source_signs_;
  bool has_imaginary_source_ = false;
};

}  // namespace paulimesh::matrix
