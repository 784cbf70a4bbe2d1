#include "accuracy/cumulants/fermions/block_selector.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "accuracy/cumulants/fermions/candidate_ranking.h"

namespace paulimesh::cumulants::fermions {
namespace {

// journal/cumulant-reference.md has the measurements behind these constants.
constexpr MinScores kMinScores{.pairs = 1e-6F, .quartets = 1e-7F};
constexpr float kMaxGain = 0.7F;
// Each round adds branches of the previous round's blocks, and uses at most this share of the free rows.
constexpr int kMaxRoundCount = 6;
constexpr double kRoundShare = 0.8;
// The least score of a selection is at least this fraction of the previous one, which saves lookups.
constexpr float kMinScoreRatio = 0.3F;
constexpr size_t kModeChunkSize = 4;
constexpr size_t kCandidateBatchSize = 256;

}  // namespace

struct BlockSelector::CandidateLists {
  CandidateLists(RowCounts max_counts, MinScores min_scores, MemoryBudget& budget)
      : pairs(max_counts.pairs, min_scores.pairs, budget), quartets(max_counts.quartets, min_scores.quartets, budget) {}

  [[nodiscard]] MinScores get_min_scores() const { return {pairs.get_min_score(), quartets.get_min_score()}; }

  CandidateRanking pairs;
  CandidateRanking quartets;
};

BlockSelector::BlockSelector(BlockSet& blocks, const Couplings& period, std::span<const float> mode_weights,
                             ChunkRunner& runner, MemoryBudget& budget)
    : blocks_(blocks),
      period_(period),
      mode_weights_(mode_weights),
      runner_(runner),
      budget_(budget),
      magnitudes_(budget),
      partners_(budget) {
  partners_.assign_zeros(mode_weights.size());
}

// Mode weights are at most 1.
float BlockSelector::get_weight(const Block& block) const {
  const float weight = mode_weights_[block.modes[0]] * mode_weights_[block.modes[1]];
  return weight * (block.is_pair() ? weight : mode_weights_[block.modes[2]] * mode_weights_[block.modes[3]]);
}

float BlockSelector::get_gain(float angle) const { return std::min(kMaxGain, std::abs(angle) * period_count_); }

void BlockSelector::add_candidate(const Block& block, float magnitude, MinScores min_scores, BlockBatch& batch) const {
  if (magnitude * get_weight(block) >= min_scores[block]) batch.add_block(block, 0, magnitude);
}

void BlockSelector::find_partners(std::span<const float> values) {
  runner_.run_chunks(
      0, partners_.size(),
      [&](const ChunkRunner::Chunk& chunk, BlockBatch& /*batch*/) {
        for (size_t mode = chunk.begin; mode < chunk.end; ++mode) {
          PartnerList& list = partners_[mode];
          list = {};
          blocks_.get_pair_index().visit_partners(static_cast<Mode>(mode), [&](Mode partner, SignedRow row) {
            const float magnitude = std::abs(values[row / 2]);
            if (magnitude <= list.back().magnitude) return;
            size_t position = list.size() - 1;
            for (; position > 0 && list[position - 1].magnitude < magnitude; --position)
              list[position] = list[position - 1];
            list[position] = {partner, magnitude};
          });
        }
      },
      kModeChunkSize);
}

// The quartets of `mode` and one partner of each target of an interaction.
void BlockSelector::add_pair_products(Mode mode, MinScores min_scores, BlockBatch& batch) const {
  for (const auto& [targets, angle, variance] : period_.interactions[mode]) {
    const float min_product = min_scores.quartets / (get_gain(angle) * mode_weights_[mode]);
    for (const Partner& first : partners_[targets[0]]) {
      if (first.mode == mode) continue;
      for (const Partner& second : partners_[targets[1]]) {
        if (first.magnitude * second.magnitude < min_product) break;
        if (second.mode == mode || second.mode == first.mode) continue;
        for (const Partner& third : partners_[targets[2]]) {
          const float product = first.magnitude * second.magnitude * third.magnitude;
          if (product < min_product) break;
          if (third.mode != mode && third.mode != first.mode && third.mode != second.mode)
            add_candidate({{mode, first.mode, second.mode, third.mode}}, product * get_gain(angle), min_scores, batch);
        }
      }
    }
  }
}

// The quartet `block` has two modes of a gate: that at `position`, and `target`. They become one of the gate's `others`
// and a partner of the last.
void BlockSelector::add_scattering_candidates(const Block& block, size_t position, Mode target,
                                              std::array<Mode, 2> others, float magnitude, MinScores min_scores,
                                              BlockBatch& batch) const {
  const size_t target_position = std::ranges::find(block.modes, target) - block.modes.begin();
  const Block remainder = block.replace_mode(position, kNoMode).replace_mode(target_position, kNoMode);
  for (const auto [kept, paired] : {others, std::array{others[1], others[0]}}) {
    if (remainder.has_mode(kept)) {
      // With three modes of the gate, the quartet changes the pair of the fourth and its own last mode.
      for (const Mode last : remainder.modes) {
        if (last != kNoMode && last != kept && last != paired)
          add_candidate(Block::make_pair(paired, last), magnitude, min_scores, batch);
      }
      continue;
    }
    const Block triple = remainder.replace_mode(position, kept);
    float weight = magnitude;
    for (const Mode mode : triple.modes) weight *= mode != kNoMode ? mode_weights_[mode] : 1;
    for (const Partner& partner : partners_[paired]) {
      if (weight * partner.magnitude < min_scores.quartets) break;
      if (!triple.has_mode(partner.mode))
        add_candidate(triple.replace_mode(target_position, partner.mode), magnitude * partner.magnitude, min_scores,
                      batch);
    }
  }
}

// Adds the blocks whose derivative has a term with `block` from `interaction`, which belongs to the mode at `position`.
void BlockSelector::add_interaction_candidates(const Block& block, size_t position, const Interaction& interaction,
                                               float magnitude, MinScores min_scores, BlockBatch& batch) const {
  const auto& targets = interaction.targets;
  if (block.is_pair()) {
    const Block triple{{targets[0], targets[1], targets[2], kNoMode}};
    const Mode other = block.modes[1 - position];
    if (!triple.has_mode(other)) add_candidate(triple.replace_mode(3, other), magnitude, min_scores, batch);
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    const Mode target = targets[index];
    const std::array others{targets[(index + 1) % 3], targets[(index + 2) % 3]};
    if (block.has_mode(target)) {
      if (!block.is_pair() && target > block.modes[position])
        add_scattering_candidates(block, position, target, others, magnitude, min_scores, batch);
    } else if (magnitude >= min_scores[block]) {
      const size_t mean_field_row = blocks_.get_pair_index().find_row(others[0], others[1]) / 2;
      if (mean_field_row < values_.size())
        add_candidate(block.replace_mode(position, target), magnitude * std::abs(values_[mean_field_row]), min_scores,
                      batch);
    }
  }
}

void BlockSelector::add_branches(size_t row, MinScores min_scores, BlockBatch& batch) const {
  const Block& block = blocks_.get_block(row);
  const float min_score = std::min(min_scores.pairs, min_scores.quartets);
  for (size_t position = 0; position < block.get_length(); ++position) {
    for (const Hop& hop : period_.hops[block.modes[position]]) {
      const float magnitude = magnitudes_[row] * get_gain(hop.angle);
      if (magnitude >= min_scores[block] && !block.has_mode(hop.target))
        add_candidate(block.replace_mode(position, hop.target), magnitude, min_scores, batch);
    }
    for (const Interaction& interaction : period_.interactions[block.modes[position]]) {
      const float magnitude = magnitudes_[row] * get_gain(interaction.angle);
      if (magnitude >= min_score)
        add_interaction_candidates(block, position, interaction, magnitude, min_scores, batch);
    }
  }
}

void BlockSelector::collect_candidates(size_t begin, size_t end, size_t chunk_size, CandidateLists& lists,
                                       const std::function<void(size_t, MinScores, BlockBatch&)>& add_candidates) {
  runner_.run_chunks(
      begin, end,
      [&](const ChunkRunner::Chunk& chunk, BlockBatch& batch) {
        ByBlockKind<std::vector<BlockCandidate>> absent;
        MinScores min_scores = lists.get_min_scores();
        const auto flush_candidates = [&] {
          lists.pairs.add_candidates(absent.pairs);
          lists.quartets.add_candidates(absent.quartets);
          min_scores = lists.get_min_scores();
        };
        process_in_batches(
            blocks_, chunk, batch,
            // The margin keeps the rounding of a bound from excluding a candidate, since the least scores depend on
            // timing.
            [&](size_t index) {
              add_candidates(index, {0.99F * min_scores.pairs, 0.99F * min_scores.quartets}, batch);
            },
            [&](size_t index) {
              if (batch.rows[index] / 2 != 0) return;
              const Block& block = batch.blocks[index];
              const float magnitude = batch.items[index].factor;
              const float score = magnitude * get_weight(block);
              if (score >= min_scores[block]) absent[block].push_back({block, batch.keys[index], score, magnitude});
              if (absent[block].size() == kCandidateBatchSize) flush_candidates();
            });
        flush_candidates();
      },
      chunk_size);
}

void BlockSelector::append_candidates(CandidateLists& lists) {
  // Descending scores put the most used rows next to each other.
  for (CandidateRanking* ranking : {&lists.pairs, &lists.quartets}) {
    ranking->visit_ranking(runner_.get_pool(), [&](const BlockCandidate& candidate) {
      blocks_.append_block(candidate.block, candidate.key);
      magnitudes_.push_back(candidate.magnitude);
      ++row_counts_[candidate.block];
    });
  }
  blocks_.update_index();
}

void BlockSelector::add_initial_blocks(std::span<const Cumulant> cumulants, RowCounts max_counts) {
  CandidateLists lists(max_counts, kMinScores, budget_);
  collect_candidates(0, cumulants.size(), ChunkRunner::kChunkSize, lists,
                     [&](size_t index, MinScores min_scores, BlockBatch& batch) {
                       add_candidate(cumulants[index].block, std::abs(cumulants[index].value), min_scores, batch);
                     });
  append_candidates(lists);
}

void BlockSelector::add_growing_blocks(std::span<const float> values, float period_count, RowCounts max_counts) {
  values_ = values;
  period_count_ = period_count;
  std::ranges::transform(values, magnitudes_.reset_size(values.size()), [](float value) { return std::abs(value); });
  find_partners(values);
  const auto get_quota = [](size_t count, size_t max_count) {
    return static_cast<size_t>(kRoundShare * static_cast<double>(max_count - std::min(count, max_count)));
  };
  MinScores min_scores{std::max(kMinScores.pairs, kMinScoreRatio * previous_min_scores_.pairs),
                       std::max(kMinScores.quartets, kMinScoreRatio * previous_min_scores_.quartets)};
  size_t first_source = 1;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    const size_t row_count = blocks_.get_row_count();
    CandidateLists lists(
        {get_quota(row_counts_.pairs, max_counts.pairs), get_quota(row_counts_.quartets, max_counts.quartets)},
        min_scores, budget_);
    collect_candidates(first_source, row_count, ChunkRunner::kChunkSize, lists,
                       [&](size_t row, MinScores bounds, BlockBatch& batch) { add_branches(row, bounds, batch); });
    if (round == 0) {
      collect_candidates(0, partners_.size(), kModeChunkSize, lists,
                         [&](size_t mode, MinScores bounds, BlockBatch& batch) {
                           add_pair_products(static_cast<Mode>(mode), bounds, batch);
                         });
    }
    append_candidates(lists);
    min_scores = lists.get_min_scores();
    if (round == 0) {
      // A list without a quota has an infinite score.
      if (std::isfinite(min_scores.pairs)) previous_min_scores_.pairs = min_scores.pairs;
      if (std::isfinite(min_scores.quartets)) previous_min_scores_.quartets = min_scores.quartets;
    }
    if (blocks_.get_row_count() == row_count) break;
    first_source = row_count;
  }
}

}  // namespace paulimesh::cumulants::fermions
