#include "engine/matrix/term_selector.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "engine/matrix/candidate_set.h"
#include "engine/matrix/prefetch_pipeline.h"
#include "engine/matrix/site_order.h"

namespace paulimesh::matrix {
namespace {

// Accepts the bins above `bin`, and in that bin the keys whose tie-breaking hash is below `hash_limit`.
struct RankLimit {
  int bin = 0;
  uint32_t hash_limit = 0;
  uint64_t count = 0;  // Of the accepted candidates.
};

// Turns the candidates into a Selection.
class SelectionWriter {
 public:
  SelectionWriter(const MatrixContext& context, const SelectionRule& rule, CandidateSet& candidates,
                  std::span<const Value> previous_values)
      : context_(context),
        previous_values_(previous_values),
        shards_(candidates.get_shards()),
        shard_bit_count_(std::bit_width(shards_.size() - 1)),
        site_order_(context.hasher.get_orbits(), rule.mode_sites),
        threshold_(candidates.get_threshold()) {
    term_limit_ =
        find_rank_limit(rule.get_term_limit(threshold_), [&](const CandidateShard&, const Candidate& candidate) {
          return candidate.score >= threshold_ ? static_cast<int>(candidate.score) : 0;
        });
    // The rounding, and not the budget, may have ended the selection.
    const uint64_t usable_count =
        threshold_ != 0 && threshold_ <= rule.min_resolved_score && rule.max_term_count > rule.max_unresolved_count
            ? term_limit_.count
            : rule.max_term_count;
    const auto source_count =
        static_cast<uint64_t>(std::ceil(rule.source_fraction * usable_count)) + (usable_count - term_limit_.count) / 4;
    source_limit_ = find_rank_limit(std::max(source_count, rule.min_source_count),
                                    [&](const CandidateShard& shard, const Candidate& candidate) {
                                      return is_selected(shard, candidate) ? get_source_bin(candidate) : 0;
                                    });
  }

  Selection write_selection(const RemovalVisitor& visit_removed_term) {
    // Each element becomes the sum over the shards before its index.
    std::vector<SelectedCounts> counts(shards_.size() + 1);
    context_.pool.run_tasks(shards_.size(), [&](size_t shard, uint32_t thread_index) {
      counts[shard + 1] = classify_candidates(shards_[shard], visit_removed_term, thread_index);
    });
    std::partial_sum(counts.begin(), counts.end(), counts.begin());
    MappedArray<uint64_t> items(context_.budget, counts.back().term_count);
    context_.pool.run_tasks(
        shards_.size(), [&](size_t shard, uint32_t) { list_items(shard, items.data() + counts[shard].term_count); });
    sort_by_high_bits(context_, kPositionBitCount, items);

    Selection selection{TermList(context_.budget, items.size(), counts.back().mode_count),
                        MappedArray<uint32_t>(context_.budget, items.size()), threshold_};
    selection.terms.source_count = counts.back().source_count;
    copy_terms(items, selection);
    context_.pool.run_tasks(shards_.size(),
                            [&](size_t shard, uint32_t) { shards_[shard] = CandidateShard(context_.budget); });
    return selection;
  }

 private:
  enum Role : uint8_t { kSource, kLeaf, kRemoved };

  struct SelectedCounts {
    SelectedCounts operator+(const SelectedCounts& other) const {
      return {term_count + other.term_count, source_count + other.source_count, mode_count + other.mode_count};
    }

    size_t term_count = 0;
    size_t source_count = 0;
    size_t mode_count = 0;
  };

  // An item stands for a selected candidate. From the highest bit on, it has its Role, its result of
  // SiteOrder::compute_key, and its position: its index in its shard, and then the index of that shard.
  static constexpr int kPositionBitCount = 63 - SiteOrder::kKeyBitCount;

