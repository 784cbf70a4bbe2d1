#include "circuit/job_file/operator_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "circuit/job_file/pauli_reader.h"
#include "circuit/model/jordan_wigner.h"
#include "circuit/model/text.h"

namespace paulimesh {
namespace {

// An imaginary part is rounding error up to these fractions of the largest coefficient and of its own real part. They
// admit single precision and printed digits. python/paulimesh/observables.py has the same values.
constexpr double kLargestCoefficientTolerance = 1e-7;
constexpr double kRealPartTolerance = 1e-5;

[[noreturn]] void throw_malformed_product(const JsonField& field, bool has_spin) {
  field.throw_unexpected(
      has_spin
          ? R"(ladder operators such as "0u^ 1u", each a site, "u" or "d", and "^" for a creation)"
          : R"(ladder operators such as "0^ 1", each a mode, and "^" for a creation; spins require a model with spin)");
}

std::vector<LadderOperator> read_ladder_operators(const JsonField& field, uint32_t qubit_count, bool has_spin) {
  const uint32_t index_count = has_spin ? qubit_count / 2 : qubit_count;
  std::vector<LadderOperator> factors;
  for (std::string_view text = trim_white_space(field.get_string()); !text.empty();) {
    const auto accept_character = [&](char character) {
      const bool is_present = !text.empty() && convert_to_lowercase(text[0]) == character;
      if (is_present) text = trim_white_space(text.substr(1));
      return is_present;
    };
    uint32_t index = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), index);
    if (error != std::errc()) throw_malformed_product(field, has_spin);
    text = trim_white_space(text.substr(static_cast<size_t>(end - text.data())));
    const bool is_down = has_spin && accept_character('d');
    if (has_spin && !is_down && !accept_character('u')) {
      field.throw_error(fmt::format(
          "{} numbers its modes without a spin, and libraries order spins differently; write a site and its spin, "
          R"(as in "0u^ 1d", or use build_model_job in Python)",
          field.format_value()));
    }
    if (index >= index_count) {
      field.throw_error(fmt::format("{0} {1} in {2} is out of range; the job has {0}s 0 to {3}",
                                    has_spin ? "site" : "mode", index, field.format_value(), index_count - 1));
    }
    factors.push_back({is_down ? index_count + index : index, accept_character('^')});
  }
  return factors;
}

size_t count_sites(const std::vector<LadderOperator>& factors, uint32_t site_count) {
  std::set<uint32_t> sites;
  for (const auto& [mode, is_creation] : factors) sites.insert(mode % site_count);
  return sites.size();
}

class OperatorSum {
 public:
  ComplexPauliSum expand_product(const JsonField& field, const std::vector<LadderOperator>& factors,
                                 uint32_t qubit_count) {
    ComplexPauliSum product = {{{}, 1}};
    for (const LadderOperator& factor : factors) {
      product = multiply_by_ladder_operator(product, factor, qubit_count);
      uint64_t size = 0;
      for (const auto& term : product) size += 1 + term.first.size() / 16;
      expansion_size_ += size;
      if (size > kMaxFermionProductSize || expansion_size_ > kMaxFermionExpansionSize) {
        field.throw_error(fmt::format(
            "the Jordan-Wigner transformation exceeds the limit of {} strings in one product or {} in total",
            kMaxFermionProductSize, kMaxFermionExpansionSize));
      }
    }
    return product;
  }

  void add_term(const JsonField& field, const SparsePauli& pauli, std::complex<double> factor, const Coefficient& real,
                const Coefficient& imaginary) {
    const auto [entry, is_new] = terms_.try_emplace(pauli);
    if (!is_new && real.is_zero() && imaginary.is_zero()) return;
    Parts& parts = entry->second;
    parts.real.add_scaled(real, factor.real());
    parts.real.add_scaled(imaginary, -factor.imag());
    parts.imaginary.add_scaled(real, factor.imag());
    parts.imaginary.add_scaled(imaginary, factor.real());
    number_count_ += parts.real.count_numbers() + parts.imaginary.count_numbers();
    factor_count_ += pauli.size();
    if (number_count_ > 2 * kMaxObservableTermCount || factor_count_ > kMaxObservableFactorCount) {
      field.throw_error(fmt::format("the expanded operator exceeds the limit of {} coefficients or {} Pauli factors",
                                    kMaxObservableTermCount, kMaxObservableFactorCount));
    }
  }

