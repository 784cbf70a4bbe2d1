#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/matrix/branch_table.h"
#include "engine/matrix/fingerprint_table.h"
#include "engine/matrix/priority_rule.h"
#include "engine/matrix/remote_branches.h"
#include "engine/matrix/term_selector.h"

namespace paulimesh::matrix {

struct Candidate {
  uint32_t key_offset;
  uint32_t origin;  // The index of a term with a value, or kNewTerm.
  uint16_t length;
  uint16_t orbit_size;
  uint16_t priority;
  uint16_t score;  // The priority, or that of the value with SelectionRule::retention_bonus if it is higher.
};

// Among equal scores, the lower results are selected first.
inline uint32_t compute_tie_hash(const Fingerprint& fingerprint) { return mix_bits(fingerprint.second) % kBinCount; }

// The candidates whose fingerprints have one result of FingerprintTable::get_shard.
struct CandidateShard {
  explicit CandidateShard(MemoryBudget& budget) : candidates(budget), key_modes(budget), pending_priorities(budget) {}

  [[nodiscard]] std::span<const Mode> get_modes(const Candidate& candidate) const {
    return {key_modes.data() + candidate.key_offset, candidate.length};
  }

  Buffer<Candidate> candidates;
  Buffer<Mode> key_modes;
  Buffer<uint16_t> pending_priorities;  // 0 once a candidate's branches have been proposed.
};

// Finds all strings whose score can be among the highest SelectionRule::max_term_count.
//
// Each round proposes the branches of one octave of priorities to their shards, which merge them by the maximum.
// Branches lie in lower octaves, so each string is expanded once, with its final priority. The scores so far give a
// lower bound on the threshold, below which nothing is proposed. That bounds the memory. A worker holds the candidates
// that it owns, and the methods that add some are collective.
class CandidateSet {
 public:
  CandidateSet(const MatrixContext& context, const BranchTable& branches, const SelectionRule& rule,
               const TermDistribution& distribution);

  // Adds the terms that have a value.
  void add_terms(const TermList& terms);
  // Adds their branches, recursively. Afterwards the highest SelectionRule::max_term_count candidates and their ties
  // are exact, and so are their priorities from get_threshold() on.
  void add_branches();

  [[nodiscard]] std::vector<CandidateShard>& get_shards() { return shards_; }
  // The highest score whose candidates, with the higher ones, leave no room for a lower one; or 0.
  [[nodiscard]] int get_threshold() const { return threshold_; }

 private:
  struct Proposal {
    // Its tag is the priority. For a term, `gate` is its index, and the tag's upper half is its orbit size.
    LocalBranch branch;
    uint32_t source;  // The offset of the term's or the source's key in Outbox::source_modes.
    uint16_t source_length;
    uint16_t shard;
  };

  // A proposal while it is merged.
  struct Delivery {
    const Proposal* proposal;
    const Mode* source;
    FingerprintTable::Slot* slot;  // Where its search continues.
  };

  // The proposals of one task in one round.
  struct alignas(kCacheLineBytes) Outbox {
    explicit Outbox(const MatrixContext& context)
        : proposals(context.budget),
          sorted_proposals(context.budget),
          source_modes(context.budget),
          remote_branches(context) {}

    // Returns the offset of the copy.
    uint32_t copy_source(std::span<const Mode> modes);
    void sort_proposals(size_t shard_count);
    [[nodiscard]] std::span<const Proposal> get_proposals(size_t shard) const {
      return {sorted_proposals.data() + shard_offsets[shard], sorted_proposals.data() + shard_offsets[shard + 1]};
    }

    Buffer<Proposal> proposals;
    Buffer<Proposal> sorted_proposals;
    Buffer<Mode> source_modes;
    std::vector<uint32_t> shard_offsets;
    BranchWriter remote_branches;  // The tag of each is its priority above `base_priority_`.
  };

  struct Scratch {
    Scratch(const MatrixContext& context, const BranchTable& branches, const SelectionRule& rule);

