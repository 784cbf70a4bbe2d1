#include "engine/matrix/candidate_set.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <numeric>

#include "engine/matrix/prefetch_pipeline.h"

namespace paulimesh::matrix {
namespace {

constexpr double kMaxBranchRatio = 0.7;

// These affect only time and memory.
constexpr uint64_t kShardTermCount = 16384;
constexpr uint64_t kMinShardTermCount = 512;
constexpr uint64_t kMaxShardCount = 2048;
constexpr uint64_t kMinOutboxCapacity = 2048;
constexpr uint64_t kMaxOutboxCapacity = 1 << 20;
constexpr double kMaxLoadFactor = 0.8;
constexpr size_t kMergeBatchSize = 16;
constexpr size_t kMaxDeliveryCount = 512;

uint32_t choose_shard_count(uint64_t max_term_count, uint64_t thread_count) {
  const uint64_t parallel_count = std::min(4 * thread_count, max_term_count / kMinShardTermCount);
  return std::clamp<uint64_t>(std::max(max_term_count / kShardTermCount, parallel_count), 1, kMaxShardCount);
}

uint32_t append_candidate(CandidateShard& shard, std::span<const Mode> modes, Candidate candidate) {
  if (shard.key_modes.size() > UINT32_MAX)
    throw LimitExceeded("the keys of a shard exceed 2^32 modes", shard.key_modes.size(), UINT32_MAX);
  candidate.key_offset = shard.key_modes.size();
  candidate.length = modes.size();
  shard.key_modes.set_end(std::ranges::copy(modes, shard.key_modes.reserve_tail(modes.size())).out);
  shard.candidates.push_back(candidate);
  shard.pending_priorities.push_back(candidate.priority);
  return shard.candidates.size() - 1;
}

}  // namespace

uint32_t CandidateSet::Outbox::copy_source(std::span<const Mode> modes) {
  const size_t offset = source_modes.size();
  if (offset > UINT32_MAX) throw LimitExceeded("the sources of a round exceed 2^32 modes", offset, UINT32_MAX);
  source_modes.set_end(std::ranges::copy(modes, source_modes.reserve_tail(modes.size())).out);
  return offset;
}

void CandidateSet::Outbox::sort_proposals(size_t shard_count) {
  shard_offsets.assign(shard_count + 2, 0);
  for (const Proposal& proposal : proposals) ++shard_offsets[proposal.shard + 2];
  std::partial_sum(shard_offsets.begin(), shard_offsets.end(), shard_offsets.begin());
  Proposal* const sorted = sorted_proposals.reset_size(proposals.size());
  for (const Proposal& proposal : proposals) sorted[shard_offsets[proposal.shard + 1]++] = proposal;
  proposals.clear();
}

CandidateSet::Scratch::Scratch(const MatrixContext& context, const BranchTable& branches, const SelectionRule& rule)
    : finder(branches),
      analyzer(branches.get_hasher()),
      penalties(rule),
      reader(context, branches),
      score_counts(kBinCount) {}

CandidateSet::CandidateSet(const MatrixContext& context, const BranchTable& branches, const SelectionRule& rule,
                           const TermDistribution& distribution)
    : context_(context),
      branches_(branches),
      rule_(rule),
      router_(branches, distribution.map, context.workers.get_rank()),
      expected_term_count_(static_cast<uint64_t>(static_cast<double>(rule.max_term_count) * distribution.share)),
      outbox_capacity_(
          std::clamp(expected_term_count_ / (distribution.map == nullptr ? 16 : 10) / context.pool.get_thread_count(),
                     kMinOutboxCapacity, kMaxOutboxCapacity)),
      table_(context.budget, choose_shard_count(expected_term_count_, context.pool.get_thread_count())),
      scratch_(context.pool, context, branches, rule) {
  const Algebra algebra = context.hasher.get_orbits().get_algebra();
  size_t mode_count = 0;
  for (const BranchTable::Gate& gate : branches.get_gates()) mode_count += gate.generator.size() + 1;
  // The gains refer to its elements.
  site_changes_.reserve(mode_count);
  for (const BranchTable::Gate& gate : branches.get_gates()) {
    const size_t first_change = site_changes_.size();
    std::ranges::copy(list_site_changes(rule, gate.generator), std::back_inserter(site_changes_));
    const int gain = compute_logarithm(std::min(kMaxBranchRatio, rule.growth_factor * std::abs(gate.angle)));
    gains_.push_back({std::min(gain + bound_penalty_decrease(rule, algebra, gate.generator), -kMinPriorityDecay), gain,
                      std::span(site_changes_).subspan(first_change)});
    max_gain_ = std::max(max_gain_, gains_.back().priority);
  }
  while (shards_.size() < table_.get_shard_count()) shards_.emplace_back(context.budget);
  while (outboxes_.size() < std::min(scratch_.size(), shards_.size())) outboxes_.emplace_back(context);
}

template <typename Merger>
void CandidateSet::merge_proposals(const Merger& merge_proposal) {
  reserve_slots();
  for (const Outbox& outbox : outboxes_) Phase::add_work(outbox.sorted_proposals.size());
  context_.pool.run_tasks(shards_.size(), [&](size_t shard_index, uint32_t thread_index) {
    CandidateShard& shard = shards_[shard_index];
    Scratch& scratch = scratch_[thread_index];
    std::vector<Delivery>& deliveries = scratch.deliveries;
    // A batch's slots are prefetched, then what they refer to, and then it is merged. These stages overlap.
    const auto merge_deliveries = [&] {
      const auto get_batch = [&](size_t first) {
        return std::span(deliveries.data() + std::min(first, deliveries.size()),
                         deliveries.data() + std::min(first + kMergeBatchSize, deliveries.size()));
      };
      const auto prefetch_slots = [&](size_t first) {
        prefetch_each_into_l2(get_batch(first), [](const Delivery& delivery) { return delivery.slot; });
        prefetch_each_into_l2(get_batch(first), [](const Delivery& delivery) { return delivery.slot + 2; });
      };
      prefetch_slots(0);
      visit_prefetched<kMergeBatchSize>(
          std::span(deliveries),
          [&](std::span<Delivery> batch) {
            prefetch_slots(batch.data() - deliveries.data() + kMergeBatchSize);
            for (auto& [proposal, source, slot] : batch) {
              slot = &table_.find_slot(proposal->branch.get_fingerprint(), slot);
              const uint32_t index = slot->get_index();
              prefetch_into_l2(index == FingerprintTable::kAbsent ? static_cast<const void*>(source)
                                                                  : &shard.candidates[index]);
            }
          },
          [&](const Delivery& delivery) {
            // An earlier proposal may have filled an empty slot.
            const Proposal& proposal = *delivery.proposal;
            merge_proposal(proposal, table_.find_slot(proposal.branch.get_fingerprint(), delivery.slot),
                           std::span(delivery.source, proposal.source_length), shard, scratch);
          });
      deliveries.clear();
    };
    run_vectorized(context_.instruction_set, [&] {
      for (const Outbox& outbox : outboxes_) {
        for (const Proposal& proposal : outbox.get_proposals(shard_index)) {
          deliveries.push_back({&proposal, outbox.source_modes.data() + proposal.source,
                                table_.get_first_slot(proposal.branch.get_fingerprint())});
          if (deliveries.size() == kMaxDeliveryCount) merge_deliveries();
        }
      }
      merge_deliveries();
    });
  });
  for (Outbox& outbox : outboxes_) outbox.source_modes.clear();
}

void CandidateSet::remove_excluded_candidates(CandidateShard& shard) const {
  size_t count = 0;
  Mode* key_end = shard.key_modes.data();
  for (size_t index = 0; index < shard.candidates.size(); ++index) {
    Candidate candidate = shard.candidates[index];
    if (candidate.origin == kNewTerm && candidate.score <= threshold_ &&
        is_excluded(candidate.score, context_.hasher.hash_string(shard.get_modes(candidate))))
      continue;
    std::memmove(key_end, shard.get_modes(candidate).data(), candidate.length * sizeof(Mode));
    candidate.key_offset = key_end - shard.key_modes.data();
    key_end += candidate.length;
    shard.pending_priorities[count] = shard.pending_priorities[index];
    shard.candidates[count++] = candidate;
  }
  shard.key_modes.set_end(key_end);
  shard.candidates.set_end(shard.candidates.data() + count);
  shard.pending_priorities.set_end(shard.pending_priorities.data() + count);
}

// Equal angles can give very many strings the same score.
void CandidateSet::update_max_tie_hash() {
  is_tie_check_due_ = false;
  // The last element counts the higher scores.
  PerThread<std::vector<uint64_t>> thread_counts(context_.pool, kBinCount + 1);
  context_.pool.run_tasks(shards_.size(), [&](size_t shard_index, uint32_t thread_index) {
    const CandidateShard& shard = shards_[shard_index];
    uint64_t* const counts = thread_counts[thread_index].data();
    for (const Candidate& candidate : shard.candidates) {
      counts[kBinCount] += candidate.score > threshold_ ? 1 : 0;
      if (candidate.score == threshold_)
        ++counts[compute_tie_hash(context_.hasher.hash_string(shard.get_modes(candidate)))];
    }
  });
  const std::vector<uint64_t> counts = sum_histograms(context_.workers, thread_counts);
  uint64_t count = counts[kBinCount];
  for (uint32_t hash = 0; hash < max_tie_hash_; ++hash) {
    count += counts[hash];
    if (count > rule_.get_term_limit(threshold_)) max_tie_hash_ = hash;
  }
}

void CandidateSet::reserve_slots() {
  const auto count_required_slots = [&] {
    size_t max_count = 0;
    for (size_t shard = 0; shard < shards_.size(); ++shard) {
      size_t count = shards_[shard].candidates.size();
      for (const Outbox& outbox : outboxes_) count += outbox.get_proposals(shard).size();
      max_count = std::max(max_count, count);
    }
    return static_cast<size_t>(max_count / kMaxLoadFactor) + 1;
  };
  if (count_required_slots() <= table_.get_shard_slot_count()) return;
  context_.pool.run_tasks(shards_.size(), [&](size_t shard, uint32_t) { remove_excluded_candidates(shards_[shard]); });
  const size_t required_count = count_required_slots();
  const size_t full_count = 2 * expected_term_count_ / shards_.size();
  rebuild_table(std::max(required_count + required_count / 4, std::min(4 * required_count, full_count)));
}

void CandidateSet::rebuild_table(size_t shard_slot_count) {
  table_.reset_slots(shard_slot_count);
  context_.pool.run_tasks(shards_.size(), [&](size_t shard_index, uint32_t) {
    const CandidateShard& shard = shards_[shard_index];
    for (uint32_t index = 0; index < shard.candidates.size(); ++index) {
      const Fingerprint fingerprint = context_.hasher.hash_string(shard.get_modes(shard.candidates[index]));
      table_.find_slot(fingerprint).set_entry(fingerprint, index);
    }
  });
}

std::vector<uint64_t> CandidateSet::count_scores(int max_score) {
  std::vector<uint64_t> counts(std::max(max_score - threshold_, 0) + 1);
  for (size_t thread = 0; thread < scratch_.size(); ++thread) {
    for (size_t index = 0; threshold_ + index < kBinCount; ++index)
      counts[std::min(index, counts.size() - 1)] += scratch_[thread].score_counts[threshold_ + index];
  }
  return counts;
}

void CandidateSet::raise_threshold(std::span<const uint64_t> counts, int least_score) {
  uint64_t count = 0;
  for (int score = least_score + static_cast<int>(counts.size()) - 1; score >= threshold_; --score) {
    count += counts[score - least_score];
    if (count != 0) max_score_ = std::max(max_score_, score);
    if (count < rule_.get_term_limit(score - 1) || score == threshold_) continue;
    threshold_ = score;
    max_tie_hash_ = kBinCount;
    tie_check_count_ = rule_.get_term_limit(score) * 5 / 4 + 1;
  }
  if (threshold_ == 0 || count < tie_check_count_) return;
  is_tie_check_due_ = true;
  tie_check_count_ = count + rule_.get_term_limit(threshold_) / 4 + 1;
}

void CandidateSet::update_threshold() {
  std::vector<uint64_t> counts = count_scores(kBinCount - 1);
  context_.workers.sum_words(counts);
  raise_threshold(counts, threshold_);
  if (is_tie_check_due_) update_max_tie_hash();
}

void CandidateSet::add_terms(const TermList& terms) {
  const Phase phase("indexing", terms.size());
  rebuild_table(9 * terms.size() / 4 / shards_.size());
  const size_t round_size = outboxes_.size() * outbox_capacity_;
  for (size_t first = 0; first < terms.size(); first += round_size) {
    const size_t count = std::min(round_size, terms.size() - first);
    context_.pool.run_tasks(outboxes_.size(), [&](size_t task, uint32_t thread_index) {
      Outbox& outbox = outboxes_[task];
      const size_t end = first + count * (task + 1) / outboxes_.size();
      for (size_t index = first + count * task / outboxes_.size(); index < end; ++index) {
        if (terms.values[index] == 0) continue;
        const std::span<const Mode> modes = terms.get_modes(index);
        const Fingerprint fingerprint = context_.hasher.hash_string(modes);
        const auto priority =
            static_cast<uint32_t>(kUnitPriority + compute_logarithm(std::abs(static_cast<float>(terms.values[index]))) -
                                  scratch_[thread_index].penalties.compute_penalty(modes));
        outbox.proposals.push_back({{fingerprint.first, fingerprint.second, static_cast<uint32_t>(index),
                                     uint32_t{terms.orbit_sizes[index]} << 16 | priority},
                                    outbox.copy_source(modes),
                                    static_cast<uint16_t>(modes.size()),
                                    static_cast<uint16_t>(table_.get_shard(fingerprint))});
      }
      outbox.sort_proposals(shards_.size());
    });
    merge_proposals([&](const Proposal& proposal, FingerprintTable::Slot& slot, std::span<const Mode> modes,
                        CandidateShard& shard, Scratch& scratch) {
      const auto orbit_size = static_cast<uint16_t>(proposal.branch.tag >> 16);
      const auto priority = static_cast<uint16_t>(proposal.branch.tag);
      const auto score = static_cast<uint16_t>(priority + rule_.retention_bonus);
      ++scratch.score_counts[score];
      slot.set_entry(proposal.branch.get_fingerprint(),
                     append_candidate(shard, modes, {0, proposal.branch.gate, 0, orbit_size, priority, score}));
    });
  }
  update_threshold();
}

void CandidateSet::add_proposals(std::span<const Mode> modes, std::span<const LocalBranch> branches,
                                 Outbox& outbox) const {
  if (branches.empty()) return;
  const uint32_t source = outbox.copy_source(modes);
  Proposal* proposal = outbox.proposals.reserve_tail(branches.size());
  for (const LocalBranch& branch : branches) {
    proposal->branch = branch;
    proposal->source = source;
    proposal->source_length = modes.size();
    proposal++->shard = table_.get_shard(branch.get_fingerprint());
  }
  outbox.proposals.set_end(proposal);
}

CandidateSet::PendingRound CandidateSet::send_proposals(bool is_unfinished, int max_score) {
  std::vector<Section> sections;
  for (Outbox& outbox : outboxes_) {
    for (uint32_t peer = 0; peer < context_.workers.get_size(); ++peer)
      sections.push_back(outbox.remote_branches.take_section(peer));
  }
  return {PendingInbox(context_, std::move(sections), is_unfinished ? 1 : 0, count_scores(max_score)), threshold_};
}

bool CandidateSet::receive_proposals(PendingRound round) {
  const Inbox inbox(context_, std::move(round.inbox));
  raise_threshold(inbox.get_sums(), round.least_score);
  const auto add_sources = [&](std::span<const BranchReader::Source> sources, Outbox& outbox, Scratch& scratch) {
    for (const BranchReader::Source& source : sources) {
      scratch.finder.hash_source(source.modes);
      if (scratch.local_branches.size() < source.gates.size()) scratch.local_branches.resize(source.gates.size());
      LocalBranch* end = scratch.local_branches.data();
      for (size_t index = 0; index < source.gates.size(); ++index) {
        const int64_t priority = int64_t{base_priority_} + source.branch_tags[index];
        if (priority >= kBinCount) throw std::runtime_error("a message has a branch with an invalid priority");
        BranchRouter::locate_branch(scratch.finder, source.gates[index], *end);
        end->tag = priority;
        end += priority >= threshold_ ? 1 : 0;
      }
      add_proposals(source.modes, {scratch.local_branches.data(), end}, outbox);
    }
  };
  std::atomic<size_t> next_section = 0;
  context_.pool.run_tasks(outboxes_.size(), [&](size_t task, uint32_t thread_index) {
    Scratch& scratch = scratch_[thread_index];
    for (size_t section = next_section++; section < inbox.get_sections().size(); section = next_section++) {
      for (ByteReader reader(inbox.get_sections()[section].bytes); !reader.is_at_end();) {
        const std::span<const BranchReader::Source> sources = scratch.reader.read_batch(reader);
        run_vectorized(context_.instruction_set, [&] { add_sources(sources, outboxes_[task], scratch); });
      }
    }
  });
  return inbox.get_maximum() != 0;
}

void CandidateSet::propose_branches(std::span<const Mode> modes, int priority, Outbox& outbox, Scratch& scratch) const {
  const int min_priority = std::max(threshold_, 1);
  const int min_magnitude = kUnitPriority + compute_logarithm(rule_.min_magnitude);
  const std::span<const uint32_t> gates = scratch.finder.list_gates<true>(modes);
  if (scratch.gates.size() < gates.size()) {
    for (std::vector<uint32_t>* array : {&scratch.gates, &scratch.positions}) array->resize(gates.size());
    scratch.priorities.resize(gates.size());
  }
  scratch.penalties.set_source(modes);
  const int magnitude = priority + scratch.penalties.get_source_penalty();
  // Which branches pass is unpredictable, so no jump depends on it. The first loop leaves indices in `positions`.
  uint32_t* const positions = scratch.positions.data();
  size_t promising_count = 0;
  for (size_t index = 0; index < gates.size(); ++index) {
    const GateGain& gain = gains_[gates[index]];
    positions[promising_count] = index;
    const int margin = std::min(priority + gain.priority - min_priority, magnitude + gain.magnitude - min_magnitude);
    promising_count += margin >= 0 ? 1 : 0;
  }
  size_t count = 0;
  for (const uint32_t index : std::span(positions, promising_count)) {
    const GateGain& gain = gains_[gates[index]];
    if (rule_.max_length != UINT32_MAX &&
        scratch.penalties.compute_branch_length(branches_.get_gates()[gates[index]].generator) > rule_.max_length)
      continue;
    const int branch_priority =
        std::min(magnitude + gain.magnitude - scratch.penalties.compute_branch_penalty(gain.sites),
                 priority - kMinPriorityDecay);
    scratch.gates[count] = gates[index];
    positions[count] = scratch.finder.get_positions()[index];
    scratch.priorities[count] = branch_priority;
    count += branch_priority >= min_priority ? 1 : 0;
  }
  scratch.penalties.clear_source();
  if (count == 0) return;
  if (scratch.local_branches.size() < count) scratch.local_branches.resize(count);
  outbox.remote_branches.set_source(modes, 0);
  scratch.finder.hash_source(modes);
  const LocalBranch* const end = router_.route_branches(
      modes, {scratch.gates.data(), count}, scratch.finder, scratch.remote_branches, scratch.local_branches.data(),
      [&](size_t index) { return scratch.priorities[index]; },
      [&](size_t index, uint32_t owner) {
        outbox.remote_branches.add_branch(owner, scratch.positions[index], scratch.priorities[index] - base_priority_);
      });
  add_proposals(modes, {scratch.local_branches.data(), end}, outbox);
}

bool CandidateSet::propose_shard_branches(CandidateShard& shard, int min_priority,
                                          const std::atomic<size_t>& full_outbox_count, Outbox& outbox,
                                          Scratch& scratch) const {
  constexpr size_t kMaxSourceModeCount = size_t{1} << 24;
  constexpr size_t kScanSize = 256;
  std::array<uint32_t, kScanSize> indices;
  for (size_t first = 0; first < shard.candidates.size(); first += kScanSize) {
    const std::span priorities(&shard.pending_priorities[first], std::min(kScanSize, shard.candidates.size() - first));
    if (std::ranges::max(priorities) < min_priority) continue;
    // So the others do not wait for a thread that shares its core.
    if (2 * full_outbox_count.load(std::memory_order_relaxed) > outboxes_.size()) return false;
    size_t count = 0;
    for (size_t offset = 0; offset < priorities.size(); ++offset) {
      indices[count] = first + offset;
      count += priorities[offset] >= min_priority ? 1 : 0;
    }
    const std::span sources(indices.data(), count);
    prefetch_each_into_l2(sources, [&](uint32_t index) { return shard.get_modes(shard.candidates[index]).data(); });
    for (const uint32_t index : sources) {
      if (outbox.proposals.size() + outbox.remote_branches.get_branch_count() >= outbox_capacity_ ||
          outbox.source_modes.size() >= kMaxSourceModeCount)
        return false;
      propose_branches(shard.get_modes(shard.candidates[index]), std::exchange(shard.pending_priorities[index], 0),
                       outbox, scratch);
    }
  }
  return true;
}

void CandidateSet::propose_round(std::vector<uint32_t>& unfinished_shards, int min_priority) {
  std::atomic<size_t> next_position = 0;
  std::atomic<size_t> full_outbox_count = 0;
  context_.pool.run_tasks(outboxes_.size(), [&](size_t task, uint32_t thread_index) {
    run_vectorized(context_.instruction_set, [&] {
      for (size_t position = next_position++; position < unfinished_shards.size(); position = next_position++) {
        uint32_t& shard = unfinished_shards[position];
        if (!propose_shard_branches(shards_[shard], min_priority, full_outbox_count, outboxes_[task],
                                    scratch_[thread_index])) {
          ++full_outbox_count;
          break;
        }
        shard = UINT32_MAX;
      }
    });
    outboxes_[task].remote_branches.encode_batches();
  });
  std::erase(unfinished_shards, UINT32_MAX);
}

void CandidateSet::merge_branches() {
  context_.pool.run_tasks(outboxes_.size(),
                          [&](size_t task, uint32_t) { outboxes_[task].sort_proposals(shards_.size()); });
  merge_proposals([&](const Proposal& proposal, FingerprintTable::Slot& slot, std::span<const Mode> source,
                      CandidateShard& shard, Scratch& scratch) {
    const auto priority = static_cast<uint16_t>(proposal.branch.tag);
    if (const uint32_t index = slot.get_index(); index != FingerprintTable::kAbsent) {
      Candidate& candidate = shard.candidates[index];
      if (priority <= candidate.priority) return;
      candidate.priority = shard.pending_priorities[index] = priority;
      --scratch.score_counts[candidate.score];
      candidate.score = std::max(candidate.score, priority);
      ++scratch.score_counts[candidate.score];
      return;
    }
    if (is_excluded(priority, proposal.branch.get_fingerprint())) return;
    const std::span<const Mode> modes =
        scratch.finder.map_branch(source, proposal.branch.gate, proposal.branch.get_element());
    const auto orbit_size = static_cast<uint16_t>(scratch.analyzer.compute_orbit_size(modes).value_or(0));
    if (orbit_size == 0) return;
    ++scratch.score_counts[priority];
    slot.set_entry(proposal.branch.get_fingerprint(),
                   append_candidate(shard, modes, {0, kNewTerm, 0, orbit_size, priority, priority}));
  });
}

// From the second round on, the remote branches travel while the next round is proposed. The histograms travel with
// them, so the threshold is up to two rounds old. That only keeps more candidates.
void CandidateSet::expand_candidates(int min_priority) {
  std::vector<uint32_t> unfinished_shards(shards_.size());
  std::iota(unfinished_shards.begin(), unfinished_shards.end(), 0);
  const auto get_min_priority = [&] { return std::max(min_priority, std::max(threshold_, 1) - max_gain_); };
  if (context_.workers.get_size() == 1) {
    while (!unfinished_shards.empty()) {
      propose_round(unfinished_shards, get_min_priority());
      merge_branches();
      update_threshold();
    }
    return;
  }
  std::deque<PendingRound> pending_rounds;
  bool is_unfinished = true;
  for (size_t round = 0; is_unfinished || !pending_rounds.empty(); ++round) {
    // The tie check is a collective operation of its own, so it waits for the pending rounds.
    const bool sends_round = is_unfinished && !is_tie_check_due_;
    if (sends_round) {
      propose_round(unfinished_shards, get_min_priority());
      pending_rounds.push_back(send_proposals(!unfinished_shards.empty(), min_priority));
    }
    for (; pending_rounds.size() > (sends_round && round > 0 ? 1 : 0); pending_rounds.pop_front())
      is_unfinished = receive_proposals(std::move(pending_rounds.front()));
    merge_branches();
    if (is_tie_check_due_ && pending_rounds.empty()) update_max_tie_hash();
  }
}

void CandidateSet::add_branches() {
  const Phase phase("selection");
  base_priority_ = threshold_;
  for (int max_priority = max_score_; max_priority + max_gain_ >= std::max(threshold_, 1); max_priority += max_gain_)
    expand_candidates(max_priority + max_gain_ + 1);
  update_threshold();
  table_.release_slots();
  outboxes_.clear();
}

}  // namespace paulimesh::matrix
