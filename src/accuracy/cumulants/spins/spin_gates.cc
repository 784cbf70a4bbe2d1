#include "accuracy/cumulants/spins/spin_gates.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace paulimesh::cumulants::spins {

SpinGates::SpinGates(uint32_t qubit_count, std::span<const matrix::Layer> layers, MemoryBudget& budget)
    : reservation_(budget) {
  // The allocations of a gate, and two entries for each mode in vectors that may be half empty.
  constexpr uint64_t kBytesPerMode = 128 + 4 * sizeof(Entry);
  uint64_t byte_count = uint64_t{kLetterCount} * qubit_count * sizeof(std::vector<Entry>);
  for (const matrix::Layer& layer : layers) {
    for (const auto& gate : layer.structure->gates) byte_count += kBytesPerMode * gate.generator.size();
  }
  reservation_.set_bytes(byte_count);

  std::map<FactorList, double> angles;
  FactorList factors;
  for (const matrix::Layer& layer : layers) {
    for (const auto& gate : layer.structure->gates) {
      const double sign = convert_to_factors(gate.generator, factors);
      angles[factors] += sign * layer.get_angle(gate);
    }
  }
  entries_.resize(size_t{kLetterCount} * qubit_count);
  for (const auto& [generator, angle] : angles) {
    for (const Factor gate_factor : generator) {
      for (const uint32_t shift : {1, 2}) {
        const Factor factor = make_factor(get_qubit(gate_factor), (get_letter(gate_factor) + shift) % kLetterCount);
        const FactorProduct product = multiply_factors(gate_factor, factor);
        entries_[factor].push_back({.gate = static_cast<uint32_t>(gates_.size()),
                                    .gate_weight = static_cast<uint32_t>(generator.size()),
                                    .rotated_factor = product.factor,
                                    .other_factor = gate_factor == generator[0] ? generator.back() : generator[0],
                                    .angle = static_cast<float>(product.is_negative ? angle : -angle)});
      }
    }
    gates_.push_back({generator, static_cast<float>(angle)});
  }
}

double SpinGates::compute_max_precession() const {
  double max_sum = 0;
  for (const std::vector<Entry>& entries : entries_) {
    double sum = 0;
    for (const Entry& entry : entries) sum += std::abs(entry.angle);
    max_sum = std::max(max_sum, sum);
  }
  return max_sum;
}

}  // namespace paulimesh::cumulants::spins
