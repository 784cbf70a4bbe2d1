#pragma once

#include <cstdint>

#include "circuit/model/job.h"
#include "forecast/circuit_profile.h"

namespace paulimesh {

// Returns the accuracy.max_terms with which `job` is expected to take its accuracy.max_seconds, and to fit the memory.
// A max_terms that the job states is an upper limit. Uses nominal rates, and reads no gates of `job`.
// `memory_bytes` is the sum over the workers.
uint64_t convert_time_limit(const Job& job, const CircuitProfile& circuit, double thread_count, double memory_bytes,
                            double worker_count);
// The same for a job that has its gates.
inline uint64_t convert_time_limit(const Job& job, double thread_count, double memory_bytes, double worker_count = 1) {
  return convert_time_limit(job, profile_circuit(job), thread_count, memory_bytes, worker_count);
}

}  // namespace paulimesh
