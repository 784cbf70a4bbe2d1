#pragma once

#include "compiler/program.h"

// What the pilots of forecasts and those of the partition planner have in common.
namespace paulimesh {

// From this many terms on, a pilot shows how larger operators grow.
inline constexpr double kMinPilotTermCount = 30'000;
inline constexpr double kMaxPilotCutoffRatio = 4;  // Of two successive pilots.

// Returns the largest magnitude of a coefficient of the observable.
double find_max_magnitude(const Program& program);

// Returns `program` with fixed cutoffs in their present ratio, of which the larger is `cutoff`.
Program make_pilot_program(Program program, double cutoff);

}  // namespace paulimesh
