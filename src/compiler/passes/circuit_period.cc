#include "compiler/passes/circuit_period.h"

#include <algorithm>
#include <tuple>

namespace paulimesh {
namespace {

// This determines the sweep positions, so it belongs to kArithmeticVersion.
constexpr size_t kMaxPeriodLength = 64;

bool are_equal(const UnitaryGate& left, const UnitaryGate& right) {
  const auto list_fields = [](const Rotation& rotation) {
    return std::tie(rotation.constant, rotation.generator, rotation.parameter_terms);
  };
  return std::ranges::equal(left.rotations, right.rotations, {}, list_fields, list_fields);
}

bool are_equal(const PauliChannel& left, const PauliChannel& right) {
  const auto list_fields = [](const PauliChannel::Error& error) { return std::tie(error.probability, error.pauli); };
  return std::ranges::equal(left.errors, right.errors, {}, list_fields, list_fields);
}

bool are_equal(const AmplitudeDamping& left, const AmplitudeDamping& right) {
  return left.qubit == right.qubit && left.gamma == right.gamma;
}

bool are_gates_equal(const Gate& left, const Gate& right) {
  return left.index() == right.index() &&
         std::visit([&]<typename Kind>(const Kind& gate) { return are_equal(gate, std::get<Kind>(right)); }, left);
}

bool is_empty_gate(const Gate& gate) {
  const auto* unitary = std::get_if<UnitaryGate>(&gate);
  return unitary != nullptr && unitary->rotations.empty();
}

}  // namespace

std::optional<Circuit> find_repeated_gates(const Circuit& circuit) {
  if (circuit.layers.empty()) return std::nullopt;
  std::span<const Gate> gates = circuit.layers.front();
  // A global phase may follow the last period.
  while (!gates.empty() && is_empty_gate(gates.back())) gates = gates.first(gates.size() - 1);
  // Each prime factor of the length is divided out for as long as the rest stays a period.
  const size_t gate_count = gates.size();
  for (size_t factor = 2, unfactored = gate_count; unfactored > 1; ++factor) {
    for (; unfactored % factor == 0; unfactored /= factor) {
      const size_t length = gates.size() / factor;
      if (std::equal(gates.begin() + length, gates.end(), gates.begin(), are_gates_equal)) gates = gates.first(length);
    }
  }
  if (gates.size() == gate_count) return std::nullopt;
  return Circuit{{{gates.begin(), gates.end()}}, gate_count / gates.size(), false};
}

std::optional<PeriodicRange> find_periodic_range(std::span<const uint64_t> hashes) {
  for (size_t length = 2; length <= kMaxPeriodLength; ++length) {
    for (size_t first = 0, end = length; end < hashes.size(); first = ++end - length) {
      while (end < hashes.size() && hashes[end] == hashes[end - length]) ++end;
      const size_t size = end - first;
      if (size >= 2 * length && 2 * size >= hashes.size()) return PeriodicRange{first, length, size / length};
    }
  }
  return std::nullopt;
}

}  // namespace paulimesh
