#include "accuracy/cumulants/fermions/fermion_model.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "accuracy/cumulants/reference_state.h"

namespace paulimesh::cumulants::fermions {
namespace {

// journal/cumulant-reference.md has the measurements behind these constants. The rotation is the root mean square, over
// the modes near the observable, of the 2-norm of a mode's angles in a period.
constexpr double kHorizonRotation = 3.5;
// Cumulants of 6 modes are no longer small after this rotation by the quartic gates alone.
constexpr double kHorizonInteraction = 2.5;
constexpr double kMaxRotation = 1;
constexpr double kMaxStepRotation = 0.15;
constexpr double kMaxHorizon = 1e9;
// In fiftieths of the horizon. The interpolation between lags is one-sided near 0, so they are denser there.
constexpr std::array<uint32_t, kLaneCount> kRelativeLags{0, 1, 2, 3, 5, 7, 10, 13, 17, 21, 25, 29, 34, 39, 44, 50};

// The error from absent quartets falls faster with the budget than that of the operator, and each worker computes
// all rows. So from kMaxLinearTermCount on, they grow with the fourth root of the budget.
constexpr double kRowsPerTerm = 0.25;
constexpr double kMaxLinearTermCount = 1e6;
constexpr double kMinQuartetCount = 500;
// Pairs enter every moment, and they alone correct a free model. So even the smallest budget gets all large ones.
constexpr double kMinPairCount = 3e4;
constexpr double kMaxRowCount = 2e6;
// The work for each row in a Hubbard model on a square lattice, in which an interaction counts as kInteractionWork
// hops.
constexpr double kInteractionWork = 8;
constexpr double kStandardRowWork = 4 + kInteractionWork;
constexpr size_t kCandidatesPerRow = 2;

std::vector<uint32_t> choose_lags(double rotation, double interaction_rotation) {
  const double rate = std::max(rotation / kHorizonRotation, interaction_rotation / kHorizonInteraction);
  const double horizon = std::min(kMaxHorizon, std::round(1 / rate));
  std::vector<uint32_t> lags;
  for (size_t lane = 0; lane < kLaneCount && static_cast<double>(lane) <= horizon; ++lane) {
    const auto lag = static_cast<uint32_t>(std::round(horizon * kRelativeLags[lane] / kRelativeLags.back()));
    lags.push_back(lane == 0 ? 0 : std::max(lag, lags.back() + 1));
  }
  return lags;
}

}  // namespace

FermionModel::FermionModel(const Program& program, const matrix::Period& circuit_period, size_t state_index)
    : period(program.initial_basis->modes.size(), circuit_period.layers, circuit_period.layers),
      is_palindromic(circuit_period.is_palindromic) {
  const size_t mode_count = period.hops.size();
  const std::vector<double> probabilities = compute_mode_probabilities(period, program.observable);
  double variance = 0;
  double interaction_variance = 0;
  double row_work = 0;
  for (size_t mode = 0; mode < mode_count; ++mode) {
    variance += probabilities[mode] * period.get_variance(mode);
    interaction_variance += probabilities[mode] * period.get_interaction_variance(mode);
    row_work += probabilities[mode] * (static_cast<double>(period.hops[mode].size()) +
                                       kInteractionWork * static_cast<double>(period.interactions[mode].size()));
  }
  const double rotation = std::sqrt(variance);
  if (rotation == 0 || rotation > kMaxRotation) return;
  lags = choose_lags(rotation, std::sqrt(interaction_variance));

  const std::span<const matrix::Layer> period_layers = circuit_period.layers;
  if (rotation <= kMaxStepRotation) {
    max_step_periods = kMaxStepRotation / rotation;
    layers.push_back(period);
    if (!is_palindromic) last_layer.emplace(mode_count, period_layers.first(1), period_layers);
  } else {
    for (size_t index = period_layers.size(); index-- > 0;)
      layers.emplace_back(mode_count, period_layers.subspan(index, 1), period_layers);
  }

  const double max_probability = std::ranges::max(probabilities);
  for (const double probability : probabilities)
    mode_weights.push_back(static_cast<float>(std::sqrt(std::sqrt(std::sqrt(probability / max_probability)))));
  const auto term_count = static_cast<double>(program.truncation.max_term_count.value_or(1));
  const double size_ratio = term_count / kMaxLinearTermCount;
  const double row_count =
      std::clamp(kRowsPerTerm * std::min(term_count, kMaxLinearTermCount * std::sqrt(std::sqrt(size_ratio))),
                 kMinQuartetCount, kMaxRowCount);
  const double work_factor = std::min(1.0, kStandardRowWork / row_work);
  max_row_counts = {static_cast<size_t>(std::max(row_count, kMinPairCount) * work_factor),
                    static_cast<size_t>(row_count * work_factor)};

  InitialCumulants state(program, *program.steps[circuit_period.step_count - 1].basis, state_index);
  initial_cumulants = state.list_cumulants(period, mode_weights, kCandidatesPerRow * max_row_counts.pairs);
  symmetry.emplace(program, period, state, initial_cumulants);
}

}  // namespace paulimesh::cumulants::fermions
