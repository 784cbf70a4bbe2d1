#include "accuracy/correction/path_tracer.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "accuracy/correction/term_sampler.h"
#include "pauli/mode_products.h"

namespace paulimesh::correction {
namespace {

// These bound the time of a search. The derivatives of all gates add up, so a differentiated search does not end at a
// number of branches: its sample becomes sparser with each one.
constexpr size_t kMaxPathBranchCount = 64;
constexpr double kThresholdGrowthPerBranch = 17.0 / 16;
constexpr double kMinPathMagnitude = 1.0 / 8;  // Smaller branches are sampled.

constexpr size_t kMaxMeanFieldQubitCount = 2;

}  // namespace

uint64_t compute_failed_checks(std::span<const Mode> modes, std::span<const uint64_t> checks_by_mode) {
  uint64_t failed_checks = 0;
  for (const Mode mode : modes) failed_checks ^= checks_by_mode[mode];
  return failed_checks;
}

struct PathTracer::Search {
  std::span<const uint64_t> checks_by_mode;
  const std::function<void(const PathEnd&)>* visit_end = nullptr;
  Sample sample;
  bool is_differentiated = false;
  double remaining_magnitude = 1;
  size_t branch_count = 0;

  void count_branch() {
    if (is_differentiated) {
      sample.threshold *= kThresholdGrowthPerBranch;
    } else {
      ++branch_count;
    }
  }
};

PathTracer::PathTracer(const Program& program, const BasisSegment& segment, size_t step,
                       const ReferenceTables* reference, RemainingGates* remaining_gates)
    : algebra_(segment.basis->algebra), remaining_gates_(remaining_gates) {
  const size_t mode_count = segment.basis->modes.size();
  const size_t max_gate_count = compute_max_traced_gate_count(program);
  ProgramPosition listed_end = segment.end;
  std::vector<ModeList> generators;
  for (size_t later_step = step; later_step <= segment.end.first && gates_.size() < max_gate_count; ++later_step) {
    const std::vector<Operation>& operations = *program.steps[later_step].operations;
    for (size_t index = 0; index < operations.size(); ++index) {
      if (later_step == step) first_indices_.push_back(static_cast<uint32_t>(gates_.size()));
      const auto* round = std::get_if<Round>(&operations[index]);
      if (round == nullptr || !segment.contains_position({later_step, index})) continue;
      for (const CompiledGate& gate : round->gates) {
        if (gates_.size() == max_gate_count) break;
        // A round that is listed in part is also among the remaining gates.
        listed_end = {later_step, &gate == &round->gates.back() ? index + 1 : index};
        const GateConstants constants = compute_gate_constants(gate.angle);
        // An excitation of three or more qubits has no mean field in a Fock state.
        const bool is_long = count_qubits(gate.generator) > kMaxMeanFieldQubitCount ||
                             (algebra_ == Algebra::kMajorana && gate.generator.size() > kMaxMeanFieldMajoranaCount);
        const bool is_exact = is_long && reference != nullptr && reference->is_exact_rotation(gate.generator);
        gates_.push_back({&gate, std::abs(constants.sine), constants.cosine, is_long && !is_exact});
        generators.push_back(gate.generator);
      }
    }
  }
  is_at_gate_limit_ = gates_.size() == max_gate_count;
  if (remaining_gates != nullptr) {
    remaining_gates->set_position(listed_end);
    for (ModeList& generator : generators) generator = remaining_gates->get_mode_map().map_modes(generator);
    for (const CompiledGate* gate : remaining_gates->list_gates()) {
      const GateConstants constants = compute_gate_constants(gate->angle);
      gates_.push_back({gate, constants.sine, constants.cosine});
      generators.push_back(gate->generator);
    }
  }
  masks_ = AnticommutationMasks(algebra_, mode_count, generators);
}

void PathTracer::trace_paths(const Source& source, const StateClass& state_class,
                             const std::function<void(const PathEnd&)>& visit_end) const {
  search_paths(source, state_class.checks_by_mode, visit_end);
  if (!state_class.dominant_checks_by_mode.empty())
    search_paths(source, state_class.dominant_checks_by_mode, visit_end);
}

void PathTracer::search_paths(const Source& source, std::span<const uint64_t> checks_by_mode,
                              const std::function<void(const PathEnd&)>& visit_end) const {
  Search search{checks_by_mode, &visit_end, {kMinPathMagnitude, source.random_state}, source.is_differentiated};
  const uint32_t first_index = first_indices_[source.operation_index];
  if (remaining_gates_ != nullptr) {
    extend_path({remaining_gates_->get_mode_map().map_modes(source.modes), 1}, first_index, search);
  } else if (compute_failed_checks(source.modes, checks_by_mode) != 0) {
    extend_path({source.modes, 1}, first_index, search);
  }
}

void PathTracer::extend_path(const PathEnd& path, uint32_t first_index, Search& search) const {
  const uint64_t failed_checks = compute_failed_checks(path.modes, search.checks_by_mode);
  if (failed_checks == 0 && path.differentiated_gate != nullptr) return (*search.visit_end)(path);
  if (failed_checks == 0 && !search.is_differentiated) {
    const double magnitude = std::min(path.magnitude, search.remaining_magnitude);
    search.remaining_magnitude -= magnitude;
    return (*search.visit_end)({path.modes, magnitude, path.has_long_generator});
  }
  double magnitude = path.magnitude;
  ModeList modes;
  masks_.visit_strings(path.modes, first_index, [&](uint32_t index) {
    if (search.branch_count >= kMaxPathBranchCount || search.remaining_magnitude == 0) return;
    const Gate& gate = gates_[index];
    const double branch_magnitude = std::exchange(magnitude, magnitude * gate.cosine) * gate.sine;
    if (search.is_differentiated && path.differentiated_gate == nullptr && !gate.compiled_gate->derivatives.empty())
      differentiate_path({path.modes, magnitude, path.has_long_generator}, index, search);
    const ModeList& generator = gate.compiled_gate->generator;
    const double weight = search.sample.draw_weight(branch_magnitude);
    if (weight == 0) return;
    const uint64_t branch_checks = failed_checks ^ compute_failed_checks(generator, search.checks_by_mode);
    if (std::popcount(branch_checks) >= std::popcount(failed_checks)) return;
    search.count_branch();
    modes.resize(generator.size() + path.modes.size());
    modes.resize(merge_modes(algebra_, generator, path.modes, modes.data()).length);
    extend_path({modes, branch_magnitude * weight, path.has_long_generator || gate.is_long, path.differentiated_gate},
                index + 1, search);
  });
}

void PathTracer::differentiate_path(const PathEnd& path, uint32_t index, Search& search) const {
  const double weight = search.sample.draw_weight(path.magnitude);
  if (weight == 0) return;
  const Gate& gate = gates_[index];
  const ModeList& generator = gate.compiled_gate->generator;
  ModeList modes(generator.size() + path.modes.size());
  modes.resize(merge_modes(algebra_, generator, path.modes, modes.data()).length);
  search.count_branch();
  extend_path({modes, path.magnitude * weight, path.has_long_generator || gate.is_long, gate.compiled_gate}, index + 1,
              search);
}

}  // namespace paulimesh::correction
