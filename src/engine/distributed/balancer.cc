#include "engine/distributed/balancer.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "engine/distributed/operator_sampler.h"
#include "engine/distributed/term_shuffle.h"
#include "engine/support/bytes.h"
#include "partition/planner.h"

namespace paulimesh {
namespace {

// Smaller operators give poor samples, and their traffic costs less than planning.
constexpr uint64_t kMinPlannedTermCount = 20000;
constexpr uint64_t kReplanGrowthFactor = 4;
constexpr double kMaxImbalance = 1.15;

// Where the terms of one partition are.
struct PartitionLocation {
  uint64_t term_count = 0;
  uint64_t largest_count = 0;
  uint64_t largest_rank = 0;
};

}  // namespace

Balancer::Balancer(WorkerOperator& state, const Program& program, const EngineOptions& options)
    : state_(state),
      program_(program),
      partition_count_(options.partition_count),
      has_random_hash_(options.use_random_hash || options.partition_capacity.has_value()) {}

void Balancer::join_workers(std::span<const double> shares, uint64_t term_count, size_t step_index) {
  is_map_fixed_ = false;
  min_steps_between_plans_ = 1;
  shares_.assign(shares.begin(), shares.end());
  if (shares_.empty()) shares_.assign(state_.workers.get_size(), 1);
  if (shares_.size() != state_.workers.get_size())
    throw std::invalid_argument("shares needs one element for each worker");
  if (state_.workers.get_size() > 1 || has_random_hash_) agree_on_map();
  if (state_.workers.get_size() > 1) plan_map(term_count, step_index);
}

void Balancer::fix_map(const PartitionMap& map) {
  is_map_fixed_ = true;
  shares_.assign(state_.workers.get_size(), 1);
  state_.ownership.emplace(map, state_.format);
  moved_count_ += shuffle_terms(state_);
}

void Balancer::restart_pass(uint64_t term_count) {
  if (is_map_fixed_) {
    moved_count_ += shuffle_terms(state_);
  } else if (state_.workers.get_size() > 1) {
    plan_map(term_count, 0);
  }
}

bool Balancer::rebalance_terms(const Progress& progress, size_t step_index) {
  ++steps_since_plan_;
  if (state_.workers.get_size() == 1 || is_map_fixed_ || progress.term_count < kMinPlannedTermCount) return false;
  const bool has_grown = !has_random_hash_ && (planned_term_count_ < kMinPlannedTermCount ||
                                               progress.term_count >= planned_term_count_ * kReplanGrowthFactor);
  const bool is_uneven = compute_imbalance(progress.worker_term_counts) > kMaxImbalance;
  if (!has_grown && !(is_uneven && steps_since_plan_ >= min_steps_between_plans_)) return false;
  // If a plan does not last, for example with few partitions, the next attempt waits twice as long.
  // An operator that has grown by a tenth has outdated the plan, which is no reason to wait.
  min_steps_between_plans_ =
      !has_grown && 10 * progress.term_count < 11 * planned_term_count_ && steps_since_plan_ == min_steps_between_plans_
          ? 2 * min_steps_between_plans_
          : 1;
  plan_map(progress.term_count, step_index);
  return true;
}

double Balancer::compute_imbalance(std::span<const uint64_t> worker_term_counts) const {
  const double total_share = std::accumulate(shares_.begin(), shares_.end(), 0.0);
  const auto total_count =
      static_cast<double>(std::accumulate(worker_term_counts.begin(), worker_term_counts.end(), uint64_t{0}));
  double imbalance = 1;
  for (size_t rank = 0; rank < shares_.size() && total_count > 0; ++rank) {
    if (shares_[rank] == 0) continue;
    imbalance = std::max(imbalance,
                         static_cast<double>(worker_term_counts[rank]) / total_count / (shares_[rank] / total_share));
  }
  return imbalance;
}

uint64_t Balancer::take_moved_count() { return std::exchange(moved_count_, 0); }

// Workers that have just joined or restored have no map, or that of the checkpoint; all maps that exist are equal.
void Balancer::agree_on_map() {
  const auto keep_first = [](std::string& value, std::string_view other) {
    if (value.empty()) value = other;
  };
  const std::string bytes = state_.workers.broadcast_value(state_.workers.reduce_to_root(
      state_.ownership ? encode_partition_map(state_.ownership->get_map()) : "", keep_first));
  const uint32_t mode_count = state_.format.get_mode_count();
  state_.ownership.emplace(
      bytes.empty() ? make_random_map(mode_count, partition_count_, shares_) : decode_partition_map(bytes, mode_count),
      state_.format);
}

// Sets each partition's owner to the worker that has most of its terms, and returns the partitions' term counts.
std::vector<uint64_t> Balancer::locate_partitions(PartitionMap& map) {
  std::vector<uint64_t> counts = state_.count_partition_terms();
  std::vector<PartitionLocation> locations;
  locations.reserve(counts.size());
  for (const uint64_t count : counts) locations.push_back({count, count, state_.workers.get_rank()});
  std::string encoded;
  append_array(encoded, locations);
  state_.workers.reduce_to_root(std::move(encoded), [&](std::string& value, std::string_view other) {
    const auto others = ByteReader(other).read_array<PartitionLocation>();
    for (size_t partition = 0; partition < locations.size(); ++partition) {
      const uint64_t term_count = locations[partition].term_count + others.at(partition).term_count;
      if (others[partition].largest_count > locations[partition].largest_count)
        locations[partition] = others[partition];
      locations[partition].term_count = term_count;
    }
    value.clear();
    append_array(value, locations);
  });
  for (size_t partition = 0; partition < counts.size(); ++partition) {
    counts[partition] = locations[partition].term_count;
    if (counts[partition] != 0)
      map.owner_of_partition[partition] = static_cast<uint16_t>(locations[partition].largest_rank);
  }
  return counts;
}

void Balancer::plan_map(uint64_t term_count, size_t step_index) {
  PartitionMap map = state_.ownership->get_map();
  if (term_count < kMinPlannedTermCount) {
    const auto partition_count = static_cast<uint32_t>(map.owner_of_partition.size());
    PartitionMap random_map = make_random_map(state_.format.get_mode_count(), partition_count, shares_);
    // A basis change may have transformed the labels, and they determine which steps a partition capacity refuses.
    if (has_random_hash_) random_map.mode_labels = map.mode_labels;
    map = std::move(random_map);
  } else {
    const std::vector<uint64_t> counts = locate_partitions(map);
    const OperatorSample sample =
        has_random_hash_ ? OperatorSample() : sample_operator(state_, program_.steps[step_index]);
    if (state_.workers.get_rank() == 0 && has_random_hash_) assign_partitions(map, counts, shares_);
    if (state_.workers.get_rank() == 0 && !has_random_hash_)
      map = plan_partition_map(program_, step_index, sample, map, shares_);
    map =
        decode_partition_map(state_.workers.broadcast_value(encode_partition_map(map)), state_.format.get_mode_count());
  }
  state_.ownership.emplace(std::move(map), state_.format);
  moved_count_ += shuffle_terms(state_);
  planned_term_count_ = term_count;
  steps_since_plan_ = 0;
}

}  // namespace paulimesh
