#include "compiler/passes/repetition_compiler.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "compiler/basis_selection.h"
#include "compiler/passes/operation_builder.h"
#include "pauli/hashing.h"

namespace paulimesh {
namespace {

// A basis change costs several sweeps, and rounds slow down little with the length of their generators. So it waits
// until their mean length exceeds this, and has to shorten them by this factor (journal/basis-choice.md).
constexpr double kMaxMeanGeneratorLength = 24;
constexpr double kMinBasisChangeGain = 2;
// After this many different repetitions, a change to the initial basis makes the program periodic.
constexpr size_t kMaxDistinctRepetitionCount = 64;

size_t hash_operations(const std::vector<Operation>& operations) {
  uint64_t hash = 0;
  const auto mix_modes = [&](const ModeList& modes, double value) {
    for (const Mode mode : modes) hash = mix_hash(hash, mode);
    hash = mix_hash(hash, std::bit_cast<uint64_t>(value));
  };
  for (const Operation& operation : operations) {
    hash = mix_hash(hash, operation.index());
    if (const auto* round = std::get_if<Round>(&operation)) {
      hash = mix_hash(hash, std::hash<const Basis*>()(round->weight_basis.get()));
      for (const CompiledGate& gate : round->gates) {
        mix_modes(gate.generator, gate.angle);
        for (const ParameterTerm& derivative : gate.derivatives) hash = mix_hash(hash, derivative.parameter);
      }
    } else if (const auto* change = std::get_if<BasisChange>(&operation)) {
      hash = mix_hash(hash, std::hash<const Basis*>()(change->from.get()));
    }
  }
  return hash;
}

}  // namespace

RepetitionCompiler::RepetitionCompiler(const RepetitionPlan& plan, const CompileOptions& options)
    : plan_(plan), options_(options), initial_basis_(intern_basis(plan.preferred_encoding)) {
  find_or_add_repetition(plan.preferred_encoding.tableau);
}

const std::vector<GrowthStep>& RepetitionCompiler::compile_next_repetition() {
  const size_t index = next_repetition_;
  if (repetitions_[index].steps.empty()) {
    Encoding encoding{plan_.preferred_encoding.algebra, repetitions_[index].start};
    std::vector<GrowthStep> steps;
    for (const PlannedSegment& planned : plan_.segments) {
      compile_segment(planned, steps.empty() && index >= kMaxDistinctRepetitionCount, encoding, steps);
    }
    steps.back().ends_repetition = true;
    const size_t successor = find_or_add_repetition(encoding.tableau);
    repetitions_[index].steps = std::move(steps);
    repetitions_[index].successor = successor;
  }
  next_repetition_ = repetitions_[index].successor;
  return repetitions_[index].steps;
}

size_t RepetitionCompiler::find_or_add_repetition(const Tableau& start) {
  const size_t index = std::ranges::find(repetitions_, start, &Repetition::start) - repetitions_.begin();
  if (index == repetitions_.size()) repetitions_.push_back({start, {}, 0});
  return index;
}

Encoding RepetitionCompiler::select_segment_encoding(const Segment& segment, const Encoding& current) const {
  const double current_length = estimate_mean_length(current, segment.generators);
  if (current_length <= kMaxMeanGeneratorLength) return current;
  // The preferred encoding can hold on the user's qubits at the start of the segment or at its end.
  const Encoding& at_start = plan_.preferred_encoding;
  const Encoding at_end{at_start.algebra, at_start.tableau.compose_after(segment.frame.compute_inverse())};
  const double start_length = estimate_mean_length(at_start, segment.generators);
  const double end_length = estimate_mean_length(at_end, segment.generators);
  if (current_length < kMinBasisChangeGain * std::min(start_length, end_length)) return current;
  return end_length < start_length ? at_end : at_start;
}

void RepetitionCompiler::compile_segment(const PlannedSegment& planned, bool force_basis_change, Encoding& encoding,
                                         std::vector<GrowthStep>& steps) {
  const Segment& segment = planned.segment;
  std::vector<Operation> operations;
  std::shared_ptr<const Basis> basis = steps.empty() ? intern_basis(encoding) : steps.back().basis;
  Encoding selected = select_segment_encoding(segment, force_basis_change ? plan_.preferred_encoding : encoding);
  if (selected.tableau != encoding.tableau) {
    encoding = std::move(selected);
    const BasisChange change{basis, intern_basis(encoding)};
    operations.emplace_back(change);
    basis = change.to;
  }
  const OperationBuilder builder(segment, encoding, options_.gradient);
  Encoding end_encoding{encoding.algebra, encoding.tableau.compose_after(segment.frame)};
  const std::shared_ptr<const Basis> end_basis = intern_basis(end_encoding);
  for (const PlannedStep& step : planned.steps) {
    const std::shared_ptr<const Basis> step_basis =
        step.frame ? intern_basis({encoding.algebra, encoding.tableau.compose_after(*step.frame)}) : end_basis;
    const bool check_weights = step_basis != basis || (options_.observable_exceeds_limit && steps.empty());
    builder.append_step(step.groups, options_.has_weight_limit ? step_basis : nullptr, check_weights, operations);
    steps.push_back({intern_operations(std::exchange(operations, {})), step_basis, step.end_layer, false});
    basis = step_basis;
  }
  encoding = std::move(end_encoding);
}

std::shared_ptr<const Basis> RepetitionCompiler::intern_basis(const Encoding& encoding) {
  std::shared_ptr<const Basis>& basis = bases_[encoding.tableau];
  if (!basis) basis = std::make_shared<const Basis>(encoding.build_basis());
  return basis;
}

OperationList RepetitionCompiler::intern_operations(std::vector<Operation> operations) {
  const size_t hash = hash_operations(operations);
  // Only the latest list with this hash is compared, so that lists that differ only in noise take constant time.
  OperationList& list = operation_lists_[hash];
  if (!list || *list != operations) list = std::make_shared<const std::vector<Operation>>(std::move(operations));
  return list;
}

}  // namespace paulimesh
