#pragma once

// Pilots forecast the work of jobs whose runs wait for threads. A lost pilot costs only that forecast.

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Stores the reported forecasts and speeds, and withdraws the orders that are finished or obsolete.
void apply_forecast_reports(ClusterState& state);
void order_forecasts(ClusterState& state);

}  // namespace paulimesh