  std::vector<OperatorTerm> release_real_terms(const JsonField& field) {
    // A large constant must not hide the imaginary part of another term.
    double scale = 0;
    for (const auto& [pauli, parts] : terms_) {
      if (!pauli.empty()) scale = std::max(scale, parts.real.get_magnitude());
    }
    std::vector<OperatorTerm> terms;
    for (auto& [pauli, parts] : terms_) {
      const double imaginary_part = parts.imaginary.get_magnitude();
      if (imaginary_part >
          std::max(kLargestCoefficientTolerance * scale, kRealPartTolerance * parts.real.get_magnitude())) {
        field.throw_error(
            fmt::format("the operator is not Hermitian: the coefficient of {} has an imaginary part of magnitude {}",
                        quote_text(format_pauli(pauli)), imaginary_part));
      }
      terms.push_back({pauli, std::move(parts.real)});
    }
    return terms;
  }

 private:
  struct Parts {
    Coefficient real;
    Coefficient imaginary;
  };

  std::map<SparsePauli, Parts> terms_;
  uint64_t number_count_ = 0;
  uint64_t factor_count_ = 0;
  uint64_t expansion_size_ = 0;
};

}  // namespace

// Every gate of the model receives a copy of its coefficient's terms, so their number is limited.
LinearExpression CoefficientReader::read_value(const JsonField& field) {
  if (parameters_ == nullptr) return field.get_number();
  LinearExpression value = parameters_->read_expression(field);
  has_parameters_ |= !value.terms.empty();
  if (value.terms.size() > kMaxParametersPerModelCoefficient) {
    field.throw_error(fmt::format("{} parameters exceed the limit of {} in a model coefficient", value.terms.size(),
                                  kMaxParametersPerModelCoefficient));
  }
  return value;
}

Coefficient CoefficientReader::read_coefficient(const JsonField& field) {
  if (parameters_ == nullptr || !field.is_object() || !field.find_member("values")) return {{read_value(field)}};
  field.check_object({"values"});
  const JsonField values = field.get_member("values");
  Coefficient coefficient;
  coefficient.values.clear();
  coefficient.values.reserve(values.check_array(step_count_, step_count_));
  values.visit_elements([&](const JsonField& value) { coefficient.values.push_back(read_value(value)); });
  has_time_dependence_ = true;
  return coefficient;
}

Coefficient CoefficientReader::read_member(const JsonField& object, std::string_view key, double default_value) {
  const auto member = object.find_member(key);
  return member ? read_coefficient(*member) : Coefficient{{default_value}};
}

std::vector<OperatorTerm> read_operator(const JsonField& field, uint32_t qubit_count, bool has_spin,
                                        CoefficientReader& coefficients, ZeroTerms zero_terms) {
  field.check_array(1, kMaxObservableTermCount);
  OperatorSum sum;
  field.visit_elements([&](const JsonField& term) {
    term.check_object({"pauli", "fermion", "coefficient"});
    const JsonField coefficient = term.get_member("coefficient");
    Coefficient real;
    Coefficient imaginary;
    if (coefficient.is_array()) {
      const auto [real_field, imaginary_field] = coefficient.get_pair();
      real = coefficients.read_coefficient(real_field);
      imaginary = coefficients.read_coefficient(imaginary_field);
    } else {
      real = coefficients.read_coefficient(coefficient);
    }
    if (term.select_key({"pauli", "fermion"}) == "pauli") {
      return sum.add_term(term, read_pauli(term.get_member("pauli"), qubit_count), 1, real, imaginary);
    }
    const auto factors = read_ladder_operators(term.get_member("fermion"), qubit_count, has_spin);
    const bool is_zero = real.is_zero() && imaginary.is_zero();
    if (is_zero && (zero_terms == ZeroTerms::kDrop || count_sites(factors, qubit_count / (has_spin ? 2 : 1)) > 2))
      return;
    const ComplexPauliSum product = sum.expand_product(term, factors, qubit_count);
    for (const auto& [pauli, factor] : product) sum.add_term(term, pauli, factor, real, imaginary);
  });
  return sum.release_real_terms(field);
}

std::optional<PauliSum> read_fermionic_observable(const JsonField& field, uint32_t qubit_count,
                                                  const std::optional<Model>& model) {
  bool has_fermionic_term = false;
  field.check_array(1, kMaxObservableTermCount);
  field.visit_elements(
      [&](const JsonField& term) { has_fermionic_term |= term.is_object() && term.find_member("fermion"); });
  if (!has_fermionic_term) return std::nullopt;
  CoefficientReader coefficients(nullptr, 1);
  PauliSum sum;
  for (OperatorTerm& term :
       read_operator(field, qubit_count, model && model->has_spin(), coefficients, ZeroTerms::kDrop)) {
    if (!term.coefficient.is_zero()) sum.push_back({std::move(term.pauli), term.coefficient.values[0].constant});
  }
  return sum;
}

}  // namespace paulimesh
