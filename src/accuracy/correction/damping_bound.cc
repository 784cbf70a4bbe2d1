#include "accuracy/correction/damping_bound.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <unordered_map>
#include <utility>

#include "accuracy/correction/path_tracer.h"
#include "base/cancellation.h"

namespace paulimesh::correction {
namespace {

template <typename Visitor>
void visit_damping_channels(const Operation& operation, const Visitor& visit_channel) {
  const auto* layer = std::get_if<NoiseLayer>(&operation);
  if (layer == nullptr) return;
  for (const auto& channel : layer->channels) {
    const auto* damping = std::get_if<CompiledDamping>(&channel);
    if (damping != nullptr && damping->gamma > 0) visit_channel(*damping);
  }
}

}  // namespace

DampingBound::DampingBound(const Program& program, const std::atomic<bool>* cancelled)
    : program_(program), cancelled_(cancelled) {
  struct ListUsage {
    size_t step_count = 0;
    size_t end_step = 0;
  };
  std::unordered_map<const std::vector<Operation>*, ListUsage> usages;
  for (size_t step = 0; step < program.steps.size(); ++step) {
    ListUsage& usage = usages[program.steps[step].operations.get()];
    usage = {usage.step_count + 1, step + 1};
  }
  std::vector<double> gamma_sums(program.initial_basis->get_qubit_count());
  bool damps_all_qubits = false;
  for (const GrowthStep& step : program.steps) {
    const ListUsage usage = std::exchange(usages[step.operations.get()], {});
    if (usage.step_count == 0) continue;
    check_cancellation(cancelled);
    // A basis change gives the modes other meanings.
    damps_all_qubits = damps_all_qubits || has_basis_change(step);
    for (const Operation& operation : *step.operations) {
      visit_damping_channels(operation, [&](const CompiledDamping& damping) {
        end_step_ = std::max(end_step_, usage.end_step);
        size_t qubit = SIZE_MAX;
        for (const size_t mode : damping.z_modes) {
          if (std::exchange(qubit, mode / 2) != mode / 2)
            gamma_sums[qubit] += damping.gamma * static_cast<double>(usage.step_count);
        }
      });
    }
  }
  if (end_step_ == 0) return;
  decay_probability_ = std::min(std::ranges::max(gamma_sums), 1.0);
  // An extension keeps the recorded norms and adds any number of repetitions. A single repetition is recomputed.
  if (program.is_extendable && get_first_repetition(program).size() < program.steps.size()) {
    end_step_ = SIZE_MAX;
    decay_probability_ = 1;
    damps_all_qubits = true;
  }
  for (const double sum : gamma_sums) is_damped_.push_back(damps_all_qubits || sum > 0);
}

void DampingBound::select_segment(const BasisSegment& segment, const Evaluator& evaluator) {
  if (!affects_step(segment.begin.first)) return;
  evaluator_ = &evaluator;
  checks_per_decay_.assign(evaluator.get_state_count(), 1);
  for (size_t step = segment.begin.first; step <= segment.end.first; ++step) {
    const std::vector<Operation>& operations = *program_.steps[step].operations;
    for (size_t index = 0; index < operations.size(); ++index) {
      if (!segment.contains_position({step, index})) continue;
      visit_damping_channels(operations[index], [&](const CompiledDamping& damping) {
        check_cancellation(cancelled_);
        for (size_t state = 0; state < checks_per_decay_.size(); ++state) {
          const uint64_t checks = compute_failed_checks(damping.z_modes, evaluator.get_checks_by_mode()[state]);
          checks_per_decay_[state] = std::max(checks_per_decay_[state], std::popcount(checks));
        }
      });
    }
  }
}

// A string has a value only after enough decays to pass all checks. Rotations may turn any factor into the Z that
// decays, so the kind of a failed check does not matter.
double DampingBound::bound_value_change(std::span<const Mode> modes) const {
  if (std::ranges::none_of(modes, [&](Mode mode) { return is_damped_[mode / 2]; })) return 0;
  int min_decay_count = std::numeric_limits<uint64_t>::digits;
  for (size_t state = 0; state < checks_per_decay_.size(); ++state) {
    const int failed_count = std::popcount(compute_failed_checks(modes, evaluator_->get_checks_by_mode()[state]));
    if (failed_count == 0) return bound_value_change(count_qubits(modes));
    min_decay_count = std::min(min_decay_count, (failed_count - 1) / checks_per_decay_[state] + 1);
  }
  double probability = 1;
  for (int decay = 0; decay < min_decay_count; ++decay) probability *= decay_probability_;
  return probability;
}

// One decay can negate a value.
double DampingBound::bound_value_change(size_t qubit_count) const {
  return std::min(2 * decay_probability_ * static_cast<double>(qubit_count), 1.0);
}

double DampingBound::bound_unlisted_change(size_t step) const {
  double gamma_sum = 0;
  for (const Operation& operation : *program_.steps[step].operations)
    visit_damping_channels(operation, [&](const CompiledDamping& damping) { gamma_sum += damping.gamma; });
  return decay_probability_ * std::min(gamma_sum, 1.0);
}

}  // namespace paulimesh::correction
