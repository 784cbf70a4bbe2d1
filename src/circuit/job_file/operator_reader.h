#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "circuit/job_file/json_field.h"
#include "circuit/job_file/parameter_table.h"
#include "circuit/model/coefficient.h"
#include "circuit/model/model.h"
#include "circuit/model/pauli_sum.h"

namespace paulimesh {

// Reads the coefficients of a model, and records whether any depends on the step or on a parameter.
class CoefficientReader {
 public:
  // Without `parameters`, only numbers are allowed.
  CoefficientReader(ParameterTable* parameters, size_t step_count) : parameters_(parameters), step_count_(step_count) {}

  // Reads an ANGLE of docs/job-format.md, or {"values": [one for each step]}.
  Coefficient read_coefficient(const JsonField& field);
  Coefficient read_member(const JsonField& object, std::string_view key, double default_value);
  // For a coefficient that is read by other means, with the table that the constructor got.
  [[nodiscard]] ParameterTable& get_parameters() const { return *parameters_; }
  void record_parameters(const LinearExpression& value) { has_parameters_ |= !value.terms.empty(); }
  [[nodiscard]] bool has_time_dependence() const { return has_time_dependence_; }
  [[nodiscard]] bool has_parameters() const { return has_parameters_; }

 private:
  LinearExpression read_value(const JsonField& field);

  ParameterTable* parameters_;
  size_t step_count_;
  bool has_time_dependence_ = false;
  bool has_parameters_ = false;
};

// Which fermionic terms with the coefficient 0 are expanded. Those on two sites are bonds of a model's Neel state.
enum class ZeroTerms : uint8_t { kDrop, kKeepBonds };

// Reads a list of Pauli and fermionic terms whose sum is Hermitian. Returns distinct strings in ascending order,
// including those whose coefficient is 0.
// With `has_spin`, the first half of the qubits are the modes of spin up, and the second half those of spin down.
std::vector<OperatorTerm> read_operator(const JsonField& field, uint32_t qubit_count, bool has_spin,
                                        CoefficientReader& coefficients, ZeroTerms zero_terms);

// Returns nothing if the observable `field` has only Pauli terms.
std::optional<PauliSum> read_fermionic_observable(const JsonField& field, uint32_t qubit_count,
                                                  const std::optional<Model>& model);

}  // namespace paulimesh
