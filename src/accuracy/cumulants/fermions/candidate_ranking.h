#pragma once

#include <memory>
#include <span>
#include <vector>

#include "accuracy/cumulants/fermions/block.h"
#include "base/memory_budget.h"
#include "base/thread_pool.h"

namespace paulimesh::cumulants::fermions {

struct BlockCandidate {
  Block block;
  BlockKey key = 0;
  float score = 0;
  float magnitude = 0;
};

// Keeps up to `max_count` orbits with large scores, whatever the order of arrival. Keys divide them into shards, and
// each shard keeps its largest ones. Memory is proportional to `max_count`.
class CandidateRanking {
 public:
  CandidateRanking(size_t max_count, float min_score, MemoryBudget& budget);
  ~CandidateRanking();
  CandidateRanking(const CandidateRanking&) = delete;
  CandidateRanking& operator=(const CandidateRanking&) = delete;

  // These two are thread-safe. No candidate with a lower score is kept; it is infinite if `max_count` is 0.
  [[nodiscard]] float get_min_score() const;
  // Empties `candidates`.
  void add_candidates(std::vector<BlockCandidate>& candidates);

  // Ends the additions, and visits the kept candidates by approximately descending score.
  void visit_ranking(ThreadPool& pool, const std::function<void(const BlockCandidate&)>& visit);

 private:
  class Shard;

  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace paulimesh::cumulants::fermions
