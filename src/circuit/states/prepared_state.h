#pragma once

#include <cstdint>

#include "pauli/pauli_string.h"

namespace paulimesh {

// An expectation value up to this magnitude is small. A pure state of one qubit has a larger one.
inline constexpr double kMaxSmallValue = 0.5;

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
  [[nodiscard]] virtual uint64_t get_byte_count() const = 0;
};

}  // namespace paulimesh
