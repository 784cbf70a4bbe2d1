#pragma once

#include <cstdint>
#include <vector>

#include "engine/streaming/bucket_pipeline.h"
#include "engine/streaming/bucketed_terms.h"

namespace paulimesh {

// What the workers agree on before a streamed round.
struct RoundPlan {
  std::vector<BucketPlan> buckets;  // The nonempty ones, by descending crossing_count and then size.
  ModeBits support{};               // The positions that the full operator uses.
  uint64_t window_term_count = 0;
  uint64_t next_bucket_count = 1;
  bool has_oversized_bucket = false;
};

// Returns the number of buckets for `term_count` terms on this worker.
uint64_t choose_bucket_count(const WorkerOperator& state, uint64_t term_count);

// Collective. `peak_term_count` is the most terms that this worker has had before a round.
RoundPlan plan_round(WorkerOperator& state, BucketedTerms& terms, double expected_growth, uint64_t peak_term_count);

}  // namespace paulimesh
