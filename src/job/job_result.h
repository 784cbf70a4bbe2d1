#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "circuit/model/job.h"
#include "compiler/compiler.h"
#include "engine/propagation.h"
#include "engine/state/run_result.h"

namespace paulimesh {

inline constexpr uint32_t kResultFormatVersion = 1;

size_t count_points(const Job& job);
size_t count_runs(const Job& job);

// Returns the independent runs of `job`, one for each entry of the result's `points`, in that order. The observable
// varies slowest, then the cutoff, then the parameter point. The runs for Trotter errors follow in the same order.
std::vector<RunSelection> list_runs(const Job& job);
RunSelection get_run_selection(const Job& job, size_t run_index);
size_t get_point_index(const Job& job, const RunSelection& selection);

// Returns the cutoff that controls growth: a new term has to exceed both.
double get_effective_cutoff(const Truncation& truncation);

// Returns the engine options that the job file sets.
EngineOptions make_engine_options(const Job& job);

struct RunOutcome {
  RunResult result;  // Of a refused or unfinished run: the repetitions that it completed.
  RunStatistics statistics;
  std::optional<CapacityError> error;
  // The error bars of sampled Gibbs states, in the shape of the values. Only ChainAveraging sets them.
  std::vector<std::vector<double>> state_errors{};
};

struct JobOutcome {
  std::string state;
  std::vector<std::optional<RunOutcome>> runs;  // Parallel to list_runs; empty for a run that has not started.
  double seconds = 0;
  uint64_t recovery_count = 0;
};

// Returns the share of the initial squared norm that truncation has not removed.
double compute_retained_fraction(const StepRecord& step);

// Returns the result document as a tree, which takes about 1 KB for each step. See ResultWriter for large results.
nlohmann::ordered_json build_result_document(const Job& job, const JobOutcome& outcome);

}  // namespace paulimesh
