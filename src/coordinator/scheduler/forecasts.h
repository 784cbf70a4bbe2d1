#pragma once

// Pilots: the workers forecast the jobs from runs at coarser cutoffs.

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

void apply_forecast_reports(ClusterState& state);
void order_forecasts(Plan& plan);
// Whether the job's pilot has ended, or the job gets none.
bool has_final_forecast(const JobPlan& job);

}  // namespace paulimesh
