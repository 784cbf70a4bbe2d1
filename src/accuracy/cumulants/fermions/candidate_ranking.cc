#include "accuracy/cumulants/fermions/candidate_ranking.h"

#include <algorithm>
#include <atomic>
#include <limits>
#include <mutex>
#include <tuple>

#include "base/flat_map.h"

namespace paulimesh::cumulants::fermions {
namespace {

constexpr size_t kMinShardSize = 256;
constexpr size_t kMaxShardCount = 32;

// A total order, whose first candidate is the best.
constexpr auto kGetRank = [](const BlockCandidate& candidate) {
  return std::tuple(-candidate.score, candidate.key / 2, candidate.block.get_bits(), candidate.magnitude);
};

}  // namespace

class CandidateRanking::Shard {
 public:
  Shard(size_t max_count, float min_score, MemoryBudget& budget)
      : max_count_(max_count), min_score_(min_score), candidates_(budget), positions_(budget) {
    positions_.reset_entries(0);
  }

  [[nodiscard]] float get_min_score() const { return min_score_.load(std::memory_order_relaxed); }
  [[nodiscard]] const Buffer<BlockCandidate>& get_candidates() const { return candidates_; }

  void add_candidates(std::span<const BlockCandidate> candidates) {
    const std::scoped_lock lock(mutex_);
    for (const BlockCandidate& candidate : candidates) positions_.prefetch_entry({candidate.key / 2});
    for (const BlockCandidate& candidate : candidates) {
      const uint32_t position = find_position(candidate, candidates_.size());
      if (position == candidates_.size()) {
        candidates_.push_back(candidate);
      } else if (kGetRank(candidate) < kGetRank(candidates_[position])) {
        candidates_[position] = candidate;
      }
    }
    if (candidates_.size() <= 2 * max_count_) return;
    remove_excess();
    positions_.reset_entries(max_count_);
    for (size_t position = 0; position < candidates_.size(); ++position) find_position(candidates_[position], position);
  }

  void sort_candidates() {
    if (candidates_.size() >= max_count_) remove_excess();
    std::ranges::sort(candidates_, {}, kGetRank);
  }

 private:
  struct OrbitKey {
    uint64_t bits;
    [[nodiscard]] uint64_t get_hash() const { return bits << 16; }
    bool operator==(const OrbitKey&) const = default;
  };

  uint32_t find_position(const BlockCandidate& candidate, size_t new_position) {
    return positions_.find_or_add({candidate.key / 2}, [&] { return static_cast<uint32_t>(new_position); });
  }

  void remove_excess() {
    BlockCandidate* last = candidates_.data() + max_count_ - 1;
    std::ranges::nth_element(candidates_, last, {}, kGetRank);
    candidates_.set_end(last + 1);
    min_score_.store(last->score, std::memory_order_relaxed);
  }

  size_t max_count_;  // At least 1.
  std::atomic<float> min_score_;
  std::mutex mutex_;
  Buffer<BlockCandidate> candidates_;
  FlatMap<OrbitKey> positions_;
};

CandidateRanking::CandidateRanking(size_t max_count, float min_score, MemoryBudget& budget) {
  const size_t shard_count = std::bit_floor(std::clamp<size_t>(max_count / kMinShardSize, 1, kMaxShardCount));
  while (max_count != 0 && shards_.size() < shard_count)
    shards_.push_back(std::make_unique<Shard>(max_count / shard_count, min_score, budget));
}

CandidateRanking::~CandidateRanking() = default;

float CandidateRanking::get_min_score() const {
  float score = std::numeric_limits<float>::infinity();
  for (const auto& shard : shards_) score = std::min(score, shard->get_min_score());
  return score;
}

void CandidateRanking::add_candidates(std::vector<BlockCandidate>& candidates) {
  const auto get_shard = [&](const BlockCandidate& candidate) { return candidate.key / 2 & (shards_.size() - 1); };
  std::ranges::sort(candidates, {}, get_shard);
  for (auto begin = candidates.begin(); begin != candidates.end();) {
    const auto end = std::ranges::upper_bound(begin, candidates.end(), get_shard(*begin), {}, get_shard);
    shards_[get_shard(*begin)]->add_candidates({begin, end});
    begin = end;
  }
  candidates.clear();
}

void CandidateRanking::visit_ranking(ThreadPool& pool, const std::function<void(const BlockCandidate&)>& visit) {
  pool.run_tasks(shards_.size(), [&](size_t shard, uint32_t /*thread_index*/) { shards_[shard]->sort_candidates(); });
  size_t max_size = 0;
  for (const auto& shard : shards_) max_size = std::max(max_size, shard->get_candidates().size());
  for (size_t position = 0; position < max_size; ++position) {
    for (const auto& shard : shards_) {
      if (position < shard->get_candidates().size()) visit(shard->get_candidates()[position]);
    }
  }
}

}  // namespace paulimesh::cumulants::fermions
