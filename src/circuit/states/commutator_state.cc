#include "circuit/states/commutator_state.h"

#include <algorithm>
#include <cmath>
#include <complex>
#include <map>
#include <numeric>
#include <tuple>
#include <utility>

#include "circuit/model/input_limits.h"
#include "circuit/model/portable_math.h"

namespace paulimesh {
namespace {

// A smaller coefficient is the rounding residue of a Clifford angle or of a cancellation.
constexpr double kMinGeneratorCoefficient = 1e-14;
// The work of copying, multiplying and sorting one term.
constexpr double kBranchOperationCount = 300;

bool has_odd_commutation_parity(const PauliString& string, const SparsePauli& factors) {
  bool is_odd = false;
  for (const auto& [qubit, pauli] : factors) {
    const Pauli other = string.get_pauli(qubit);
    is_odd ^= other != Pauli::kI && other != pauli;
  }
  return is_odd;
}

// Replaces each term P that anticommutes with `generator` G by cos P + sin i P G.
void rotate_generator_terms(const PauliString& generator, double angle, PropagatedGenerator& terms) {
  const double cosine = portable_math::compute_cos(angle);
  const double sine = portable_math::compute_sin(angle);
  for (size_t index = 0, term_count = terms.size(); index < term_count; ++index) {
    if (!terms[index].string.anticommutes_with(generator)) continue;
    GeneratorTerm branch = terms[index];
    branch.string *= generator;
    branch.coefficient *= std::exchange(branch.string.phase, 0) % 4 == 3 ? sine : -sine;
    terms[index].coefficient *= cosine;
    terms.push_back(std::move(branch));
  }
  // A string occurs at most twice, so the order of equal strings changes no sum.
  std::ranges::sort(terms, {}, [](const GeneratorTerm& term) { return std::tie(term.string.x, term.string.z); });
  for (size_t index = 1; index < terms.size(); ++index) {
    if (terms[index].string == terms[index - 1].string)
      terms[index].coefficient += std::exchange(terms[index - 1].coefficient, 0);
  }
  std::erase_if(terms, [](const GeneratorTerm& term) { return std::abs(term.coefficient) < kMinGeneratorCoefficient; });
}

// Has the parities of the derivative of `state`.
class DerivativeState : public PreparedState {
 public:
  explicit DerivativeState(std::shared_ptr<const PreparedState> state) : state_(std::move(state)) {}

  // A string with a value has the parities of a product of the generator's terms, so their span is divided out.
  [[nodiscard]] uint64_t get_parities(const PauliString& string) const final {
    uint64_t parities = state_->get_parities(string);
    for (const uint64_t element : parity_basis_) parities = std::min(parities, parities ^ element);
    return parities;
  }
  [[nodiscard]] uint64_t get_dominant_parities(const PauliString& string) const override {
    return get_parities(string);
  }
  [[nodiscard]] bool has_small_values() const override { return false; }
  // The state and the generator are shared.
  [[nodiscard]] uint64_t get_byte_count() const override {
    return sizeof(*this) + parity_basis_.size() * sizeof(uint64_t);
  }

 protected:
  [[nodiscard]] const PreparedState& get_state() const { return *state_; }
  void add_term_parities(const PropagatedGenerator& terms) {
    for (const GeneratorTerm& term : terms) {
      if (const uint64_t remainder = get_parities(term.string); remainder != 0) parity_basis_.push_back(remainder);
    }
  }

 private:
  std::shared_ptr<const PreparedState> state_;
  std::vector<uint64_t> parity_basis_;  // No element has an earlier one's highest bit.
};

class CommutatorState final : public DerivativeState {
 public:
  CommutatorState(std::shared_ptr<const PreparedState> state, std::shared_ptr<const PropagatedGenerator> generator,
                  double sign)
      : DerivativeState(std::move(state)), generator_(std::move(generator)), sign_(sign) {
    add_term_parities(*generator_);
  }

  [[nodiscard]] double get_expectation(const PauliString& string) const override {
    thread_local PauliString product;
    double value = 0;
    for (const GeneratorTerm& term : *generator_) {
      if (!term.string.anticommutes_with(string)) continue;
      product = term.string;
      product *= string;
      product.phase = (product.phase + 1) % 4;
      value += term.coefficient * get_state().get_expectation(product);
    }
    return sign_ * value;
  }

 private:
  std::shared_ptr<const PropagatedGenerator> generator_;
  double sign_;
};

// The derivative of the value of P is -Im Tr(rho U G U+ P), and that trace is a product over the factors.
class FactorizedCommutatorState final : public DerivativeState {
 public:
  FactorizedCommutatorState(std::shared_ptr<const PreparedState> state, std::vector<GeneratorFactor> factors,
                            double sign)
      : DerivativeState(std::move(state)), factors_(std::move(factors)), sign_(sign) {
    for (const GeneratorFactor& factor : factors_) add_term_parities(*factor.terms);
  }