    BranchFinder finder;
    OrbitAnalyzer analyzer;
    PenaltyMeter penalties;
    BranchReader reader;
    // The next three have the branches of one source that reach the threshold.
    std::vector<uint32_t> gates;
    std::vector<uint32_t> positions;
    std::vector<int> priorities;
    std::vector<LocalBranch> local_branches;
    std::vector<uint32_t> remote_branches;
    std::vector<Delivery> deliveries;
    std::vector<int64_t> score_counts;  // Its changes of the histogram.
  };

  // The largest change of the priority along a gate, and the change of the expected magnitude.
  struct GateGain {
    int priority = 0;
    int magnitude = 0;
    std::span<const SiteChange> sites;
  };

  // Its words are the result of count_scores.
  struct PendingRound {
    PendingInbox inbox;
    int least_score = 0;
  };

  // Returns false if `outbox` became full first, or if `full_outbox_count` exceeds half of the outboxes.
  bool propose_shard_branches(CandidateShard& shard, int min_priority, const std::atomic<size_t>& full_outbox_count,
                              Outbox& outbox, Scratch& scratch) const;
  void propose_branches(std::span<const Mode> modes, int priority, Outbox& outbox, Scratch& scratch) const;
  // Appends proposals for `branches`, which all belong to the source `modes`.
  void add_proposals(std::span<const Mode> modes, std::span<const LocalBranch> branches, Outbox& outbox) const;
  // Fills the outboxes from `unfinished_shards`, and removes those without further priorities from `min_priority` on.
  void propose_round(std::vector<uint32_t>& unfinished_shards, int min_priority);
  PendingRound send_proposals(bool is_unfinished, int max_score);
  // Adds the branches to the outboxes, and raises the threshold. Returns whether any worker was unfinished.
  bool receive_proposals(PendingRound round);
  void merge_branches();
  // Adds the branches of all priorities from `min_priority` on. None of those branches reaches it.
  void expand_candidates(int min_priority);
  // Calls `merge_proposal(proposal, slot, source key, shard, scratch)` for the contents of all outboxes.
  template <typename Merger>
  void merge_proposals(const Merger& merge_proposal);
  [[nodiscard]] bool is_excluded(int score, const Fingerprint& fingerprint) const {
    return score < threshold_ || (score == threshold_ && compute_tie_hash(fingerprint) > max_tie_hash_);
  }
  void update_max_tie_hash();
  // A candidate with a value stays, since a branch may still raise its score.
  void remove_excluded_candidates(CandidateShard& shard) const;
  void reserve_slots();
  void rebuild_table(size_t shard_slot_count);
  // Returns this worker's histogram from the threshold on, in which higher scores count as `max_score`.
  std::vector<uint64_t> count_scores(int max_score);
  // `counts` sums count_scores over the workers, and starts at `least_score`. It may be out of date.
  void raise_threshold(std::span<const uint64_t> counts, int least_score);
  // Collective. Makes the threshold exact.
  void update_threshold();

  MatrixContext context_;
  const BranchTable& branches_;
  const SelectionRule& rule_;
  BranchRouter router_;
  uint64_t expected_term_count_;  // Of this worker, if the budget is used up.
  std::vector<SiteChange> site_changes_;
  std::vector<GateGain> gains_;
  size_t outbox_capacity_;
  std::vector<CandidateShard> shards_;
  FingerprintTable table_;
  std::vector<Outbox> outboxes_;
  PerThread<Scratch> scratch_;
  int max_gain_ = -kBinCount;  // Of a priority.
  int threshold_ = 0;
  int base_priority_ = 0;              // The threshold before any branch.
  uint32_t max_tie_hash_ = kBinCount;  // For the score `threshold_`.
  uint64_t tie_check_count_ = 0;       // From this many candidates within the threshold on, it is updated.
  bool is_tie_check_due_ = false;
  int max_score_ = 0;
};

}  // namespace paulimesh::matrix
