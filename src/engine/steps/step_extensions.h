#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "engine/observers/step_observer.h"

namespace paulimesh {

// As in Truncation, and not scaled.
struct StepCutoffs {
  double cutoff = 0;
  double branch_cutoff = 0;
};

// Returns the cutoffs of the step RunState::step_index. It must depend only on its arguments, which are equal on all
// workers and after a restore. The program's own cutoffs still select the round path and the gradient's mode, and they
// set the resolution of the table's magnitude buckets, so they should be about the smallest that it returns.
using TruncationPolicy = std::function<StepCutoffs(const Program& program, const RunState& run)>;

inline StepCutoffs get_program_cutoffs(const Program& program, const RunState& /*run*/) {
  return {program.truncation.cutoff, program.truncation.branch_cutoff};
}

using ObserverFactory = std::function<std::unique_ptr<StepObserver>(const StepContext& context)>;

// What a component above the engine adds to the steps of a run.
struct StepExtensions {
  TruncationPolicy select_cutoffs = get_program_cutoffs;
  std::vector<ObserverFactory> observer_factories{};  // These observers follow those of the values and the gradient.
  // Returns the stored term count at which another engine will take over and spread the terms, if one will.
  std::function<std::optional<uint64_t>()> find_handover_term_count = [] { return std::nullopt; };
};

}  // namespace paulimesh
