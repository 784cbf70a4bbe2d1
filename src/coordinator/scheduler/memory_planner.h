#pragma once

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

// Gives memory to the runs that have started, in a fixed order of precedence. A run that does not fit is moved or
// spread, or else suspended; a waiting run that fits is restarted. The first run in that order can always take the
// whole cluster, so growing jobs cannot deadlock and a large job cannot starve.
void plan_memory(Plan& plan);

// Adds part of each worker's free memory to its attempts' limits, so that they seldom have to ask.
void grant_headroom(Plan& plan);

}  // namespace paulimesh