  [[nodiscard]] uint32_t hash_candidate(const CandidateShard& shard, const Candidate& candidate) const {
    return compute_tie_hash(context_.hasher.hash_string(shard.get_modes(candidate)));
  }
  [[nodiscard]] bool is_within(const RankLimit& limit, int bin, const CandidateShard& shard,
                               const Candidate& candidate) const {
    return bin == limit.bin ? hash_candidate(shard, candidate) < limit.hash_limit : bin > limit.bin;
  }
  [[nodiscard]] bool is_selected(const CandidateShard& shard, const Candidate& candidate) const {
    return candidate.score >= threshold_ && is_within(term_limit_, candidate.score, shard, candidate);
  }
  // Priorities below the threshold depend on the order of the search.
  [[nodiscard]] int get_source_bin(const Candidate& candidate) const {
    return std::max<int>(candidate.priority, threshold_ - 1);
  }

  // Counts the candidates of all workers by `get_bin`, whose negative results are ignored.
  template <typename BinGetter>
  [[nodiscard]] std::vector<uint64_t> count_bins(const BinGetter& get_bin) const {
    PerThread<std::vector<uint64_t>> thread_counts(context_.pool, kBinCount);
    context_.pool.run_tasks(shards_.size(), [&](size_t shard, uint32_t thread_index) {
      uint64_t* const counts = thread_counts[thread_index].data();
      for (const Candidate& candidate : shards_[shard].candidates) {
        if (const int bin = get_bin(shards_[shard], candidate); bin >= 0) ++counts[bin];
      }
    });
    return sum_histograms(context_.workers, thread_counts);
  }

  // Returns the lowest limit that accepts at most `max_count` candidates. It accepts none of bin 0.
  template <typename BinGetter>
  [[nodiscard]] RankLimit find_rank_limit(uint64_t max_count, const BinGetter& get_bin) const {
    const std::vector<uint64_t> counts = count_bins(get_bin);
    RankLimit limit{kBinCount - 1};
    while (limit.bin > 0 && limit.count + counts[limit.bin] <= max_count) limit.count += counts[limit.bin--];
    if (limit.bin == 0) return limit;
    const std::vector<uint64_t> hash_counts = count_bins([&](const CandidateShard& shard, const Candidate& candidate) {
      return get_bin(shard, candidate) == limit.bin ? static_cast<int>(hash_candidate(shard, candidate)) : -1;
    });
    while (limit.count + hash_counts[limit.hash_limit] <= max_count) limit.count += hash_counts[limit.hash_limit++];
    return limit;
  }

  // Stores each candidate's Role in `pending_priorities`.
  SelectedCounts classify_candidates(CandidateShard& shard, const RemovalVisitor& visit_removed_term,
                                     uint32_t thread_index) const {
    SelectedCounts counts;
    for (size_t index = 0; index < shard.candidates.size(); ++index) {
      const Candidate& candidate = shard.candidates[index];
      Role role = kRemoved;
      if (is_selected(shard, candidate)) {
        role = is_within(source_limit_, get_source_bin(candidate), shard, candidate) ? kSource : kLeaf;
        counts = counts + SelectedCounts{1, role == kSource ? 1U : 0U, candidate.length};
      } else if (candidate.origin != kNewTerm) {
        visit_removed_term(
            {candidate.origin, shard.get_modes(candidate), previous_values_[candidate.origin], candidate.orbit_size},
            thread_index);
      }
      shard.pending_priorities[index] = role;
    }
    return counts;
  }

  void list_items(size_t shard_index, uint64_t* items) const {
    const CandidateShard& shard = shards_[shard_index];
    if (const size_t max_count = size_t{1} << (kPositionBitCount - shard_bit_count_);
        shard.candidates.size() > max_count)
      throw LimitExceeded("a shard has too many candidates", shard.candidates.size(), max_count);
    run_vectorized(context_.instruction_set, [&] {
      for (size_t index = 0; index < shard.candidates.size(); ++index) {
        const uint64_t role = shard.pending_priorities[index];
        if (role == kRemoved) continue;
        const uint64_t key = site_order_.compute_key(shard.get_modes(shard.candidates[index]));
        *items++ = role << 63 | key << kPositionBitCount | index << shard_bit_count_ | shard_index;
      }
    });
  }

