#include "circuit/model/coefficient.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {

bool Coefficient::is_zero() const { return std::ranges::all_of(values, &LinearExpression::is_zero); }

double Coefficient::get_magnitude() const {
  double magnitude = 0;
  for (const LinearExpression& value : values) {
    magnitude = std::max(magnitude, std::abs(value.constant));
    for (const ParameterTerm& term : value.terms) magnitude = std::max(magnitude, std::abs(term.scale));
  }
  return magnitude;
}

size_t Coefficient::count_numbers() const {
  size_t count = values.size();
  for (const LinearExpression& value : values) count += value.terms.size();
  return count;
}

void Coefficient::add_scaled(const Coefficient& addend, double factor) {
  if (factor == 0) return;
  if (values.size() < addend.values.size()) values.resize(addend.values.size(), LinearExpression(values[0]));
  for (size_t step = 0; step < values.size(); ++step) {
    values[step] = values[step] + addend.get_value(step) * factor;
    std::erase_if(values[step].terms, [](const ParameterTerm& term) { return term.scale == 0; });
  }
}

}  // namespace paulimesh
