#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "pauli/symmetry_group.h"

namespace paulimesh {

// An expectation value up to this magnitude is small. A pure state of one qubit has a larger one.
inline constexpr double kMaxSmallValue = 0.5;

// Evaluates mode lists in one state, without converting them to Pauli strings. It is thread-safe.
class OrbitEvaluator {
 public:
  virtual ~OrbitEvaluator() = default;

  // Returns the sum of the values of the images of `modes` under all elements of the group, with the signs that the
  // images have in a symmetric operator.
  [[nodiscard]] virtual double sum_image_expectations(std::span<const Mode> modes) const = 0;
};

// An initial state other than a product of Pauli eigenstates. Its methods are thread-safe, and give the same bits on
// every machine.
class PreparedState {
 public:
  virtual ~PreparedState() = default;

  // The phase of `string` is 0 or 2.
  [[nodiscard]] virtual double get_expectation(const PauliString& string) const = 0;
  // Returns 64 parities, which are all 0 if `string` has a nonzero expectation value. Those of a product of strings are
  // the exclusive or of those of its factors.
  [[nodiscard]] virtual uint64_t get_parities(const PauliString& string) const = 0;
  // The parities of a nearby stabilizer state, whose generators are commuting strings with values that are not small.
  [[nodiscard]] virtual uint64_t get_dominant_parities(const PauliString& string) const = 0;
  // Whether those differ from the result of get_parities for some string.
  [[nodiscard]] virtual bool has_small_values() const = 0;
  // If true, only products of Z have a value, which is the product of those of their factors.
  [[nodiscard]] virtual bool is_diagonal_product() const { return false; }
  // Whether it is one Markov chain of a Gibbs state.
  [[nodiscard]] virtual bool is_sampled() const { return false; }
  // Returns null unless the state has a faster method for `basis` than get_expectation. The state must outlive the
  // result.
  [[nodiscard]] virtual std::unique_ptr<const OrbitEvaluator> make_orbit_evaluator(
      const Basis& /*basis*/, const SymmetryGroup& /*group*/) const {
    return nullptr;
  }
  [[nodiscard]] virtual uint64_t get_byte_count() const = 0;
};

}  // namespace paulimesh
