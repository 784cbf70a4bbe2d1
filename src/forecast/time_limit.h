#pragma once

#include <cstdint>

#include "circuit/model/job.h"

namespace paulimesh {

// Returns the accuracy.max_terms with which `job` is expected to take its accuracy.max_seconds, and to fit the memory.
// A max_terms that the job states is an upper limit. Uses nominal rates, and needs no gates from OpenQASM files.
// `memory_bytes` is the sum over the workers.
uint64_t convert_time_limit(const Job& job, double thread_count, double memory_bytes, double worker_count = 1);

}  // namespace paulimesh
