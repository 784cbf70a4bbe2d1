#pragma once

// Pilots: the workers forecast the jobs from runs at coarser cutoffs.

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

void apply_forecast_reports(ClusterState& state);
void order_forecasts(Plan& plan);

}  // namespace paulimesh
