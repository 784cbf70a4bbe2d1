#include "reference/sequential_propagation.h"

#include <algorithm>
#include <cmath>
#include <string_view>
#include <tuple>
#include <utility>

namespace paulimesh {
namespace {

struct StringOrder {
  bool operator()(const PauliString& left, const PauliString& right) const {
    return std::tie(left.x, left.z) < std::tie(right.x, right.z);
  }
};

// Sets the phase of the Hermitian `string` to 0 and returns the sign that it had.
double extract_sign(PauliString& string) { return std::exchange(string.phase, 0) == 0 ? 1 : -1; }

PauliString multiply_modes(const Basis& basis, const ModeList& modes) {
  PauliString product;
  basis.multiply_modes(modes, product);
  return product;
}

double evaluate_string(const SparsePauli& factors, const std::string& state) {
  double value = 1;
  for (const PauliFactor& factor : factors) {
    const std::string_view eigenstates = factor.pauli == Pauli::kX ? "+-" : factor.pauli == Pauli::kY ? "rl" : "01";
    const size_t index = eigenstates.find(state[factor.qubit]);
    if (index == std::string_view::npos) return 0;
    if (index == 1) value = -value;
  }
  return value;
}

class SequentialPropagation {
 public:
  SequentialPropagation(const Program& program, const PartitionMap* map)
      : program_(program), map_(map), basis_(program.initial_basis.get()) {
    result_.values.resize(program.initial_states.size());
    for (const CompiledTerm& term : program.observable) {
      PauliString string = multiply_modes(*basis_, term.modes);
      const double sign = extract_sign(string);
      terms_[string] = sign * term.coefficient;
    }
  }

  SequentialResult run_steps() {
    for (const GrowthStep& step : program_.steps) {
      for (const Operation& operation : *step.operations) {
        if (const auto* change = std::get_if<BasisChange>(&operation)) {
          apply_cliffords(*change->from);
          basis_ = change->to.get();
        } else {
          for (const CompiledGate& gate : std::get<Round>(operation).gates) apply_gate(gate);
        }
      }
      apply_cliffords(*step.basis);
      sweep_terms();
      if (step.ends_repetition) record_repetition();
    }
    for (const auto& [string, coefficient] : terms_) result_.terms[string.list_factors()] = coefficient;
    return result_;
  }

 private:
  using TermMap = std::map<PauliString, double, StringOrder>;

  // Applies the Clifford gate that maps each mode of the present basis to the same mode of `image`.
  void apply_cliffords(const Basis& image) {
    if (image == *basis_) return;
    TermMap mapped_terms;
    for (const auto& [string, coefficient] : terms_) {
      const ModeList modes = decompose_string(*basis_, string);
      PauliString source = multiply_modes(*basis_, modes);
      PauliString mapped = multiply_modes(image, modes);
      const double sign = extract_sign(source) * extract_sign(mapped);
      mapped_terms[mapped] = sign * coefficient;
    }
    terms_ = std::move(mapped_terms);
    basis_ = &image;
  }

  void apply_gate(const CompiledGate& gate) {
    const PauliString generator = multiply_modes(*basis_, gate.generator);
    const double cosine = std::cos(gate.angle);
    std::vector<std::pair<PauliString, double>> updates;
    for (const auto& [string, coefficient] : terms_) {
      if (!string.anticommutes_with(generator)) continue;
      PauliString partner = generator;
      partner *= string;
      partner.phase = (partner.phase + 1) % 4;
      // The gate maps string to cosine string + sine partner, and partner to cosine partner - sine string.
      const double sine = extract_sign(partner) * std::sin(gate.angle);
      const auto stored_partner = terms_.find(partner);
      const double partner_coefficient = stored_partner == terms_.end() ? 0 : stored_partner->second;

      const bool passes = std::abs(sine * coefficient) > program_.truncation.branch_cutoff;
      const bool partner_passes = std::abs(sine * partner_coefficient) > program_.truncation.branch_cutoff;
      if (passes) count_branch(string, partner);
      const bool is_rotated = passes || partner_passes;
      updates.emplace_back(string, cosine * coefficient - (is_rotated ? sine * partner_coefficient : 0));
      if (is_rotated && stored_partner != terms_.end()) continue;
      if (is_rotated && std::abs(sine * coefficient) > program_.truncation.cutoff) {
        updates.emplace_back(partner, sine * coefficient);
      } else {
        report_truncation(sine * coefficient);
      }
    }
    for (const auto& [string, coefficient] : updates) terms_[string] = coefficient;
  }

  void count_branch(const PauliString& string, const PauliString& partner) {
    ++result_.branch_count;
    if (map_ != nullptr && find_owner(string) != find_owner(partner)) ++result_.remote_branch_count;
  }

  [[nodiscard]] uint32_t find_owner(const PauliString& string) const {
    return map_->get_owner(map_->get_label(decompose_string(*basis_, string)));
  }

  void report_truncation(double coefficient) {
    record_.truncated_norm_squared += coefficient * coefficient;
    record_.truncated_l1 += std::abs(coefficient);
  }

  void sweep_terms() {
    std::erase_if(terms_, [&](const auto& term) {
      const bool is_removed = std::abs(term.second) <= program_.truncation.cutoff;
      if (is_removed) report_truncation(term.second);
      return is_removed;
    });
  }

  void record_repetition() {
    record_.term_count = terms_.size();
    record_.retained_norm_squared = 0;
    for (auto& state_values : result_.values) state_values.push_back(program_.identity_coefficient);
    for (const auto& [string, coefficient] : terms_) {
      record_.retained_norm_squared += coefficient * coefficient;
      const SparsePauli factors = string.list_factors();
      for (size_t state = 0; state < result_.values.size(); ++state) {
        result_.values[state].back() += coefficient * evaluate_string(factors, program_.initial_states[state]);
      }
    }
    result_.steps.push_back(record_);
  }

  const Program& program_;
  const PartitionMap* map_;
  const Basis* basis_;  // Gives the mode lists of gates their meaning as strings of `terms_`.
  TermMap terms_;
  StepRecord record_;
  SequentialResult result_;
};

}  // namespace

SequentialResult propagate_sequentially(const Program& program, const PartitionMap* map) {
  return SequentialPropagation(program, map).run_steps();
}

ModeList decompose_string(const Basis& basis, const PauliString& string) {
  std::vector<bool> anticommutes;
  anticommutes.reserve(basis.modes.size());
  for (const PauliString& mode : basis.modes) anticommutes.push_back(string.anticommutes_with(mode));
  // An even product of Majorana modes anticommutes with its factors, and an odd one with all other modes.
  const bool is_odd = std::count(anticommutes.begin(), anticommutes.end(), true) % 2 == 1;
  ModeList modes;
  for (size_t mode = 0; mode < basis.modes.size(); ++mode) {
    const bool is_factor = basis.algebra == Algebra::kPauli ? anticommutes[mode ^ 1] : anticommutes[mode] != is_odd;
    if (is_factor) modes.push_back(static_cast<Mode>(mode));
  }
  return modes;
}

}  // namespace paulimesh
