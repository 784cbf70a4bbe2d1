#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "circuit/model/job.h"
#include "compiler/encoding.h"
#include "compiler/passes/scheduler.h"
#include "compiler/passes/segment.h"

namespace paulimesh {

// The instructions between two sweeps.
struct PlannedStep {
  std::vector<ScheduledGroup> groups;  // Ordered by slot, and by gate within a slot.
  // Maps strings at the sweep to strings at the start of the segment. Unset if that is Segment::frame.
  std::optional<Tableau> frame;
  uint64_t end_layer = 0;  // Within the repetition.
};

// Steps that run in one basis.
struct PlannedSegment {
  Segment segment;
  std::vector<PlannedStep> steps;
};

// The gate order and the sweep positions of one repetition, which are the same in every basis.
struct RepetitionPlan {
  std::deque<Gate> rewritten_gates;  // Those of `gates` that are not part of the circuit.
  std::vector<const Gate*> gates;    // The storage of every Segment::gates, so a plan must not be copied.
  std::vector<PlannedSegment> segments;
  Encoding preferred_encoding;  // The initial basis, and the target of every basis change.
  // If set, the plan is for this circuit, and Circuit::repeat copies of it form a repetition of the job's circuit.
  std::unique_ptr<const Circuit> period;
};

struct PlanInput {
  const Circuit& circuit;
  uint32_t qubit_count = 0;
  std::span<const double> parameter_values;
  std::span<const BlockString> observable;
  bool keep_gates_whole = false;
  uint32_t arithmetic_version = kArithmeticVersion;
  // What a weight limit removes depends on the order of commuting gates. Jobs with such a limit keep the earliest
  // rounds, unless it is one on the Majorana length, under which consecutive rounds expose the mirrors of a lattice.
  bool keeps_earliest_rounds = false;

  [[nodiscard]] bool may_rewrite_gates() const { return arithmetic_version >= 2 && !keep_gates_whole; }
};

// Throws InvalidInput.
RepetitionPlan plan_repetition(const PlanInput& input);

}  // namespace paulimesh