  [[nodiscard]] const CandidateShard& get_shard(uint64_t item) const {
    return shards_[item % (uint64_t{1} << shard_bit_count_)];
  }
  [[nodiscard]] const Candidate& get_candidate(uint64_t item) const {
    return get_shard(item).candidates[item % (uint64_t{1} << kPositionBitCount) >> shard_bit_count_];
  }

  // Overwrites `items`.
  void copy_terms(std::span<uint64_t> items, Selection& selection) const {
    constexpr size_t kRangeSize = 1 << 14;
    constexpr size_t kBatchSize = 32;
    TermList& terms = selection.terms;
    const auto get_range = [&](size_t range) {
      return items.subspan(range * kRangeSize, std::min(kRangeSize, items.size() - range * kRangeSize));
    };
    // The first pass leaves each length in `key_offsets`, and replaces the index in each item by Candidate::key_offset.
    std::vector<size_t> first_modes((items.size() + kRangeSize - 1) / kRangeSize + 1);
    context_.pool.run_tasks(first_modes.size() - 1, [&](size_t range, uint32_t) {
      size_t mode_count = 0;
      visit_prefetched<kBatchSize>(
          get_range(range),
          [&](auto batch) { prefetch_each_into_l2(batch, [&](uint64_t item) { return &get_candidate(item); }); },
          [&](uint64_t& item) {
            const size_t term = &item - items.data();
            const Candidate& candidate = get_candidate(item);
            selection.origins[term] = candidate.origin;
            terms.orbit_sizes[term] = candidate.orbit_size;
            terms.key_offsets[term + 1] = candidate.length;
            mode_count += candidate.length;
            item = uint64_t{candidate.key_offset} << 32 | static_cast<uint32_t>(item);
          });
      first_modes[range + 1] = mode_count;
    });
    std::partial_sum(first_modes.begin(), first_modes.end(), first_modes.begin());
    const auto get_key = [&](uint64_t item) { return get_shard(item).key_modes.data() + (item >> 32); };
    context_.pool.run_tasks(first_modes.size() - 1, [&](size_t range, uint32_t) {
      Mode* key_end = terms.key_modes.data() + first_modes[range];
      visit_prefetched<kBatchSize>(
          get_range(range), [&](auto batch) { prefetch_each_into_l2(batch, get_key); },
          [&](const uint64_t& item) {
            const size_t term = &item - items.data();
            const uint32_t origin = selection.origins[term];
            terms.values[term] = origin == kNewTerm ? 0 : previous_values_[origin];
            key_end = std::copy_n(get_key(item), terms.key_offsets[term + 1], key_end);
            terms.key_offsets[term + 1] = key_end - terms.key_modes.data();
          });
    });
  }

  const MatrixContext& context_;
  std::span<const Value> previous_values_;
  std::vector<CandidateShard>& shards_;
  size_t shard_bit_count_;
  SiteOrder site_order_;
  int threshold_;
  RankLimit term_limit_;
  RankLimit source_limit_;
};

}  // namespace

Selection select_terms(const MatrixContext& context, const BranchTable& branches, const SelectionRule& rule,
                       const TermDistribution& distribution, TermList terms, const RemovalVisitor& visit_removed_term) {
  CandidateSet candidates(context, branches, rule, distribution);
  candidates.add_terms(terms);
  const MappedArray<Value> values = std::move(terms.values);
  terms = TermList(context.budget);
  candidates.add_branches();
  return SelectionWriter(context, rule, candidates, values).write_selection(visit_removed_term);
}

}  // namespace paulimesh::matrix
