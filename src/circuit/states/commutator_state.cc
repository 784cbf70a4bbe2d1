#include "circuit/states/commutator_state.h"

#include <algorithm>
#include <cmath>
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

class CommutatorState final : public PreparedState {
 public:
  CommutatorState(std::shared_ptr<const PreparedState> state, std::shared_ptr<const PropagatedGenerator> generator,
                  double sign)
      : state_(std::move(state)), generator_(std::move(generator)), sign_(sign) {
    for (const GeneratorTerm& term : *generator_) {
      if (const uint64_t remainder = get_parities(term.string); remainder != 0) parity_basis_.push_back(remainder);
    }
  }

  [[nodiscard]] double get_expectation(const PauliString& string) const override {
    thread_local PauliString product;
    double value = 0;
    for (const GeneratorTerm& term : *generator_) {
      if (!term.string.anticommutes_with(string)) continue;
      product = term.string;
      product *= string;
      product.phase = (product.phase + 1) % 4;
      value += term.coefficient * state_->get_expectation(product);
    }
    return sign_ * value;
  }

  // A string with a value has the parities of one of the generator's terms, so their span is divided out.
  [[nodiscard]] uint64_t get_parities(const PauliString& string) const override {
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

 private:
  std::shared_ptr<const PreparedState> state_;
  std::shared_ptr<const PropagatedGenerator> generator_;
  double sign_;
  std::vector<uint64_t> parity_basis_;  // No element has an earlier one's highest bit.
};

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

}  // namespace paulimesh
