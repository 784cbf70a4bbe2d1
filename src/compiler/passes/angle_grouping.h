#pragma once

#include "compiler/program.h"

namespace paulimesh {

// Splits each round whose angles differ widely, as those of a molecule do, into rounds of descending angles. Orbit
// rounds list all gates of a round for each term that its largest angle might branch, so the small angles then have far
// fewer terms. The parts commute, and the symmetries preserve them. Groups of several rounds are unchanged.
void split_rounds_by_angle(Program& program);

}  // namespace paulimesh
