#pragma once

#include <memory>
#include <ostream>
#include <string>
#include <vector>

#include "reference/engine_paths.h"

namespace paulimesh {

// A truncated job of at least four growth steps and a few thousand terms.
struct SampleJob {
  std::string name;
  Job job;
  EnginePath path = EnginePath::kFullOperator;
};

// Covers dense and sparse keys, both algebras, Clifford gates, a gradient and every EnginePath.
std::vector<SampleJob> list_sample_jobs();

// GoogleTest uses this to name parameterized tests.
inline std::ostream& operator<<(std::ostream& stream, const SampleJob& sample) { return stream << sample.name; }

}  // namespace paulimesh
