#include "compiler/symmetry/basis_alternative.h"

#include <algorithm>
#include <array>
#include <unordered_map>

#include "compiler/basis_selection.h"
#include "compiler/symmetry/symbolic_sum.h"
#include "pauli/hashing.h"

namespace paulimesh {
namespace {

// These limits can determine the group, so they belong to kArithmeticVersion.
constexpr size_t kMaxSampledGateCount = 16384;  // The round that reaches this count is sampled whole.
constexpr double kMaxMeanWeight = 3;

// The strings of the observable and the first rounds that have each letter. The arrays are indexed by Pauli.
class LetterProfile {
 public:
  explicit LetterProfile(const Program& program) : basis_(*program.initial_basis) {
    for (const GrowthStep& step : program.steps) {
      for (const Operation& operation : *step.operations) {
        const auto& round = std::get<Round>(operation);
        for (const CompiledGate& gate : round.gates)
          add_string(gate.generator, hash_symbol(gate.angle, gate.derivatives));
        gate_count_ += round.gates.size();
        if (gate_count_ >= kMaxSampledGateCount && !round.continues_group) break;
      }
      if (gate_count_ >= kMaxSampledGateCount || step.ends_repetition) break;
    }
    has_short_generators_ = static_cast<double>(counts_[1] + counts_[2] + counts_[3]) <= kMaxMeanWeight * gate_count_;
    // The observable cannot make two letters equivalent that the gates distinguish.
    if (!select_composite_letter()) return;
    for (const CompiledTerm& term : program.observable) add_string(term.modes, ~hash_symbol(term.coefficient, {}));
  }

  // Returns the letter that should be the product of a qubit's two modes.
  [[nodiscard]] std::optional<Pauli> select_composite_letter() const {
    if (!has_short_generators_) return std::nullopt;
    const auto [identity_hash, x_hash, z_hash, y_hash] = hashes_;
    if (x_hash == z_hash) return Pauli::kY;
    if (x_hash == y_hash) return Pauli::kZ;
    if (y_hash == z_hash) return Pauli::kX;
    if (basis_.algebra == Algebra::kPauli) return std::nullopt;
    return std::ranges::min({Pauli::kY, Pauli::kX, Pauli::kZ}, {},
                            [&](Pauli letter) { return counts_[static_cast<size_t>(letter)]; });
  }

 private:
  void add_string(const ModeList& modes, uint64_t symbol_hash) {
    basis_.multiply_modes(modes, string_);
    const BlockString string(string_);
    const uint64_t hash = mix_hash(symbol_hash, string.count_factors());
    string.visit_factors([&](PauliFactor factor) {
      ++counts_[static_cast<size_t>(factor.pauli)];
      hashes_[static_cast<size_t>(factor.pauli)] += hash;
    });
  }

  const Basis& basis_;
  PauliString string_;
  std::array<size_t, 4> counts_{};
  std::array<uint64_t, 4> hashes_{};
  size_t gate_count_ = 0;
  bool has_short_generators_ = false;
};

Program convert_program(Program program, const Encoding& encoding, const Encoding& old_encoding) {
  const std::shared_ptr<const Basis> old_basis = program.initial_basis;
  PauliString string;
  const auto convert_modes = [&](ModeList& modes) {
    old_basis->multiply_modes(modes, string);
    SignedModeList encoded = encoding.encode_pauli(BlockString(string));
    modes = std::move(encoded.modes);
    return encoded.sign;
  };
  for (CompiledTerm& term : program.observable) term.coefficient *= convert_modes(term.modes);
  for (CompiledTerm& term : program.conserved_terms) term.coefficient *= convert_modes(term.modes);
  program.initial_basis = std::make_shared<const Basis>(encoding.build_basis());
  const Tableau conversion = encoding.tableau.compose_after(old_encoding.tableau.compute_inverse());
  std::unordered_map<std::shared_ptr<const Basis>, std::shared_ptr<const Basis>> bases{
      {old_basis, program.initial_basis}};
  std::unordered_map<OperationList, OperationList> lists;
  for (GrowthStep& step : program.steps) {
    std::shared_ptr<const Basis>& basis = bases[step.basis];
    if (!basis) {
      const Encoding step_encoding{encoding.algebra, conversion.compose_after(derive_encoding(*step.basis).tableau)};
      basis = std::make_shared<const Basis>(step_encoding.build_basis());
    }
    step.basis = basis;
    OperationList& list = lists[step.operations];
    if (!list) {
      std::vector<Operation> operations = *step.operations;
      for (Operation& operation : operations) {
        for (CompiledGate& gate : std::get<Round>(operation).gates) {
          const double sign = convert_modes(gate.generator);
          if (gate.angle != 0) gate.angle *= sign;
          for (ParameterTerm& derivative : gate.derivatives) derivative.scale *= sign;
        }
      }
      list = std::make_shared<const std::vector<Operation>>(std::move(operations));
    }
    step.operations = list;
  }
  return program;
}

}  // namespace

std::optional<Program> convert_to_alternative_basis(const Program& program) {
  const std::optional<Pauli> letter = LetterProfile(program).select_composite_letter();
  if (!letter) return std::nullopt;
  const Encoding encoding = make_pauli_encoding(program.initial_basis->get_qubit_count(), *letter);
  const Encoding old_encoding = derive_encoding(*program.initial_basis);
  if (old_encoding.algebra == encoding.algebra && old_encoding.tableau == encoding.tableau) return std::nullopt;
  return convert_program(program, encoding, old_encoding);
}

}  // namespace paulimesh
