#include "engine/correlators/equal_time_evaluator.h"

#include <algorithm>

namespace paulimesh {

EqualTimeEvaluator::EqualTimeEvaluator(const Basis& basis, const Program& program)
    : rows_(program.correlator->get_tag_count(), kNoRow) {
  for (const ProductState& state : *program.correlator->product_states)
    actions_.emplace_back(basis, state, program.symmetry);
  for (const CorrelatorOutput& output : program.correlator->outputs) {
    for (uint32_t component = 0; component < program.correlator->component_count; ++component) {
      if (uint32_t& row = rows_[output.first_factor + component]; row == kNoRow) row = row_count_++;
    }
  }
}

std::vector<double> EqualTimeEvaluator::sum_inner_products(CorrelatorPass& pass, const StateAction& action) const {
  const std::vector<Buffer<WideFixedPoint>> thread_sums = pass.make_thread_sums(row_count_ * rows_.size());
  action.visit_masks(pass, [&](std::span<const uint64_t> mask, std::span<const AmplitudeTable::Amplitude> amplitudes,
                               uint32_t thread_index) {
    const Buffer<WideFixedPoint>& sums = thread_sums[thread_index];
    const bool is_initial_state = std::ranges::all_of(mask, [](uint64_t word) { return word == 0; });
    for (const AmplitudeTable::Amplitude& first : amplitudes) {
      if (is_initial_state) {
        sums[first.factor] += convert_to_wide_fixed_point(first.value.real());
      } else if (const uint32_t row = rows_[first.factor]; row != kNoRow) {
        for (const AmplitudeTable::Amplitude& second : amplitudes)
          sums[row * rows_.size() + second.factor] += convert_to_wide_fixed_point(first.multiply_conjugate(second));
      }
    }
  });
  return pass.sum_values(thread_sums);
}

CorrelatorColumn EqualTimeEvaluator::evaluate_operator(CorrelatorPass& pass) const {
  const Correlator& correlator = pass.get_correlator();
  const double scale = pass.get_scale();
  CorrelatorColumn column(correlator.outputs.size() * actions_.size());
  for (size_t state = 0; state < actions_.size(); ++state) {
    const std::vector<double> sums = sum_inner_products(pass, actions_[state]);
    const auto get_mean = [&](uint32_t factor) {
      return sums[factor] / scale + correlator.factor_identity_coefficients[factor];
    };
    for (size_t index = 0; index < correlator.outputs.size(); ++index) {
      const CorrelatorOutput& output = correlator.outputs[index];
      for (uint32_t component = 0; component < correlator.component_count; ++component) {
        const uint32_t first = output.first_factor + component;
        const uint32_t second = output.second_factor + component;
        column[index * actions_.size() + state] += sums[rows_[first] * rows_.size() + second] / scale / scale +
                                                   (correlator.is_connected ? 0 : get_mean(first) * get_mean(second));
      }
    }
  }
  return column;
}

}  // namespace paulimesh
