#pragma once

#include <cstdint>
#include <vector>

#include "engine/streaming/bucketed_terms.h"

namespace paulimesh {

// For a bucket with crossing gates, all members are equal on all workers.
struct BucketPlan {
  uint32_t bucket;
  uint32_t crossing_count;  // The crossing gates that each of its terms anticommutes with.
  uint32_t batch_count;
  uint64_t max_term_count;  // Over the workers.
};

// What the workers agree on before a streamed round.
struct RoundPlan {
  std::vector<BucketPlan> buckets;  // The nonempty ones, by descending crossing_count and then size.
  ModeBits support{};               // The positions that the full operator uses.
  uint64_t window_term_count = 0;   // See BucketPipeline.
  uint64_t next_bucket_count = 1;
  bool has_oversized_bucket = false;
};

// What earlier rounds show about this worker's terms. A growth is the ratio of the term counts after and before a
// round.
struct RoundHistory {
  double expected_growth = 2;  // That of the same round in the previous step.
  double latest_growth = 2;
  uint64_t peak_term_count = 0;
};

// Returns the number of buckets for `term_count` terms on this worker, which recent rounds have multiplied by `growth`.
uint64_t choose_bucket_count(const WorkerOperator& state, const BucketedTerms& terms, uint64_t term_count,
                             double growth);

// Collective.
RoundPlan plan_round(WorkerOperator& state, BucketedTerms& terms, const RoundHistory& history);

}  // namespace paulimesh
