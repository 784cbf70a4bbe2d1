#include "engine/transforms/branch_merger.h"

#include "engine/state/truncation_rule.h"
#include "engine/terms/term_record.h"

namespace paulimesh {
namespace {

constexpr size_t kShardsPerThread = 16;
constexpr uint64_t kBytesPerTarget = 96;

}  // namespace

void WideSum::sum_over_workers(WorkerGroup& workers) {
  std::vector<uint64_t> words(kWideWordCount);
  split_into_words(static_cast<__int128_t>(units_), words.data());
  workers.sum_words(words);
  units_ = join_words(words.data());
}

BranchMerger::BranchMerger(WorkerOperator& state)
    : state_(state), shards_(kShardsPerThread * state.pool.get_thread_count()), reservation_(state.budget) {}

void BranchMerger::collect_branches(std::span<const RecordBatch> batches) {
  uint64_t record_count = 0;
  for (const RecordBatch& batch : batches) record_count += batch.count;
  if (record_count == 0) return;
  uint64_t target_count = 0;
  for (const Shard& shard : shards_) target_count += shard.targets.size();
  reservation_.set_bytes((target_count + record_count) * kBytesPerTarget);

  TermTable& table = *state_.table;
  const auto count_created_terms = [&] {
    uint64_t count = 0;
    for (const Workspace& workspace : state_.workspaces) count += workspace.totals.created_count;
    return count;
  };
  const uint64_t first_created_count = count_created_terms();
  table.ensure_index();
  while (!table.reserve_entries(record_count)) table.grow_index();
  const RecordCodec codec(state_.format, 1);
  state_.pool.run_tasks(batches.size(), [&](size_t index, uint32_t thread_index) {
    std::pmr::monotonic_buffer_resource long_keys;
    const std::string_view records = batches[index].records;
    const char* end = records.data() + records.size();
    for (const char* input = records.data(); input != end;) {
      PackedKey key;
      double value = 0;
      input = codec.read_record(input, end, key, &value, long_keys);
      collect_branch(key, value, thread_index);
    }
  });
  table.release_entries(record_count - (count_created_terms() - first_created_count));
}

void BranchMerger::collect_branch(const PackedKey& key, double value, uint32_t thread_index) {
  TermTable& table = *state_.table;
  StepTotals& totals = state_.workspaces[thread_index].totals;
  const bool can_create = creates_term(std::abs(value), state_.truncation);
  const uint64_t hash = state_.format.hash_key(key);
  Shard& shard = shards_[static_cast<uint32_t>(hash) % shards_.size()];
  const std::lock_guard lock(shard.mutex);
  TermId id = table.find_term(key, hash);
  if (id == kNoTerm && can_create) {
    constexpr std::array<double, kMaxColumnCount> kZeroColumns{};
    id = table.store_term(key, kZeroColumns.data(), thread_index);
    table.get_index().insert_id(hash, id);
    ++totals.created_count;
    shard.targets[id].is_new = true;
  }
  if (id != kNoTerm) {
    Target& target = shard.targets[id];
    if (can_create || !target.is_new) return target.sum.add_value(value);
  }
  totals.drop_coefficient(value);
  state_.workspaces[thread_index].damped_norm -= convert_to_wide_fixed_point(value * value);
}

void BranchMerger::add_sums_to_coefficients() {
  if (reservation_.get_bytes() == 0) return;
  TermTable& table = *state_.table;
  state_.pool.run_tasks(shards_.size(), [&](size_t index, uint32_t thread_index) {
    for (const auto& [id, target] : std::exchange(shards_[index].targets, {})) {
      double& coefficient = table.get_store().get_columns(id)[kCoefficientColumn];
      const double previous = std::exchange(coefficient, coefficient + target.sum.get_value());
      state_.workspaces[thread_index].damped_norm +=
          convert_to_wide_fixed_point(previous * previous) - convert_to_wide_fixed_point(coefficient * coefficient);
      table.update_magnitude_bucket(id);
    }
  });
}

}  // namespace paulimesh
