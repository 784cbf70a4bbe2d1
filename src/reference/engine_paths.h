#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <ostream>

#include "compiler/program.h"

namespace paulimesh {

enum class EnginePath : uint8_t { kFullOperator, kOrbitRounds, kStreamedOrbits };

inline constexpr std::array kEnginePaths = {EnginePath::kFullOperator, EnginePath::kOrbitRounds,
                                            EnginePath::kStreamedOrbits};

// Compiles `job` for `path`, whichever is faster. Throws std::logic_error if a path with orbits finds no symmetry,
// unless Job::use_symmetry is off.
std::shared_ptr<const Program> compile_for_path(const Job& job, EnginePath path);

// GoogleTest uses this to name parameterized tests.
std::ostream& operator<<(std::ostream& stream, EnginePath path);

}  // namespace paulimesh
