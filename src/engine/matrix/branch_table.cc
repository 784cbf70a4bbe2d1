#include "engine/matrix/branch_table.h"

#include <numeric>

#include "pauli/mode_products.h"

namespace paulimesh::matrix {

BranchTable::BranchTable(const MatrixContext& context, std::vector<Layer> layers)
    : hasher_(context.hasher),
      layers_(std::move(layers)),
      gate_reservation_(context.budget),
      hashes_(context.budget),
      signs_(context.budget),
      mode_offsets_(hasher_.get_orbits().get_mode_count() + 1),
      mode_gates_(context.budget),
      gate_lanes_(context.budget) {
  const Algebra algebra = hasher_.get_orbits().get_algebra();
  const uint32_t mode_count = hasher_.get_orbits().get_mode_count();
  for (uint32_t index = 0; index < layers_.size(); ++index) {
    for (const LayerStructure::Gate& gate : layers_[index].structure->gates) {
      gates_.push_back({gate.generator, layers_[index].get_angle(gate), index, gate.angle_class, gate.is_negated,
                        has_imaginary_phase(algebra, gate.generator)});
      visit_anticommuting_modes(gate.generator, algebra, mode_count, [&](size_t mode) { ++mode_offsets_[mode + 1]; });
    }
  }
  gate_reservation_.set_bytes(gates_.capacity() * sizeof(Gate));
  max_mode_gate_count_ = std::ranges::max(mode_offsets_);
  std::partial_sum(mode_offsets_.begin(), mode_offsets_.end(), mode_offsets_.begin());
  mode_gates_.assign_zeros(mode_offsets_.back());
  hashes_.assign_zeros(gates_.size() * hasher_.get_hash_count());
  const size_t chunk_count = hasher_.get_signs().get_chunk_count();
  signs_.assign_zeros(gates_.size() * chunk_count);
  std::vector<size_t> ends = mode_offsets_;
  uint32_t gate_index = 0;
  ImageSigns::Factor factor;
  for (const Layer& layer : layers_) {
    for (const LayerStructure::Gate& gate : layer.structure->gates) {
      hasher_.hash_images(gate.generator, &hashes_[gate_index * hasher_.get_hash_count()]);
      hasher_.get_signs().compute_signs(gate.generator, false, factor);
      std::ranges::copy(factor.signs, &signs_[gate_index * chunk_count]);
      visit_anticommuting_modes(gate.generator, algebra, mode_count,
                                [&](size_t mode) { mode_gates_[ends[mode]++] = gate_index; });
      ++gate_index;
    }
  }
  if (context.instruction_set == InstructionSet::kAvx512)
    gate_lanes_.assign_gates(mode_offsets_, mode_gates_, gates_.size());
}

BranchFinder::BranchFinder(const BranchTable& table)
    : table_(table),
      algebra_(table.get_hasher().get_orbits().get_algebra()),
      mapper_(table.get_hasher().get_orbits()),
      parities_(table.get_gates().size()),
      source_hashes_(table.get_hasher().get_hash_count()) {}

}  // namespace paulimesh::matrix