  [[nodiscard]] double get_expectation(const PauliString& string) const override {
    thread_local PauliString remainder;
    thread_local PauliString part;
    remainder = part = string;
    part.phase = 0;
    std::complex<double> trace = 1;
    for (const GeneratorFactor& factor : factors_) {
      for (size_t word = 0; word < string.x.size(); ++word) {
        remainder.x[word] ^= part.x[word] = string.x[word] & factor.qubit_mask[word];
        remainder.z[word] ^= part.z[word] = string.z[word] & factor.qubit_mask[word];
      }
      trace *= compute_factor_trace(*factor.terms, part);
      if (trace == 0.0) return 0;
    }
    return -sign_ * trace.imag() * get_state().get_expectation(remainder);
  }

  [[nodiscard]] uint64_t get_byte_count() const override {
    return DerivativeState::get_byte_count() +
           factors_.size() * (sizeof(GeneratorFactor) + factors_.front().qubit_mask.size() * sizeof(uint64_t));
  }

 private:
  [[nodiscard]] std::complex<double> compute_factor_trace(const PropagatedGenerator& terms,
                                                          const PauliString& part) const {
    thread_local PauliString product;
    std::complex<double> trace;
    for (const GeneratorTerm& term : terms) {
      product = term.string;
      product *= part;
      const bool is_imaginary = (product.phase & 1) != 0;
      product.phase &= 2;
      const double value = term.coefficient * get_state().get_expectation(product);
      trace += is_imaginary ? std::complex(0.0, value) : std::complex(value, 0.0);
    }
    return trace;
  }

  std::vector<GeneratorFactor> factors_;
  double sign_;
};

// Returns a label for each qubit, which is equal for those that rotations with nonzero angles connect.
std::vector<uint32_t> label_connected_qubits(std::span<const Rotation> rotations, uint32_t qubit_count) {
  std::vector<uint32_t> labels(qubit_count);
  std::iota(labels.begin(), labels.end(), 0);
  for (const Rotation& rotation : rotations) {
    if (rotation.constant == 0) continue;
    for (const PauliFactor& factor : rotation.generator) {
      const uint32_t first = labels[rotation.generator.front().qubit];
      const uint32_t second = labels[factor.qubit];
      if (first != second) std::ranges::replace(labels, second, first);
    }
  }
  return labels;
}

}  // namespace

std::shared_ptr<const PropagatedGenerator> propagate_generator(std::span<const Rotation> rotations,
                                                               uint32_t qubit_count, size_t max_term_count,
                                                               double& operation_count) {
  PropagatedGenerator terms = {{PauliString(qubit_count, rotations.front().generator), 1}};
  for (const Rotation& rotation : rotations.subspan(1)) {
    operation_count += static_cast<double>(terms.size() * (1 + rotation.generator.size()));
    if (operation_count > kMaxPreparationOperationCount) return nullptr;
    const auto anticommutes_with_rotation = [&](const GeneratorTerm& term) {
      return has_odd_commutation_parity(term.string, rotation.generator);
    };
    if (rotation.constant == 0 || std::ranges::none_of(terms, anticommutes_with_rotation)) continue;
    operation_count += kBranchOperationCount * static_cast<double>(terms.size());
    rotate_generator_terms(PauliString(qubit_count, rotation.generator), rotation.constant, terms);
    if (terms.size() > max_term_count) return nullptr;
  }
  terms.shrink_to_fit();
  return std::make_shared<const PropagatedGenerator>(std::move(terms));
}

std::shared_ptr<const PreparedState> make_commutator_state(std::shared_ptr<const PreparedState> state,
                                                           std::shared_ptr<const PropagatedGenerator> generator,
                                                           double sign) {
  return std::make_shared<CommutatorState>(std::move(state), std::move(generator), sign);
}

std::vector<GeneratorFactor> propagate_generator_factors(std::span<const Rotation> rotations, size_t index,
                                                         uint32_t qubit_count, size_t max_term_count,
                                                         double& operation_count) {
  const std::vector<uint32_t> labels = label_connected_qubits(rotations, qubit_count);
  std::map<uint32_t, SparsePauli> parts;
  for (const PauliFactor& factor : rotations[index].generator) parts[labels[factor.qubit]].push_back(factor);
  if (parts.size() < 2) return {};
  std::vector<Rotation> later_rotations(rotations.begin() + static_cast<ptrdiff_t>(index), rotations.end());
  std::vector<GeneratorFactor> factors;
  for (const auto& [label, part] : parts) {
    later_rotations.front().generator = part;
    auto terms = propagate_generator(later_rotations, qubit_count, max_term_count, operation_count);
    if (terms == nullptr) return {};
    std::vector<uint64_t> mask(PauliString(qubit_count).x.size());
    for (uint32_t qubit = 0; qubit < qubit_count; ++qubit)
      mask[qubit / 64] |= static_cast<uint64_t>(labels[qubit] == label) << qubit % 64;
    factors.push_back({std::move(mask), std::move(terms)});
  }
  return factors;
}

std::shared_ptr<const PreparedState> make_factorized_commutator_state(std::shared_ptr<const PreparedState> state,
                                                                      std::vector<GeneratorFactor> factors,
                                                                      double sign) {
  return std::make_shared<FactorizedCommutatorState>(std::move(state), std::move(factors), sign);
}

}  // namespace paulimesh
