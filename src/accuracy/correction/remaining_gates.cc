#include "accuracy/correction/remaining_gates.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <unordered_map>
#include <unordered_set>

#include "accuracy/correction/term_sampler.h"
#include "base/charged_allocation.h"

namespace paulimesh::correction {
namespace {

constexpr size_t kMaxTracedGateCount = 8192;
constexpr size_t kMaxMaskBitCount = size_t{1} << 23;

// Steps that share their operations count once.
std::vector<size_t> count_gates_by_parameter(std::span<const GrowthStep> steps, size_t parameter_count) {
  std::vector<size_t> counts(parameter_count);
  std::unordered_set<OperationList> counted_lists;
  for (const GrowthStep& step : steps) {
    if (!counted_lists.insert(step.operations).second) continue;
    for (const Operation& operation : *step.operations) {
      const auto* round = std::get_if<Round>(&operation);
      if (round == nullptr) continue;
      for (const CompiledGate& gate : round->gates) {
        for (const ParameterTerm& term : gate.derivatives) ++counts[term.parameter];
      }
    }
  }
  return counts;
}

}  // namespace

size_t compute_max_traced_gate_count(const Program& program) {
  return std::min(kMaxTracedGateCount, kMaxMaskBitCount / program.initial_basis->modes.size());
}

RemainingGates::RemainingGates(const Program& program, size_t first_step, size_t last_step,
                               std::span<const double> parameter_scales, const std::atomic<bool>* cancelled,
                               MemoryBudget& budget)
    : program_(program),
      first_step_(first_step),
      steps_(std::span(program.steps).subspan(first_step, last_step + 1 - first_step)),
      parameter_scales_(parameter_scales),
      cancelled_(cancelled),
      reservation_(budget),
      max_gate_count_(compute_max_traced_gate_count(program)) {
  charge_allocations(reservation_, cancelled_, [&] {
    gate_counts_by_parameter_ = count_gates_by_parameter(steps_, program.parameter_count);
    while (!merge_all_gates()) {
      sampling_threshold_ =
          2 * std::max(sampling_threshold_, 1 / static_cast<double>(std::ranges::max(gate_counts_by_parameter_)));
    }
  });
}

void RemainingGates::set_position(ProgramPosition position) {
  charge_allocations(reservation_, cancelled_, [&] { move_to_position(position); });
}

void RemainingGates::move_to_position(ProgramPosition position) {
  if (position < position_) merge_all_gates();
  while (position_ < position) {
    check_cancellation(cancelled_);
    const std::vector<Operation>& operations = *program_.steps[position_.first].operations;
    if (position_.second == operations.size()) {
      position_ = {position_.first + 1, 0};
      continue;
    }
    const Operation& operation = operations[position_.second++];
    if (const auto* change = std::get_if<BasisChange>(&operation)) mode_map_.prepend_change(*change->to, *change->from);
    if (const auto* round = std::get_if<Round>(&operation)) {
      for (const CompiledGate& gate : round->gates) add_gate(gate, -1);
    }
  }
}

std::vector<const CompiledGate*> RemainingGates::list_gates() const {
  std::vector<const CompiledGate*> gates;
  for (const MergedGate& merged : std::views::reverse(gates_)) {
    if (merged.remaining_count > 0) gates.push_back(&merged.gate);
  }
  return gates;
}

bool RemainingGates::merge_all_gates() {
  position_ = {first_step_, 0};
  mode_map_ = {};
  gates_.clear();
  differentiated_indices_.clear();
  constant_indices_.clear();
  // The distinct rounds between two basis changes, last first.
  std::vector<const Round*> rounds;
  std::unordered_map<const Round*, int64_t> round_counts;
  const auto merge_rounds = [&] {
    for (const Round* round : std::exchange(rounds, {})) {
      check_cancellation(cancelled_);
      const int64_t count = std::exchange(round_counts[round], 0);
      for (const CompiledGate& gate : std::views::reverse(round->gates)) add_gate(gate, count);
      if (differentiated_indices_.size() > max_gate_count_) return false;
    }
    return true;
  };
  for (const GrowthStep& step : std::views::reverse(steps_)) {
    for (const Operation& operation : std::views::reverse(*step.operations)) {
      check_cancellation(cancelled_);
      if (const auto* round = std::get_if<Round>(&operation)) {
        if (round_counts[round]++ == 0) rounds.push_back(round);
      } else if (const auto* change = std::get_if<BasisChange>(&operation)) {
        if (!merge_rounds()) return false;
        mode_map_.prepend_change(*change->from, *change->to);
      }
    }
  }
  return merge_rounds();
}

void RemainingGates::add_gate(const CompiledGate& gate, int64_t count) {
  const ModeList generator = mode_map_.map_modes(gate.generator);
  const double weight = draw_derivative_weight(gate, generator);
  // A gate without sampled derivatives has its own entry, so that its removal finds one only if its addition did.
  auto& indices = weight != 0 ? differentiated_indices_ : constant_indices_;
  auto entry = indices.find(generator);
  if (entry == indices.end()) {
    if (weight == 0 && indices.size() == max_gate_count_) return;
    entry = indices.emplace(generator, gates_.size()).first;
    gates_.emplace_back().gate.generator = generator;
  }
  MergedGate& merged = gates_[entry->second];
  merged.remaining_count += count;
  merged.gate.angle = std::max(merged.gate.angle, std::abs(gate.angle));
  for (const ParameterTerm& term : gate.derivatives) {
    if (weight == 0 || term.scale == 0) continue;
    std::vector<ParameterTerm>& derivatives = merged.gate.derivatives;
    const auto [sum_entry, is_new] = merged.sums_by_parameter.insert({term.parameter, {derivatives.size()}});
    if (is_new) derivatives.push_back(term);
    auto& [term_index, sum] = sum_entry->second;
    const double unit = parameter_scales_[term.parameter];
    sum += count * convert_to_wide_fixed_point(std::abs(term.scale) / unit * weight);
    derivatives[term_index].scale = convert_to_double(sum) * unit;
  }
}

// A parameter with few gates keeps all of them in the sample.
double RemainingGates::draw_derivative_weight(const CompiledGate& gate, std::span<const Mode> mapped_generator) const {
  if (gate.derivatives.empty()) return 0;
  size_t min_gate_count = SIZE_MAX;
  for (const ParameterTerm& term : gate.derivatives)
    min_gate_count = std::min(min_gate_count, gate_counts_by_parameter_[term.parameter]);
  Sample sample{sampling_threshold_, 0};
  for (const Mode mode : mapped_generator) sample.random_state = mix_bits(sample.random_state + mode + 1);
  return sample.draw_weight(1 / static_cast<double>(min_gate_count));
}

}  // namespace paulimesh::correction
