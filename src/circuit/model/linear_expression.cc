#include "circuit/model/linear_expression.h"

#include <algorithm>
#include <iterator>

namespace paulimesh {

double LinearExpression::compute_value(std::span<const double> parameter_values) const {
  double value = constant;
  if (parameter_values.empty()) return value;
  for (const ParameterTerm& term : terms) value += term.scale * parameter_values[term.parameter];
  return value;
}

LinearExpression operator*(LinearExpression expression, double factor) {
  expression.constant *= factor;
  for (ParameterTerm& term : expression.terms) term.scale *= factor;
  return expression;
}

LinearExpression operator+(const LinearExpression& left, const LinearExpression& right) {
  std::vector<ParameterTerm> terms;
  std::ranges::merge(left.terms, right.terms, std::back_inserter(terms), {}, &ParameterTerm::parameter,
                     &ParameterTerm::parameter);
  LinearExpression sum = left.constant + right.constant;
  for (const ParameterTerm& term : terms) {
    if (!sum.terms.empty() && sum.terms.back().parameter == term.parameter) {
      sum.terms.back().scale += term.scale;
    } else {
      sum.terms.push_back(term);
    }
  }
  return sum;
}

LinearExpression operator-(const LinearExpression& left, const LinearExpression& right) { return left + right * -1; }

void append_rotation(SparsePauli generator, LinearExpression angle, UnitaryGate& gate) {
  std::erase_if(angle.terms, [](const ParameterTerm& term) { return term.scale == 0; });
  if (generator.empty() || angle.is_zero()) return;
  if (!std::ranges::is_sorted(generator)) std::ranges::sort(generator);
  gate.rotations.push_back({std::move(generator), angle.constant, std::move(angle.terms)});
}

}  // namespace paulimesh
