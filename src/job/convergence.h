#pragma once

#include <span>

#include <nlohmann/json.hpp>

#include "circuit/model/job.h"
#include "engine/run_result.h"

namespace paulimesh {

inline constexpr double kDefaultConvergenceTolerance = 1e-3;

// Returns one table for each observable, parameter point and initial state. It compares the values at all cutoffs
// over the repetitions that all of them completed. `results` is parallel to list_runs.
nlohmann::ordered_json build_convergence_tables(const Job& job, std::span<const RunResult* const> results);

}  // namespace paulimesh
