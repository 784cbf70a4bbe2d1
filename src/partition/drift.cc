#include "partition/drift.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <random>

#include "partition/gate_index.h"

namespace paulimesh {
namespace {

constexpr size_t kPilotTermCount = 256;
constexpr double kMinMeanBranchCount = 1;
// Terms are counted, not weighed by their squared coefficients, so they spread faster than the norm does.
constexpr double kBranchProbabilityScale = 3;

// Each term takes the sine branch of a gate with a probability proportional to sin^2.
// Returns the mean number of branches taken.
double walk_terms(const Program& program, const GrowthStep& step, std::vector<CompiledTerm>& terms) {
  std::mt19937_64 random(terms.size());
  std::vector<uint32_t> gate_indices;
  ModeList product;
  double branch_count = 0;
  for (const Operation& operation : *step.operations) {
    if (std::holds_alternative<BasisChange>(operation)) break;
    const auto* round = std::get_if<Round>(&operation);
    if (round == nullptr) continue;
    std::vector<const CompiledGate*> gates;
    std::vector<uint64_t> thresholds;
    for (const CompiledGate& gate : round->gates) {
      gates.push_back(&gate);
      const double probability = std::min(0.5, kBranchProbabilityScale * std::pow(std::sin(gate.angle), 2));
      thresholds.push_back(static_cast<uint64_t>(std::ldexp(probability, 64)));
    }
    GateIndex index(*program.initial_basis, gates);
    for (CompiledTerm& term : terms) {
      gate_indices.clear();
      index.append_anticommuting_gates(term.modes, gate_indices);
      for (const uint32_t gate : gate_indices) {
        if (random() >= thresholds[gate]) continue;
        product.clear();
        std::ranges::set_symmetric_difference(term.modes, gates[gate]->generator, std::back_inserter(product));
        term.modes.swap(product);
        ++branch_count;
      }
    }
  }
  return branch_count / static_cast<double>(terms.size());
}

}  // namespace

std::vector<CompiledTerm> simulate_drift(const Program& program, const GrowthStep& step,
                                         std::span<const CompiledTerm> terms) {
  std::vector<CompiledTerm> walked_terms;
  for (size_t index = 0; index < kPilotTermCount; ++index) {
    walked_terms.push_back(terms[index * terms.size() / kPilotTermCount]);
  }
  if (walk_terms(program, step, walked_terms) < kMinMeanBranchCount) return {};
  walked_terms.assign(terms.begin(), terms.end());
  walk_terms(program, step, walked_terms);
  return walked_terms;
}

}  // namespace paulimesh
