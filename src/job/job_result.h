#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "circuit/model/job.h"
#include "compiler/compiler.h"
#include "engine/propagation.h"
#include "engine/run_result.h"

namespace paulimesh {

inline constexpr uint32_t kResultFormatVersion = 1;

// Returns the independent propagations of `job`, one for each entry of the result's `points`, in that order.
// The observable varies slowest, then the cutoff, then the parameter point.
std::vector<RunSelection> list_runs(const Job& job);

// Returns the engine options that the job file sets.
EngineOptions make_engine_options(const Job& job);

struct RunOutcome {
  RunResult result;  // Of a refused or unfinished run: the repetitions that it completed.
  RunStatistics statistics;
  std::optional<CapacityError> error;
};

struct JobOutcome {
  std::string state;
  std::vector<std::optional<RunOutcome>> runs;  // Parallel to list_runs; empty for a run that has not started.
  double seconds = 0;
  uint64_t recovery_count = 0;
};

// Returns the share of the initial squared norm that truncation has not removed.
double compute_retained_fraction(const StepRecord& step);

// Returns the result document that users receive.
nlohmann::ordered_json build_result_document(const Job& job, const JobOutcome& outcome);

}  // namespace paulimesh
